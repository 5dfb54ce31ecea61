package choice

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/firmware"
)

// A Disk is an image.
type Disk interface {
	Size() int64
	Read(first page.Number, dst []byte) error
}

const (
	sector = 512

	// Kinds of partition, as a GPT stores them.
	systemPartition = "\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b"
	biosPartition   = "Hah!IdontNeedEFI"
	mbrSystem       = 0xef

	// loadersWithin is how much of a system partition is searched for a signature. File systems fill it from the front.
	loadersWithin = 64 << 20
)

// signers are the authorities that the firmware trusts at first. A loader that one has signed has its name.
var signers = []string{"Microsoft Corporation UEFI CA 2011", "Microsoft Windows Production PCA 2011"}

// Firmware returns what a disk needs to boot. One that a BIOS can boot gets that. Otherwise one with a
// system partition gets UEFI, with Secure Boot if that partition has a signed loader.
func Firmware(disk Disk) (qemu.Firmware, error) {
	head, err := readAt(disk, 0, HeadBytes)
	start, length := uefiOnly(head)
	if err != nil || length == 0 {
		return qemu.BIOS, err
	}
	const step = 1 << 20
	for at := start; at < start+min(length, loadersWithin); at += step {
		part, err := readAt(disk, at, min(step+page.Size, start+length-at))
		if err != nil {
			return "", err
		}
		if slices.ContainsFunc(signers, func(name string) bool { return bytes.Contains(part, []byte(name)) }) {
			return qemu.SecureBoot, nil
		}
	}
	return qemu.UEFI, nil
}

// HasFirmwareArea reports whether a disk ends in a desktop's variables and TPM, as an export does.
func HasFirmwareArea(disk Disk) (bool, error) {
	tail, err := readAt(disk, max(disk.Size()-firmware.AreaBytes, 0), firmware.AreaBytes)
	return disk.Size() > firmware.AreaBytes && firmware.IsArea(tail), err
}

// readAt returns less at the disk's end.
func readAt(disk Disk, at, length int64) ([]byte, error) {
	if length = min(length, disk.Size()-at); length <= 0 {
		return nil, nil
	}
	blocks := make([]byte, page.Count(at%page.Size+length)*page.Size)
	return blocks[at%page.Size:][:length], disk.Read(page.Number(at/page.Size), blocks)
}

// uefiOnly returns where a disk's system partition lies, unless it has none, or a BIOS can boot it too.
func uefiOnly(head []byte) (start, length int64) {
	if len(head) < 2*sector || string(head[510:512]) != "\x55\xaa" {
		return 0, 0
	}
	const mostSectors = 1 << 40
	le, hasCode := binary.LittleEndian, slices.Max(head[:440]) != 0
	if header := head[sector:]; string(header[:8]) == "EFI PART" {
		entries, size := head[min(le.Uint64(header[72:]), uint64(len(head)/sector))*sector:], int64(max(le.Uint32(header[84:]), 128))
		for i := int64(0); i < int64(le.Uint32(header[80:])) && (i+1)*size <= int64(len(entries)); i++ {
			entry := entries[i*size:]
			first, last, legacy := le.Uint64(entry[32:]), le.Uint64(entry[40:]), entry[48]&4 != 0
			switch kind := string(entry[:16]); {
			case hasCode && (kind == biosPartition || legacy):
				return 0, 0
			case kind == systemPartition && length == 0 && first <= last && last < mostSectors:
				start, length = int64(first)*sector, int64(last-first+1)*sector
			}
		}
		return start, length
	}
	const active = 0x80
	grub := bytes.Contains(head[:440], []byte("GRUB")) // which needs no active partition
	for entry := range slices.Chunk(head[446:510], 16) {
		if grub || hasCode && entry[0] == active {
			return 0, 0
		} else if entry[4] == mbrSystem {
			start, length = int64(le.Uint32(entry[8:]))*sector, int64(le.Uint32(entry[12:]))*sector
		}
	}
	return start, length
}
