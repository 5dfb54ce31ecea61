package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A diff's shape is, for each run, its length and then how many bytes are kept before it. A length of 0 ends it.

const (
	wordSize = 8
	lineSize = 128 // compared at once while nothing differs
	maxGap   = 1   // unchanged words that a run takes in, which costs less than starting another

	// maxShape is the length of the longest shape: runs are at least a word apart, and each takes two numbers of two bytes.
	maxShape = page.Size/wordSize*4 + 1
)

func word(p []byte, offset int) uint64 { return binary.LittleEndian.Uint64(p[offset:]) }

// A delta is some diffs, end to end.
type delta struct{ shapes, changes []byte }

// with returns d and, after it, the diff from old to now, and how many runs that has.
func (d delta) with(old, now []byte) (_ delta, runs int) {
	for at, done := 0, 0; at < page.Size; {
		if at%lineSize == 0 && string(old[at:at+lineSize]) == string(now[at:at+lineSize]) {
			at += lineSize
			continue
		}
		changed := word(old, at) ^ word(now, at)
		if changed == 0 {
			at += wordSize
			continue
		}
		from, last := at+bits.TrailingZeros64(changed)/8, at
		for at += wordSize; at < page.Size && at <= last+(maxGap+1)*wordSize; at += wordSize {
			if x := word(old, at) ^ word(now, at); x != 0 {
				changed, last = x, at
			}
		}
		to := last + wordSize - bits.LeadingZeros64(changed)/8
		d.shapes = binary.AppendUvarint(binary.AppendUvarint(d.shapes, uint64(to-from)), uint64(from-done))
		d.changes = append(d.changes, now[from:to]...)
		done = to
		runs++
	}
	d.shapes = append(d.shapes, 0)
	return d, runs
}

// patch takes the next diff from the two streams and applies it to p. With p nil it only checks the diff.
func patch(p []byte, shapes, changes *reader) {
	for at := 0; ; {
		length := shapes.number(page.Size - at)
		if length == 0 {
			return
		}
		at += shapes.number(page.Size - at - length)
		if run := changes.take(length); p != nil {
			copy(p[at:], run)
		}
		at += length
	}
}
