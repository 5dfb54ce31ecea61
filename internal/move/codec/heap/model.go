// Package heap codes pages that hold records of 8-byte words, many of them pointers. Those are three quarters of
// what a real desktop's memory costs after zstd, which loses its match at each pointer that differs.
//
// Each word has a model: the word some distance before it, which is usually the same field of an earlier record.
// The distance outlasts words that differ, and a clue says how to get each word from its model or from other recent ones.
// Clues and their arguments are sorted into streams by context, and each stream gets an entropy code of its own (see streams.go).
//
// Both ends keep the same state, so any change to this file is a change of the format. journal/heap-coder.md has what else was tried.
package heap

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	wordSize  = 8
	pageWords = page.Size / wordSize

	seenBits    = 16
	regionBits  = 22 // of an address, within its region
	regionCount = 64
)

// A clue says how to find a word.
type clue = uint8

const (
	asModel     clue = iota
	asZero           //
	asFormer         // the word at the former distance, which becomes the distance again
	asEcho           // what followed the latest word when that was last seen; the distance to it is kept
	asMoved          // the model, changed by as much as the last word that was spelled out differed from its model
	asMovedTwo       // the same, with the difference before that
	asCounted        // the model, changed by as much as it differs from its own model
	atDistance       // the word at a new distance
	nearModel        // a step from the model
	nearPointer      // a step from the last pointer
	nearRegion       // a step from the last pointer into some region
	overZero         // a mask of the bytes that are not zero, and those bytes
	overModel        // a mask of the bytes that differ from the model's, and those bytes
	asPointer        // the last pointer
	asRegion         // the last pointer into some region
	asText           // the next word of the text, which zstd packs

	clueCount = 16
)

// The streams, each given by its first context.
const (
	clues      = 0
	distances  = clues + clueCount*clueCount
	regions    = distances + 5
	stepSizes  = regions + 2
	stepBytes  = stepSizes + 4*8
	masks      = stepBytes + 4*8
	newBytes   = masks + 2*9
	addedBytes = newBytes + 4*8
	text       = addedBytes + 8

	streamCount = text + 1
)

// The first byte of a distance is itself if that is short. From these on, it is the top of two bytes and of three.
const (
	twoBytes, threeBytes = 192, 208

	mostDistance = (256-threeBytes)<<16 - 1
)

// Known marks the words of a page that the reader has by other means.
type Known [pageWords / 64]uint64

// Add marks the words that lie wholly in a stretch of bytes.
func (k *Known) Add(at, length int) {
	for n := (at + wordSize - 1) / wordSize; n < (at+length)/wordSize; n++ {
		k[n/64] |= 1 << (n % 64)
	}
}

func (k *Known) has(n uint) bool { return k[n/64%uint(len(k))]>>(n%64)&1 != 0 }

// state is what both ends have learnt from a batch so far.
type state struct {
	words []uint64 // of a page of zeros, and then of each page, after its old version
	notes []uint8  // for each of those, its clue, and above that the size of its field's last step

	distance, former, echo int
	moved, movedTwo        uint64
	pointer                uint64
	last                   clue
	regions                [regionCount]uint64
	seen                   [1 << seenBits]int32 // by hash, where each word last was
}

func (s *state) reset() {
	*s = state{words: s.words[:0], notes: s.notes[:0], distance: 1, former: 2, echo: 1}
	s.add(make([]byte, page.Size))
}

// begin adds a page, and returns the place of its first word. An old version, unless it is nil, is the first model.
func (s *state) begin(now, old []byte) int {
	if old != nil {
		for i := s.add(old); i < len(s.words); i++ {
			s.seen[hash(s.words[i])] = int32(i)
		}
		s.distance = pageWords
	}
	return s.add(now)
}

func (s *state) add(content []byte) (first int) {
	first = len(s.words)
	s.words, s.notes = slices.Grow(s.words, pageWords)[:first+pageWords], append(s.notes, make([]uint8, pageWords)...)
	words, bytes := (*[pageWords]uint64)(s.words[first:]), (*[page.Size]byte)(content)
	for n := range words {
		words[n] = binary.LittleEndian.Uint64(bytes[n*wordSize:])
	}
	return first
}

func (s *state) turnTo(distance int) { s.distance, s.former = distance, s.distance }

// spelled follows a word whose clue is asCounted or later.
func (s *state) spelled(w, model uint64) {
	if model != 0 {
		s.moved, s.movedTwo = w-model, s.moved
	}
}

// learn follows each word that is not zero.
func (s *state) learn(i int, w uint64) {
	if isPointer(w) {
		s.pointer, s.regions[regionOf(w)] = w, w
	}
	slot := &s.seen[hash(w)]
	if s.words[*slot] == w {
		s.echo = i - int(*slot)
	}
	*slot = int32(i)
}

// counted is the word for asCounted.
func (s *state) counted(i int) uint64 {
	return 2*s.words[i-s.distance] - s.words[max(i-2*s.distance, 0)]
}

// clueStream goes by the last clue and the model's. Where that says little, it goes by what kind of word the model is.
func (s *state) clueStream(model uint64, note uint8) int {
	its := int(note % clueCount)
	if its <= int(asZero) {
		its = oneIf(model == 0) + (clueCount-1)*oneIf(isPointer(model))
	}
	return clues + int(s.last%clueCount)*clueCount + its
}

// stepKind tells the three kinds of step between pointers from one between numbers.
func stepKind(c clue, from uint64) int {
	if !isPointer(from) {
		return 3
	}
	return int(c - nearModel)
}

func stepByteStream(kind, n, length int) int { return stepBytes + kind*8 + n*2 + oneIf(n == length-1) }

func maskStream(c clue, model uint64) int {
	return masks + int(c-overZero)*9 + bits.OnesCount8(maskOf(model))
}

// byteStream is for byte n of a word. What goes there is its difference from the byte under it.
func byteStream(n int, mask, under, before uint8) int {
	place := n%4 + 4*int(mask>>n>>1&1)
	if under != 0 {
		return addedBytes + place
	}
	return newBytes + place + 8*(oneIf(before > 0)+oneIf(before >= 64)+oneIf(before >= 128))
}

func hash(w uint64) uint64    { return w * 0x9E3779B97F4A7C15 >> (64 - seenBits) }
func regionOf(w uint64) uint8 { return uint8(hash(w>>regionBits) % regionCount) }

// isPointer takes in the addresses of programs and of the kernel, and the boxed values of JavaScript engines.
func isPointer(w uint64) bool { return oneIf(w+1<<51 < 1<<51+1<<47)&oneIf(w>>32 != 0) != 0 }

// maskOf has a bit for each byte that is not zero.
func maskOf(w uint64) uint8 {
	const lows = 0x7f7f7f7f7f7f7f7f
	return uint8((w&lows + lows | w) &^ lows >> 7 * 0x0102040810204080 >> 56)
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
