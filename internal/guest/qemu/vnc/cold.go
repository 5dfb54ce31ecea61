package vnc

import "time"

// An emulated guest that has just arrived reads its keyboard up to a second before its programs get a turn, and Linux keeps
// only ten keys for a program. So what was typed during the freeze goes at a typist's pace.
const coldKeysFor, coldKeyGap = 2 * time.Second, 125 * time.Millisecond

type coldGuest struct{ until, nextKey time.Time }

// GuestIsCold says that the guest begins to run under a QEMU that has translated none of its code.
func (r *Relay) GuestIsCold(now time.Time) {
	r.cold.until = now.Add(coldKeysFor)
	r.MayFreeze(now)
}

// takesKey reports whether a key may go down, and if so counts it.
func (c *coldGuest) takesKey(now time.Time) bool {
	if now.Before(c.until) && now.Before(c.nextKey) {
		return false
	}
	c.nextKey = now.Add(coldKeyGap)
	return true
}
