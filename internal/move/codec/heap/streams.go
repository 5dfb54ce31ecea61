package heap

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/klauspost/compress/fse"
)

// Each stream but the text is packed by itself. Numbers are unsigned varints:
//
//	stream = length | unless that is 0: packed length | that much FSE, or the symbols if the two are equal, or the only symbol if it is 1

// mostSymbols is for one word: its clue, a mask and its bytes.
const mostSymbols = 2 + wordSize

type streams struct {
	of    [streamCount][]byte
	coder fse.Scratch
}

// pack appends the streams, and empties them.
func (s *streams) pack(dst []byte) []byte {
	for i, symbols := range s.of[:text] {
		if dst = binary.AppendUvarint(dst, uint64(len(symbols))); len(symbols) == 0 {
			continue
		}
		packed, err := fse.Compress(symbols, &s.coder)
		if errors.Is(err, fse.ErrUseRLE) {
			packed = symbols[:1]
		} else if err != nil {
			packed = symbols
		}
		dst, s.of[i] = append(binary.AppendUvarint(dst, uint64(len(packed))), packed...), symbols[:0]
	}
	return dst
}

// unpack fills the streams, with at most so many symbols in all.
func (s *streams) unpack(data []byte, limit int) error {
	number := func(most int) int {
		v, n := binary.Uvarint(data)
		if n <= 0 || v > uint64(most) {
			return -1
		}
		data = data[n:]
		return int(v)
	}
	all := s.of[0][:0] // one buffer, so that a reader keeps no more than one batch took
	clear(s.of[:])
	var ends [text]int
	for i := range ends {
		length, size := number(limit-len(all)), 0
		if length > 0 {
			size = number(length)
		}
		if length < 0 || size < 0 || size > len(data) {
			return fmt.Errorf("a heap's stream %d has a bad length", i)
		}
		symbols, err := s.expand(data[:size], length)
		if err != nil || len(symbols) != length {
			return errors.Join(fmt.Errorf("a heap's stream %d does not unpack to its length", i), err)
		}
		all, data = append(all, symbols...), data[size:]
		ends[i] = len(all)
	}
	start := 0
	for i, end := range ends {
		s.of[i], start = all[start:end], end
	}
	if len(data) > 0 {
		return errUneven
	}
	return nil
}

func (s *streams) expand(packed []byte, length int) ([]byte, error) {
	switch len(packed) {
	case length:
		return packed, nil
	case 1:
		return slices.Repeat(packed, length), nil
	}
	s.coder.DecompressLimit = length + 1
	return fse.Decompress(packed, &s.coder)
}
