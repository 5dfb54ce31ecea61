package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Lost returns the sites that have been declared lost, sorted.
func (s *State) Lost() []cluster.Site { return slices.Sorted(maps.Keys(s.LostSites)) }

// ActionSiteLost is the action of the event with which a site learns that another was declared lost.
const ActionSiteLost = "site.lose"

// LostSince is Lost without the sites that the history shows to have been lost already at the given time.
func (s *State) LostSince(since time.Time) []cluster.Site {
	lost := s.Lost()
	if len(lost) == 0 {
		return nil
	}
	declared := map[cluster.Site]time.Time{}
	for e := range s.Events.Backward {
		if e.Action == ActionSiteLost {
			declared[cluster.Site(e.Subject)] = e.Time
		}
	}
	return slices.DeleteFunc(lost, func(site cluster.Site) bool {
		if at, ok := declared[site]; ok {
			return at.Before(since)
		}
		orders := s.Events.Orders // which have outlasted the declaration
		return len(orders) > 0 && orders[0].Time.Before(since)
	})
}

// LeavingFor reports whether the desktop's attempt waits for the site's verdict.
func (d *Desktop) LeavingFor(site cluster.Site) bool {
	return d.Attempt != nil && d.Attempt.To.Site() == site
}

// MayHearOf reports whether another site's word is enough to lose this one. Only an operator may end the doubt about a cutover (X5).
func (s *State) MayHearOf(lost cluster.Site) bool {
	return s.Version >= LoseSite{Hearsay: true}.needs() && lost != s.Site && !s.LostSites[lost] && !s.WaitsFor(lost)
}

// WaitsFor reports whether any attempt waits for the site's verdict.
func (s *State) WaitsFor(site cluster.Site) bool {
	return len(s.matching(func(d *Desktop) bool { return d.LeavingFor(site) })) > 0
}

// Stranded reports whether the desktop's attempt waits for the verdict of a site that has been lost (R6), or has forgotten it (S5).
func (s *State) Stranded(d *Desktop) bool {
	return s.LeavingForLost(d) || d.Attempt != nil && d.Attempt.Forgotten
}

// LeavingForLost reports whether the desktop's attempt is towards a site that has been lost.
func (s *State) LeavingForLost(d *Desktop) bool {
	return d.Attempt != nil && s.LostSites[d.Attempt.To.Site()]
}

// ComingFromLost reports whether the desktop's attempt is from a site that has been lost.
func (s *State) ComingFromLost(d *Desktop) bool {
	return d.Attempt.Inbound() && s.LostSites[d.Attempt.From.Node.Site()]
}

// MovedOn reports whether a sighting shows that the desktop's attempt passed ownership, and that the desktop then left the lost site or was deleted.
func (s *State) MovedOn(d *Desktop, lost cluster.Site, seen Sighting) bool {
	if !d.LeavingFor(lost) || seen.Epoch <= d.Attempt.Epoch {
		return false
	}
	vanished := seen.Site == lost || s.LostSites[seen.Site]
	if d.Attempt.Forgotten { // that site goes on, and may have given the name to another
		vanished = s.Vanished(seen.Site) || seen.Site == lost && seen.ID == d.Spec.ID
	}
	return seen.Deleted || seen.Trashed > d.Attempt.Epoch || seen.Site != s.Site && !vanished
}

// LoseSite locks another site out for good (X5). In a guarded ledger, the attempts towards it stay open until EndDoubt.
type LoseSite struct {
	Site cluster.Site

	// Elsewhere is where other sites run desktops. In a ledger that is not guarded yet, it makes up for
	// verdicts that were lost with the site, and any other desktop on its way there stays here. IDs are ignored.
	Elsewhere []Sighting

	// Hearsay means that the operator told another site, and so has not seen what this one stands to lose.
	Hearsay bool `cbor:",omitempty"`
}

func (c LoseSite) needs() int {
	if c.Hearsay {
		return 2
	}
	return firstVersion
}

func (c LoseSite) apply(t *txn) error {
	if c.Hearsay && !t.MayHearOf(c.Site) {
		return ErrStale
	}
	t.awaitLease(c.Site)
	t.LostSites[c.Site] = true
	t.removeSite(c.Site)
	t.forgiveDebts(c.Site)
	delete(t.OwedPauses, c.Site)
	t.abandon()
	if !t.Guarded() {
		t.yield(c.Elsewhere)
	}
	t.editAll(func(*Desktop) bool { return true }, func(d *Desktop) {
		if d.LeavingFor(c.Site) && !t.Guarded() {
			t.resume(d)
		}
		if !d.LeavingFor(c.Site) {
			t.failMove(d, c.Site)
		}
		t.uncover(d, c.Site)
		d.Owed = slices.DeleteFunc(d.Owed, func(o Owed) bool { return o.Site == c.Site })
		d.Tell = slices.DeleteFunc(d.Tell, func(s cluster.Site) bool { return s == c.Site })
	})
	return nil
}

// resume closes an attempt towards a lost site as STAYED. That site may have used later epochs, and told the registrars of them.
func (t *txn) resume(d *Desktop) {
	d.Highest += epochLead
	t.fork(d, startOf(d.Attempt.Epoch))
	d.Attempt, d.Outranks = nil, d.Highest
	if t.Version >= Version5 {
		d.Rebound = EpochChange{d.Epoch, d.Highest}
		d.Epoch, d.Term = d.Highest, store.Term{Epoch: d.Highest, Index: t.Index}
		t.note(Event{Action: "desktop.resumed", Subject: d.Name, Detail: "from the pause of its cutover, without whatever it did at the destination"})
	}
	t.announce(d)
}

// An EpochChange binds the process of one epoch to another.
type EpochChange struct{ From, To cluster.Epoch }

// GiveUpCutover is an operator's leave for a Stranded desktop to resume from its pause, without what it may have done at the destination.
type GiveUpCutover struct {
	Name  string
	Epoch cluster.Epoch // of the attempt
}

func (GiveUpCutover) needs() int { return Version5 }

func (c GiveUpCutover) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if t.Stranded(d) && d.Attempt.Epoch == c.Epoch { // or it has been found to have moved on
			d.Attempt.GivenUp = true
		}
		return nil
	})
}

// AwaitsLeave reports whether a desktop is Stranded, and may not resume without a GiveUpCutover.
func (s *State) AwaitsLeave(d *Desktop) bool {
	return s.Version >= Version5 && s.Stranded(d) && !d.Attempt.GivenUp
}

func (t *txn) failMove(d *Desktop, lost cluster.Site) {
	if m := d.Pending(); m != nil && m.To == lost {
		d.end(t.now, Failed, fmt.Sprintf("site %s %s", lost, prose.Either(t.LostSites[lost], "was "+ErrLost.Error(), "has lost its record of the cutover")))
	}
}

// EndDoubt closes the attempt of a Stranded desktop (R6). Unless the sighting shows that the desktop has moved on,
// it is its proposer's word that no other site has a later one, and that each answered with the given View.
type EndDoubt struct {
	Name  string
	Epoch cluster.Epoch
	View  uint64
	Seen  Sighting

	Since Aftermath `cbor:",omitzero"` // from all the answers
}

func (EndDoubt) needs() int { return GuardedSince }

func (c EndDoubt) apply(t *txn) error {
	if err := c.close(t); err != nil {
		return err
	}
	if t.Desktop(c.Name).Presence == Away && c.returned(t.State) {
		if t.Directory.Review.Round != 0 {
			t.lift()
		}
		t.seek(c.Seen)
	}
	return nil
}

// returned reports whether the desktop was last seen at this site, and so in entries that the ledger has lost.
func (c EndDoubt) returned(s *State) bool {
	return s.Version >= Version5 && c.Seen.Site == s.Site && !c.Seen.Deleted
}

func (c EndDoubt) close(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if !t.Stranded(d) || d.Attempt.Epoch != c.Epoch {
			return ErrStale
		}
		a, lost := d.Attempt, d.Attempt.To.Site()
		switch {
		case t.MovedOn(d, lost, c.Seen):
			d.Attempt = nil
			seen := c.Seen
			if t.depart(d, a); c.returned(t.State) { // only its setbacks count until the review ends
				seen.Epoch = d.Epoch
			}
			return d.learn(seen)
		case c.View != t.Directory.View || t.LostMayRun() || t.AwaitsLeave(d):
			return ErrStale
		}
		if a.Forgotten { // the destination may yet announce it as lost, by as much above the last that was heard of it
			d.Highest = max(d.Highest, c.Seen.Epoch) + epochLead
		}
		t.resume(d)
		t.catchUp(d, a, c.Since)
		if c.Seen.Epoch > a.Epoch { // it ran on from there, and may have left checkpoints
			t.rewind(d)
		}
		d.discontinue(prose.Either(t.LostSites[lost], ActionSiteLost, "site.recover"))
		t.failMove(d, lost)
		return nil
	})
}
