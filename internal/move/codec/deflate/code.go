package deflate

import (
	"encoding/binary"
	"math/bits"
)

const longestCode = 15

// peek returns at least 57 bits from the given one on, which are zeros past the end.
func peek(data []byte, bit int) uint64 {
	if at := bit / 8; at+8 <= len(data) {
		return binary.LittleEndian.Uint64(data[at:]) >> (bit % 8)
	}
	var last [8]byte
	copy(last[:], data[min(bit/8, len(data)):])
	return binary.LittleEndian.Uint64(last[:]) >> (bit % 8)
}

// A code is a canonical Huffman code.
type code struct {
	lengths []uint8  // by symbol
	words   []uint16 // by symbol, with the first bit lowest
	table   []uint16 // by the next bits: a symbol times 16 plus its length
}

// complete reports whether the lengths use up all words, and no more.
func complete(lengths []uint8) bool {
	used := 0
	for _, length := range lengths {
		if length > 0 {
			used += 1 << (longestCode - length)
		}
	}
	return used == 1<<longestCode
}

// newCode needs lengths that are complete.
func newCode(lengths []uint8) code {
	var next [longestCode + 2]uint16
	longest := uint8(0)
	for _, length := range lengths {
		next[length+1]++
		longest = max(longest, length)
	}
	next[1] = 0
	for length := 2; length <= longestCode; length++ {
		next[length] = (next[length-1] + next[length]) << 1
	}
	c := code{lengths, make([]uint16, len(lengths)), make([]uint16, 1<<longest)}
	for symbol, length := range lengths {
		if length == 0 {
			continue
		}
		c.words[symbol] = bits.Reverse16(next[length]) >> (16 - length)
		next[length]++
		for i := int(c.words[symbol]); i < len(c.table); i += 1 << length {
			c.table[i] = uint16(symbol)<<4 | uint16(length)
		}
	}
	return c
}

// symbol returns the one that some bits begin with, and its length.
func (c *code) symbol(next uint64) (symbol, length int) {
	e := int(c.table[next&uint64(len(c.table)-1)])
	return e >> 4, e & 15
}
