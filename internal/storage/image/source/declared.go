package source

import (
	"encoding/binary"
	"math"
	"slices"
)

// A raw file has no sign of truncation but the size that its own head declares.

const (
	sectorSize = 512
	headSize   = 4 * sectorSize
)

// ext4Size returns the size of an ext2, ext3 or ext4 file system that has a disk to itself, or 0.
func ext4Size(head []byte) int64 {
	const superblock, wideCounts, mostShift = 1024, 0x80, 6
	if len(head) < headSize {
		return 0
	}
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
	if len(head) < 2*sectorSize || string(head[510:512]) != "\x55\xaa" {
		return 0
	}
	le := binary.LittleEndian
	if gpt := head[sectorSize:]; string(gpt[:8]) == "EFI PART" {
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
		if kind != 0 && kind != protective {
			sectors = max(sectors, int64(le.Uint32(entry[8:]))+int64(le.Uint32(entry[12:])))
		}
	}
	return sectors * sectorSize
}
