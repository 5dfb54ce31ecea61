package vnc

import (
	"maps"
	"slices"
	"sync"
	"time"
)

// ignoredAfter is how many looks in a row may find keys unread before the guest is taken to ignore its keyboard or its tablet.
// The pointer waits behind a key, so keys then go on, and are lost as on a real machine. Looks are at least 2 ms apart.
// They are counted in place of time, since a QEMU that stands still answers none.
const ignoredAfter = 5000

// A typeahead holds a stroke back until the guest has read those before it. The keyboard has room for five keys, and the tablet
// for 16 clicks or moves, and each drops the rest. A stroke is a key, a click, or the pointer's first event after freeMoves others.
type typeahead struct {
	mu sync.Mutex

	// Counts of strokes: that the server was sent, that it had at the last look, and that the guest is known to have read.
	sent, lookedFor, read uint64

	unheeded int // looks
	struck   time.Time
	moves    int // of the pointer, since one last waited
}

func (t *typeahead) takesKey() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.read == t.sent || t.unheeded >= ignoredAfter
}

func (t *typeahead) add() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.sent, t.struck = t.sent+1, time.Now()
}

// UsedWithin reports whether the guest has lately been sent a stroke.
func (r *Relay) UsedWithin(d time.Duration) bool { return time.Since(r.typeahead.struck) < d }

// Unheeded reports whether the guest is taken to ignore its keyboard or its tablet.
func (r *Relay) Unheeded() bool {
	r.typeahead.mu.Lock()
	defer r.typeahead.mu.Unlock()
	return r.typeahead.unheeded >= ignoredAfter
}

// KeyboardQuery returns nil unless the relay needs to know whether the keyboard and the tablet are empty. The caller may then look,
// and give the answer from any goroutine, before it makes another look.
func (r *Relay) KeyboardQuery() (answer func(empty bool)) {
	t := &r.typeahead
	t.mu.Lock()
	defer t.mu.Unlock()
	sent := t.sent
	if t.read == sent || t.unheeded >= ignoredAfter && t.lookedFor == sent {
		return nil
	}
	if slices.ContainsFunc(r.allFeeds(), func(f *feed) bool { return f.unread() > 0 }) { // so a key may not be in the keyboard yet
		return nil
	}
	return func(empty bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.lookedFor, t.unheeded = sent, t.unheeded+1; empty {
			t.read, t.unheeded = sent, 0
		}
	}
}

func (r *Relay) allFeeds() []*feed {
	return slices.AppendSeq(slices.Clone(r.leaving), maps.Values(r.feeds))
}
