package ledger

import (
	"cmp"
	"maps"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A restored site learns from the others what has been revoked since its backup. They may have been restored too, so an answer
// counts only if its site has forgotten nothing since that backup. If none does, the site suspends its tokens (N11).

// Gaps are restores that no other site has made good, each named by the era that it began.
type Gaps struct {
	// Open is this site's, while its review may yet make it good. Last is the latest that none did.
	Open, Last Era `cbor:",omitempty"`

	// Known has the other sites' Last. Heard has what they have answered while a gap is Open, and replaces that only if it stays.
	Known, Heard map[cluster.Site]Era `cbor:",omitempty"`
}

// A Recollection is what a site's answer says of its revocations. A ledger before Version6 gives none.
type Recollection struct {
	Gap  Era  `cbor:",omitempty"`
	Sure bool `cbor:",omitempty"` // it has all since that gap
}

// Recollection returns this site's.
func (s *State) Recollection() Recollection {
	if s.Version < Version6 {
		return Recollection{}
	}
	return Recollection{cmp.Or(s.Gaps.Open, s.Gaps.Last), s.Gaps.Open == 0 && s.Directory.Founded}
}

// MayHaveForgotten reports whether the site has been restored, and neither another site nor an operator has answered for what was revoked since.
func (s *State) MayHaveForgotten() bool { return s.Gaps.Open != 0 || s.Suspicion.Everywhere }

// noteRestore follows the start of a review, if most voters have come back from a restore.
func (t *txn) noteRestore() {
	t.Gaps.Open, t.Gaps.Heard = t.Witnessing.Era, nil
	if t.distrust(); t.Directory.Review.Round == 0 {
		t.goBack()
		t.leaveGap()
	}
}

// compareGaps takes in a site's whole answer to a name sync.
func (t *txn) compareGaps(site cluster.Site, its Recollection) {
	switch g := &t.Gaps; {
	case g.Open != 0 && its.Sure && its.Gap == g.Known[site]:
		g.Open, g.Heard = 0, nil
		t.Suspicion.Announced = t.Suspicion.Announced && t.Suspected()
	case g.Open != 0:
		g.Heard = with(g.Heard, site, its.Gap)
	case its.Sure && its.Gap != g.Known[site]:
		g.Known = with(g.Known, site, its.Gap)
	}
}

// leaveGap follows the end of a review.
func (t *txn) leaveGap() {
	if g := t.Gaps; g.Open != 0 {
		t.Gaps = Gaps{Last: g.Open, Known: maps.Clone(g.Heard)}
		t.suspend()
		t.Suspicion.Everywhere = len(t.Directory.Sites) > 1
	}
}
