package sim

import (
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
)

func (d *desktop) remove()         { d.order(ledger.Delete{Name: d.name}) }
func (d *desktop) restore() *order { return d.order(ledger.Undelete{Name: d.name}) }
func (d *desktop) erase() *order   { return d.order(ledger.Erase{Name: d.name}) }

func (d *desktop) trash(keep time.Duration) *order {
	return d.order(ledger.Trash{Name: d.name, For: keep, Renew: true})
}

// ordered reports whether anyone waits for the command. One that has been answered explains nothing that happens later.
func (w *world) ordered(c ledger.Command) bool {
	return slices.ContainsFunc(w.orders, func(o *order) bool { return o.command == c && !o.done })
}

func (d *desktop) trashedBy(o *order) bool {
	c, ok := o.command.(ledger.Trash)
	return ok && c.Name == d.name
}

// vanished judges the end of a desktop.
func (d *desktop) vanished() {
	w, deletion := d.w, d.record.Deletion
	deleted := deletion != nil || slices.ContainsFunc(w.orders, func(o *order) bool { return d.trashedBy(o) && !o.done }) // perhaps in this very entry
	switch {
	case d.givenUp, w.ordered(ledger.Delete{Name: d.name}), deleted && w.ordered(ledger.Erase{Name: d.name}):
	case deletion == nil || wall(w.now).Before(deletion.Until):
		w.failf("C3: %s is gone, and nobody erased it", d.name)
	}
	d.deleted = true
}

// erase stands for the removal of a desktop's memory and private layer.
func (d *daemon) erase(e ledger.Erasure) error {
	if d.w.stormy && d.w.chance(0.2) || d.saving[e.ID] > 0 {
		return errors.New("it is in use")
	}
	for _, k := range d.saves() {
		if k.ID == e.ID {
			if err := d.removeSave(k); err != nil {
				return err
			}
		}
	}
	return nil
}

// A listing is the erasures in the newest copy of a site's ledger that the world has looked at.
type listing struct {
	index    uint64
	erasures map[string]ledger.Erasure
}

func (w *world) noteErasures(d *daemon) {
	if state := d.agent.State(); state.Index > w.listings[d.site].index {
		w.listings[d.site] = listing{state.Index, maps.Clone(state.Erasures)}
	}
}

// holds reports whether the node's disk has a folder of the desktop.
func (n *node) holds(d *desktop) bool {
	folders, _ := n.fs.List(path.Join(dataDir, "desktops"))
	albums, _ := n.fs.List(path.Join(dataDir, "snapshots"))
	return slices.Contains(append(folders, albums...), copies.Folder(d.name, d.id)) || len(n.aside(d)) > 0 ||
		slices.ContainsFunc(n.saves(), func(k saves.Key) bool { return k.ID == d.id })
}

// aside returns the folders of the desktop that the node has set aside.
func (n *node) aside(d *desktop) []string {
	folders, _ := n.fs.List(path.Join(dataDir, "aside"))
	return slices.DeleteFunc(folders, func(f string) bool { return !strings.HasPrefix(f, copies.Folder(d.name, d.id)+"@") })
}

// waitingOn returns the nodes and sites that the ledgers list as having yet to erase a desktop.
func (d *desktop) waitingOn() (nodes []cluster.Node, sites []cluster.Site) {
	for _, n := range d.w.nodes {
		if n.daemon != nil {
			d.w.noteErasures(n.daemon)
		}
	}
	for _, at := range d.w.roster.Sites() {
		e := d.w.listings[at].erasures[ledger.Erasure{Sighting: ledger.Sighting{Name: d.name, ID: d.id}}.Key()]
		nodes, sites = append(nodes, e.Nodes...), append(sites, e.Sites...)
	}
	return nodes, sites
}

// checkErasures fails if a copy of a desktop that has ended is left, and no ledger says so.
func (w *world) checkErasures() {
	for _, d := range w.desktops {
		if !d.deleted {
			continue
		}
		nodes, sites := d.waitingOn()
		for _, n := range w.present() {
			if n.holds(d) && !n.rolledBack && !slices.Contains(d.forgottenOn, n) && !slices.Contains(nodes, n.name) && !slices.Contains(sites, n.site) {
				w.failf("%s has a copy of %s (%s), which has ended, and is not listed", n, d.name, d.id)
			}
		}
	}
}
