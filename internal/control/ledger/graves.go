package ledger

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A record tells only of its name's latest desktop. A site that is restored from before it erased an earlier one must hear of that too (N4).

// keptGraves bounds the record of a name that is used again and again. The disk of a desktop that is older than them all is set aside.
const keptGraves = 64

// keepGrave remembers a desktop's ID, and its erasure, as its name goes to another.
func (t *txn) keepGrave(old, d *Desktop) {
	if old.Spec.ID != d.Spec.ID {
		t.spend(d.Name, old.Spec.ID)
	}
	if d.Graves = old.Graves; t.Version >= Version5 && old.Presence == Deleted && old.Spec.ID != "" && old.Spec.ID != d.Spec.ID {
		d.Graves = keepLast(append(slices.Clip(d.Graves), old.Sighting()), keptGraves)
	}
}

// Grave returns the erasure of one of the name's earlier desktops, if the record has it.
func (d *Desktop) Grave(id string) Sighting {
	if i := slices.IndexFunc(d.Graves, func(grave Sighting) bool { return grave.ID == id }); i >= 0 {
		return d.Graves[i]
	}
	return Sighting{}
}

// GravesAt returns a site's erasures of the desktops that had the names in a roll before.
func (s *State) GravesAt(site cluster.Site, roll []Sighting) (graves []Sighting) {
	for _, seen := range roll {
		graves = append(graves, s.Desktop(seen.Name).Graves...)
	}
	return slices.DeleteFunc(graves, func(grave Sighting) bool { return grave.Site != site })
}

// Exhumed returns those of another site's graves whose desktops this ledger still has. A review weighs them before the roll.
func (s *State) Exhumed(graves []Sighting) []Sighting {
	return slices.DeleteFunc(slices.Clone(graves), func(grave Sighting) bool { return s.Desktop(grave.Name).Spec.ID != grave.ID })
}
