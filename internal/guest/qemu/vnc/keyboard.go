package vnc

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// keyGap spaces out a burst, for the guest's own queues. The rest of it waits in the connection, and moves with that.
	keyGap = 10 * time.Millisecond

	maxHeld = 10 // keys
)

// Keysyms. Those from Shift_L to Hyper_R are modifiers, but for the two locks.
const (
	firstModifier = 0xffe1
	modifierBits  = 0b11_1111_1100_1111

	level3Shift, level5Shift, modeSwitch = 0xfe03, 0xfe11, 0xff7e // the names of AltGr

	tabSym, shiftedTabSym = 0xff09, 0xfe20
	pauseSym, breakSym    = 0xff13, 0xff6b
)

// Positions are the keys' XT scan codes, with the high bit in place of the prefix E0.
const leftShift, spaceBar, altGr = 0x2a, 0x39, 0xb8

// modifierKeys are the positions that hold a modifier in the usual layouts.
var modifierKeys = map[uint8]level{
	leftShift: withShift, 0x36: withShift, altGr: withAltGr,
	0x1d: shortcut, 0x9d: shortcut, 0x38: shortcut, 0xdb: shortcut, 0xdc: shortcut,
}

// modifier returns a keysym's bit among the modifiers, or zero.
func modifier(sym uint32) uint16 { return 1 << (sym - firstModifier) & modifierBits }

func isAltGr(sym uint32) bool { return sym == level3Shift || sym == level5Shift || sym == modeSwitch }

// A keyID is a key's position, or else a keysym for which QEMU finds one.
type keyID struct {
	position uint8
	sym      uint32
}

func (k keyID) event(down bool) []byte {
	if k.position != 0 {
		return keyAt(k.position, down)
	}
	return key(k.sym, down)
}

// level is for a modifier.
func (k keyID) level() level {
	if k.sym == firstModifier || k.sym == firstModifier+1 {
		return withShift
	}
	return cmp.Or(modifierKeys[k.position], shortcut)
}

// modifiers returns those that the viewer holds.
func (s *state) modifiers() (down []keyID) {
	for sym := uint32(firstModifier); s.Modifiers != 0 && sym < firstModifier+16; sym++ {
		if s.Modifiers&modifier(sym) != 0 {
			down = append(down, keyID{sym: sym})
		}
	}
	for _, position := range s.Positions {
		if position != 0 {
			down = append(down, keyID{position: position})
		}
	}
	return down
}

// level returns the level that they choose.
func (s *state) level() (chosen level) {
	for _, k := range s.modifiers() {
		chosen |= k.level()
	}
	return chosen
}

// noteModifier reports whether a key is a modifier, and if so keeps whether it is down.
func (s *state) noteModifier(k keyID, sym uint32, down bool) bool {
	if k.position == 0 {
		if s.Modifiers &^= modifier(k.sym); down {
			s.Modifiers |= modifier(k.sym)
		}
		return modifier(k.sym) != 0
	}
	if i := slices.Index(s.Positions[:], k.position); i >= 0 {
		if !down {
			s.Positions[i] = 0
		}
		return true
	}
	free := slices.Index(s.Positions[:], 0)
	if !down || free < 0 || modifier(sym) == 0 && !isAltGr(sym) && modifierKeys[k.position] == 0 {
		return false
	}
	s.Positions[free] = k.position
	return true
}

// strike passes on a key event, whose position may be zero, unless it is too soon.
func (v *viewer) strike(f *feed, sym, position uint32, down bool) (done bool) {
	if time.Now().Before(f.nextKey) || down && !v.relay.typeahead.takesKey() { // a key whose release waited would repeat
		return false
	}
	held := v.level()
	k, needed := keyID{position: uint8(position)}, held
	if position == 0 || position > math.MaxUint8 {
		if k, needed = v.locate(sym, held); k == (keyID{}) {
			if down && held&shortcut == 0 {
				v.compose(f, character(sym), held)
			}
			return true
		}
	}
	fresh := down && !slices.Contains(f.held, k)
	if fresh && (position == 0 || v.Lights == 0) && !v.matchLocks(f, sym, needed, position == 0) {
		return false
	}
	if fresh && modifier(sym) == 0 && !isAltGr(sym) && !v.relay.cold.takesKey(time.Now()) { // a held key's repeats must not pile up
		return false
	}
	if down {
		v.comeBack(f)
	}
	if down && needed != held {
		v.sendKeys(f, v.tap(k, held, needed)...)
		return true
	}
	events := [][]byte{k.event(down)}
	if !v.noteModifier(k, sym, down) {
		if f.held = slices.DeleteFunc(f.held, func(held keyID) bool { return held == k }); down && time.Now().Before(v.relay.tapsUntil) {
			events = append(events, k.event(false)) // and the server ignores the viewer's own release
		} else if down {
			f.held = append(f.held[max(len(f.held)-maxHeld, 0):], k)
		}
	}
	if fresh {
		v.relay.locks.pressed(sym)
	}
	v.sendKeys(f, events...)
	return true
}

// locate returns the key for a symbol that came with no position, if the guest has one, and the level at which it types that.
func (v *viewer) locate(sym uint32, held level) (keyID, level) {
	switch c := character(sym); {
	case isAltGr(sym):
		return keyID{position: altGr}, held
	case sym == shiftedTabSym: // QEMU knows these two keys only by their plain names
		return keyID{sym: tabSym}, held | withShift
	case sym == breakSym:
		return keyID{sym: pauseSym}, held
	case c <= ' ': // which is the same key in every layout
		return keyID{sym: sym}, held
	default:
		return v.keyFor(c, held)
	}
}

// keyFor is locate for a character.
func (v *viewer) keyFor(c rune, held level) (keyID, level) {
	position, at := v.layout.find(c)
	switch {
	case held&shortcut != 0 && at&^held&withAltGr == 0: // but Windows sends AltGr as Ctrl and Alt
		at = held
	case v.relay.locks.On&capsLock != 0 && v.layout.isLetter(c):
		at ^= withShift
	}
	return keyID{position: position}, at
}

// compose types a character that the guest makes with a dead key, as the user's own machine did before the viewer saw it.
// For one that the guest cannot make at all, the viewer's bell is rung.
func (v *viewer) compose(f *feed, c rune, held level) {
	dead, base := v.layout.spell(c)
	if dead == 0 {
		f.rings = true
		return
	}
	v.comeBack(f)
	var events [][]byte
	for _, part := range []rune{dead, base} {
		k, needed := v.keyFor(part, held)
		events = append(events, v.tap(k, held, needed)...)
	}
	v.sendKeys(f, events...)
}

// tap returns the events that type a key at another level than the viewer holds, as RFC 6143 asks. It is not left down, since it would repeat at the wrong one.
func (v *viewer) tap(k keyID, held, needed level) [][]byte {
	var before, after [][]byte
	for _, m := range v.modifiers() {
		if m.level()&^needed != 0 {
			before, after = append(before, m.event(false)), append(after, m.event(true))
		}
	}
	for _, m := range []keyID{{position: leftShift}, {position: altGr}} {
		if m.level()&needed&^held != 0 {
			before, after = append(before, m.event(true)), append(after, m.event(false))
		}
	}
	slices.Reverse(after)
	return slices.Concat(before, [][]byte{k.event(true), k.event(false)}, after)
}

// sendKeys leaves the guest a gap for each event before the next.
func (v *viewer) sendKeys(f *feed, events ...[]byte) {
	v.relay.typeahead.add()
	f.send(slices.Concat(events...))
	f.nextKey = time.Now().Add(time.Duration(len(events)) * keyGap)
}
