package qemu

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
)

// A Firmware is what a machine boots with.
type Firmware string

// Both kinds of UEFI come with a TPM 2.0. They differ only in the variables of the first boot.
const (
	BIOS       Firmware = "bios"
	UEFI       Firmware = "uefi"
	SecureBoot Firmware = "secure-boot" // with Microsoft's keys enrolled
)

// WithUEFI returns one of those two.
func WithUEFI(secureBoot bool) Firmware {
	if secureBoot {
		return SecureBoot
	}
	return UEFI
}

// A Processor is a level of x86-64.
type Processor string

// V3 has AES-NI too.
const (
	V2 Processor = "x86-64-v2"
	V3 Processor = "x86-64-v3"
)

// With enforce, QEMU does not start on a node that lacks any of them. Without the level, Linux leaves AVX off.
var processors = map[Processor]string{
	V2: "Nehalem",
	V3: "Nehalem,level=13,+aes,+pclmulqdq,+xsave,+xsaveopt,+avx,+avx2,+bmi1,+bmi2,+f16c,+fma,+abm,+movbe,enforce",
}

// maxGrowths bounds FormerDiskBytes.
const maxGrowths = 64

// A Board is the part of a guest's Settings that the cluster fills in when the desktop is created.
// The zero value is a BIOS and V2, which is all that protocol version 5 can run.
type Board struct {
	Firmware  Firmware  `toml:"firmware,omitempty"`
	Processor Processor `toml:"processor,omitempty"`

	// FormerDiskBytes are the sizes that a UEFI guest's disk had before it grew, at whose ends the firmware's area may still be.
	FormerDiskBytes []int64 `toml:"former_disk_bytes,omitempty"`

	// FreshTPM disregards a TPM on the disk that another desktop has left there.
	FreshTPM bool `toml:"fresh_tpm,omitempty"`
}

// Check says what is wrong with a board, if anything.
func (b Board) Check() error {
	switch {
	case b.Firmware != "" && b.Firmware != BIOS && !b.IsUEFI():
		return fmt.Errorf("the firmware %.40q is none of %s, %s and %s", b.Firmware, BIOS, UEFI, SecureBoot)
	case b.Processor != "" && processors[b.Processor] == "":
		return fmt.Errorf("the processor %.40q is neither %s nor %s", b.Processor, V2, V3)
	case slices.ContainsFunc(b.FormerDiskBytes, func(size int64) bool { return size <= firmware.AreaBytes }):
		return errors.New("a former size of the disk is too small")
	}
	return nil
}

// IsUEFI reports whether the machine has UEFI and a TPM.
func (b Board) IsUEFI() bool { return b.Firmware == UEFI || b.Firmware == SecureBoot }

// Brief leaves out what the zero value says, so that a node of protocol version 5 takes every guest that it can run.
func (b Board) Brief() Board {
	if b.Firmware == BIOS {
		b.Firmware = ""
	}
	if b.Processor == V2 {
		b.Processor = ""
	}
	return b
}

// Hidden returns how much at the end of the desktop's disk the guest does not see.
func (b Board) Hidden() int64 {
	if b.IsUEFI() {
		return firmware.AreaBytes
	}
	return 0
}

// Grow notes that the disk's size changes.
func (b *Board) Grow(from, to int64) error {
	switch {
	case !b.IsUEFI() || to <= from:
	case to-from < firmware.AreaBytes:
		return fmt.Errorf("a UEFI guest's disk grows by at least %d MiB", firmware.AreaBytes/mib)
	case len(b.FormerDiskBytes) >= maxGrowths:
		return fmt.Errorf("a UEFI guest's disk grows at most %d times: export it, and import it again", maxGrowths)
	default:
		b.FormerDiskBytes = append(b.FormerDiskBytes, from)
	}
	return nil
}

// ErrIfNoRollback refuses a snapshot whose firmware's area would overlap the disk's own, so that no boot could move it safely.
func (b Board) ErrIfNoRollback(snapshotBytes, diskBytes int64) error {
	if more := diskBytes - snapshotBytes; more > 0 && more < b.Hidden() {
		return fmt.Errorf("a UEFI guest's disk must have its snapshot's size, or at least %d MiB more", firmware.AreaBytes/mib)
	}
	return nil
}

// reserved returns how much at the end of the desktop's memory is not the machine's RAM.
func (b Board) reserved() int64 {
	if b.IsUEFI() {
		return Reserve + flashReserve
	}
	return Reserve
}
