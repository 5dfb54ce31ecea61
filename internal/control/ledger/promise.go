package ledger

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A grant of a lease is also a promise: its grantor will wait for that long after any declaration of the holder's loss, until the holder has confirmed a shorter one (R14).

// NotePromises changes some of SiteLeases.Promised.
type NotePromises struct {
	Lengths map[cluster.Site]time.Duration
	Look    Look
}

func (NotePromises) needs() int { return Version6 }

func (c NotePromises) apply(t *txn) error {
	if err := t.errIfLate(c.Look); err != nil {
		return err
	}
	promised := map[cluster.Site]time.Duration{}
	maps.Copy(promised, t.SiteLeases.Promised)
	maps.Copy(promised, c.Lengths)
	t.SiteLeases.Promised = promised
	return nil
}

// mayRecover reports whether another site could yet boot this one's desktops.
func (s *State) mayRecover(site cluster.Site) bool {
	return site != s.Site && (!s.LostSites[site] || slices.Contains(s.SiteLeases.Running, site) && !slices.Contains(s.SiteLeases.Off, site))
}

// Waivable returns as much of a length as the other sites have promised to wait.
func (s *State) Waivable(length time.Duration) time.Duration {
	for site, promised := range s.SiteLeases.Promised {
		if s.mayRecover(site) {
			length = min(length, promised)
		}
	}
	return length
}

// Unpromised returns the sites that may not wait for a waiver: those of an earlier release, and all if this ledger has lost entries or can record no promise.
func (s *State) Unpromised() []cluster.Site {
	return slices.DeleteFunc(s.Recoverers(), func(site cluster.Site) bool { return s.SiteLeases.Promised[site] > 0 && !s.Directory.Review.Old })
}

// Recoverers returns the sites that could yet boot this one's desktops.
func (s *State) Recoverers() []cluster.Site {
	return slices.DeleteFunc(slices.Clone(s.Directory.Sites), func(site cluster.Site) bool { return !s.mayRecover(site) })
}
