package mark

import (
	"encoding/binary"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// ImprintSize is the length of an encoded Imprint.
const ImprintSize = 16

// slack is the longest from taking an imprint to writing it. A write that takes longer is tried again.
const slack, tries = 50 * time.Millisecond, 3

// An Imprint is content that says which file it was written to, and when. A restore keeps the content, and cannot make
// it true again: it makes another file, or changes this one at a later time. Only a snapshot of the whole file system can.
type Imprint struct {
	File uint64
	At   time.Time
}

// WriteImprint writes an imprint at the start of a file.
func WriteImprint(f vfs.File) error {
	id, err := f.Identity()
	if err != nil {
		return err
	}
	return writeImprinted(f, id, func(i Imprint) []byte { return i.Append(nil) })
}

func writeImprinted(f vfs.File, id vfs.Identity, content func(Imprint) []byte) error {
	for try := 1; ; try++ {
		i := Imprint{id.Number, time.Now()}
		if _, err := f.WriteAt(content(i), 0); err != nil || time.Since(i.At) < slack || try == tries {
			return err
		}
	}
}

// ReadImprint undoes Append. It needs ImprintSize bytes.
func ReadImprint(b []byte) Imprint {
	return Imprint{binary.LittleEndian.Uint64(b), time.Unix(0, int64(binary.LittleEndian.Uint64(b[wordSize:])))}
}

// Append encodes the imprint at the end of b.
func (i Imprint) Append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, i.File), uint64(i.At.UnixNano()))
}

// Fits reports whether path names the imprint's file, and that has not changed since. It blocks.
func (i Imprint) Fits(fs vfs.FS, path string) bool {
	id, err := vfs.Identify(fs, path)
	return err == nil && id.Number == i.File && !id.Changed.After(i.At.Add(slack))
}
