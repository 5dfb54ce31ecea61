package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A Standstill is a stop that its host has yet to record. If that daemon or epoch ends first, the next host has it listed as it is.
type Standstill struct {
	Stall
	Open bool `cbor:",omitempty"` // it had not ended

	Epoch  cluster.Epoch
	Joined uint64 // the daemon that saw it
}

// datedWithin is how far apart two datings of one moment may be.
const datedWithin = 500 * time.Millisecond

func (s Stall) began() time.Time { return s.Ended.Add(-s.Length) }

// covers reports whether the other stall is a part of this one.
func (s Stall) covers(other Stall) bool {
	return s.began().Add(-s.Slack).Sub(other.began()) <= datedWithin && other.Ended.Sub(s.Ended) <= datedWithin
}

// NoteStandstills is a host's word on its desktops' stops so far. A zero one only has the last listed. Each is taken or refused by itself.
type NoteStandstills struct{ Of map[string]Standstill }

func (NoteStandstills) needs() int { return Version6 }

func (c NoteStandstills) apply(t *txn) (err error) {
	for _, name := range slices.Sorted(maps.Keys(c.Of)) {
		err = errors.Join(err, t.edit(name, func(d *Desktop) error {
			if !d.HostedBy(t.by) {
				return ErrStale
			}
			s, last := c.Of[name], d.Standstill
			if s.Epoch != last.Epoch || s.began().After(last.Ended) {
				t.listStandstill(d)
			} else if last.began().Before(s.began().Add(-datedWithin)) { // one stop, seen by a write and by the lease
				s.Length, s.Cause = s.Ended.Sub(last.began()), last.Cause
			}
			d.Standstill = s
			return nil
		}))
	}
	return err
}

// listStandstill makes a stall of it, unless it is part of one already, or of the reboot under way.
func (t *txn) listStandstill(d *Desktop) {
	s, reboot := d.Standstill.Stall, d.Outage
	reboot.Ended, reboot.Length = t.now, t.now.Sub(d.Outage.Ended)
	if s.Length == 0 || reboot.Rebooted && reboot.covers(s) || slices.ContainsFunc(d.Stalls, func(listed Stall) bool { return listed.covers(s) }) {
		return
	}
	if d.Standstill.Open {
		s.Slack = max(t.now.Sub(s.Ended), time.Millisecond)
	}
	t.stall(&d.History, t.joinWait(&d.History, s))
}
