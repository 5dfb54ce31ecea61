package vnc

import "time"

const (
	// pointerGap keeps a burst from overflowing the mouse's queue of four events. While that is full, a press and its release cancel out.
	// A guest that has just arrived may take none for a while, so the gap is coldGap for the first coldFor of a feed.
	pointerGap = 5 * time.Millisecond
	coldGap    = 50 * time.Millisecond
	coldFor    = 300 * time.Millisecond

	// freeMoves is how many events may follow one that has waited for the guest, before the next must.
	freeMoves = 3

	// buttons are the bits of a pointer event that can be held. A press of any other is a notch of a wheel.
	buttons = 0b111

	// QEMU scales a position by the screen's width, rounded up to a multiple of widthUnit.
	widthUnit = 16
)

// point passes on a pointer event, unless it is too soon. None piles up for a QEMU that stands still, which would give the guest all at once.
func (v *viewer) point(f *feed, event [6]byte) (done bool) {
	now := time.Now()
	ahead := &v.relay.typeahead
	waits := event[1]&^v.Pointer[1] != 0 || ahead.moves >= freeMoves
	if now.Before(f.nextPointer) || f.unread() > 0 || waits && !ahead.takesKey() {
		return v.superseded(event)
	}
	if f.nextPointer = now.Add(pointerGap); now.Sub(f.opened) < coldFor {
		f.nextPointer = now.Add(coldGap)
	}
	v.Dropped &= event[1]
	event[1] &^= v.Dropped
	width, height := max(int(v.Size.Width), 1), max(v.Size.Height, 1)
	x := min(int(be.Uint16(event[2:])), width-1) // a drag may go on beyond the window
	be.PutUint16(event[2:], uint16((x*((width+widthUnit-1)&^(widthUnit-1))+width/2)/width))
	be.PutUint16(event[4:], min(be.Uint16(event[4:]), height-1))
	v.comeBack(f)
	if ahead.moves++; waits {
		ahead.moves = 0
	}
	if waits || event[1] != v.Pointer[1] {
		ahead.add()
	}
	v.Pointer = event
	f.send(event[:])
	return true
}

// superseded reports whether the pointer event at the head of the input only moves the pointer, and the next moves it on.
func (v *viewer) superseded(event [6]byte) bool {
	next := v.conn.Input()[len(event):]
	return len(next) >= len(event) && next[0] == pointerEvent && event[1] == v.Pointer[1]|v.Dropped && next[1] == event[1]
}
