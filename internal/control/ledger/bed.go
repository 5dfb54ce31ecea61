package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// SaveCopies is how many nodes hold each save.
const SaveCopies = 2

// A Bed is where a site keeps the memory of a resident's Save, or of a sleeper that is on its way here (Z2).
// A copy is named by its Root, so any that has it is right. Package saves makes the copies follow the Bedsides.
type Bed struct {
	Root page.Hash

	// Holders have each verified a copy, in the incarnation named. The slice is replaced, never changed.
	Holders []cluster.Member

	Changed uint64 // the index at which they last did
}

// Has reports whether a node is among the holders, in any incarnation.
func (b Bed) Has(node cluster.Node) bool { return indexOf(b.Holders, node) >= 0 }

// Bedsides returns the nodes that should hold a desktop's save: its host or keeper, and then one peer. A peer that has it keeps it through a short absence.
func (s *State) Bedsides(d *Desktop) []cluster.Node {
	if d.Host.Node == "" {
		return nil
	}
	peers := without(among(slices.Concat([]cluster.Node{d.Heir}, NodesOf(d.Replicas)), NodesOf(d.Replicas)), d.Host.Node)
	for _, fit := range []func(cluster.Node) bool{
		func(n cluster.Node) bool { return d.Bed.Has(n) && s.Nodes[n].Health <= Down && !s.Draining(n) },
		func(n cluster.Node) bool { return s.open(n) && !s.Ailing(n) },
		s.open,
		func(n cluster.Node) bool { return s.Nodes[n].Health == Up },
	} {
		if i := slices.IndexFunc(peers, fit); i >= 0 {
			return []cluster.Node{d.Host.Node, peers[i]}
		}
	}
	return []cluster.Node{d.Host.Node}
}

// SaveSources returns the holders that may yet answer.
func (s *State) SaveSources(d *Desktop) []cluster.Node {
	return slices.DeleteFunc(NodesOf(d.Bed.Holders), s.LockedOut)
}

// Bedded reports whether two nodes that are up have verified the save with the root since they last restarted.
func (s *State) Bedded(d *Desktop, root page.Hash) bool {
	return d.Bed.Root == root && len(slices.DeleteFunc(slices.Clone(d.Bed.Holders), func(m cluster.Member) bool { return !s.Live(m) })) >= SaveCopies
}

// HandsSaveOn reports whether a node holds a resident's save only until others do.
func (s *State) HandsSaveOn(d *Desktop, node cluster.Node) bool {
	return d.Presence == Resident && d.Bed.Has(node) && !slices.Contains(s.Bedsides(d), node)
}

// followBed gives up a save that is void, and the copies that two others have replaced.
func (t *txn) followBed(old, d *Desktop) {
	if len(d.Bed.Holders) == 0 {
		return
	}
	resident := d.Presence == Resident && d.Save != nil && d.Save.Memory == d.Bed.Root
	coming := d.Presence == Away && old.Presence == Away && len(d.Replicas) > 0 && (d.Attempt != nil || !d.DiskOnly && d.Epoch == old.Epoch)
	if !resident && !coming {
		d.Bed = Bed{}
		return
	}
	wanted := t.Bedsides(d)
	kept := slices.DeleteFunc(slices.Clone(d.Bed.Holders), func(m cluster.Member) bool { return !t.Live(m) || !slices.Contains(wanted, m.Node) })
	if len(kept) == SaveCopies && len(d.Bed.Holders) > SaveCopies {
		d.Bed.Holders, d.Bed.Changed = kept, t.Index
	}
}

// errIfUnbedded refuses a sleeper from another site, unless this one has its save on two nodes (Z5).
func (s *State) errIfUnbedded(d *Desktop, save *Save) error {
	if save != nil && !s.Bedded(d, save.Memory) {
		return fmt.Errorf("site %s does not have the saved memory of desktop %s on two nodes", s.Site, d.Name)
	}
	return nil
}

// SaveCame is a keeper's word that it has a verified copy of the save of a sleeper that is moving here.
type SaveCame struct {
	Name string
	Term store.Term
	Root page.Hash
}

func (SaveCame) needs() int { return Version6 }

func (c SaveCame) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if !d.KeptBy(t.by) || d.Term != c.Term || d.Attempt != nil {
			return ErrStale
		}
		if d.Bed.Root != c.Root {
			d.Bed = Bed{Root: c.Root}
		}
		t.addHolder(d)
		return nil
	})
}

// HoldSave is a node's word that it has a verified copy too.
type HoldSave struct {
	Name string
	Root page.Hash
}

func (HoldSave) needs() int { return Version6 }

func (c HoldSave) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		if len(d.Bed.Holders) == 0 || d.Bed.Root != c.Root {
			return ErrStale
		}
		t.addHolder(d)
		return nil
	})
}

func (t *txn) addHolder(d *Desktop) {
	d.Bed.Holders = slices.DeleteFunc(slices.Clone(d.Bed.Holders), func(m cluster.Member) bool { return m.Node == t.by.Node })
	d.Bed.Holders, d.Bed.Changed = append(d.Bed.Holders, t.by), t.Index
}

// LoseSave is a node's word that a save can never be used. It is refused if the holders have changed since the node asked them.
type LoseSave struct {
	Name    string
	Changed uint64 // as in the Bed
	Cause   string
}

func (LoseSave) needs() int { return Version6 }

func (c LoseSave) apply(t *txn) error {
	return t.edit(c.Name, func(d *Desktop) error {
		switch {
		case len(d.Bed.Holders) == 0 || d.Bed.Changed != c.Changed:
			return ErrStale
		case d.Attempt != nil:
			return ErrBusy
		case d.Presence != Resident:
			d.Bed = Bed{}
		case d.Dozing():
			t.endDoze(d, c.Cause)
		default:
			t.forfeit(d, c.Cause)
		}
		return nil
	})
}
