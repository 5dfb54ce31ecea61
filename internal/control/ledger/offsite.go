package ledger

import (
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// OffsiteWorth is what a standby is worth for its checkpoint alone. That is less than any that a move may use.
const OffsiteWorth = 0.2

// ActionUncovered is the event of another site giving up a desktop's off-site copy.
const ActionUncovered = "desktop.offsite-lost"

// Offsite is a resident's off-site copy: Site has a checkpoint with every write from before At, and may have a later one.
// If Site is empty, none has been known since At. No recovery goes by it, since it is lost with the desktop.
type Offsite struct {
	Site cluster.Site `cbor:",omitempty"`
	At   time.Time

	// Unconfirmed is the site of a copy that does not count since one of the two sites went back, and that may still be there.
	Unconfirmed cluster.Site `cbor:",omitempty"`
}

// IsOther reports whether a site of the roster could hold this one's off-site copies.
func (s *State) IsOther(site cluster.Site) bool { return site != s.Site && !s.LostSites[site] }

// ErrIfNoCopies says what at this site keeps a resident's off-site copy from being renewed.
func (s *State) ErrIfNoCopies(d *Desktop) error {
	switch {
	case s.Uplink.NoCopyAhead:
		return fmt.Errorf("copying ahead is off at %s", s.Site)
	case s.SlowPort(d.Host.Node):
		return errors.New("the host has a slow port")
	case d.Held:
		return errors.New("the site has restarted, and has yet to compare its ledger with the others'")
	}
	return s.Pause.Err(s.Site)
}

// SpreadDisk is Spread for an off-site copy, which a deleted desktop has too.
type SpreadDisk Spread

func (SpreadDisk) needs() int { return Version6 }

func (c SpreadDisk) apply(t *txn) error {
	return t.editSettled(c.Name, func(d *Desktop) error { d.spread(c.Site); return nil })
}

// An OffsiteNote is a host's word on one desktop's copy.
type OffsiteNote struct {
	Name  string
	Epoch cluster.Epoch
	Offsite
}

// NoteOffsite takes a host's notes, in order. It passes over a desktop that is no longer the host's.
type NoteOffsite struct{ Notes []OffsiteNote }

func (NoteOffsite) needs() int { return Version6 }

func (c NoteOffsite) apply(t *txn) (err error) {
	for _, n := range c.Notes {
		if d := t.Desktop(n.Name); d.HostedBy(t.by) && d.Epoch == n.Epoch && !t.LostSites[n.Site] {
			err = errors.Join(err, t.edit(n.Name, func(d *Desktop) error { d.Offsite = n.Offsite; return nil }))
		}
	}
	return err
}

// Uncover records that a site has given up its standby of a desktop.
type Uncover struct {
	Name, ID string
	Site     cluster.Site
}

func (Uncover) needs() int { return Version6 }

// IsNews reports whether that standby counts as the desktop's off-site copy.
func (c Uncover) IsNews(s *State) bool {
	d := s.Desktop(c.Name)
	return d.Presence == Resident && d.Spec.ID == c.ID && d.Offsite.Site == c.Site
}

func (c Uncover) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return nil
	}
	t.note(Event{Action: ActionUncovered, Subject: c.Name, Detail: "site " + string(c.Site) + " gave up its copy of the disk"})
	return t.edit(c.Name, func(d *Desktop) error { t.uncover(d, c.Site); return nil })
}

func (t *txn) uncover(d *Desktop, site cluster.Site) {
	if site != "" && d.Offsite.Site == site {
		d.Offsite = Offsite{At: t.now}
	}
}

// coverByOrigin counts the disk that an arriving desktop has left behind. The ledger knows no later time that is surely before the pause.
func (t *txn) coverByOrigin(d *Desktop, from cluster.Site) {
	if m := d.Pending(); t.Version >= Version6 && m != nil && d.Deletion == nil && !t.LostSites[from] {
		d.Offsite = Offsite{Site: from, At: m.Requested}
	}
}
