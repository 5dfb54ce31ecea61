package choice

import (
	"context"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/efi/efitest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware/flashtest"
)

const mib = 1 << 20

// A sparseDisk is an image, and an nbd.Device. It holds no block of zeros.
type sparseDisk struct {
	size   int64
	blocks map[page.Number][page.Size]byte
}

func newDisk(size int64) *sparseDisk { return &sparseDisk{size, map[page.Number][page.Size]byte{}} }

func (d *sparseDisk) resized(size int64) *sparseDisk { return &sparseDisk{size, maps.Clone(d.blocks)} }

func (d *sparseDisk) Size() int64 { return d.size }

func (d *sparseDisk) Next(from page.Number) (next page.Number, found bool) {
	for n := range d.blocks {
		if n >= from && (!found || n < next) {
			next, found = n, true
		}
	}
	return next, found
}

func (d *sparseDisk) Read(first page.Number, dst []byte) error {
	clear(dst)
	for n, block := range d.blocks {
		if n >= first && (n-first).Offset() < int64(len(dst)) {
			copy(dst[(n-first).Offset():], block[:])
		}
	}
	return nil
}

func (d *sparseDisk) ReadAt(ctx context.Context, p []byte, off int64) error {
	if off+int64(len(p)) > d.size {
		panic("a read beyond the disk")
	}
	return areaOf{d}.ReadAt(ctx, p, off)
}

func (d *sparseDisk) WriteAt(_ context.Context, p []byte, off int64) error {
	for len(p) > 0 {
		n := page.Number(off / page.Size)
		block := d.blocks[n]
		done := copy(block[off%page.Size:], p)
		if d.blocks[n] = block; page.IsZero(block[:]) {
			delete(d.blocks, n)
		}
		p, off = p[done:], off+int64(done)
	}
	return nil
}

func (d *sparseDisk) Zero(ctx context.Context, off, length int64) error {
	return d.WriteAt(ctx, make([]byte, length), off)
}

func marked(parts ...map[int64]string) *sparseDisk {
	disk := newDisk(2 * mib)
	for _, marks := range parts {
		for at, mark := range marks {
			_ = disk.WriteAt(context.Background(), []byte(mark), at)
		}
	}
	return disk
}

// Both have a system partition from sector 34 on.
var (
	gpt = map[int64]string{510: "\x55\xaaEFI PART", 584: "\x02", 592: "\x80", 596: "\x80", 1024: "\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b", 1056: "\x22", 1064: "\x00\x0f"}
	mbr = map[int64]string{510: "\x55\xaa", 450: "\xef", 454: "\x22", 458: "\x00\x0f"}
)

func loaders(byDefault, shim string) map[int64]string {
	return map[int64]string{34 * 512: string(efitest.Volume(byDefault, shim))}
}

func needsOf(t require.TestingT, disk Disk) Needs {
	needs, err := ReadNeeds(context.Background(), disk)
	require.NoError(t, err)
	return needs
}

func TestADiskGetsTheFirmwareThatItNeeds(t *testing.T) {
	const windows, others = "Microsoft Windows Production PCA 2011", "Microsoft Corporation UEFI CA 2011"
	code, grub, signed := map[int64]string{0: "\xeb\x63"}, map[int64]string{1152: "Hah!IdontNeedEFI"}, loaders(windows, "")
	for name, c := range map[string]struct {
		disk Disk
		want qemu.Firmware
	}{
		"empty":                              {marked(), qemu.BIOS},
		"only a system partition":            {marked(gpt), qemu.UEFI},
		"as Windows installs it":             {marked(gpt, code, signed), qemu.SecureBoot},
		"as Windows does today":              {marked(gpt, loaders("Windows UEFI CA 2023", "")), qemu.SecureBoot},
		"with a shim":                        {marked(gpt, loaders(others, "")), qemu.SecureBoot},
		"with today's shim":                  {marked(mbr, loaders("Microsoft UEFI CA 2023", "")), qemu.SecureBoot},
		"with a shim that does not run":      {marked(gpt, loaders("", others)), qemu.UEFI},
		"signed by somebody else":            {marked(gpt, loaders("Debian Secure Boot CA", "")), qemu.UEFI},
		"a cloud image for both":             {marked(gpt, code, grub, signed), qemu.BIOS},
		"room for a loader, but none":        {marked(gpt, grub), qemu.UEFI},
		"marked for a BIOS":                  {marked(gpt, code, map[int64]string{1152 + 48: "\x04"}), qemu.BIOS},
		"a signature in another place":       {marked(gpt, map[int64]string{2*mib - 100: others}), qemu.UEFI},
		"an MBR with a system partition":     {marked(mbr), qemu.UEFI},
		"and with the stub of a partitioner": {marked(mbr, code), qemu.UEFI},
		"and with GRUB":                      {marked(mbr, code, map[int64]string{384: "GRUB "}), qemu.BIOS},
		"and with an active partition":       {marked(mbr, code, map[int64]string{462: "\x80\x00\x00\x00\x83"}), qemu.BIOS},
	} {
		require.Equal(t, c.want, needsOf(t, c.disk).Firmware, name)
	}
}

// exported returns a disk as it is once a machine with these variables has booted.
func exported(t *testing.T, disk *sparseDisk, variables ...flashtest.Variable) *sparseDisk {
	disk = disk.resized(disk.size + firmware.AreaBytes)
	_, _, err := (&firmware.Store{Disk: disk, Template: flashtest.Flash(variables...)}).Boot(t.Context())
	require.NoError(t, err)
	return disk
}

func TestVariablesThatADiskBringsDecideWhetherItHasSecureBoot(t *testing.T) {
	for has, disk := range map[qemu.Firmware]*sparseDisk{
		qemu.UEFI:       exported(t, marked(gpt, loaders("Microsoft UEFI CA 2023", ""))),
		qemu.SecureBoot: exported(t, marked(gpt), flashtest.Variable{Vendor: flashtest.Global, Name: "PK", Data: "a key"}),
	} {
		needs, other := needsOf(t, disk), qemu.WithUEFI(has == qemu.UEFI)
		for _, named := range []qemu.Firmware{"", has} {
			b := qemu.Board{Firmware: named}
			_, err := needs.FitNew(&b, false)
			require.NoError(t, err)
			require.Equal(t, has, b.Firmware)
		}
		_, err := needs.FitNew(&qemu.Board{Firmware: other}, false)
		require.ErrorContains(t, err, "so its firmware is "+string(has))
		require.Equal(t, has, needs.FitCopy(qemu.Board{Firmware: other}, true).Firmware, "its guest has changed that")
	}
}

func TestAnExportThatIsOnlyAFileOnADiskIsLeftAlone(t *testing.T) {
	server := marked(map[int64]string{0: "GRUB", 446: "\x80\x00\x00\x00\x83\x00\x00\x00\x01\x00\x00\x00\xff\x3f", 510: "\x55\xaa"})
	b := qemu.Board{Firmware: qemu.UEFI}
	needs := needsOf(t, exported(t, server).resized(8*mib))
	require.Equal(t, qemu.BIOS, needs.Firmware)
	_, err := needs.FitNew(&b, true)
	require.NoError(t, err)
	require.Empty(t, b.FormerDiskBytes)
}

func TestACloneOfAGuestWithABIOSNamesNoFirmware(t *testing.T) {
	needs := needsOf(t, marked(gpt))
	require.Zero(t, needs.FitCopy(qemu.Board{}, true))
	b := needs.FitCopy(qemu.Board{}, false)
	_, err := needs.FitNew(&b, true)
	require.NoError(t, err)
	require.Equal(t, qemu.Board{Firmware: qemu.BIOS, Processor: qemu.V2}, b)
}

func FuzzFirmware(f *testing.F) {
	for _, table := range []map[int64]string{gpt, mbr, {page.Size: "driftdesk uefi 1\x00\x00\x00\x00\x00\x00\x00\x02"}} {
		head := make([]byte, 2*page.Size)
		require.NoError(f, marked(table).Read(0, head))
		f.Add(head)
	}
	f.Fuzz(func(t *testing.T, head []byte) {
		var b qemu.Board
		_, err := needsOf(t, marked(map[int64]string{0: string(head)}).resized(8*mib)).FitNew(&b, true)
		require.NoError(t, err)
		require.NoError(t, b.Check())
	})
}
