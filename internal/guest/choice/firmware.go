package choice

import (
	"bytes"
	"fmt"
	"slices"
)

// espGUID is the type of an EFI system partition, as a GPT stores it.
const espGUID = "\x28\x73\x2a\xc1\x1f\xf8\xd2\x11\xba\x4b\x00\xa0\xc9\x3e\xc9\x3b"

var uefiOnly = Content{Name: "a boot loader for UEFI only", Bootable: true}

// CheckFirmware refuses a disk on which a virtual machine would hang. The error follows the image's name.
func (c Content) CheckFirmware() error {
	if c == uefiOnly {
		return fmt.Errorf("has %s, and a virtual machine has a BIOS: install one for that, such as grub-pc, and import the disk again", c.Name)
	}
	return nil
}

// needsUEFI reports whether a disk has an EFI system partition, and no code in its first sector that a BIOS could boot it by.
func needsUEFI(head []byte) bool {
	const codeEnd, tableStart, tableEnd, entrySize, protective, esp = 440, 446, 510, 16, 0xee, 0xef
	if !bytes.HasPrefix(head[min(tableEnd, len(head)):], []byte("\x55\xaa")) {
		return false
	}
	var types []byte
	for entry := range slices.Chunk(head[tableStart:tableEnd], entrySize) {
		if entry[4] != 0 {
			types = append(types, entry[4])
		}
	}
	code, onlyGPT := head[:codeEnd], bytes.Equal(types, []byte{protective})
	windows := bytes.Contains(code, []byte("Invalid partition table")) // whose code cannot read a GPT
	hasESP := slices.Contains(types, esp) || bytes.Contains(head, []byte(espGUID))
	return hasESP && (slices.Max(code) == 0 || windows && onlyGPT)
}
