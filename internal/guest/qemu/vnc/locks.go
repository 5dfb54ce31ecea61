package vnc

import (
	"time"
	"unicode"
)

// lightsWithin is how long a guest has to set its lights after a lock key. Until then a report may be of an earlier one.
const lightsWithin = 500 * time.Millisecond

// lights are the lock keys, as the LED state extension numbers them.
type lights uint8

const (
	scrollLock lights = 1 << iota
	numLock
	capsLock

	allLights        = scrollLock | numLock | capsLock
	known     lights = 0x80 // tells a report of no lights from none
)

// lockKeys are the positions of the locks that change what a key types.
var lockKeys = map[lights]uint8{numLock: 0x45, capsLock: 0x3a}

// lockSyms leave out Scroll Lock, which most guests do not toggle.
var lockSyms = map[uint32]lights{0xff7f: numLock, 0xffe5: capsLock}

// Locks is what is known of a guest's lock keys. It must move with the guest, and is zero when that boots.
//
// The keyboard's lights alone would not do: they lag, and Debian's text console never lights Caps Lock.
// So a lock turns with each press of its key, and follows its light whenever that changes.
type Locks struct{ On, Lit lights }

type lockKeeper struct {
	*Locks
	reported  lights // with known, once there has been a report
	pressedAt time.Time
}

// follow takes a feed's report of the lights.
func (k *lockKeeper) follow(f *feed) {
	if report := lights(f.lights.Swap(0)); report != 0 {
		k.reported, f.lit = report, true
	}
	if changed := (k.reported ^ k.Lit) & allLights; k.reported != 0 && changed != 0 && time.Since(k.pressedAt) >= lightsWithin {
		k.On, k.Lit = k.On&^changed|k.reported&changed, k.reported&allLights
	}
}

// Restarted says that the guest has restarted in place, which turns off a lock that had no light to show it.
func (r *Relay) Restarted() { r.locks.On = r.locks.Lit }

func (k *lockKeeper) pressed(sym uint32) {
	if lock := lockSyms[sym]; lock != 0 {
		k.turn(lock)
	}
}

func (k *lockKeeper) turn(lock lights) { k.On, k.pressedAt = k.On^lock, time.Now() }

// implied returns the lock that a keysym depends on, if any, and whether that is on at the viewer.
func implied(sym uint32, at level) (lock lights, on bool) {
	const keypadHome, keypadDelete, keypadSeparator, keypadDecimal, keypad0, keypad9 = 0xff95, 0xff9f, 0xffac, 0xffae, 0xffb0, 0xffb9
	switch c := character(sym); {
	case at&^withShift != 0:
	case hasCase(c) && (c < unicode.MaxASCII || unicode.Is(unicode.Cyrillic, c)): // other letters may share a key, as ü and è do
		return capsLock, unicode.IsUpper(c) != (at&withShift != 0)
	case at != 0: // systems differ on what Shift does to the keypad
	case keypadHome <= sym && sym <= keypadDelete:
		return numLock, false
	case keypad0 <= sym && sym <= keypad9 || sym == keypadSeparator || sym == keypadDecimal:
		return numLock, true
	}
	return 0, false
}

// matchLocks is for a viewer that has not been told of the lights, and whose user may have turned a lock in another window.
// It reports whether the guest's locks suit a keysym at that level, and otherwise turns one or waits to hear of them.
// located says that the key was found in the layout.
func (v *viewer) matchLocks(f *feed, sym uint32, at level, located bool) bool {
	lock, on := implied(sym, at)
	if c := character(sym); located && at&shortcut == 0 && unicode.IsLower(c) && !v.layout.isLetter(c) {
		lock, on = capsLock, false // it would be a capital, and Shift cannot make up for that
	}
	switch {
	case lock == 0:
	case !f.lit && time.Since(f.opened) < coldFor:
		return false
	case on != (v.relay.locks.On&lock != 0):
		v.relay.locks.turn(lock)
		v.sendKeys(f, keyAt(lockKeys[lock], true), keyAt(lockKeys[lock], false))
		return false
	}
	return true
}
