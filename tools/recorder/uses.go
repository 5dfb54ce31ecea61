package main

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/qmp"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
)

// How Linux 6.1 on x86-64, booted with nokaslr, describes its memory: an array with a struct page for each page.
const (
	structPages    = -0x1600_0000_0000 // the array's virtual address, 0xffffea0000000000
	structPageSize = 64

	flagsAt, headAt, mappingAt, orderAt, typeAt, countAt = 0, 8, 24, 40, 48, 52

	slabFlag, swapBackedFlag = 1 << 9, 1 << 19
	buddyType                = 0xffffff7f // of the first page of a free block
)

// QEMU's PC puts all but the first 3 GiB of a memory of 3.5 GiB or more at addresses from 4 GiB on.
const (
	splitFrom = 7 << 29
	splitAt   = 3 << 30
	highStart = 4 << 30
)

// useMap returns a trace.Use for each page of the stopped guest. It only reads the kernel's records, so the guest takes no part.
func (m *monitor) useMap(dir string, memory int64) ([]byte, error) {
	type region struct{ start, size int64 }
	regions := []region{{0, memory}}
	if memory >= splitFrom {
		regions = []region{{0, splitAt}, {highStart, memory - splitAt}}
	}
	const file = "struct-pages" // in dir, which is QEMU's working folder
	defer os.Remove(filepath.Join(dir, file))
	var uses []byte
	for _, r := range regions {
		args := qmp.Args{"val": structPages + r.start/page.Size*structPageSize, "size": r.size / page.Size * structPageSize, "filename": file}
		if err := m.qemu.Execute("memsave", args, nil); err != nil {
			return nil, err
		}
		structs, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			return nil, err
		}
		uses = appendUses(uses, structs)
	}
	return uses, nil
}

// appendUses appends the use of each struct page's page.
func appendUses(uses, structs []byte) []byte {
	use, left := trace.Kernel, 0 // pages, of a free block
	for s := range slices.Chunk(structs, structPageSize) {
		flags, mapping := binary.LittleEndian.Uint64(s[flagsAt:]), binary.LittleEndian.Uint64(s[mappingAt:])
		switch {
		case left > 0:
			left--
		case binary.LittleEndian.Uint32(s[typeAt:]) == buddyType && s[orderAt] <= trace.MostOrder:
			use, left = trace.Free+trace.Use(s[orderAt]), 1<<s[orderAt]-1
		case s[headAt]&1 != 0: // the rest of a compound page
		case binary.LittleEndian.Uint32(s[countAt:]) == 0:
			use = trace.JustFreed
		case flags&slabFlag != 0 || mapping == 0:
			use = trace.Kernel
		case flags&swapBackedFlag != 0 || mapping&1 != 0:
			use = trace.Program
		default:
			use = trace.FileCache
		}
		uses = append(uses, byte(use))
	}
	return uses
}
