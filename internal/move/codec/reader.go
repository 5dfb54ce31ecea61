package codec

import (
	"encoding/binary"
	"fmt"
	"math"
)

// A reader takes values from the front of some bytes. After its first failure it gives zeros and nil.
type reader struct {
	rest []byte
	err  error
}

func (r *reader) fail(format string, args ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// number reads a number of at most limit.
func (r *reader) number(limit int) int {
	n, width := binary.Uvarint(r.rest)
	switch {
	case width <= 0:
		r.fail("a number is cut short or overlong")
	case limit < 0 || n > uint64(limit):
		r.fail("%d where the most allowed is %d", n, limit)
	default:
		r.rest = r.rest[width:]
		return int(n)
	}
	return 0
}

// step reads a signed step from start, and returns where it ends, which is in [0, limit].
func (r *reader) step(start, limit int) int {
	zigzag := r.number(2 * math.MaxUint32)
	end := start + (zigzag>>1 ^ -(zigzag & 1))
	if end < 0 || end > limit {
		r.fail("a step to %d, where the last allowed is %d", end, limit)
		return 0
	}
	return end
}

func (r *reader) take(n int) []byte {
	if n > len(r.rest) {
		r.fail("%d bytes where %d are needed", len(r.rest), n)
		return nil
	}
	taken := r.rest[:n]
	r.rest = r.rest[n:]
	return taken
}

// finish returns the first error of any reader, or one for bytes that were not read.
func finish(readers ...*reader) error {
	for _, r := range readers {
		if r.err != nil {
			return r.err
		}
	}
	for _, r := range readers {
		if len(r.rest) > 0 {
			return fmt.Errorf("%w: %d bytes are left over", ErrMalformed, len(r.rest))
		}
	}
	return nil
}
