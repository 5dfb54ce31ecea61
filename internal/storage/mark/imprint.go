package mark

import (
	"encoding/binary"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// ImprintSize is the length of an encoded Imprint.
const ImprintSize = 16

// An Imprint is content that says which file it was written to, and when. A restore keeps the content, and cannot make
// it true again: it makes another file, or changes this one at a later time. Only a snapshot of the whole file system can.
type Imprint struct {
	File uint64
	At   time.Time
}

// NewImprint returns the imprint for a write to a file that is about to be made.
func NewImprint(id vfs.Identity) Imprint { return Imprint{id.Number, time.Now()} }

// ReadImprint undoes Append. It needs ImprintSize bytes.
func ReadImprint(b []byte) Imprint {
	return Imprint{binary.LittleEndian.Uint64(b), time.Unix(0, int64(binary.LittleEndian.Uint64(b[wordSize:])))}
}

// Append encodes the imprint at the end of b.
func (i Imprint) Append(b []byte) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(b, i.File), uint64(i.At.UnixNano()))
}

// Fits reports whether path names the imprint's file, and that has not changed for longer than slack after it. It blocks.
func (i Imprint) Fits(fs vfs.FS, path string, slack time.Duration) bool {
	id, err := Identify(fs, path)
	return err == nil && id.Number == i.File && !id.Changed.After(i.At.Add(slack))
}

// Identify returns the identity of the file at path. It blocks.
func Identify(fs vfs.FS, path string) (vfs.Identity, error) {
	f, err := fs.Open(path)
	if err != nil {
		return vfs.Identity{}, err
	}
	defer f.Close()
	return f.Identity()
}
