package ledger

import (
	"fmt"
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
	if c.Image.Private && !slices.ContainsFunc(t.Uploads, BeginUpload{c.Name, top(c.Image.Layers)}.is) {
		return fmt.Errorf("the import of %s was %w: its node was given up meanwhile", c.Name, ErrStale)
	}
	t.release(t.Images[c.Name])
	for _, layer := range t.Images[c.Name].Layers {
		if t.Version >= Version5 && !t.Images[c.Name].Private && !slices.Contains(c.Image.Layers, layer) {
			t.ReplacedLayers = keepLast(append(slices.Clip(t.ReplacedLayers), layer), keptErasedLayers)
		}
	}
	t.Images[c.Name] = c.Image
	return nil
}

// ForgetImage takes a name away, and ends the image's rollout at this site. Desktops that exist keep their layers.
type ForgetImage struct {
	Name string

	// Erase has the nodes erase its top layer, unless something else uses that. It is a user's disk, whose desktop was refused.
	Erase bool `cbor:",omitempty"`
}

func (c ForgetImage) apply(t *txn) error {
	image := t.Images[c.Name]
	if t.withdraw(c.Name); !c.Erase {
		t.release(image)
		if i := slices.IndexFunc(t.Uploads, BeginUpload{c.Name, top(image.Layers)}.is); i >= 0 {
			_ = EndUpload{t.Uploads[i]}.apply(t) // or else its node does, once the claim is settled
		}
	} else if layer := top(image.Layers); len(image.Layers) > 0 && t.Version >= GuardedSince {
		t.dropUpload(c.Name, layer)
		t.eraseLayer(c.Name, "0", layer)
	}
	return nil
}

func (t *txn) withdraw(name string) {
	if image, ok := t.Images[name]; ok && t.Version >= GuardedSince {
		t.Withdrawals = append(slices.Clone(t.Withdrawals[max(len(t.Withdrawals)-keptWithdrawals+1, 0):]), Withdrawal{name, image, t.Index})
	}
	delete(t.Images, name)
}

// Published reports whether a layer that the site no longer needs may have been an image's here, and so have been pushed to a site that has yet to fetch it.
func (s *State) Published(layer page.Hash) bool {
	return s.Version < Version5 || slices.Contains(s.ReplacedLayers, layer) ||
		slices.ContainsFunc(s.Withdrawals, func(w Withdrawal) bool { return !w.Image.Private && slices.Contains(w.Image.Layers, layer) })
}

// eraseLayer has every node erase a user's disk that became no desktop.
func (t *txn) eraseLayer(name, id string, layer page.Hash) {
	t.amend(name, id, func(e *Erasure) {
		e.Deleted, e.Index, e.Layer = true, t.Index, layer
		e.Nodes = slices.DeleteFunc(slices.Collect(maps.Keys(t.Nodes)), t.LockedOut)
	})
}

// release leaves the layers of an image that loses its name to collection, even if a desktop that was erased had the very same.
func (t *txn) release(image Image) {
	if t.Version >= Version5 && !image.Private {
		t.ErasedLayers = slices.DeleteFunc(slices.Clone(t.ErasedLayers), func(layer page.Hash) bool { return slices.Contains(image.Layers, layer) })
	}
}

// top returns the last of the layers, or Absent.
func top(layers []page.Hash) page.Hash {
	if len(layers) == 0 {
		return page.Absent
	}
	return layers[len(layers)-1]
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

// Needed returns the layers of the site's images and uploads, and of each desktop that it owns, has claimed, is taking or holds a copy of.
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
	for _, u := range s.Uploads {
		needed[u.Layer] = true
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
		if !image.Private && !cluster.IsImportName(name) {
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
