// Package mark keeps a few numbers that say how far a file on disk has come, where they outlive the daemon and not the machine.
// A daemon that finds the file behind its mark knows that it has been put back to an older state.
//
//	mark | word | word | ... | imprint | CRC-32C of all that |
//	        8      8             16              4
//
// A mark is what was last set, or missing, or shows by its imprint that it has been copied back.
package mark

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const wordSize, checksumSize = 8, 4

// A Mark is for one goroutine at a time. Its file must be in memory, so that no call waits.
type Mark struct {
	fs    vfs.FS
	path  string
	file  vfs.File // nil until it is set
	id    vfs.Identity
	words []uint64

	copied bool
}

// Open returns the mark at a path, and its words if it has that many.
func Open(fs vfs.FS, path string, count int) (m *Mark, words []uint64) {
	data, _ := vfs.ReadFile(fs, path) // one that cannot be read is missing
	m, words = &Mark{fs: fs, path: path}, decode(data, count)
	m.copied = words != nil && !ReadImprint(data[count*wordSize:]).Fits(fs, path)
	return m, words
}

// Copied reports whether the file was not as a daemon had left it, so that its words may be earlier ones.
func (m *Mark) Copied() bool { return m.copied }

func decode(data []byte, count int) (words []uint64) {
	end := count*wordSize + ImprintSize
	if len(data) != end+checksumSize || binary.LittleEndian.Uint32(data[end:]) != record.Checksum(data[:end]) {
		return nil
	}
	for word := range slices.Chunk(data[:end-ImprintSize], wordSize) {
		words = append(words, binary.LittleEndian.Uint64(word))
	}
	return words
}

// Set replaces the words, which must be as many as before. If it cannot, as in a full file system, the mark goes missing until it can.
func (m *Mark) Set(words ...uint64) {
	if m.file != nil && slices.Equal(words, m.words) {
		return
	}
	if m.words = words; m.write() != nil {
		_ = errors.Join(m.Close(), m.fs.Remove(m.path))
	}
}

// Mend sets the mark again if its file has been removed, which Set does not notice.
func (m *Mark) Mend() {
	if m.file == nil {
		return
	}
	if _, err := vfs.ReadFile(m.fs, m.path); errors.Is(err, fs.ErrNotExist) {
		_ = m.Close() // nothing can read that file
		m.Set(m.words...)
	}
}

func (m *Mark) write() (err error) {
	if m.file == nil {
		if m.file, err = m.open(); err != nil {
			return err
		}
		if m.id, err = m.file.Identity(); err != nil {
			return err
		}
	}
	data := make([]byte, 0, len(m.words)*wordSize+ImprintSize+checksumSize)
	for _, word := range m.words {
		data = binary.LittleEndian.AppendUint64(data, word)
	}
	return writeImprinted(m.file, m.id, func(i Imprint) []byte {
		all := i.Append(data)
		return binary.LittleEndian.AppendUint32(all, record.Checksum(all))
	})
}

// open does not empty a mark, which a crash would then leave missing.
func (m *Mark) open() (vfs.File, error) {
	if file, err := m.fs.Open(m.path); err == nil {
		return file, nil
	}
	if err := m.fs.MkdirAll(path.Dir(m.path)); err != nil {
		return nil, err
	}
	return m.fs.Create(m.path)
}

// Close closes the file, and leaves the mark.
func (m *Mark) Close() error {
	file := m.file
	if m.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
