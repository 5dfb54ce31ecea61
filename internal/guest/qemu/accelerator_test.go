package qemu

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

const (
	intel guest.Accelerator = "kvm/GenuineIntel"
	amd   guest.Accelerator = "kvm/AuthenticAMD"
	none  guest.Accelerator = ""
)

var errNoKVM = errors.New("a trial guest hangs")

// nodeWith returns the driver of a node that has a setting, and a KVM or none.
func nodeWith(setting string, kvm guest.Accelerator) *Driver {
	d := NewDriver(Options{Program: os.Args[0], Accelerator: setting, Log: slog.New(slog.DiscardHandler)})
	d.kvm.try = func() (guest.Accelerator, error) {
		if kvm == none {
			return none, errNoKVM
		}
		return kvm, nil
	}
	return d
}

func TestAGuestBootsUnderKVMWhereThatWorks(t *testing.T) {
	for _, c := range []struct {
		setting string
		kvm     guest.Accelerator
		want    guest.Accelerator
	}{
		{AutoKVM, intel, intel},
		{AutoKVM, none, guest.Emulation},
		{OnlyKVM, amd, amd},
		{"tcg", intel, guest.Emulation},
	} {
		d := nodeWith(c.setting, c.kvm)
		got, err := d.choose(guest.Config{})
		require.NoError(t, errors.Join(err, d.Unable()), c)
		require.Equal(t, c.want, got, c)
	}
	err := nodeWith(OnlyKVM, none).Unable()
	require.ErrorIs(t, err, guest.ErrNoEmulator)
	require.ErrorIs(t, err, errNoKVM)
}

func TestAnArrivingGuestKeepsItsAcceleratorOrIsRefused(t *testing.T) {
	for _, c := range []struct {
		setting           string
		kvm, booted, want guest.Accelerator
		refusal           string
	}{
		{AutoKVM, intel, intel, intel, ""},
		{AutoKVM, intel, guest.Emulation, guest.Emulation, ""},
		{OnlyKVM, intel, guest.Emulation, guest.Emulation, ""},
		{AutoKVM, intel, none, guest.Emulation, ""},
		{OnlyKVM, intel, none, intel, ""},
		{AutoKVM, amd, intel, none, "needs kvm/GenuineIntel until it is next stopped, but this node has kvm/AuthenticAMD"},
		{AutoKVM, none, intel, none, errNoKVM.Error()},
		{"tcg", intel, intel, none, `qemu_accel here is "tcg"`},
		{AutoKVM, intel, "tcg,later=on", none, "this node has"},
	} {
		d := nodeWith(c.setting, c.kvm)
		got, err := d.choose(guest.Config{Arriving: true, Accelerator: c.booted})
		require.Equal(t, c.want, got, c)
		require.Equal(t, err, d.Match(c.booted), c)
		if c.refusal == "" {
			require.NoError(t, err, c)
		} else {
			require.ErrorContains(t, err, c.refusal, c)
		}
		if preloaded := d.Fastest(); preloaded.Continues(c.booted) {
			require.Equal(t, c.want, preloaded, c)
		}
	}
}

func TestKVMIsTriedOnlyWhenNeededAndAgainInTheBackground(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, outcomes := nodeWith(AutoKVM, none), make(chan error, 1)
		d.kvm.try = func() (guest.Accelerator, error) { return intel, <-outcomes } // so a wait for any other trial is a deadlock
		require.NoError(t, d.Unable())
		require.NoError(t, d.Match(guest.Emulation))

		outcomes <- errNoKVM
		require.Equal(t, guest.Emulation, d.Fastest())
		time.Sleep(retryKVMAfter)
		require.Equal(t, guest.Emulation, d.Fastest())
		require.Equal(t, guest.Emulation, d.Fastest())
		outcomes <- nil
		time.Sleep(2 * retryKVMAfter)
		require.Equal(t, intel, d.Fastest())
	})
}

func TestANodeWithNoTPMReportsTheKeyThatOnlyAUEFIGuestHas(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	d := nodeWith("tcg", none)
	d.options.Program = "/proc/self/exe"
	reasons := guest.Unable(map[string]guest.Driver{Command: d})
	require.Len(t, reasons, 1)
	require.Contains(t, reasons[Command+" firmware"], "ovmf and swtpm")
	for firmware, needs := range map[Firmware]bool{BIOS: false, UEFI: true, SecureBoot: true} {
		args := Settings{CPUs: 1, Board: Board{Firmware: firmware}.Brief()}.Args()
		require.Equal(t, needs, strings.Contains(args, "\nfirmware ="), args)
	}
}
