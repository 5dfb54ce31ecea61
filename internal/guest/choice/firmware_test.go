package choice

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

type plainDisk []byte

func (d plainDisk) Size() int64 { return int64(len(d)) }

func (d plainDisk) Read(first page.Number, dst []byte) error {
	copy(dst, d[first*page.Size:][:len(dst)])
	return nil
}

func marked(parts ...map[int]string) plainDisk {
	disk := make(plainDisk, 2<<20)
	for _, marks := range parts {
		for at, mark := range marks {
			copy(disk[at:], mark)
		}
	}
	return disk
}

// Both have a system partition from sector 34 on.
var (
	gpt = map[int]string{510: "\x55\xaaEFI PART", 584: "\x02", 592: "\x80", 596: "\x80", 1024: systemPartition, 1056: "\x22", 1064: "\x00\x0f"}
	mbr = map[int]string{510: "\x55\xaa", 450: "\xef", 454: "\x22", 458: "\x00\x0f"}
)

func TestADiskGetsTheFirmwareThatItNeeds(t *testing.T) {
	code, grub := map[int]string{0: "\xeb\x63"}, map[int]string{1152: biosPartition}
	signed := map[int]string{34*sector + 1<<20 - 9: signers[1]}
	for name, c := range map[string]struct {
		disk plainDisk
		want qemu.Firmware
	}{
		"empty":                              {marked(), qemu.BIOS},
		"only a system partition":            {marked(gpt), qemu.UEFI},
		"as Windows installs it":             {marked(gpt, code, signed), qemu.SecureBoot},
		"a cloud image for both":             {marked(gpt, code, grub, signed), qemu.BIOS},
		"room for a loader, but none":        {marked(gpt, grub), qemu.UEFI},
		"marked for a BIOS":                  {marked(gpt, code, map[int]string{1152 + 48: "\x04"}), qemu.BIOS},
		"a signature in another place":       {marked(gpt, map[int]string{2<<20 - 100: signers[0]}), qemu.UEFI},
		"an MBR with a system partition":     {marked(mbr), qemu.UEFI},
		"and with the stub of a partitioner": {marked(mbr, code), qemu.UEFI},
		"and with GRUB":                      {marked(mbr, code, map[int]string{384: "GRUB "}), qemu.BIOS},
		"and with an active partition":       {marked(mbr, code, map[int]string{462: "\x80\x00\x00\x00\x83"}), qemu.BIOS},
	} {
		got, err := Firmware(c.disk)
		require.NoError(t, err, name)
		require.Equal(t, c.want, got, name)
	}
}

func FuzzFirmware(f *testing.F) {
	f.Add([]byte(marked(gpt)[:2048]))
	f.Add([]byte(marked(mbr)[:512]))
	f.Fuzz(func(t *testing.T, head []byte) {
		disk := make(plainDisk, 8*page.Size)
		copy(disk, head)
		got, err := Firmware(disk)
		require.NoError(t, err)
		require.NoError(t, qemu.Board{Firmware: got}.Check())
	})
}
