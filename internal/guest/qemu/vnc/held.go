package vnc

import "time"

// The guest repeats a key until it sees the release, which an outage can hold up for minutes. So what is held is let go for a viewer
// that cannot be heard. A key that is really held loses little by that, since the viewer repeats its press.
const (
	// repeatsAfter is less than the 500 ms after which the common desktops begin to repeat a key.
	repeatsAfter = 400 * time.Millisecond

	// goneAfter is for modifiers and buttons, whose release ends a drag or closes a menu.
	goneAfter = 2 * time.Second
)

// watch is for a viewer whose input has all been passed on.
func (v *viewer) watch(f *feed) {
	if f.held == nil && !v.holds() {
		return
	}
	silence := v.conn.Silence()
	hung := f.painted && !v.Waiting && time.Since(f.heard) >= goneAfter // behind a client that still answers
	if silence >= repeatsAfter || hung {
		f.releaseKeys()
	}
	if silence >= goneAfter && len(v.relay.leaving) == 0 { // or the server has yet to hear that they are down
		v.letGo(f)
	}
}

// holds reports whether the guest has a modifier or a button of the viewer's down.
func (s *state) holds() bool {
	return s.Pointer[1]&buttons != 0 || !s.Flags.has(away) && s.modifiers() != nil
}

func (f *feed) releaseKeys() {
	for _, k := range f.held {
		f.send(k.event(false))
	}
	f.held = nil
}

func (f *feed) sendModifiers(s *state, down bool) {
	if s.Flags.has(away) {
		return
	}
	for _, k := range s.modifiers() {
		f.send(k.event(down))
	}
}

// pressAgain tells a server of the modifiers and buttons that are down, since it ignores a release whose press it has not seen.
func (f *feed) pressAgain(s *state) {
	f.sendModifiers(s, true)
	if s.Pointer[1] &= buttons; s.Pointer[1] != 0 {
		f.send(s.Pointer[:])
	}
}

// letGo releases the modifiers until comeBack, and the buttons for good: to press one again would be a click that nobody made.
func (v *viewer) letGo(f *feed) {
	f.sendModifiers(&v.state, false)
	v.Flags |= away
	if down := v.Pointer[1] & buttons; down != 0 {
		v.Dropped, v.Pointer[1] = v.Dropped|down, 0
		f.send(v.Pointer[:])
	}
}

// comeBack presses the modifiers that were let go, before the input that they modify.
func (v *viewer) comeBack(f *feed) {
	if v.Flags.has(away) {
		v.Flags &^= away
		f.sendModifiers(&v.state, true)
	}
}

// depart leaves nothing of the viewer's down. A hang-up alone would lift no button, nor a modifier that another server saw pressed.
func (v *viewer) depart() {
	if !v.holds() {
		return
	}
	if f, err := v.relay.connect(&v.state); err == nil {
		if f.pressedAt != v.relay.left {
			f.pressAgain(&v.state)
		}
		f.releaseKeys()
		v.letGo(f)
	}
}
