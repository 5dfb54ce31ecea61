package source

import (
	"cmp"
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// A raw file has no sign of truncation but the size that its own head declares.

const (
	sectorSize = 512
	headSize   = 68 << 10 // reaches btrfs's superblock, the furthest in
)

// declaredSize returns the least size that a disk's partition table or file system implies, or 0.
func declaredSize(head []byte) int64 {
	if size := partitionedSize(head); size > 0 { // an older file system may have left its superblock in the gap
		return size
	}
	le, be := binary.LittleEndian, binary.BigEndian
	switch {
	case len(head) < 4*sectorSize:
		return 0
	case has(head, 0, "XFSB"):
		return product(uint64(be.Uint32(head[4:])), be.Uint64(head[8:]))
	case has(head, 3, "NTFS    "):
		return product(uint64(le.Uint16(head[11:])), le.Uint64(head[40:]))
	case has(head, 3, "EXFAT   "):
		return product(1<<head[108], le.Uint64(head[72:]))
	case has(head, 54, "FAT1"), has(head, 82, "FAT32"):
		return product(uint64(le.Uint16(head[11:])), cmp.Or(uint64(le.Uint16(head[19:])), uint64(le.Uint32(head[32:]))))
	case has(head, 512, "LABELONE") && has(head, 532, "\x20\x00\x00\x00LVM2 001"):
		return product(1, le.Uint64(head[576:]))
	case has(head, 0, "hsqs") && has(head, 28, "\x04\x00"):
		return product(1, le.Uint64(head[40:]))
	case has(head, 1024, "\xe2\xe1\xf5\xe0"): // EROFS
		return product(1<<head[1036], uint64(le.Uint32(head[1060:])))
	case has(head, 1024, "\x10\x20\xf5\xf2"): // F2FS
		return product(1<<head[1040], le.Uint64(head[1060:]))
	case len(head) == headSize && has(head, 0x10040, "_BHRfS_M"):
		return product(1, le.Uint64(head[0x100d1:])) // this device's part
	}
	return ext4Size(head)
}

func product(a, b uint64) int64 {
	if high, low := bits.Mul64(a, b); high == 0 && low <= math.MaxInt64 {
		return int64(low)
	}
	return math.MaxInt64
}

func bootable(head []byte) bool { return has(head, 510, "\x55\xaa") }

// laidOut reports whether a file begins as disks do.
func laidOut(head []byte) bool { return bootable(head) || declaredSize(head) > 0 }

// ext4Size returns the size of an ext2, ext3 or ext4 file system that has a disk to itself, or 0.
func ext4Size(head []byte) int64 {
	const superblock, wideCounts, mostShift = 1024, 0x80, 6
	le, super := binary.LittleEndian, head[superblock:]
	blocks, shift := int64(le.Uint32(super[0x04:])), le.Uint32(super[0x18:])
	if le.Uint16(super[0x38:]) != 0xef53 || shift > mostShift {
		return 0
	}
	if le.Uint32(super[0x60:])&wideCounts != 0 {
		blocks |= int64(min(le.Uint32(super[0x150:]), 1)) << 32 // any more is too large for an image anyway
	}
	return blocks * 1024 << shift
}

// partitionedSize returns the least size that a disk's partition table implies, or 0 if it has none.
func partitionedSize(head []byte) int64 {
	if !bootable(head) {
		return 0
	}
	le := binary.LittleEndian
	if gpt := head[sectorSize:]; len(gpt) >= sectorSize && has(gpt, 0, "EFI PART") {
		backupHeader := min(le.Uint64(gpt[32:]), math.MaxInt64/sectorSize-1)
		return int64(backupHeader+1) * sectorSize
	}
	var sectors int64
	for entry := range slices.Chunk(head[446:510], 16) {
		const protective = 0xee // may claim more than the disk has
		status, kind := entry[0], entry[4]
		if status&0x7f != 0 {
			return 0 // a file system's boot sector, with code here
		}
		if kind == protective {
			sectors = max(sectors, 2) // at least the header that it stands for
		} else if kind != 0 {
			sectors = max(sectors, int64(le.Uint32(entry[8:]))+int64(le.Uint32(entry[12:])))
		}
	}
	return sectors * sectorSize
}
