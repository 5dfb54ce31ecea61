package record

import (
	"bytes"
	"errors"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// Salvage opens a log that may be damaged, for reading, and visits each record that is sound. It writes nothing.
// whole is false if it had to pass over anything but a torn tail.
func Salvage(fs vfs.FS, path string, visit func(Record)) (l *Log, whole bool, err error) {
	content, err := vfs.ReadFile(fs, path)
	if err != nil {
		return nil, false, err
	}
	r, size := bytes.NewReader(content), int64(len(content))
	watermark, err := readPreamble(r, size)
	if whole = err == nil; !whole {
		watermark = size
	}
	for at := int64(Start); at < size; {
		found, err := readRecord(r, at, size)
		if at >= watermark {
			found, err = readUnsynced(r, at, size, new([]byte))
		}
		if errors.Is(err, errTorn) {
			break
		} else if err != nil {
			at, whole = at+1, false
			continue
		}
		visit(found)
		at = found.End
	}
	file, err := fs.Open(path)
	if err != nil {
		return nil, false, err
	}
	return &Log{fs: fs, path: path, file: file, end: size, size: size, refusal: errSealed}, whole, nil
}
