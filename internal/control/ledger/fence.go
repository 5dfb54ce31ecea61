package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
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

// FencesFor reports whether this site must hold back a recovery at another, which might boot the desktop at once.
func (s *State) FencesFor(site cluster.Site) bool { return s.LostMayRun() && len(s.Heedless(site)) > 0 }

// ErrIfUnfenced says why no wait will fence the lost sites, if none will.
func (s *State) ErrIfUnfenced() error {
	if !s.SiteLeases.Unfenced {
		return nil
	}
	return fmt.Errorf("no lost desktop is recovered or resumed, since it may still run at %s: no lease stops lost sites that are as many as the others that they know of, or that run an earlier release; "+
		"switch each off, and then run 'driftdesk site declare-lost SITE --switched-off'", prose.Enumerate(s.Contenders()))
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

// EndSiteLease is the leader's word that every lease has run out which a site that is left has granted to a lost one, or to those lost before it.
type EndSiteLease struct {
	Site cluster.Site

	// Unfenced, unless it is zero, is how many Contenders there were, and means that they may run all the same.
	Unfenced int `cbor:",omitempty"`
}

func (EndSiteLease) needs() int { return Version5 }

func (c EndSiteLease) apply(t *txn) error {
	l := &t.SiteLeases
	if len(l.Running) == 0 || l.Running[len(l.Running)-1] != c.Site || c.Unfenced != 0 && c.Unfenced != len(t.Contenders()) {
		return ErrStale
	}
	if l.Unfenced = c.Unfenced != 0; !l.Unfenced {
		l.Running = nil
	}
	return nil
}
