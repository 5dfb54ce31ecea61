package api

import (
	"cmp"
	"context"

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
		return invalid("%w", err)
	}
	if settings.FormerDiskBytes != nil {
		return invalid("a new desktop's disk has had no former size")
	}
	var brought bool // an imported desktop keeps its own state, and those of an image never share one
	var needed qemu.Firmware
	err = s.readImage(ctx, spec.Layers, func(disk *image.Image) (err error) {
		if needed, err = choice.Firmware(disk); err == nil && spec.Private {
			brought, err = choice.HasFirmwareArea(disk)
		}
		return err
	})
	if err != nil {
		return err
	}
	if brought && needed == qemu.BIOS {
		needed = qemu.UEFI
	}
	settings.Firmware = cmp.Or(settings.Firmware, needed)
	if settings.Processor == "" && !s.BesideOlder(ctx) {
		settings.Processor = qemu.V3
	}
	if !sized && settings.IsUEFI() {
		spec.MemoryBytes = uefiMemory
	}
	if !brought {
		spec.DiskBytes, spec.Grown = spec.DiskBytes+settings.Hidden(), settings.Hidden()
	}
	if settings.Board = settings.Brief(); spec.Args != "" || settings.IsUEFI() || settings.Processor != "" {
		spec.Args = settings.Args()
	}
	if spec.DiskBytes > maxDisk {
		return invalid("image %s leaves no room for the firmware's state", spec.Image)
	}
	return nil
}
