// Package ledger is a site's agreed record of its nodes, desktops, epochs and attempts,
// and the commands that change it. Labels such as M1 are the rules of docs/dev/ownership.md.
package ledger

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// The reasons for which a command is refused.
var (
	ErrNotHere  = errors.New("not at this site")
	ErrBusy     = errors.New("in the middle of a cutover")
	ErrStale    = errors.New("overtaken by a later change")
	ErrExists   = errors.New("already exists")
	ErrFull     = errors.New("is full")
	ErrDegraded = errors.New("has fewer than two nodes up")
	ErrLost     = errors.New("declared lost")
)

// An Image is a stack of layers, bottom first.
type Image struct {
	Layers []page.Hash
	Size   int64

	// Pushed means that the layers may not have reached the site yet.
	Pushed bool `cbor:",omitempty"`

	// Private means that it is an Upload's.
	Private bool `cbor:",omitempty"`
}

// State is what a ledger's entries add up to. Only commands change it.
type State struct {
	Site      cluster.Site
	Index     uint64 // of the last entry applied
	Version   int    // of the protocol, that every node speaks; it never falls
	Nodes     map[cluster.Node]Node
	Desktops  map[string]*Desktop `cbor:"-"`
	Claims    map[string]Claim    // desktops that will be created here if their names are free
	Images    map[string]Image
	LostSites map[cluster.Site]bool
	Uplink    Uplink
	Traffic   []Traffic `cbor:",omitempty"` // oldest first
	Revoked   Revocations
	Directory Directory
	Events    Events `cbor:"-"`

	Witnessing Witnessing `cbor:",omitzero"`
	Suspicion  Suspicion  `cbor:",omitzero"`
	Denial     Denial     `cbor:",omitzero"`
	Gaps       Gaps       `cbor:",omitzero"`
	Relapses   Relapses   `cbor:",omitzero"`

	Users     Users                              `cbor:",omitempty"`
	OwedUsers map[cluster.Site]map[string]uint64 `cbor:",omitempty"` // the entry since which each record is owed to each registrar
	Reissued  map[pki.TokenID]uint64             `cbor:",omitempty"` // the entry that issued each token, if that was during a review

	Barred Barred `cbor:",omitempty"`

	Settings Settings `cbor:",omitzero"`

	Refused  map[string]string   `cbor:",omitempty"` // for each name, the ID in its last claim, if the registrar refused that
	SpentIDs map[string][]string `cbor:",omitempty"` // for each name, those of all its earlier desktops

	Leavers []Leaver `cbor:",omitempty"` // the latest, oldest first

	Generations map[string]uint64 `cbor:",omitempty"` // the latest that the site has heard of, for each user's name

	// LostBeforeLapse has, for each name, the sites that had been lost when a desktop last stopped keeping it. The slices are replaced, never changed.
	LostBeforeLapse map[string][]cluster.Site `cbor:"Outlived,omitempty"`

	// MergedUsers has, for each name, the persons who have turned out to be an earlier one. The inner maps are replaced, never changed.
	MergedUsers map[string]Merges `cbor:"Sequels,omitempty"`
	Rebalancing Rebalancing       `cbor:",omitzero"`

	Drains     map[cluster.Node]Drain `cbor:",omitempty"`
	Pause      Pause                  `cbor:",omitzero"`
	OwedPauses map[cluster.Site]Pause `cbor:",omitempty"` // what this site must go on telling others until they confirm

	OwedMismatches []Mismatch `cbor:",omitempty"` // of moves from this site, until their desktops' sites have them
	Matches        []Match    `cbor:",omitempty"` // of the latest such moves, oldest first; replaced, never changed

	AppliedOrderIDs []Once `cbor:"Onces,omitempty"` // the latest, oldest first; replaced, never changed

	Withdrawals []Withdrawal `cbor:",omitempty"` // the latest, oldest first

	Uploads []Upload `cbor:",omitempty"` // replaced, never changed

	LossProofs map[cluster.Site]cluster.Proof `cbor:",omitempty"` // of those of LostSites that have one

	SiteLeases SiteLeases     `cbor:",omitzero"`
	Silent     []cluster.Site `cbor:",omitempty"` // see NoteSilence; replaced, never changed

	Marks map[setting]mark `cbor:",omitempty"` // of the latest order for each

	Erasures map[string]Erasure `cbor:",omitempty"` // whose slices are replaced, never changed

	ErasedLayers []page.Hash `cbor:",omitempty"` // the latest private ones, which a restored data folder may bring back

	ReplacedLayers []page.Hash `cbor:",omitempty"` // the latest of images that were replaced, which only collection removes

	Asides map[cluster.Node][]Aside `cbor:",omitempty"` // as each node last said

	// Lineage has a branch for each start of the whole site, and Branched is when the last began.
	Lineage  lineage.Lineage[lineage.Index] `cbor:",omitempty"`
	Branched time.Time                      `cbor:",omitzero"`

	speaks int // the version of this daemon

	justIssued []pki.TokenID // by the latest entry

	// Derived from Desktops and Claims.
	loads   map[cluster.Node]Load
	pledges map[succession]pledge
	deleted map[string]bool          // residents that have a Deletion
	undue   map[string]cluster.Epoch // by Trashed, the deletions that were in question before Version5; no command reads it

	forgotten int // desktops that were last seen Nowhere
}

// NewState returns the state of a ledger that has no entries.
func NewState(site cluster.Site) *State {
	return &State{
		Site: site, Version: firstVersion, speaks: wan.Version,
		Nodes: map[cluster.Node]Node{}, Desktops: map[string]*Desktop{}, Claims: map[string]Claim{},
		Images: map[string]Image{}, LostSites: map[cluster.Site]bool{}, Revoked: newRevocations(),
		Erasures: map[string]Erasure{}, loads: map[cluster.Node]Load{}, pledges: map[succession]pledge{}, deleted: map[string]bool{},
	}
}

// Desktop returns the record of a name, which is empty for one never seen.
func (s *State) Desktop(name string) *Desktop {
	if d, ok := s.Desktops[name]; ok {
		return d
	}
	return &Desktop{Name: name}
}

// Names returns the name of every record, sorted.
func (s *State) Names() []string { return slices.Sorted(maps.Keys(s.Desktops)) }

// matching returns the names of the records that match, sorted.
func (s *State) matching(match func(*Desktop) bool) []string {
	var names []string
	for name, d := range s.Desktops {
		if match(d) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}
