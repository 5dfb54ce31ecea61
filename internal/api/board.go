package api

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/disk"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// uefiMemory is the default with UEFI, under which Linux does not boot in the usual one.
const uefiMemory = 1 << 30

// variablesWithin is how long a description waits for a disk.
const variablesWithin = 500 * time.Millisecond

func needsOf(ctx context.Context, library *images.Library, layers []page.Hash) (needs choice.Needs, _ error) {
	err := library.Read(ctx, layers, func(disk *image.Image) (err error) {
		needs, err = choice.ReadNeeds(ctx, disk)
		return err
	})
	return needs, err
}

// fitBoard gives a new virtual machine the firmware, the processor and the memory that nobody has named, and room for its firmware's state.
func (s *server) fitBoard(ctx context.Context, spec *ledger.Spec, sized bool) error {
	settings, err := qemu.ParseSettings(spec.Args)
	if err != nil {
		return fault.Invalid("%w", err)
	}
	needs, err := needsOf(ctx, s.images, spec.Layers)
	if err != nil {
		return err
	}
	if spec.Grown, err = needs.FitNew(&settings.Board, spec.Private); err != nil {
		return fault.Invalid("image %s %w", spec.Image, err)
	}
	settings.Processor = cmp.Or(settings.Processor, qemu.V3)
	if !sized && settings.IsUEFI() {
		spec.MemoryBytes = uefiMemory
	}
	if settings.Board = settings.Brief(); spec.Args != "" || settings.IsUEFI() || settings.Processor != "" {
		spec.Args = settings.Args()
	}
	if spec.DiskBytes += spec.Grown; spec.DiskBytes > images.MaxDisk {
		return fault.Invalid("image %s leaves no room for the firmware's state", spec.Image)
	}
	return s.errIfTooNew(settings)
}

// firmwareInForce goes by a hosted desktop's variables, in which its guest can turn Secure Boot on or off.
// While they cannot be read, it returns what the desktop was made with.
func firmwareInForce(ctx context.Context, h *site.Handle, layers *depot.Depot, v describe.View, d *apiv1.Desktop) string {
	settings, _ := qemu.ParseSettings(v.Spec.Args) // those of another guest name no firmware
	if !settings.IsUEFI() || v.Hosting.Epoch == 0 {
		return d.GetFirmware()
	}
	ctx, cancel := context.WithTimeout(ctx, variablesWithin)
	defer cancel()
	found := make(chan qemu.Firmware, 1)
	go func() { // since a read of a disk that hangs outlasts its context
		defer close(found)
		device, err := disk.Open(ctx, h, layers, v.Desktop, disk.User{Epoch: func() cluster.Epoch { return v.Hosting.Epoch }})
		if err != nil {
			return
		}
		ends := append(firmware.Former(device.Size(), settings.FormerDiskBytes...), device.Size())
		if on, known, err := firmware.SecureBoot(ctx, device, ends...); known && err == nil {
			found <- qemu.WithUEFI(on)
		}
	}()
	select {
	case f := <-found:
		return cmp.Or(string(f), d.GetFirmware())
	case <-ctx.Done():
		return d.GetFirmware()
	}
}

// errIfTooNew refuses a virtual machine while some node of the site could not boot it.
func (s *server) errIfTooNew(settings qemu.Settings) (err error) {
	s.Site.Read(func(state *ledger.State) {
		if novelty := settings.Novelty(); novelty != "" && state.Version < ledger.Version6 {
			err = fmt.Errorf("a virtual machine with %s %w", novelty, ledger.ErrTooNew)
		}
	})
	return err
}
