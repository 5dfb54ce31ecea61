// Package efi reads a disk as UEFI firmware does: its partitions, the files of its system partition, and their signatures.
//
// A disk may hold anything. What makes no sense counts as absent, so only the disk's own errors are returned, and all work is bounded.
package efi

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
)

// A Disk is read only within its size.
type Disk interface {
	io.ReaderAt
	Size() int64
}

const (
	sector    = 512
	headBytes = 128 << 10 // which have the table

	// Kinds of partition, as a GPT stores them.
	gptSystem = "\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b"
	gptBIOS   = "Hah!IdontNeedEFI"
	mbrSystem = 0xef
)

var le = binary.LittleEndian

// A Layout is what a disk's table of partitions says. It is zero if there is none.
type Layout struct {
	BIOS bool  // a BIOS can boot the disk
	End  int64 // of the last partition

	// The first system partition, if its length is not zero.
	Start, Length int64
}

// ReadLayout reads a GPT, or else an MBR.
func ReadLayout(disk Disk) (l Layout, _ error) {
	head, err := readAt(disk, 0, headBytes)
	if err != nil || string(head[510:512]) != "\x55\xaa" {
		return l, err
	}
	hasCode := slices.Max(head[:440]) != 0
	if header := head[sector:]; string(header[:8]) == "EFI PART" {
		const mostSectors = 1 << 40
		entries, size := head[min(le.Uint64(header[72:]), headBytes/sector)*sector:], int64(max(le.Uint32(header[84:]), 128))
		for i := int64(0); i < int64(le.Uint32(header[80:])) && (i+1)*size <= int64(len(entries)); i++ {
			entry := entries[i*size:]
			kind, first, last, legacy := string(entry[:16]), le.Uint64(entry[32:]), le.Uint64(entry[40:]), entry[48]&4 != 0
			if l.BIOS = l.BIOS || hasCode && (kind == gptBIOS || legacy); first <= last && last < mostSectors {
				l.add(int64(first), int64(last-first+1), kind == gptSystem)
			}
		}
		return l, nil
	}
	const active = 0x80
	l.BIOS = bytes.Contains(head[:440], []byte("GRUB")) // which needs no active partition
	for entry := range slices.Chunk(head[446:510], 16) {
		if l.BIOS = l.BIOS || hasCode && entry[0] == active; entry[0]&^active == 0 && entry[4] != 0 {
			l.add(int64(le.Uint32(entry[8:])), int64(le.Uint32(entry[12:])), entry[4] == mbrSystem)
		}
	}
	return l, nil
}

func (l *Layout) add(first, sectors int64, system bool) {
	if l.End = max(l.End, (first+sectors)*sector); system && l.Length == 0 {
		l.Start, l.Length = first*sector, sectors*sector
	}
}

// readAt gives zeros for what lies beyond the disk.
func readAt(disk Disk, at, length int64) ([]byte, error) {
	data := make([]byte, length)
	if at >= disk.Size() {
		return data, nil
	}
	_, err := disk.ReadAt(data[:min(length, disk.Size()-at)], at)
	return data, err
}
