// Package inventory says what a node holds, and what is lost if some nodes go.
//
// Whatever gives a node, a site or a desktop up goes through Kinds, and fails on one that it has no rule for.
// So a new kind of data cannot be forgotten by a backup, a drain or an erasure.
package inventory

import (
	"path"
	"slices"
	"strings"
)

// A Kind is one sort of thing in a node's data folder.
type Kind struct {
	Name    string
	Entries []string // patterns for its names in that folder

	Personal bool // it has something of a desktop's disk or memory, so an erasure must reach it
	Sole     bool // it may be the last copy of that, so a drain must weigh it
	Unbacked bool // a backup leaves it out
}

// Kinds is the whole table.
var Kinds []*Kind

func row(k Kind) *Kind {
	Kinds = append(Kinds, &k)
	return &k
}

// The kinds.
var (
	Disks     = row(Kind{Name: "replicas of disks", Entries: []string{"desktops"}, Personal: true, Sole: true})
	Aside     = row(Kind{Name: "disks that are set aside", Entries: []string{"aside"}, Personal: true, Sole: true})
	Snapshots = row(Kind{Name: "snapshots", Entries: []string{"snapshots"}, Personal: true, Sole: true})
	Layers    = row(Kind{Name: "layers", Entries: []string{"layers"}, Personal: true, Sole: true})

	// Saves that came back from a backup could wake a second time.
	Saves     = row(Kind{Name: "saved memory", Entries: []string{"saves"}, Personal: true, Sole: true, Unbacked: true})
	Memories  = row(Kind{Name: "standbys' memory", Entries: []string{"standbys"}, Personal: true, Unbacked: true})
	Unpacking = row(Kind{Name: "a backup that is being restored", Entries: []string{"restoring"}, Personal: true, Unbacked: true})
	Reserve   = row(Kind{Name: "the space that is kept for the ledger", Entries: []string{"reserve", "reserve.*"}, Unbacked: true})

	_ = row(Kind{Name: "sketches of published layers", Entries: []string{"sketches"}})
	_ = row(Kind{Name: "the node's records", Entries: []string{
		"ledger", "ledger.*", "logbook-?", "events", "owner", "witness", "imprint", "probe", "lost", "outlived", "addresses.json",
	}})
)

// Of returns the kind that claims a name in the data folder, or nil.
func Of(entry string) *Kind {
	entry = strings.TrimSuffix(entry, ".tmp") // a file's next version
	for _, k := range Kinds {
		if slices.ContainsFunc(k.Entries, func(pattern string) bool { ok, _ := path.Match(pattern, entry); return ok }) {
			return k
		}
	}
	return nil
}

// In returns the kind's folder or file in a data folder.
func (k *Kind) In(dataDir string) string { return path.Join(dataDir, k.Entries[0]) }
