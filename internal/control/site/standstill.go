package site

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A stop is recorded as it ends, by the daemon that saw it begin. Until then the ledger has a note of it, which outlives that daemon.

// notedPart is how much of a long stop may be missing from its note, so that a week's takes under a hundred entries.
const notedPart = 8

// standstills has the notes that the ledger has yet to be told of. All go in one command, and one of those at a time, since it may be slow.
type standstills struct {
	unsent  map[string]ledger.Standstill
	sending bool
}

// standingStill returns the stop that the desktop is in, if it is in one.
func (d *desktop) standingStill() (length time.Duration, cause string) {
	switch w := d.writer(); {
	case !d.record.Started || d.machine == nil:
	case d.unleased() && d.stilled():
		return d.agent.now().Sub(d.machine.LeaseEnd()), reviewAwaited
	case d.unleased() && d.cutOff():
		return d.agent.now().Sub(d.machine.LeaseEnd()), ledger.CauseCutOff
	case w != nil:
		return w.Waiting(), writeWaited
	}
	return 0, ""
}

// reportStandstill notes a stop as it goes on, and has the note of an earlier daemon or epoch listed.
func (d *desktop) reportStandstill() {
	a, noted := d.agent, d.record.Standstill
	inherited := noted.Length != 0 && (noted.Joined != a.joined || noted.Epoch != d.record.Epoch)
	switch length, cause := d.standingStill(); {
	case !a.Current() || len(a.stalls.waiting[d.name]) > 0:
	case length >= heldAfter && (inherited || a.cfg.Loop.Wall().Sub(noted.Ended) >= max(heldAfter, noted.Length/notedPart)):
		d.noteStandstill(ledger.Stall{Ended: a.cfg.Loop.Wall(), Length: length, Cause: cause}, true)
	case inherited && (noted.Epoch != d.record.Epoch || !d.unleased()): // or its next lease records the whole
		a.queueStandstill(d.name, ledger.Standstill{})
	}
}

func (d *desktop) noteStandstill(s ledger.Stall, open bool) {
	d.agent.queueStandstill(d.name, ledger.Standstill{Stall: s, Open: open, Epoch: d.record.Epoch, Joined: d.agent.joined})
}

func (a *Agent) queueStandstill(name string, s ledger.Standstill) {
	q := &a.stalls.notes
	if a.ledger.Version < ledger.Version6 {
		return
	} else if q.unsent == nil {
		q.unsent = map[string]ledger.Standstill{}
	}
	if q.unsent[name] = s; !q.sending {
		q.sending = true
		a.cfg.Loop.After(0, a.sendStandstills) // once the node's other desktops have added theirs
	}
}

func (a *Agent) sendStandstills() {
	q := &a.stalls.notes
	if q.sending = len(q.unsent) > 0; q.sending {
		a.Propose(ledger.NoteStandstills{Of: q.unsent}, func(error) { a.sendStandstills() })
		q.unsent = nil
	}
}
