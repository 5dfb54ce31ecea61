package vnc

import (
	"slices"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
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

// find returns the key that types a character, or zero. A guest whose layout has no Latin letters switches to the American one for them.
func (l Layout) find(c rune) (position uint8, at level) {
	if c == ' ' {
		return spaceBar, 0
	}
	for i, row := range layouts[l].levels {
		if j := slices.Index([]rune(row), c); j >= 0 {
			return characterKeys[j], level(i)
		}
	}
	if !strings.ContainsRune(layouts[l].levels[0], 'a') {
		return Layout(0).find(c)
	}
	return 0, 0
}

// deadKeys are the keysyms of the keys that put each accent on the next letter.
var deadKeys = map[rune]rune{
	'\u0300': 0xfe50, '\u0301': 0xfe51, '\u0302': 0xfe52, '\u0303': 0xfe53, '\u0304': 0xfe54, '\u0306': 0xfe55, '\u0307': 0xfe56,
	'\u0308': 0xfe57, '\u030a': 0xfe58, '\u030b': 0xfe59, '\u030c': 0xfe5a, '\u0327': 0xfe5b, '\u0328': 0xfe5c,
}

// bareAccents are typed as an accent on a space.
var bareAccents = map[rune]rune{'`': '\u0300', '^': '\u0302', '~': '\u0303'}

// spell returns a dead key and a character that together type another, or zeros.
func (l Layout) spell(c rune) (dead, base rune) {
	dead, base = deadKeys[bareAccents[c]], ' '
	if parts := []rune(norm.NFD.String(string(c))); len(parts) == 2 {
		dead, base = deadKeys[parts[1]], parts[0]
	}
	first, _ := l.find(dead)
	if second, _ := l.find(base); first == 0 || second == 0 {
		return 0, 0
	}
	return dead, base
}

// isLetter reports whether Caps Lock swaps a character with another on its key.
func (l Layout) isLetter(c rune) bool {
	lower, _ := l.find(unicode.ToLower(c))
	upper, _ := l.find(unicode.ToUpper(c))
	return hasCase(c) && lower == upper
}

func hasCase(c rune) bool { return unicode.ToLower(c) != unicode.ToUpper(c) }
