package logbook

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

// A boot on an empty disk, or on an older copy, says nothing against the real one until it is listed in that one's place, and so acknowledges writes.
// The ledger shows that, unless it has gone back too.

// A Takeover says which of its node's incarnations one has replaced among the replicas of residents, and a position of the ledger that has all of that.
type Takeover struct {
	From   []cluster.Incarnation // replaced, never changed
	Branch lineage.ID
	Index  lineage.Index
}

// listedFormers returns the other incarnations of this node that desktops list.
func (b *Book) listedFormers() map[string]cluster.Incarnation {
	formers := map[string]cluster.Incarnation{}
	for name, d := range b.node.State().Desktops {
		replicas := d.Replicas
		if d.Attempt.Inbound() {
			replicas = d.Attempt.Replicas
		}
		for _, m := range replicas {
			if m = d.AsListed(m); m.Node == b.node.Self.Node && m != b.node.Self && m.Incarnation != 0 {
				formers[name] = m.Incarnation
			}
		}
	}
	return formers
}

// takeover returns this incarnation's, with all that the ledger has recorded since its last entry.
func (b *Book) takeover() Takeover {
	state, t := b.node.State(), b.entries.Of(b.node.Self).Takeover
	maps.DeleteFunc(b.formers, func(name string, former cluster.Incarnation) bool {
		d := state.Desktop(name)
		listed := d.Presence == ledger.Resident && slices.Contains(d.Replicas, b.node.Self)
		if listed {
			from := slices.Sorted(slices.Values(append(slices.Clone(t.From), former)))
			t = Takeover{slices.Compact(from), state.Lineage.Tip(), lineage.Index(state.Index)}
		}
		return listed
	})
	return t
}

// superseded reports whether a listener has heard of an incarnation on another disk that replaced the listed one, in entries which the ledger has lost.
func (b *Book) superseded(heard Entries, listed cluster.Member) bool {
	return slices.ContainsFunc(heard, func(e Entry) bool {
		t := e.Takeover
		return e.Member != b.node.Self && b.entries.index(e.Member) < 0 && slices.Contains(t.From, listed.Incarnation) &&
			b.node.State().Lineage.Judge(t.Branch, t.Index) != lineage.Ancestor
	})
}
