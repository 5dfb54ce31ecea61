package vnc

import (
	"slices"
	"unicode"

	"golang.org/x/text/encoding/charmap"
)

// A Layout is the guest's keyboard layout, in which the relay finds the keys for a viewer that sends only symbols. Zero is the American one.
type Layout uint8

// Layouts returns the name of each Layout.
func Layouts() (names []string) {
	for _, l := range layouts {
		names = append(names, l.name)
	}
	return names
}

type layout struct {
	name   string
	levels []string
}

// characterKeys are the positions of the four rows of a keyboard that type characters, each from left to right.
const characterKeys = "\x29\x02\x03\x04\x05\x06\x07\x08\x09\x0a\x0b\x0c\x0d" +
	"\x10\x11\x12\x13\x14\x15\x16\x17\x18\x19\x1a\x1b" +
	"\x1e\x1f\x20\x21\x22\x23\x24\x25\x26\x27\x28\x2b" +
	"\x56\x2c\x2d\x2e\x2f\x30\x31\x32\x33\x34\x35"

// A level is the modifiers that choose among a key's characters.
type level uint8

const (
	withShift level = 1 << iota
	withAltGr
	shortcut // Ctrl, Alt or Super, with which a key types nothing
)

// find returns the key that types a character, or zero.
func (l Layout) find(c rune) (position uint8, at level) {
	for i, row := range layouts[l].levels {
		if j := slices.Index([]rune(row), c); j >= 0 && c != ' ' {
			return characterKeys[j], level(i)
		}
	}
	return 0, 0
}

// isLetter reports whether Caps Lock swaps a character with another on its key.
func (l Layout) isLetter(c rune) bool {
	lower, _ := l.find(unicode.ToLower(c))
	upper, _ := l.find(unicode.ToUpper(c))
	return hasCase(c) && lower == upper
}

func hasCase(c rune) bool { return unicode.ToLower(c) != unicode.ToUpper(c) }

// legacySets are the character sets of the keysyms that are older than Unicode's, by their high byte.
var legacySets = map[uint32]*charmap.Charmap{0: charmap.ISO8859_1, 1: charmap.ISO8859_2, 2: charmap.ISO8859_3, 3: charmap.ISO8859_4, 6: charmap.KOI8U}

// character returns what a keysym types, or zero. A dead key stands for itself.
func character(sym uint32) rune {
	const unicodeSyms, euro, numero, firstDead, lastDead = 0x01000000, 0x20ac, 0x6b0, 0xfe50, 0xfe6f
	switch set := legacySets[sym>>8]; {
	case sym == numero:
		return '№'
	case set != nil:
		return set.DecodeByte(byte(sym))
	case sym == euro || firstDead <= sym && sym <= lastDead || sym&0xff000000 == unicodeSyms:
		return rune(sym &^ unicodeSyms)
	}
	return 0
}
