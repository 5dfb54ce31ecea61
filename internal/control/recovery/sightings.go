package recovery

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Lost is what is known of a desktop whose site cannot be asked. Of its sighting, only the place and the latest deletion are known.
type Lost struct {
	Name, ID string
	Site     cluster.Site // that owned it in Epoch, the latest that is known
	Epoch    cluster.Epoch
	Trashed  cluster.Epoch // of its latest deletion, if any

	Standbys    []cluster.Site
	Checkpoints []Checkpoint // the best first

	// These nodes may have a later copy than any checkpoint: they have set one aside, or are away from a site that has forgotten the desktop.
	Aside, Absent []cluster.Node

	Unheard []cluster.Node // of its standbys' sites, which have not said what checkpoints they have
}

// Sighting returns its place, as ledgers have that.
func (d Lost) Sighting() ledger.Sighting {
	return ledger.Sighting{Name: d.Name, ID: d.ID, Site: d.Site, Epoch: d.Epoch, Setbacks: ledger.Setbacks{Trashed: d.Trashed}}
}

// A Checkpoint is one that a node has kept of a standby.
type Checkpoint struct {
	Node   cluster.Node
	At     time.Time
	Epoch  cluster.Epoch
	Root   string
	User   string
	Layers []string // under the disk, if the node lacks any
	Keeper bool

	Deleted     bool   // the desktop was, then
	EarlierUser string // whose the disk was, if User is somebody else
}

// A Report is what one site knows of a name.
type Report struct {
	Lost
	Erased   bool
	Sole     bool // it was erased by a site that knew it to have no twin
	Owned    bool // by the site, now or once the sites in question are declared lost
	Orphaned bool // the site has a standby that waits for an operator's decision
}

// Sighting returns its place, and whether it has been erased there.
func (r Report) Sighting() ledger.Sighting {
	seen := r.Lost.Sighting()
	seen.Deleted, seen.Sole = r.Erased, r.Sole
	return seen
}

// Reports returns what a site of those nodes knows of the names, but for checkpoints. Without names, they are those that it last heard to be at the sites in question.
func Reports(state *ledger.State, nodes []cluster.Node, at []cluster.Site, names []string) (all []Report) {
	if len(names) == 0 {
		names = slices.DeleteFunc(state.Names(), func(name string) bool {
			d := state.Desktop(name)
			return d.Presence != ledger.Away || !slices.Contains(at, d.Site) && !state.Orphaned(d)
		})
	}
	for _, name := range names {
		d := state.Desktop(name)
		seen := d.Sighting()
		r := Report{
			Lost:   Lost{Name: name, ID: d.Spec.ID, Site: d.Site, Epoch: seen.Epoch, Trashed: seen.Trashed, Aside: state.KeepingAside(name, d.Spec.ID)},
			Erased: d.Presence == ledger.Deleted, Sole: seen.Sole, Orphaned: state.Orphaned(d),
			Owned: d.Presence == ledger.Resident && (d.Attempt == nil || d.Attempt.Inbound() || slices.Contains(at, d.Attempt.To.Site())),
		}
		if d.Presence == ledger.Away { // which is all that a ledger of version 2 kept of a deletion
			r.Trashed = max(r.Trashed, d.Purged)
		}
		if d.Presence == ledger.Away && len(d.Replicas) > 0 {
			r.Standbys = []cluster.Site{state.Site}
		}
		if d.Disowned && d.Site == ledger.Nowhere {
			r.Absent = slices.DeleteFunc(slices.Clone(nodes), func(n cluster.Node) bool { return state.Nodes[n].Health == ledger.Up || state.LockedOut(n) })
		}
		all = append(all, r)
	}
	return all
}

// Sightings is what the other sites know of the desktops that may be At some which cannot be asked.
type Sightings struct {
	At          []cluster.Site
	ByName      map[string][]Report
	Unreachable []cluster.Site
}

// Add takes one site's reports.
func (k *Sightings) Add(reports ...Report) {
	if k.ByName == nil {
		k.ByName = map[string][]Report{}
	}
	for _, r := range reports {
		k.ByName[r.Name] = append(k.ByName[r.Name], r)
	}
}

// highest returns the sighting of a name that has the highest epoch, or an empty one.
func (k Sightings) highest(name string) (last ledger.Sighting) {
	for _, r := range k.ByName[name] {
		if r.Epoch > last.Epoch {
			last = r.Sighting()
		}
	}
	return last
}

// departure returns the sighting that shows a resident to have left, if there is one.
func (k Sightings) departure(state *ledger.State, d *ledger.Desktop) (ledger.Sighting, bool) {
	seen := k.highest(d.Name)
	return seen, seen.Epoch > d.Sighting().Epoch && state.Left(seen)
}

// latest returns the report of a name that has the highest epoch, or that of the site that owns its desktop.
func (k Sightings) latest(name string) Report {
	all := k.ByName[name]
	if i := slices.IndexFunc(all, func(r Report) bool { return r.Owned }); i >= 0 {
		return all[i]
	}
	last := slices.MaxFunc(all, func(a, b Report) int { return cmp.Compare(a.Epoch, b.Epoch) })
	for _, r := range all { // a registrar places a desktop at the site that is recovering it
		if r.Orphaned && r.ID == last.ID && slices.Contains(r.Standbys, last.Site) && !last.Erased {
			return r
		}
	}
	return last
}

// Lost merges the reports of each desktop that is lost, and returns them by name.
func (k Sightings) Lost() (desktops []Lost) {
	for _, name := range slices.Sorted(maps.Keys(k.ByName)) {
		last := k.latest(name)
		if last.Erased || !slices.Contains(k.At, last.Site) && !slices.Contains(last.Standbys, last.Site) {
			continue
		}
		merged := Lost{Name: name, ID: last.ID, Site: last.Site, Epoch: last.Epoch}
		for _, r := range k.ByName[name] {
			if r.ID == last.ID {
				merged.Trashed = max(merged.Trashed, r.Trashed)
				merged.Standbys = append(merged.Standbys, r.Standbys...)
				merged.Absent = append(merged.Absent, r.Absent...)
				merged.Unheard = append(merged.Unheard, r.Unheard...)
				merged.Aside = append(merged.Aside, r.Aside...)
				merged.Checkpoints = append(merged.Checkpoints, r.Checkpoints...)
			}
		}
		slices.SortStableFunc(merged.Checkpoints, func(a, b Checkpoint) int { return cmp.Or(cmp.Compare(b.Epoch, a.Epoch), b.At.Compare(a.At)) })
		desktops = append(desktops, merged)
	}
	return desktops
}

// News returns the latest word of their desktops for the sites that hold standbys and lack it. One that last heard of
// a desktop elsewhere must keep its copy now, and one whose desktop had moved on or been erased need not.
func (k Sightings) News() map[cluster.Site][]Report {
	news := map[cluster.Site][]Report{}
	for _, name := range slices.Sorted(maps.Keys(k.ByName)) {
		last := k.latest(name)
		last.Checkpoints = nil
		for _, r := range k.ByName[name] {
			for _, site := range r.Standbys {
				if r.Epoch < last.Epoch {
					news[site] = append(news[site], last)
				}
			}
		}
	}
	return news
}

// ErrIfRecoverable refuses a new desktop the one name that was asked about, if a lost one that has it has a standby, which it would displace (R2).
func (k Sightings) ErrIfRecoverable() error {
	switch d := k.Lost(); {
	case len(d) > 0 && len(d[0].Standbys) > 0:
		return refuse("the name is taken: desktop %s was lost with site %s, and has a standby at %s: see 'driftdesk desktop recover %[1]s'", d[0].Name, d[0].Site, prose.Enumerate(d[0].Standbys))
	case len(d) > 0 && len(k.Unreachable) > 0:
		return unheard("desktop %s was lost with site %s, and %s, which did not answer, may have its last copy", d[0].Name, d[0].Site, prose.Enumerate(k.Unreachable))
	}
	return nil
}

// ErrIfAside refuses to discard a lost desktop while that could erase a copy which has been set aside.
func (k Sightings) ErrIfAside(name, id string) error {
	if len(k.Unreachable) > 0 {
		return unheard("%s, which did not answer, may have a later copy of desktop %s", prose.Enumerate(k.Unreachable), name)
	}
	for _, d := range k.Lost() {
		switch {
		case d.ID != id:
		case len(d.Aside) > 0:
			return refuse("a copy of the disk of %s, which may be its latest, is set aside on %s: "+
				"save it with 'driftdesk node export', and remove those folders or move them out of the data folder", d.Name, prose.Enumerate(d.Aside))
		case len(d.Absent) > 0:
			return refuse("the latest disk of %s may be on %s, which is not up: start that, or see 'driftdesk site declare-lost'", d.Name, prose.Enumerate(d.Absent))
		}
	}
	return nil
}
