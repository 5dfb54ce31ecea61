package record

import (
	"errors"
	"io"
	"slices"
)

var errTorn = errors.New("the log ends here")

// readUnsynced reads a record past the watermark, and all its bytes into buffer. One that is bad in any way gives errTorn.
func readUnsynced(file io.ReaderAt, offset, limit int64, buffer *[]byte) (Record, error) {
	r, err := readRecord(file, offset, limit)
	if err == nil {
		*buffer = slices.Grow((*buffer)[:0], int(r.End-offset))[:r.End-offset]
		err = readAt(file, *buffer, offset)
	}
	if errors.Is(err, ErrDamaged) || err == nil && !r.Has((*buffer)[r.Body-offset:]) {
		return Record{}, errTorn
	}
	return r, err
}
