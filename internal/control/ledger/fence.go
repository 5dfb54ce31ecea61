package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A lost site may only be cut off. It is fenced once it is sure to run no desktop that others could boot (R11, R12).

// awaitLease comes before a site is recorded as lost.
func (t *txn) awaitLease(lost cluster.Site) {
	if t.Version < Version5 || t.LostSites[lost] {
		return
	}
	l := &t.SiteLeases
	l.Running, l.Unfenced = append(slices.Clip(l.Running), lost), false
	if !t.Directory.Founded {
		l.Presumed = append(slices.Clip(l.Presumed), lost)
	}
	if t.ListsLessees() && !slices.Contains(l.Lessees, lost) {
		l.Left = with(maps.Clone(l.Left), lost, 0)
	}
	if t.Directory.Review.Discredited() { // the restore may have undone sites that keep it running
		l.Heeding = Except(l.Heeding, lost)
	}
}

// Except returns a copy of the sites without some, which is nil if it is empty.
func Except(sites []cluster.Site, some ...cluster.Site) (rest []cluster.Site) {
	for _, site := range sites {
		if !slices.Contains(some, site) {
			rest = append(rest, site)
		}
	}
	return rest
}

// LostMayRun reports whether any lost site has yet to be fenced.
func (s *State) LostMayRun() bool { return len(s.SiteLeases.Running) > 0 }

// Contenders returns those of such sites that may be on. The rest still count as silent ones, since they may have helped to fence this one before they went off.
func (s *State) Contenders() []cluster.Site { return Except(s.SiteLeases.Running, s.SiteLeases.Off...) }

// Heedless returns those of the sites that have not shown that they wait for a fence. They may run an earlier release.
func (s *State) Heedless(sites ...cluster.Site) []cluster.Site {
	return Except(Except(sites, s.Site), s.SiteLeases.Heeding...)
}

// NoteHeeding adds to SiteLeases.Heeding.
type NoteHeeding struct{ Sites []cluster.Site }

func (NoteHeeding) needs() int { return Version5 }

func (c NoteHeeding) apply(t *txn) error {
	news := Except(c.Sites, t.SiteLeases.Heeding...)
	if len(news) == 0 {
		return ErrStale
	}
	t.SiteLeases.Heeding = slices.Concat(t.SiteLeases.Heeding, news)
	return nil
}

// SwitchedOff is an operator's word that a lost site is off, and stays so.
type SwitchedOff struct{ Site cluster.Site }

func (SwitchedOff) needs() int { return Version5 }

func (c SwitchedOff) apply(t *txn) error {
	if !t.LostSites[c.Site] {
		return ErrStale
	}
	if l := &t.SiteLeases; !slices.Contains(l.Off, c.Site) {
		l.Off, l.Unfenced = append(slices.Clip(l.Off), c.Site), false
	}
	return nil
}

// CountLease lowers what is Left of a lost site's lease.
type CountLease struct {
	Site cluster.Site
	Left time.Duration
}

func (CountLease) needs() int { return Version6 }

func (c CountLease) apply(t *txn) error {
	l := &t.SiteLeases
	if left, counted := l.Left[c.Site]; !slices.Contains(l.Running, c.Site) || counted && left <= c.Left {
		return ErrStale
	}
	l.Left = with(maps.Clone(l.Left), c.Site, c.Left)
	return nil
}

// EndSiteLease is the leader's word that every lease has run out which a site that is left has granted to a lost one, or to those lost before it.
type EndSiteLease struct {
	Site cluster.Site

	// Unfenced, unless it is zero, is how many Contenders there were, and means that they may run all the same.
	Unfenced int `cbor:",omitempty"`

	// Lapsed means that enough of their leases to this site have run out for them to have fenced it first.
	Lapsed bool `cbor:",omitempty"`
}

func (c EndSiteLease) needs() int {
	if c.Lapsed {
		return Version6
	}
	return Version5
}

func (c EndSiteLease) apply(t *txn) error {
	l := &t.SiteLeases
	if len(l.Running) == 0 || l.Running[len(l.Running)-1] != c.Site || c.Unfenced != 0 && c.Unfenced != len(t.Contenders()) {
		return ErrStale
	}
	if l.Unfenced = c.Unfenced != 0; !l.Unfenced {
		if c.Lapsed {
			l.Unheard = slices.Concat(l.Unheard, l.Running)
		}
		l.Running, l.Left = nil, nil
	}
	return nil
}
