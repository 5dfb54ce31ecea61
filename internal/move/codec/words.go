package codec

import (
	"encoding/binary"
	"math/bits"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Most of a desktop's memory is records of 8-byte words, and most of a changed page's words can be guessed from its old
// version, its own earlier words or the batch's earlier pages. Both ends make the same guesses. So a modelled page goes as
// a clue for each word that no splice covers, and only the words that no guess matched go in full.
//
// A byte of the clues stream is a clue in its low half, and how many more times it comes in its high half.
// Any change to the guesses is a change of the format.

const (
	pageWords = page.Size / wordSize
	tableBits = 18

	mostRepeats = 15
	nearWords   = 128 // how far a near pointer may be from the last, either way
)

// A clue says how to find a word. If several guesses match, the first is taken.
type clue byte

const (
	asOld     clue = iota // the old version's word
	afterPair             // what last followed the two words before it
	asZero
	afterWord    // what last followed the word before it
	asReplaced   // what the old version's word last became
	asMoved      // the old version's word, changed by as much as the last one that changed
	asLastRecord // the word one record earlier
	asNextRecord // that, changed by as much as it differs from the one before it

	nearPointer // the next byte of the steps stream says how far it is from the last pointer
	farPointer  // in the pointers stream, high byte first
	literal     // in the literals stream

	guessCount = nearPointer
)

// A model makes the guesses for one batch.
type model struct {
	afterPair, afterWord, replaced [1 << tableBits]uint64
	pointer                        uint64 // the last
}

func slotOf(w uint64) uint64 { return w * 0x9E3779B97F4A7C15 >> (64 - tableBits) }

// isPointer takes in the addresses of programs and of the kernel, and the boxed values of JavaScript engines.
func isPointer(w uint64) bool { return w>>32 != 0 && (w>>47 == 0 || w>>51 == 0x1fff) }

// walk goes through a page's words. For each that no splice covers, it calls settle, after which the word must be in the page.
func (m *model) walk(now, old []byte, splices []Splice, settle func(at int, guesses *[guessCount]uint64)) {
	var last, before uint64
	for at := 0; at < page.Size; at += wordSize {
		w := word(old, at)
		m.afterPair[slotOf(last*31+before)], m.afterWord[slotOf(last)] = w, w
		before, last = last, w
	}
	var (
		moved  uint64
		record int                   // the distance at which a word last came again
		seen   [2 * pageWords]uint16 // by hash, where each word last ended
	)
	last, before = 0, 0
	for at := 0; at < page.Size; at += wordSize {
		was := word(old, at)
		pair, single, replaced := &m.afterPair[slotOf(last*31+before)], &m.afterWord[slotOf(last)], &m.replaced[slotOf(was)]
		guesses := [guessCount]uint64{asOld: was, afterPair: *pair, afterWord: *single, asReplaced: *replaced, asMoved: was + moved}
		if record > 0 {
			if guesses[asLastRecord] = word(now, at-record); at >= 2*record {
				guesses[asNextRecord] = 2*guesses[asLastRecord] - word(now, at-2*record)
			}
		}
		for len(splices) > 0 && splices[0].At+splices[0].Length < at+wordSize {
			splices = splices[1:]
		}
		if len(splices) == 0 || at < splices[0].At {
			settle(at, &guesses)
		}

		w := word(now, at)
		if w != 0 {
			end := &seen[slotOf(w)%uint64(len(seen))]
			if *end > 0 && w != guesses[asLastRecord] {
				record = at + wordSize - int(*end)
			}
			*end = uint16(at + wordSize)
		}
		if isPointer(w) {
			m.pointer = w
		}
		if w != was && was != 0 {
			moved = w - was
		}
		*pair, *single, *replaced = w, w, w
		before, last = last, w
	}
}

// write adds a page to the streams.
func (m *model) write(streams *[denseStreams][]byte, now, old []byte, splices []Splice) {
	m.walk(now, old, splices, func(at int, guesses *[guessCount]uint64) {
		w, c := word(now, at), clue(0)
		for c < guessCount && guesses[c] != w {
			c++
		}
		switch step := w - m.pointer + nearWords*wordSize; {
		case c < guessCount:
		case !isPointer(w):
			c, streams[literals] = literal, binary.LittleEndian.AppendUint64(streams[literals], w)
		case step < 2*nearWords*wordSize && step%wordSize == 0:
			c, streams[steps] = nearPointer, append(streams[steps], byte(step/wordSize))
		default:
			c, streams[pointers] = farPointer, binary.BigEndian.AppendUint64(streams[pointers], w)
		}
		if end := len(streams[clues]) - 1; end >= 0 && clue(streams[clues][end]&15) == c && streams[clues][end]>>4 < mostRepeats {
			streams[clues][end] += 1 << 4
		} else {
			streams[clues] = append(streams[clues], byte(c))
		}
	})
}

// A wordReader is the reverse of model.write.
type wordReader struct {
	model
	streams *[denseStreams]reader
	clue    clue
	left    int // times that it has yet to come
}

// read fills in the words of a page that holds only its splices.
func (r *wordReader) read(now, old []byte, splices []Splice) {
	next := func(stream, size int) (w uint64) { // high byte first
		for _, b := range r.streams[stream].take(size) {
			w = w<<8 | uint64(b)
		}
		return w
	}
	r.walk(now, old, splices, func(at int, guesses *[guessCount]uint64) {
		if r.left == 0 {
			b := next(clues, 1)
			r.clue, r.left = clue(b&15), int(b>>4)+1
		}
		var w uint64
		switch r.left--; {
		case r.clue < guessCount:
			w = guesses[r.clue]
		case r.clue == nearPointer:
			w = r.pointer + (next(steps, 1)-nearWords)*wordSize
		case r.clue == farPointer:
			w = next(pointers, wordSize)
		case r.clue == literal:
			w = bits.ReverseBytes64(next(literals, wordSize))
		default:
			r.streams[clues].fail("clue %d is unknown", r.clue)
		}
		binary.LittleEndian.PutUint64(now[at:], w)
	})
}
