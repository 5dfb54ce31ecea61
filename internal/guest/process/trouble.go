package process

import (
	"strings"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/guest"
)

const (
	// BeatWithin is how long a guest that may run can wait between two calls of Beat, once it has made one.
	BeatWithin = 2 * time.Second

	// hungAfter leaves room for a busy node.
	hungAfter = BeatWithin + 3*time.Second
)

// vitals are the part of the control page in which a guest says how it is.
type vitals struct {
	beat    atomic.Int64  // a clock.Time; zero from a process of an earlier release, which is never called hung
	length  atomic.Uint32 // of trouble, written after it
	trouble [200]byte
	worked  atomic.Int64 // a time.Duration
}

// Beat says that the guest's loop is alive. It wakes nobody.
func (c Control) Beat(p Permit) { c.beat.Store(int64(p.Now)) }

// SetWorked says how much of a core's time the guest has used in this process.
func (c Control) SetWorked(total time.Duration) { c.worked.Store(int64(total)) }

func (p *process) Worked() (total time.Duration, _ error) {
	if !p.Takes(Wake) { // which came with the same release
		return 0, guest.ErrOldProcess
	}
	p.steer(func(c Control) { total = time.Duration(c.worked.Load()) })
	return total, nil
}

// SetTrouble says why the guest does not really run, as guest.Control's Trouble gives it, or with no text that it does again.
// Each text that lasts goes into the site's ledger and its events, so it should hold no figure that changes. One goroutine at a time may call it.
func (c Control) SetTrouble(why string) {
	if why != c.said() {
		c.length.Store(0)
		c.length.Store(uint32(copy(c.trouble[:], why)))
	}
}

func (c Control) said() string {
	return strings.ToValidUTF8(string(c.trouble[:min(int(c.length.Load()), len(c.trouble))]), "")
}

// troubleAt puts a silence first, since what the guest said before that may no longer hold.
func (c Control) troubleAt(p Permit) string {
	switch beat := clock.Time(c.beat.Load()); {
	case !p.MayRun() || c.off.Load() != 0:
		return ""
	case beat != 0 && p.Now.Sub(beat) > hungAfter:
		return guest.Hung
	}
	return c.said()
}

func (p *process) Trouble() (why string) {
	p.steer(func(c Control) { why = c.troubleAt(c.Permit()) })
	return why
}
