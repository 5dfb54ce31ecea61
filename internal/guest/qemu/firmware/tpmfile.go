package firmware

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

// A TPMFile is where swtpm keeps its state. Both keep it open, so the machine outlasts its removal.
// swtpm changes it in place, so it may be used only while that is idle.
type TPMFile struct{ *os.File }

// A linearHeader begins the file of swtpm's "linear" backend. The first section is what outlasts a power cut.
type linearHeader struct {
	Magic      uint64
	Version, _ uint8
	Size       uint16
	Sections   [15]section
}

// A section with no offset does not exist.
type section struct{ Offset, Length, Room uint32 }

const linearMagic = 0x737774706d6c696e

// NewTPMFile returns that of a new TPM. It has room for any state, since swtpm may map it before it is given one.
// The room is taken at once, since a write to a mapping kills its process if the file system is full.
func NewTPMFile(path string) (TPMFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return TPMFile{}, fmt.Errorf("make the TPM's file: %w", err)
	}
	f := TPMFile{file}
	if _, err := f.Write(make([]byte, 2*slotBytes)); err != nil {
		return TPMFile{}, errors.Join(fmt.Errorf("make room for the TPM's state: %w", err), f.Close())
	}
	return f, f.Put(nil)
}

// Put replaces all that the file has with a state that Get has returned.
func (f TPMFile) Put(state []byte) error {
	h := linearHeader{Magic: linearMagic, Version: 1}
	if h.Size = uint16(binary.Size(h)); len(state) > 0 {
		h.Sections[0] = section{uint32(h.Size), uint32(len(state)), uint32(len(state))}
	}
	w := io.NewOffsetWriter(f, 0)
	if err := binary.Write(w, binary.LittleEndian, h); err != nil {
		return err
	}
	_, err := w.Write(state)
	return err
}

// Get returns what outlasts a power cut, which is nothing until the TPM has started.
func (f TPMFile) Get() ([]byte, error) {
	var h linearHeader
	if err := binary.Read(io.NewSectionReader(f, 0, slotBytes), binary.LittleEndian, &h); err != nil {
		return nil, err
	}
	lasting := h.Sections[0]
	if h.Magic != linearMagic || h.Version != 1 || lasting.Length > slotBytes {
		return nil, errors.New("swtpm keeps its state in an unknown form")
	} else if lasting.Offset == 0 {
		return nil, nil
	}
	state := make([]byte, lasting.Length)
	_, err := f.ReadAt(state, int64(lasting.Offset))
	return state, err
}
