// Package efitest makes disks with boot loaders, for tests.
package efitest

import (
	"encoding/binary"
	"slices"
)

const sector = 512

// Shim is where Volume puts its second loader.
const Shim = `\EFI\debian\shimx64.efi`

// Loader returns a PE32+ program that has only a header, so many bytes of code, and a table of signatures.
func Loader(code int, signatures string) []byte {
	head := make([]byte, 256+code)
	copy(head, "MZ")
	copy(head[60:], "\x40\x00\x00\x00PE")
	copy(head[64+24:], "\x0b\x02")
	head[64+24+108] = 16
	binary.LittleEndian.PutUint64(head[64+24+144:], uint64(len(signatures))<<32|uint64(len(head)))
	return append(head, signatures...)
}

// Volume returns a FAT with the default loader and Shim, which have these signatures of up to 256 bytes.
func Volume(byDefault, shim string) []byte {
	entry := func(name string, cluster byte, size int) []byte {
		e := slices.Concat([]byte(name), make([]byte, 17))
		if e[26] = cluster; size == 0 {
			e[11] = 0x10
		}
		return binary.LittleEndian.AppendUint32(e, uint32(size))
	}
	first, second := Loader(0, byDefault), Loader(0, shim)
	var volume []byte
	for _, content := range [][]byte{
		[]byte("\xeb\x3c\x90a volume\x00\x02\x01\x01\x00\x01\x10\x00\x08\x00\xf8\x01\x00"), // a sector each for the table, the root and five clusters
		slices.Repeat([]byte{0xff}, 11),
		entry("EFI        ", 2, 0),
		slices.Concat(entry("BOOT       ", 3, 0), entry("DEBIAN     ", 4, 0)),
		entry("BOOTX64 EFI", 5, len(first)),
		entry("SHIMX64 EFI", 6, len(second)),
		first,
		second,
	} {
		volume = slices.Concat(volume, content, make([]byte, sector-len(content)))
	}
	return volume
}

// Disk returns an MBR, and a volume as its system partition.
func Disk(volume []byte) []byte {
	mbr := make([]byte, sector)
	mbr[450], mbr[454], mbr[510], mbr[511] = 0xef, 1, 0x55, 0xaa
	binary.LittleEndian.PutUint32(mbr[458:], uint32(len(volume)/sector))
	return append(mbr, volume...)
}
