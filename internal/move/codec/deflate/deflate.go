// Package deflate takes the blocks of a DEFLATE stream (RFC 1951) apart into tokens, and writes tokens in another block's code.
//
// Two gzip files of nearly the same content share almost no bytes, since one changed token moves every later
// block's boundary and so changes its code. But they share almost all their tokens. Nothing is inflated
// here, so a block can be read without the stream's start, and no compressor has to be imitated.
// Only blocks with complete codes of their own are known, which are nearly all of a large file's.
package deflate

import "math/bits"

const (
	endOfBlock                 = 256
	mostSymbols, mostDistances = 286, 30

	// A token is these fields, from the lowest bit up.
	symbolBits, lengthBits, distanceBits = 9, 5, 5
)

// A Token is a literal or a copy: its symbol, the length's extra bits, the distance's symbol, and the distance's extra bits.
type Token uint32

func extraForLength(symbol int) int {
	if symbol == mostSymbols-1 {
		return 0
	}
	return max(symbol-261, 0) / 4
}

func extraForDistance(symbol int) int { return max(symbol/2-1, 0) }

// A Block is one whose header has been read. Positions are in bits.
type Block struct {
	Start, Body        int
	symbols, distances code
}

var lengthOrder = [...]int{16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15}

// At returns the block that starts at a bit, or nil if none does.
func At(data []byte, start int) *Block {
	head := peek(data, start)
	symbols, distances, listed := int(head>>3&31)+257, int(head>>8&31)+1, int(head>>13&15)+4
	if head>>1&3 != 2 || symbols > mostSymbols || distances > mostDistances {
		return nil
	}
	list, used := peek(data, start+17)&(1<<(3*listed)-1), 0
	for rest := list; rest != 0; rest >>= 3 { // as complete does, but without the list that most of Find's tries would waste
		used += 128 >> (rest & 7) & 127
	}
	if used != 128 {
		return nil
	}
	outer := make([]uint8, len(lengthOrder))
	for i, symbol := range lengthOrder {
		outer[symbol] = uint8(list >> (3 * i) & 7)
	}
	lengths, body := readLengths(data, start+17+3*listed, newCode(outer), symbols+distances)
	if len(lengths) != symbols+distances || body > 8*len(data) || lengths[endOfBlock] == 0 || !complete(lengths[:symbols]) || !complete(lengths[symbols:]) {
		return nil
	}
	return &Block{start, body, newCode(lengths[:symbols]), newCode(lengths[symbols:])}
}

// readLengths returns another number of them than count if they are not valid.
func readLengths(data []byte, bit int, outer code, count int) (lengths []uint8, end int) {
	for lengths = make([]uint8, 0, count); len(lengths) < count; {
		next := peek(data, bit)
		symbol, width := outer.symbol(next)
		length, times, extra := uint8(symbol), 1, 0
		switch {
		case symbol == 16 && len(lengths) == 0:
			return nil, 0
		case symbol == 16:
			length, times, extra = lengths[len(lengths)-1], 3, 2
		case symbol == 17:
			length, times, extra = 0, 3, 3
		case symbol == 18:
			length, times, extra = 0, 11, 7
		}
		for range times + int(next>>width&(1<<extra-1)) {
			lengths = append(lengths, length)
		}
		bit += width + extra
	}
	return lengths, bit
}

// Find returns the first block that starts in a range of bits and is not its stream's last, or nil. Other bytes seldom seem to have one.
func Find(data []byte, from, to int) *Block {
	const atOnce = 48
	for ; from < to; from += atOnce {
		next := peek(data, from)
		for starts := ^next &^ (next >> 1) & (next >> 2) & (1<<min(atOnce, to-from) - 1); starts != 0; starts &= starts - 1 {
			if b := At(data, from+bits.TrailingZeros64(starts)); b != nil {
				return b
			}
		}
	}
	return nil
}

// Tokens appends the block's, as far as the data has them, and returns the bit that follows the block.
func (b *Block) Tokens(tokens []Token, data []byte) (_ []Token, end int) {
	for bit := b.Body; ; {
		next := peek(data, bit)
		symbol, width := b.symbols.symbol(next)
		t := uint64(symbol)
		if symbol > endOfBlock {
			extra := extraForLength(symbol)
			t |= next >> width & (1<<extra - 1) << symbolBits
			distance, more := b.distances.symbol(next >> (width + extra))
			width, extra = width+extra+more, extraForDistance(distance)
			t |= (next>>width&(1<<extra-1)<<distanceBits | uint64(distance)) << (symbolBits + lengthBits)
			width += extra
		}
		if bit += width; symbol == endOfBlock || bit > 8*len(data) {
			return tokens, bit
		}
		tokens = append(tokens, Token(t))
	}
}

// encode returns a token's bits and their number, which mean nothing if the block's codes lack it.
func (b *Block) encode(t Token) (word uint64, width int) {
	symbol, distance := int(t%(1<<symbolBits)), int(t>>(symbolBits+lengthBits)%(1<<distanceBits))
	if symbol >= len(b.symbols.words) || distance >= len(b.distances.words) {
		return 0, 0
	}
	if word, width = uint64(b.symbols.words[symbol]), int(b.symbols.lengths[symbol]); symbol < endOfBlock {
		return word, width
	}
	word, width = word|uint64(t>>symbolBits%(1<<lengthBits))<<width, width+extraForLength(symbol)
	word, width = word|uint64(b.distances.words[distance])<<width, width+int(b.distances.lengths[distance])
	return word | uint64(t>>(symbolBits+lengthBits+distanceBits))<<width, width + extraForDistance(distance)
}

// Width returns how many bits some tokens take in the block.
func (b *Block) Width(tokens []Token) (total int) {
	for _, t := range tokens {
		_, width := b.encode(t)
		total += width
	}
	return total
}

// Write puts tokens into data from the given bit on. It sets only the bytes that they fill wholly, and stops at the end of the data.
func (b *Block) Write(data []byte, bit int, tokens []Token) {
	pending, count, at := uint64(0), bit%8, bit/8
	for _, t := range tokens {
		word, width := b.encode(t)
		for pending, count = pending|word<<count, count+width; count >= 8; pending, count, at = pending>>8, count-8, at+1 {
			if 8*at >= bit && at < len(data) {
				data[at] = byte(pending)
			}
		}
	}
}
