package snapshots

import (
	"cmp"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/control/inventory"
)

// A repeated request takes its snapshot again if the nodes that have the first are silent, and the disk may have changed by then.
// So the low bits of an ID are its request's, and the high ones differ with each take. Only the last take can have been confirmed.
const requestBits = 1<<48 - 1

// NewID returns the ID for one try at a request, given a hash of that and a random number.
func NewID(request, random uint64) ID { return ID(request&requestBits | random&^requestBits | 1) }

func requestOf(id ID) ID { return id & requestBits }

// Taken returns the snapshot that stands for the request of an ID.
func (c *Catalog) Taken(id ID) (Snapshot, bool) {
	if i := slices.IndexFunc(c.Snapshots, func(s Snapshot) bool { return requestOf(s.ID) == requestOf(id) }); i >= 0 {
		return c.Snapshots[i], true
	}
	return Snapshot{}, false
}

// settleTakes leaves out each take of a request that has been deleted, and each that a later one has replaced unless it is needed.
func (c *Catalog) settleTakes(found map[ID]Snapshot, needed []ID) {
	deleted, last := map[ID]bool{}, map[ID]Snapshot{}
	for _, id := range c.deleted {
		deleted[requestOf(id)] = true
	}
	all := slices.SortedFunc(maps.Values(found), func(a, b Snapshot) int { return cmp.Or(b.Position.Compare(a.Position), NewestFirst(a, b)) })
	for _, snap := range all {
		switch later, retaken := last[requestOf(snap.ID)]; {
		case deleted[requestOf(snap.ID)]:
			c.deleted = append(c.deleted, without([]ID{snap.ID}, c.deleted)...)
		case retaken && later.Name == snap.Name && !slices.Contains(needed, snap.ID):
			c.retaken = append(c.retaken, retake{snap.ID, later.ID})
		default:
			last[requestOf(snap.ID)], c.Snapshots = snap, append(c.Snapshots, snap)
		}
	}
	slices.SortFunc(c.Snapshots, NewestFirst)
}

type retake struct{ first, last ID }

// replaced returns the earlier takes whose last one is safe.
func (c *Catalog) replaced() (ids []ID) {
	for _, r := range c.retaken {
		if len(c.nodes(func(h Holder) bool { return h.sound(r.last) })) >= inventory.SafeCopies {
			ids = append(ids, r.first)
		}
	}
	return ids
}
