package choice

import "bytes"

// HeadBytes is how much of a disk Inspect looks at.
const HeadBytes = 128 << 10

// Content is what a disk begins with. It is zero if nothing is recognized.
type Content struct {
	Name     string // with its article
	Bootable bool
	Blank    bool // the whole disk is known to be zeros, which its head cannot show
}

// A signature is the bytes that a format has at some offsets.
type signature struct {
	Content
	marks map[int]string
}

func boots(name string, marks map[int]string) signature {
	return signature{Content{Name: name, Bootable: true}, marks}
}
func holds(name string, marks map[int]string) signature {
	return signature{Content{Name: name}, marks}
}

// signatures are tried in order. A disk that a BIOS would try to boot counts as bootable, even if only its first sector says so.
var signatures = []signature{
	boots("a GPT", map[int]string{512: "EFI PART"}),
	boots("a GPT", map[int]string{4096: "EFI PART"}),
	boots("a boot sector", map[int]string{510: "\x55\xaa"}), // of an MBR, or of FAT, exFAT, NTFS or BitLocker
	boots("a bootable CD", map[int]string{17 * 2048: "\x00CD001\x01EL TORITO"}),

	// Its own mark is short, so the upper bytes of its block size and its revision are checked too.
	holds("an ext4 file system", map[int]string{1080: "\x53\xef", 1049: "\x00\x00\x00", 1101: "\x00\x00\x00"}),
	holds("an XFS file system", map[int]string{0: "XFSB"}),
	holds("a Btrfs file system", map[int]string{65600: "_BHRfS_M"}),
	holds("an F2FS file system", map[int]string{1024: "\x10\x20\xf5\xf2"}),
	holds("an EROFS file system", map[int]string{1024: "\xe2\xe1\xf5\xe0"}),
	holds("a SquashFS file system", map[int]string{0: "hsqs"}),
	holds("a cramfs file system", map[int]string{16: "Compressed ROMFS"}),
	holds("a bcachefs file system", map[int]string{4120: "\xc6\x85\x73\xf6"}),
	holds("a JFS file system", map[int]string{32768: "JFS1"}),
	holds("a ReiserFS file system", map[int]string{65588: "ReIsEr"}),
	holds("a NILFS file system", map[int]string{1024: "\x02\x00\x00\x00\x00\x00\x34\x34"}),
	holds("a MINIX file system", map[int]string{1040: "\x8f\x13\x01\x00"}),
	holds("a MINIX file system", map[int]string{1040: "\x78\x24\x01\x00"}),
	holds("a MINIX file system", map[int]string{1048: "\x5a\x4d\x00\x00"}),
	holds("a GFS2 file system", map[int]string{65536: "\x01\x16\x19\x70"}),
	holds("an OCFS2 file system", map[int]string{8192: "OCFSV2"}),
	holds("a UFS file system", map[int]string{65536 + 1372: "\x19\x01\x54\x19"}),
	holds("a UFS file system", map[int]string{8192 + 1372: "\x54\x19\x01\x00"}),
	holds("an HFS+ file system", map[int]string{1024: "H+\x00\x04"}),
	holds("an HFS+ file system", map[int]string{1024: "HX\x00\x05"}),
	holds("an APFS file system", map[int]string{32: "NXSB"}),
	holds("a ReFS file system", map[int]string{3: "ReFS"}),
	holds("an ISO 9660 file system", map[int]string{32769: "CD001"}),
	holds("a UDF file system", map[int]string{32769: "BEA01"}),
	holds("a ZFS pool", map[int]string{16384: "\x01\x01\x00\x00", 16384 + 24: "version"}),
	holds("a LUKS volume", map[int]string{0: "LUKS\xba\xbe"}),
	holds("an LVM volume", map[int]string{512: "LABELONE"}),
	holds("a RAID member", map[int]string{0: "\xfc\x4e\x2b\xa9"}),
	holds("a RAID member", map[int]string{4096: "\xfc\x4e\x2b\xa9"}),
	holds("a swap area", map[int]string{4086: "SWAPSPACE2"}),
}

// Inspect recognizes a disk by its first HeadBytes, or by all of a smaller one.
func Inspect(head []byte) Content {
	for _, s := range signatures {
		if s.matches(head) {
			return s.Content
		}
	}
	return Content{}
}

func (s signature) matches(head []byte) bool {
	for offset, mark := range s.marks {
		if !bytes.HasPrefix(head[min(offset, len(head)):], []byte(mark)) {
			return false
		}
	}
	return true
}
