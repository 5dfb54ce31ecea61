package api

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// uefiMemory is the default with UEFI, under which Linux does not boot in the usual one.
const uefiMemory = 1 << 30

// fitBoard gives a new virtual machine the firmware, the processor and the memory that nobody has named, and room for its firmware's state.
func (s *server) fitBoard(ctx context.Context, spec *ledger.Spec, sized bool) error {
	settings, err := qemu.ParseSettings(spec.Args)
	if err != nil {
		return fault.Invalid("%w", err)
	}
	if slices.ContainsFunc(settings.FormerDiskBytes, func(size int64) bool { return !spec.Private || size >= spec.DiskBytes }) {
		return fault.Invalid("only a copy of a desktop's disk has had former sizes, and those are smaller")
	}
	var brought bool // the disk ends in the firmware's area already, which no guest may see
	var needed qemu.Firmware
	err = s.images.Read(ctx, spec.Layers, func(disk *image.Image) (err error) {
		if needed, err = choice.Firmware(disk); err == nil {
			brought, err = choice.HasFirmwareArea(disk)
		}
		return err
	})
	if err != nil {
		return err
	}
	if brought = brought || settings.FormerDiskBytes != nil; brought && needed == qemu.BIOS {
		needed = qemu.UEFI
	}
	settings.Firmware = cmp.Or(settings.Firmware, needed)
	settings.FreshTPM = settings.IsUEFI() && (settings.FreshTPM || brought && !spec.Private) // an imported desktop keeps its own, and those of an image never share one
	settings.Processor = cmp.Or(settings.Processor, qemu.V3)
	if !sized && settings.IsUEFI() {
		spec.MemoryBytes = uefiMemory
	}
	if !brought {
		spec.DiskBytes, spec.Grown = spec.DiskBytes+settings.Hidden(), settings.Hidden()
	}
	if settings.Board = settings.Brief(); spec.Args != "" || settings.IsUEFI() || settings.Processor != "" {
		spec.Args = settings.Args()
	}
	if spec.DiskBytes > images.MaxDisk {
		return fault.Invalid("image %s leaves no room for the firmware's state", spec.Image)
	}
	return s.errIfTooNew(settings)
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
