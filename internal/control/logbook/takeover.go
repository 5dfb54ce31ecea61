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

// formers are this node's other incarnations that each desktop has listed, until an entry says that this one has replaced them.
// They are stored, since a daemon may end between the ledger's listing and that entry. The slices are replaced, never changed.
type formers map[string][]cluster.Incarnation

// listedFormers adds those that desktops list now to those that the last daemon has left.
func (b *Book) listedFormers(left formers) formers {
	found := formers{}
	for name, d := range b.node.State().Desktops {
		replicas := d.Replicas
		if d.Attempt.Inbound() {
			replicas = d.Attempt.Replicas
		}
		for _, m := range replicas {
			if m = d.AsListed(m); m.Node != b.node.Self.Node {
				continue
			}
			all := slices.DeleteFunc(union(left[name], m.Incarnation), func(i cluster.Incarnation) bool { return i == 0 || i == b.node.Self.Incarnation })
			if len(all) > 0 {
				found[name] = all
			}
		}
	}
	return found
}

func union(some []cluster.Incarnation, more ...cluster.Incarnation) []cluster.Incarnation {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(some, more))))
}

// takeover returns this incarnation's, with all that the ledger has recorded since its last entry.
func (b *Book) takeover() Takeover {
	state, t := b.node.State(), b.entries.Of(b.node.Self).Takeover
	maps.DeleteFunc(b.formers, func(name string, replaced []cluster.Incarnation) bool {
		d := state.Desktop(name)
		listed := d.Presence == ledger.Resident && slices.Contains(d.Replicas, b.node.Self)
		if listed {
			t = Takeover{union(t.From, replaced...), state.Lineage.Tip(), lineage.Index(state.Index)}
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
