package heap

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/idle"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Suits reports whether a page has enough pointers to come out shorter here than from zstd.
func Suits(content []byte) bool {
	const (
		leastPart = 8   // of its words that are not zero
		patience  = 128 // of those, without any pointer
	)
	var all, pointers int
	for rest := content[:page.Size]; len(rest) >= wordSize && pointers <= pageWords/leastPart; rest = rest[wordSize:] {
		w := binary.LittleEndian.Uint64(rest)
		if all, pointers = all+oneIf(w != 0), pointers+oneIf(isPointer(w)); all == patience && pointers == 0 {
			break
		}
	}
	return pointers > all/leastPart
}

// A Writer codes the pages of one batch.
type Writer struct {
	state
	streams
}

var writers idle.Pool[Writer]

// NewWriter returns one whose Finish must be called.
func NewWriter() *Writer {
	e := writers.Get()
	if e == nil {
		e = new(Writer)
	}
	e.reset()
	return e
}

// Finish ends the use of the writer. It returns the coded pages, and the words of text that it leaves to the caller to compress.
func (e *Writer) Finish() (coded, words []byte) {
	defer writers.Put(e)
	words, e.of[text] = slices.Clone(e.of[text]), e.of[text][:0]
	return e.pack(nil), words
}

func (e *Writer) put(stream int, b uint8) { e.of[stream] = append(e.of[stream], b) }

// Write adds a page. The reader must be given the same old version, which may be nil, and the same known words.
func (e *Writer) Write(now, old []byte, known *Known) {
	first := e.begin(now, old)
	words, notes := e.words, e.notes
	for i := first; i < len(words); i++ {
		w, model, note, c := words[i], words[i-e.distance], notes[i-e.distance], asModel
		notes[i] = note &^ (clueCount - 1)
		if !known.has(uint(i - first)) {
			if w != model {
				c = e.spell(i, w, model)
				notes[i] |= c
			}
			e.put(e.clueStream(model, note), c)
		}
		if e.last = c; w != 0 {
			e.learn(i, w)
		}
	}
}

// spell returns the clue for a word that differs from its model, and writes that clue's arguments.
func (e *Writer) spell(i int, w, model uint64) (c clue) {
	switch w {
	case 0:
		return asZero
	case e.words[i-e.echo]:
		e.turnTo(e.echo)
		return asEcho
	case e.words[i-e.former]:
		e.turnTo(e.former)
		return asFormer
	case model + e.moved:
		return asMoved
	case model + e.movedTwo:
		e.moved, e.movedTwo = e.movedTwo, e.moved
		return asMovedTwo
	case e.counted(i):
		c = asCounted
	case e.pointer:
		c = asPointer
	case e.regions[regionOf(w)]:
		c = asRegion
		e.put(regions, regionOf(w))
	default:
		c = e.spellOut(i, w, model)
	}
	e.spelled(w, model)
	return c
}

func (e *Writer) spellOut(i int, w, model uint64) clue {
	c, cost := e.cheapest(w, model)
	if at := int(e.seen[hash(w)]); e.words[at] == w && bits.Len(uint(i-at)) < cost && i-at <= mostDistance {
		e.putDistance(i - at)
		return atDistance
	}
	const textFrom, wideLetters = 48, 0x55
	switch {
	case c == nearModel:
		e.putStep(i, c, w, model)
	case c == nearPointer:
		e.putStep(i, c, w, e.pointer)
	case c == nearRegion:
		e.put(regions+1, regionOf(w))
		e.putStep(i, c, w, e.regions[regionOf(w)])
	case cost >= textFrom || maskOf(w) == wideLetters:
		c, e.of[text] = asText, binary.LittleEndian.AppendUint64(e.of[text], w)
	default:
		e.putBytes(i, c, w, model)
	}
	return c
}

// cheapest chooses between steps and masks, by about how many bits each would take.
func (e *Writer) cheapest(w, model uint64) (_ clue, cost int) {
	bytes := func(c clue, under uint64) int { return 8*bits.OnesCount8(maskOf(w^under))*clueCount + int(c) }
	step := func(c clue, from uint64, besides int) int {
		length := bits.Len64(min(w-from, from-w))
		return (length+besides+64*oneIf(length > 32))*clueCount + int(c)
	}
	least := min(bytes(overZero, 0), bytes(overModel, model), step(nearModel, model, 4+64*oneIf(model>>8 == 0)))
	if isPointer(w) {
		least = min(least, step(nearPointer, e.pointer, 4), step(nearRegion, e.regions[regionOf(w)], 8))
	}
	return clue(least % clueCount), least / clueCount
}

func (e *Writer) putDistance(d int) {
	switch e.turnTo(d); {
	case d < twoBytes:
		e.put(distances, uint8(d))
	case d>>8 < threeBytes-twoBytes:
		e.put(distances, uint8(twoBytes+d>>8))
		e.put(distances+1, uint8(d))
	default:
		e.put(distances, uint8(threeBytes+d>>16))
		e.put(distances+2, uint8(d))
		e.put(distances+3+oneIf(d>>16 > 0), uint8(d>>8))
	}
}

// putStep writes a size, which is twice the bytes after the first and one for a step down, and then those bytes.
func (e *Writer) putStep(i int, c clue, w, from uint64) {
	step, kind := min(w-from, from-w), stepKind(c, from)
	length := (bits.Len64(step) + 7) / 8
	size := uint8(2*(length-1) + oneIf(step != w-from))
	e.put(stepSizes+kind*8+int(e.notes[i]/clueCount), size)
	e.notes[i] = size * clueCount
	for n := range length {
		e.put(stepByteStream(kind, n, length), uint8(step))
		step >>= 8
	}
}

func (e *Writer) putBytes(i int, c clue, w, model uint64) {
	under, before := model*uint64(c-overZero), w<<8|e.words[i-1]>>56
	mask := maskOf(w ^ under)
	e.put(maskStream(c, model), mask)
	for left := mask; left != 0; left &= left - 1 {
		n := bits.TrailingZeros8(left) & 7
		e.put(byteStream(n, mask, uint8(under>>(8*n)), uint8(before>>(8*n))), uint8(w>>(8*n)-under>>(8*n)))
	}
}
