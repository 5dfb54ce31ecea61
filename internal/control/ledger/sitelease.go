package ledger

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// SiteLeases is what a site must not forget of the leases between sites (R10, R11). The leases themselves are in its nodes' memory.
type SiteLeases struct {
	// Longest bounds every lease that the site has granted and that may still run, and every wait that it has promised.
	Longest time.Duration `cbor:",omitempty"`

	// Running are the lost sites that may still hold one, from this site or any other. The slices are replaced, never changed.
	Running []cluster.Site `cbor:",omitempty"`

	// Unfenced means that only an operator can tell whether those have stopped, and Off are the lost sites of which one has said so.
	Unfenced bool           `cbor:",omitempty"`
	Off      []cluster.Site `cbor:",omitempty"`

	// Presumed are the lost sites that were lost before this ledger was in Version5, or before its first name sync ended. It cannot tell others that they have stopped.
	Presumed []cluster.Site `cbor:",omitempty"`

	// Heeding are the sites that have shown that they obey R10, and count this one.
	Heeding []cluster.Site `cbor:",omitempty"`

	// Waived means that an operator has said, since the site last heard from the others, that it had not been declared lost. Its nodes know for how long that holds (R14).
	Waived bool `cbor:",omitempty"`

	// Promised is how long each other site will wait after it has declared this one lost, and so bounds a waiver. The map is replaced, never changed.
	Promised map[cluster.Site]time.Duration `cbor:",omitempty"`

	// Left bounds, for some of Running, how long this site's own leases could still run when that was recorded. So the wait outlasts its daemons.
	Left map[cluster.Site]time.Duration `cbor:",omitempty"`

	// Lessees are the sites that have had a lease from this one while it ListsLessees. Listed means that it granted none before Version6.
	Lessees []cluster.Site `cbor:",omitempty"`
	Listed  bool           `cbor:",omitempty"`

	// Unheard are lost sites that are off, and that may have fenced this one first, and passed its desktops to a site that it does not know.
	// No majority stands in for their leases until an operator waives them.
	Unheard []cluster.Site `cbor:",omitempty"`
}

// Rivals returns those of a desktop's standbys whose sites could boot it, or have, if they declared this one lost. With none it needs no site lease.
func (s *State) Rivals(standbys []cluster.Site) []cluster.Site {
	if s.Version < Version5 {
		return nil
	}
	unfenced := s.SiteLeases.Running
	if len(s.Directory.Sites)+len(unfenced) <= 2 {
		unfenced = nil
	}
	return slices.DeleteFunc(slices.Clone(standbys), func(site cluster.Site) bool {
		return site == s.Site || s.LostSites[site] && !slices.Contains(unfenced, site) && !slices.Contains(s.SiteLeases.Unheard, site)
	})
}

// Strangers returns the sites that may not know of this one. Those that have answered its first name sync do, and so do all that are added later.
func (s *State) Strangers() []cluster.Site {
	unaware := Except(s.SiteLeases.Running, s.SiteLeases.Heeding...)
	if !s.Directory.Founded {
		unaware = append(unaware, s.Directory.Awaited...)
	}
	return unaware
}

// PossibleStandbys is a desktop's Standbys, or what that becomes if its cutover to this site passes ownership.
// Witnesses are not told of a new standby, so any site that has yet to answer a review may have one too.
func (s *State) PossibleStandbys(d *Desktop) []cluster.Site {
	if a := d.Attempt; a.Inbound() && d.Presence != Resident {
		return append(slices.Clip(a.History.Standbys), a.From.Node.Site())
	}
	if d.Unproven != 0 && !s.Directory.Review.OperatorSaidNotRestored {
		return slices.Concat(d.Standbys, s.Directory.Awaited)
	}
	return d.Standbys
}

// listPossibleStandbys comes as a desktop may leave, since the review's later answers would not reach it.
func (t *txn) listPossibleStandbys(d *Desktop) {
	if t.Version >= Version5 {
		for _, site := range t.PossibleStandbys(d) {
			d.spread(site)
		}
	}
}

// MayHaveLost reports whether the ledger may have recorded a site's loss in entries that a restore has undone. It then grants that site no lease.
// A recovery waits until every site that is left has recorded the loss. So it is enough that most sites have answered the review, and agree on which there are.
func (s *State) MayHaveLost(site cluster.Site) bool {
	dir := s.Directory
	if r := dir.Review; r.Round == 0 || (r.Vouched || r.OperatorSaidNotRestored) && !r.Discredited() {
		return false
	}
	silent := len(dir.Awaited) - len(s.awaited([]cluster.Site{site}))
	return silent > 0 && len(dir.Sites)-1-silent <= len(dir.Sites)/2
}

// BoundSiteLeases sets Longest. To lower it is the leader's word that no longer lease still runs, and no longer promise binds.
type BoundSiteLeases struct {
	Longest time.Duration
	Look    Look

	// From is the figure that it replaces, since Version6. Any node may have raised that meanwhile.
	From time.Duration `cbor:",omitempty"`
}

func (BoundSiteLeases) needs() int { return Version5 }

func (c BoundSiteLeases) apply(t *txn) error {
	if err := t.errIfLate(c.Look); err != nil {
		return err
	}
	l := &t.SiteLeases
	if t.Version >= Version6 && l.Longest != c.From {
		return ErrStale
	}
	l.Longest, l.Listed = c.Longest, l.Listed || l.Longest == 0 && t.Version >= Version6
	return nil
}

// ListsLessees reports whether the site is new, and knows all that have had its lease. It need not wait out any other that it learns to be lost.
func (s *State) ListsLessees() bool {
	l := s.SiteLeases
	return s.Version >= Version6 && (l.Listed || l.Longest == 0) && !s.Directory.Founded && s.Directory.Review.Round == 0 && !s.Directory.Review.Old
}

// NoteLessee adds to Lessees.
type NoteLessee struct{ Site cluster.Site }

func (NoteLessee) needs() int { return Version6 }

func (c NoteLessee) apply(t *txn) error {
	if slices.Contains(t.SiteLeases.Lessees, c.Site) {
		return ErrStale
	}
	t.SiteLeases.Lessees = append(slices.Clip(t.SiteLeases.Lessees), c.Site)
	return nil
}

// WaiveSiteLease sets Waived, or with End clears it.
type WaiveSiteLease struct{ End bool }

func (WaiveSiteLease) needs() int { return Version5 }

func (c WaiveSiteLease) apply(t *txn) error {
	if c.End && !t.SiteLeases.Waived {
		return ErrStale
	}
	t.SiteLeases.Waived, t.SiteLeases.Unheard = !c.End, nil
	return nil
}
