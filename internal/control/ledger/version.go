package ledger

import (
	"errors"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Every node must make the same of each entry, whatever its release. So each daemon says, as it joins, which version of
// the protocol it speaks, and the ledger is in the newest that all do. A release that adds a command, or a field that changes
// what one does, makes that command novel. One that changes what an old command does must look at State.Version as it applies it.

// firstVersion is that of a ledger with no entries.
const firstVersion = 1

// GuardedSince is the version from which orders are bound to what their operator saw, and no last copy is given up.
const GuardedSince = 3

// A command that a version adds needs it, and a rule that it changes holds only from it on.
const (
	Version4 = 4
	Version5 = 5
	Version6 = 6
	Version7 = 7
)

// foundingFormat begins a node's first join of a new site whose founders all speak its version. The ledger takes that
// version at once. A daemon that knows no such entry would apply it by other rules, so the format makes it stop.
const foundingFormat = 2

// ErrTooNew refuses a command that some node of the site would not understand.
var ErrTooNew = errors.New("needs a newer release on every node of the site")

// A novel command needs a later version than the first. That goes into the entry beside it, so that
// a daemon which cannot read the command refuses it just as the others do.
type novel interface{ needs() int }

// Versions returns the ledger's version, and the newest that this daemon speaks.
func (s *State) Versions() (present, newest int) { return s.Version, s.speaks }

// Speak has a daemon that has yet to start stand in for one of an earlier release, so that a simulation can play an upgrade.
func (s *State) Speak(version int) { s.speaks = version }

// founding reports whether this daemon's join would be a founding entry. A ledger that was forced from nothing is not new.
func (l *Ledger) founding() bool {
	fresh := len(l.Nodes) < cluster.MinNodes && l.Nodes[l.cfg.Self.Node].Health == Absent && !l.Directory.Review.Old
	return fresh && l.cfg.Alike != nil && l.cfg.Alike()
}

// agree raises the version to the newest that every node speaks. One that is away holds it back, until it is declared lost.
func (t *txn) agree() { t.raise(false) }

// raise is agree, which a founding entry need not wait for the other founders to do.
func (t *txn) raise(founding bool) {
	var spoken []int
	for _, n := range t.Nodes {
		if n.Health != Lost {
			spoken = append(spoken, n.Version)
		}
	}
	unheard := len(t.Nodes) < cluster.MinNodes && !founding // a new site has yet to hear from its founders
	if unheard || len(spoken) == 0 || slices.Min(spoken) <= t.Version {
		return
	}
	used := t.Version > firstVersion || len(t.Desktops) > 0
	unguarded := !t.Guarded()
	if t.Version < Version5 && slices.Min(spoken) >= Version5 {
		t.SiteLeases.Presumed = t.Lost()
	}
	if t.Version < Version6 && slices.Min(spoken) >= Version6 {
		t.ErasedLayers = nil // which may date from before version 5, and so have a replaced image's
	}
	if t.Version = slices.Min(spoken); used && unguarded && t.Guarded() {
		t.reviewUpgraded()
	}
	if len(t.Lineage) == 0 && t.Version >= Version4 {
		t.beginLineages()
	}
	t.beginCounting()
	t.registerAll()
	if t.Version >= Version5 {
		t.editAll(func(d *Desktop) bool { return d.Presence == Resident && d.Trashed != 0 }, t.noteKept)
	}
	t.appoint()
	t.noteUnwitnessed() // it may have been restored from before the upgrade
	if used || !founding {
		t.note(Event{Action: "site.upgraded", Subject: string(t.Site), Detail: fmt.Sprint("to protocol version ", t.Version)})
	}
}

// admits refuses a command that needs a later version than the ledger's.
func (s *State) admits(version int) error {
	if version <= s.Version {
		return nil
	}
	return fmt.Errorf("this %w: it is part of protocol version %d, and %s is in %d until these have started on that, or been declared lost: %v", ErrTooNew, version, s.Site, s.Version, s.behind(version))
}

// behind returns the nodes that keep the ledger from a version.
func (s *State) behind(version int) (nodes []cluster.Node) {
	for node, n := range s.Nodes {
		if n.Health != Lost && n.Version < version {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// followable says why this daemon cannot follow the ledger, if it cannot.
func (s *State) followable() error {
	if s.Version > s.speaks {
		return fmt.Errorf("site %s has moved on to protocol version %d, and this release speaks %d: install the release that its other nodes run", s.Site, s.Version, s.speaks)
	}
	return nil
}
