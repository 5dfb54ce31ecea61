package efi

import "slices"

// DefaultLoader is what the firmware starts if its variables name no other.
const DefaultLoader = `\EFI\BOOT\BOOTX64.EFI`

const mostSignatures = 256 << 10

// Signatures returns those of the first loader that the system partition has, of the given ones and then the DefaultLoader.
// They name their authorities. Only the firmware checks that they are true.
func Signatures(disk Disk, loaders ...string) ([]byte, error) {
	layout, err := ReadLayout(disk)
	if err != nil || layout.Length == 0 {
		return nil, err
	}
	v, err := openVolume(disk, layout.Start)
	if v == nil {
		return nil, err
	}
	for _, path := range append(slices.Clip(loaders), DefaultLoader) {
		if f, err := v.find(path); err != nil {
			return nil, err
		} else if f.size > 0 && !f.folder {
			return v.signatures(f)
		}
	}
	return nil, nil
}

// signatures reads the table of certificates of a PE32+ program.
func (v *volume) signatures(f file) ([]byte, error) {
	const countAt, tableAt = 24 + 108, 24 + 112 + 4*8 // in its header: how many tables it has, and where that one is
	stub, err := v.read(f.first, 0, 64)
	if len(stub) < 64 || string(stub[:2]) != "MZ" {
		return nil, err
	}
	header, err := v.read(f.first, int64(le.Uint32(stub[60:])), tableAt+8)
	if len(header) < tableAt+8 || string(header[:4]) != "PE\x00\x00" || le.Uint16(header[24:]) != 0x20b || le.Uint32(header[countAt:]) < 5 {
		return nil, err
	}
	at, length := int64(le.Uint32(header[tableAt:])), int64(le.Uint32(header[tableAt+4:]))
	if at+length > f.size {
		return nil, nil
	}
	return v.read(f.first, at, min(length, mostSignatures))
}
