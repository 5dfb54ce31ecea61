package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A witness that has restarted may have been restored too, and have forgotten a serial. So its word counts only if it has not
// restarted since the asking ledger, which may be a backup, last knew itself to be current (W3).

// An Era is a stretch of a ledger's life in which it has lost no entry. It is random, and zero before Version6.
type Era uint64

// beginEra follows whatever may have cost the ledger entries. The serial that follows brings the witnesses' own eras up to date.
func (t *txn) beginEra() {
	if w := &t.Witnessing; t.Version >= Version6 {
		w.Era, w.Outlasted, w.Assured = Era(t.branchID("/era", t.Lineage.Tip())), nil, 0
		w.Due = w.Due || len(w.Witnesses) > 0
	}
}

// NoteEra records another site's.
type NoteEra struct {
	Site cluster.Site
	Era  Era
}

func (NoteEra) needs() int { return Version6 }

// IsNews reports whether the ledger would take it. One that may be old takes none, since a serial may have been lost with an earlier era.
func (c NoteEra) IsNews(s *State) bool {
	return s.Version >= Version6 && !s.Unconfirmed() && c.Era != 0 && s.Witnessing.Eras[c.Site] != c.Era
}

func (c NoteEra) apply(t *txn) error {
	if !c.IsNews(t.State) {
		return ErrStale
	}
	// A site begins an era as each of its nodes starts, and the news may come in any order. The answer to a serial has the last.
	w := &t.Witnessing
	w.Due = w.Due || w.Eras[c.Site] != 0 && slices.Contains(w.Witnesses, c.Site)
	w.Eras = with(w.Eras, c.Site, c.Era)
	return nil
}

// compareEra takes in the one in which a site has answered a review.
func (t *txn) compareEra(site cluster.Site, era Era) {
	w := &t.Witnessing
	w.Outlasted = slices.DeleteFunc(w.Outlasted, func(s cluster.Site) bool { return s == site })
	if era != 0 && w.Eras[site] == era {
		w.Outlasted = append(w.Outlasted, site)
	}
}

// unsure returns those of the other sites that have yet to answer the review, or that may have forgotten a serial.
func (s *State) unsure(sites []cluster.Site) []cluster.Site {
	return slices.DeleteFunc(slices.Clone(sites), func(site cluster.Site) bool {
		outlasted := s.Version < Version6 || slices.Contains(s.Witnessing.Outlasted, site)
		return site == s.Site || outlasted && !slices.Contains(s.Directory.Awaited, site)
	})
}
