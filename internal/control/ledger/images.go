package ledger

import (
	"errors"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// NameImage gives a name to a stack of layers. Desktops that exist keep their own.
type NameImage struct {
	Name  string
	Image Image
}

func (c NameImage) apply(t *txn) error {
	t.Images[c.Name] = c.Image
	return nil
}

// Lend records that other sites are about to be told to fetch an image that this one has.
type Lend struct{ Layers []page.Hash }

func (Lend) needs() int { return Version4 }

func (c Lend) apply(t *txn) error {
	if len(c.Layers) == 0 {
		return errors.New("an image has at least one layer")
	}
	t.lend(c.Layers)
	return nil
}

func (t *txn) lend(layers []page.Hash) {
	for _, layer := range layers {
		if !slices.Contains(t.LentLayers, layer) {
			t.LentLayers = append(t.LentLayers, layer)
		}
	}
}

// lendAll follows the upgrade from a version that recorded no pushes.
func (t *txn) lendAll() {
	layers, _ := t.Rollout()
	for _, w := range t.Withdrawals {
		layers = append(layers, w.Image.Layers...)
	}
	t.lend(layers)
}

// Lent reports whether a site that does not answer may be counting on this one for the layer.
func (s *State) Lent(layer page.Hash) bool {
	return s.Version < Version4 || slices.Contains(s.LentLayers, layer)
}

// ForgetImage takes a name away, and ends the image's rollout at this site. Desktops that exist keep their layers.
type ForgetImage struct {
	Name string

	// Erase has the nodes erase its top layer, unless something else uses that. It is a user's disk, whose desktop was refused.
	Erase bool `cbor:",omitempty"`
}

func (c ForgetImage) apply(t *txn) error {
	if image, ok := t.Images[c.Name]; ok && t.Version >= GuardedSince {
		t.Withdrawals = append(slices.Clone(t.Withdrawals[max(len(t.Withdrawals)-keptWithdrawals+1, 0):]), Withdrawal{c.Name, image, t.Index})
		if c.Erase && len(image.Layers) > 0 {
			t.amend(c.Name, "0", func(e *Erasure) {
				e.Deleted, e.Index, e.Layer = true, t.Index, image.Layers[len(image.Layers)-1]
				e.Nodes = slices.DeleteFunc(slices.Collect(maps.Keys(t.Nodes)), t.LockedOut)
			})
		}
	}
	delete(t.Images, c.Name)
	return nil
}

const keptWithdrawals = 64

// A Withdrawal is what a name meant until an entry took it away. It lets the repeat of that order answer as the first try did.
type Withdrawal struct {
	Name  string
	Image Image
	Index uint64
}

// Withdrawn returns what a name last meant, if it has been taken away since the site was seen.
func (s *State) Withdrawn(name string, since *Seen) (Image, bool) {
	for _, w := range slices.Backward(s.Withdrawals) {
		if w.Name == name && since != nil && since.Revision > 0 && w.Index > since.Revision {
			return w.Image, true
		}
	}
	return Image{}, false
}

// Needed returns the layers of the site's images, and of each desktop that it owns, has claimed, is taking or holds a copy of.
func (s *State) Needed() map[page.Hash]bool {
	needed := map[page.Hash]bool{}
	need := func(layers []page.Hash) {
		for _, layer := range layers {
			needed[layer] = true
		}
	}
	for _, image := range s.Images {
		need(image.Layers)
	}
	for _, claim := range s.Claims {
		need(claim.Layers)
	}
	for _, d := range s.Desktops {
		if d.Presence == Resident || d.Attempt != nil || len(d.Replicas) > 0 {
			need(d.Spec.Layers)
		}
	}
	return needed
}

// Rollout returns the layers of the site's images, which every node is to hold, and the nodes that may bring them over the uplink.
// A layer's porter is the first of those that has room for it.
func (s *State) Rollout() (layers []page.Hash, porters []cluster.Node) {
	for _, name := range slices.Sorted(maps.Keys(s.Images)) {
		layers = append(layers, s.Images[name].Layers...)
	}
	return layers, s.upNodes(func(cluster.Node) int64 { return 0 })
}

// LayersUnder returns the layers under the disks that a node holds or is being given, a standby's too.
func (s *State) LayersUnder(node cluster.Node) []page.Hash {
	layers := map[page.Hash]bool{}
	for _, d := range s.Desktops {
		if d.Joining == node || indexOf(d.Replicas, node) >= 0 {
			for _, layer := range d.Spec.Layers {
				layers[layer] = true
			}
		}
	}
	return slices.Collect(maps.Keys(layers))
}

// PublicLayers returns the layers that hold no user's data. Those of the site's images are true.
// The others are under disks that the node holds. A disk that is being imported for a desktop is listed for a moment, and is not an image.
func (s *State) PublicLayers(node cluster.Node) map[page.Hash]bool {
	public := map[page.Hash]bool{}
	for _, d := range s.Desktops {
		if d.Joining == node || indexOf(d.Replicas, node) >= 0 {
			for i, layer := range d.Spec.Layers {
				if !d.Spec.Private || i < len(d.Spec.Layers)-1 {
					public[layer] = false
				}
			}
		}
	}
	for name, image := range s.Images {
		if !cluster.IsImportName(name) {
			for _, layer := range image.Layers {
				public[layer] = true
			}
		}
	}
	return public
}

// Travellers counts, for each layer of the site's images, the desktops that come and go and may install what it holds.
// They are those whose image has the same bottom layer. A disk far smaller than theirs is taken to be a set of files for them too.
func (s *State) Travellers() map[page.Hash]int {
	const smallPart = 4
	counts := map[page.Hash]int{}
	for _, image := range s.Images {
		count := 0
		for _, d := range s.Desktops {
			travels := len(d.Replicas) > 0 && (d.Presence != Resident || len(d.Standbys) > 0 || d.Commute.Home != d.Commute.Work)
			if travels && (image.Size <= d.Spec.DiskBytes/smallPart || len(image.Layers) > 0 && slices.Contains(d.Spec.Layers, image.Layers[0])) {
				count++
			}
		}
		for _, layer := range image.Layers {
			counts[layer] = max(counts[layer], count)
		}
	}
	return counts
}
