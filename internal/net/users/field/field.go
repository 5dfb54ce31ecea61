// Package field reads and writes the fields of the gateway's packets: numbers as uvarints, and texts after their length.
package field

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that a packet ends early, or holds a value that is out of bounds.
var ErrMalformed = errors.New("the packet is malformed")

// AppendNumbers appends each number.
func AppendNumbers(p []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		p = binary.AppendUvarint(p, n)
	}
	return p
}

// AppendText appends a text.
func AppendText[T ~string | ~[]byte](p []byte, text T) []byte {
	return append(AppendNumbers(p, uint64(len(text))), text...)
}

// A Reader takes fields from the front of a packet. After one failure it returns only zeros.
type Reader struct {
	Rest []byte
	Err  error
}

// Number reads a number that may be no higher than most.
func (r *Reader) Number(most uint64) uint64 {
	n, size := binary.Uvarint(r.Rest)
	if size <= 0 || n > most {
		r.Rest, r.Err = nil, ErrMalformed
		return 0
	}
	r.Rest = r.Rest[size:]
	return n
}

// Text reads a text that may be no longer than most. It is part of the packet.
func (r *Reader) Text(most int) []byte {
	size := int(r.Number(uint64(most)))
	if size > len(r.Rest) {
		r.Rest, r.Err = nil, ErrMalformed
		return nil
	}
	text := r.Rest[:size:size]
	r.Rest = r.Rest[size:]
	return text
}
