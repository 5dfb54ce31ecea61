package choice

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/guest/efi"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
)

// A Disk is an image. Beyond its size it has zeros.
type Disk interface {
	Size() int64
	Read(first page.Number, dst []byte) error
	Next(page.Number) (page.Number, bool) // that may not be zeros
}

// Needs are what a disk asks of a new desktop's board.
type Needs struct {
	Firmware qemu.Firmware

	size    int64
	areas   []int64 // the ends of the firmware's areas that it has brought, as an export does
	settled bool    // those have variables, which decide whether there is Secure Boot
}

// ReadNeeds goes by the variables that a disk has brought. Without any, a disk that a BIOS can boot gets that.
// Otherwise one with a system partition gets UEFI, with Secure Boot if the loader that will run is signed.
func ReadNeeds(ctx context.Context, disk Disk) (Needs, error) {
	n := Needs{Firmware: qemu.BIOS, size: disk.Size()}
	layout, err := efi.ReadLayout(bytesOf{disk})
	if err != nil {
		return n, err
	}
	used := sort.Search(page.Count(n.size), func(i int) bool { _, more := disk.Next(page.Number(i)); return !more })
	if n.areas, err = firmware.Find(ctx, areaOf{disk}, 0, int64(used)*page.Size); err != nil {
		return n, err
	}
	n.areas = slices.DeleteFunc(n.areas, func(end int64) bool { // one in a partition is part of some file
		return end <= firmware.AreaBytes || end > n.size || end < n.size && end-firmware.AreaBytes < layout.End
	})
	var secure bool
	switch {
	case len(n.areas) > 0:
		if secure, n.settled, err = firmware.SecureBoot(ctx, areaOf{disk}, n.areas...); errors.Is(err, firmware.ErrDamaged) {
			err = nil // its boot says so, and its disk can still be served
		}
	case layout.BIOS || layout.Length == 0:
		return n, nil
	default:
		var signatures []byte
		signatures, err = efi.Signatures(bytesOf{disk})
		secure = firmware.Trusts(signatures)
	}
	n.Firmware = qemu.WithUEFI(secure)
	return n, err
}

// FitNew fills in the board of a desktop that is made from an image, or else from a private disk, and returns by how much its disk must grow.
// An error follows the image's name.
func (n Needs) FitNew(b *qemu.Board, private bool) (grow int64, _ error) {
	if slices.ContainsFunc(b.FormerDiskBytes, func(size int64) bool { return !private || size >= n.size }) {
		return 0, errors.New("has had no former sizes: only a copy of a desktop's disk has, and those are smaller")
	}
	if b.IsUEFI() && n.settled && b.Firmware != n.Firmware {
		return 0, fmt.Errorf("has the firmware's variables of the desktop that it was exported from, in which Secure Boot is %s, so its firmware is %s and not %s: "+
			"leave --firmware out, or export a desktop that has the other", prose.Either(n.Firmware == qemu.SecureBoot, "on", "off"), n.Firmware, b.Firmware)
	}
	brought := len(n.areas) > 0 || b.FormerDiskBytes != nil
	if b.Firmware == "" && brought && n.Firmware == qemu.BIOS {
		b.Firmware = qemu.UEFI
	}
	b.Firmware = cmp.Or(b.Firmware, n.Firmware)
	b.FreshTPM = b.IsUEFI() && (b.FreshTPM || brought && !private) // an imported desktop keeps its own, and those of an image never share one
	if !brought || slices.ContainsFunc(n.areas, func(end int64) bool { return end < n.size && end > n.size-firmware.AreaBytes }) {
		grow = b.Hidden()
	}
	n.locate(b, n.size+grow)
	return grow, nil
}

// FitCopy returns a desktop's board as it suits a copy of its disk, which may be from any earlier time.
// A clone's is final, and has a fresh TPM. Another's goes through FitNew, and leaves that nothing to choose.
func (n Needs) FitCopy(b qemu.Board, clone bool) qemu.Board {
	if b.IsUEFI() && n.settled {
		b.Firmware = n.Firmware
	}
	b.FreshTPM = clone && b.IsUEFI()
	if n.locate(&b, n.size); clone {
		return b.Brief()
	}
	b.Firmware, b.Processor = cmp.Or(b.Firmware, qemu.BIOS), cmp.Or(b.Processor, qemu.V2)
	return b
}

func (n Needs) locate(b *qemu.Board, size int64) {
	if b.IsUEFI() {
		b.FormerDiskBytes = firmware.Former(size, slices.Concat(b.FormerDiskBytes, n.areas)...)
	}
}

// bytesOf is a Disk as an efi.Disk.
type bytesOf struct{ Disk }

func (d bytesOf) ReadAt(p []byte, off int64) (int, error) {
	blocks := make([]byte, page.Count(off%page.Size+int64(len(p)))*page.Size)
	err := d.Read(page.Number(off/page.Size), blocks)
	return copy(p, blocks[off%page.Size:]), err
}

// areaOf is a Disk as a firmware.Reader.
type areaOf struct{ Disk }

func (d areaOf) ReadAt(ctx context.Context, p []byte, off int64) error {
	_, err := bytesOf(d).ReadAt(p, off)
	return cmp.Or(err, ctx.Err())
}
