// Package flashtest makes stores of UEFI variables, for tests.
package flashtest

import (
	"encoding/binary"
	"slices"
)

// The vendors of variables.
const (
	Global   = "\x61\xdf\xe4\x8b\xca\x93\xd2\x11\xaa\x0d\x00\xe0\x98\x03\x2b\x8c"
	Security = "\xcb\xb2\x19\xd7\x3a\x3d\x96\x45\xa3\xbc\xda\xd0\x0e\x67\x65\x6f"
	Switch   = "\xc7\x0b\xa3\xf0\x08\xaf\x56\x45\x99\xc4\x00\x10\x09\xc9\x3a\x44"
)

// A Variable is one record.
type Variable struct {
	Vendor, Name, Data string
	Deleted            bool
}

// Text returns ASCII as UTF-16, with a NUL.
func Text(text string) (wide string) {
	for _, c := range text + "\x00" {
		wide += string(c) + "\x00"
	}
	return wide
}

// Flash returns 16 KiB, in OVMF's form.
func Flash(variables ...Variable) []byte {
	const size, store = 16 << 10, 0x48
	flash, le := make([]byte, store+28), binary.LittleEndian
	flash[48] = store
	copy(flash[store:], "\x78\x2c\xf3\xaa\x7b\x94\x9a\x43\xa1\x80\x2e\x14\x4e\xc3\x77\x92")
	le.PutUint32(flash[store+16:], size-store)
	for _, v := range variables {
		head := slices.Concat([]byte("\xaa\x55\x3f\x00\x07"), make([]byte, 31))
		if v.Deleted {
			head[2] = 0x3c
		}
		head = le.AppendUint32(le.AppendUint32(head, uint32(len(Text(v.Name)))), uint32(len(v.Data)))
		flash = slices.Concat(flash, head, []byte(v.Vendor+Text(v.Name)+v.Data))
		flash = append(flash, "\xff\xff\xff"[:-len(flash)&3]...)
	}
	return append(flash, slices.Repeat([]byte{0xff}, size-len(flash))...)
}
