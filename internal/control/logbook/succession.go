package logbook

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A snapshot that was taken while the node was off has the whole of its last incarnation. Only the later ones show that it has been put back.

// An End is the last entry of one of a node's incarnations.
type End struct {
	Incarnation cluster.Incarnation
	At          clock.Time
}

// before returns the end of the incarnation that precedes m, or zero.
func (es Entries) before(m cluster.Member) End {
	own := es.ofNode(m.Node)
	if i := own.index(m); i > 0 {
		return End{own[i-1].Member.Incarnation, own[i-1].At}
	}
	return End{}
}

// skip reports whether a node's own entries lack an incarnation between listed and present of which a listener has heard.
// One that ran on an older copy of this disk, or on an empty one, does not count, so that the newer can be put back. Takeover is for those.
func (es Entries) skip(heard Entries, listed, present cluster.Member) bool {
	later, older := false, map[cluster.Member]bool{}
	for _, e := range heard {
		parent := cluster.Member{Node: e.Member.Node, Incarnation: e.After.Incarnation}
		later = later || e.Member == listed || es.index(parent) >= es.index(listed) && es.index(listed) >= 0
		if e.Member == present || es.index(e.Member) >= 0 {
			continue
		}
		if older[e.Member] = older[parent] || e.After == (End{}) || e.After.At < es.Of(parent).At; later && !older[e.Member] {
			return true
		}
	}
	return false
}
