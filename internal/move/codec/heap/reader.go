package heap

import (
	"encoding/binary"
	"errors"
	"math/bits"

	"github.com/driftdesk/driftdesk/internal/base/idle"
)

// A Reader is the reverse of a Writer.
type Reader struct {
	state
	streams
	taken [streamCount]int
	text  []byte
	err   error
}

var (
	readers idle.Pool[Reader]

	errUneven = errors.New("a heap's streams do not end with its pages")
)

// NewReader takes what Writer.Finish gave for so many pages. Its own Finish must be called, and reports any fault in that.
func NewReader(coded, words []byte, pages int) *Reader {
	r := readers.Get()
	if r == nil {
		r = new(Reader)
	}
	r.reset()
	clear(r.taken[:])
	r.text, r.err = words, r.unpack(coded, pages*pageWords*mostSymbols)
	return r
}

// Finish ends the use of the reader. After an error, the pages that it gave are wrong.
func (r *Reader) Finish() error {
	defer readers.Put(r)
	uneven := len(r.text) > 0
	for stream, symbols := range r.of {
		uneven = uneven || r.taken[stream] != len(symbols)
	}
	if r.text = nil; uneven && r.err == nil {
		return errUneven
	}
	return r.err
}

// next gives zeros beyond a stream's end.
func (r *Reader) next(stream int) uint8 {
	at := r.taken[stream]
	if r.taken[stream]++; at >= len(r.of[stream]) {
		return 0
	}
	return r.of[stream][at]
}

// Read fills in a page that holds only its known words.
func (r *Reader) Read(now, old []byte, known *Known) {
	first := r.begin(now, old)
	words, notes := r.words, r.notes
	for i := first; i < len(words); i++ {
		w, note, c := words[i], notes[i-r.distance], asModel
		notes[i] = note &^ (clueCount - 1)
		if !known.has(uint(i - first)) {
			w = words[i-r.distance]
			if c = r.next(r.clueStream(w, note)) % clueCount; c != asModel {
				w = r.follow(i, c, w)
				notes[i] |= c
			}
			words[i] = w
			binary.LittleEndian.PutUint64(now[(i-first)*wordSize:], w)
		}
		if r.last = c; w != 0 {
			r.learn(i, w)
		}
	}
}

func (r *Reader) follow(i int, c clue, model uint64) (w uint64) {
	switch c {
	case asZero:
		return 0
	case asEcho:
		r.turnTo(r.echo)
		return r.words[i-r.distance]
	case asFormer:
		r.turnTo(r.former)
		return r.words[i-r.distance]
	case asMoved:
		return model + r.moved
	case asMovedTwo:
		r.moved, r.movedTwo = r.movedTwo, r.moved
		return model + r.moved
	case asCounted:
		w = r.counted(i)
	case asPointer:
		w = r.pointer
	case asRegion:
		w = r.regions[r.next(regions)%regionCount]
	case atDistance:
		r.turnTo(min(max(r.nextDistance(), 1), i)) // a wrong word is left to the batch's digest
		w = r.words[i-r.distance]
	case nearModel:
		w = r.nextStep(i, c, model)
	case nearPointer:
		w = r.nextStep(i, c, r.pointer)
	case nearRegion:
		w = r.nextStep(i, c, r.regions[r.next(regions+1)%regionCount])
	case asText:
		w = r.nextText()
	default:
		w = r.nextBytes(i, c, model)
	}
	r.spelled(w, model)
	return w
}

func (r *Reader) nextDistance() int {
	switch top := int(r.next(distances)); {
	case top < twoBytes:
		return top
	case top < threeBytes:
		return (top-twoBytes)<<8 | int(r.next(distances+1))
	default:
		return (top-threeBytes)<<16 | int(r.next(distances+2)) | int(r.next(distances+3+oneIf(top > threeBytes)))<<8
	}
}

func (r *Reader) nextStep(i int, c clue, from uint64) uint64 {
	kind := stepKind(c, from)
	size := r.next(stepSizes+kind*8+int(r.notes[i]/clueCount)) % 8
	r.notes[i] = size * clueCount
	step, length := uint64(0), int(size/2)+1
	for n := range length {
		step |= uint64(r.next(stepByteStream(kind, n, length))) << (8 * n)
	}
	if size%2 == 1 {
		return from - step
	}
	return from + step
}

func (r *Reader) nextText() (w uint64) {
	if len(r.text) < wordSize {
		r.err = errUneven
		return 0
	}
	w, r.text = binary.LittleEndian.Uint64(r.text), r.text[wordSize:]
	return w
}

func (r *Reader) nextBytes(i int, c clue, model uint64) uint64 {
	w, mask := model*uint64(c-overZero), r.next(maskStream(c, model))
	for left := mask; left != 0; left &= left - 1 {
		n := bits.TrailingZeros8(left) & 7
		under, before := uint8(w>>(8*n)), uint8((w<<8|r.words[i-1]>>56)>>(8*n))
		w ^= uint64(under^(under+r.next(byteStream(n, mask, under, before)))) << (8 * n)
	}
	return w
}
