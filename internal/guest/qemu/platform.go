package qemu

import (
	"bytes"
	"fmt"

	"github.com/klauspost/cpuid/v2"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// A platform names what runs a guest's instructions, padded with zeros. QEMU would load a guest's state on another,
// which keeps the cycle counter in another way, and may lack the instructions that the guest's kernel has chosen.
type platform [32]byte

func platformOf(accelerator string) (p platform) {
	if accelerator != "tcg" {
		accelerator += " on " + cpuid.CPU.VendorString
	}
	copy(p[:], accelerator)
	return p
}

func (p platform) String() string { return string(bytes.TrimRight(p[:], "\x00")) }

// errIfOther refuses a guest that has run on another platform. One from a release that recorded none passes.
func (p platform) errIfOther(ranOn platform) error {
	if ranOn == p || ranOn == (platform{}) {
		return nil
	}
	return fmt.Errorf("%w: it runs under %s, and this node has %s; stop it to move it here", guest.ErrUnfit, ranOn, p)
}
