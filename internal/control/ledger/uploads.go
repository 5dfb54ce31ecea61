package ledger

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// An Upload is a user's disk that no desktop has taken yet. It is recorded before any node keeps the layer, and
// ends with a desktop or with an erasure. So however an import fails, it leaves no copy that the ledger does not know of.
type Upload struct {
	Name   string // of its image, which exists once two nodes have the layer
	Layer  page.Hash
	Node   cluster.Node // that takes it
	Daemon uint64       // of that node
	Index  uint64       // of the entry that began it
}

// BeginUpload records an upload to the node that proposes it, in place of an earlier try.
type BeginUpload struct {
	Name  string
	Layer page.Hash
}

func (BeginUpload) needs() int { return Version5 }

func (c BeginUpload) is(u Upload) bool { return u.Name == c.Name && u.Layer == c.Layer }

func (c BeginUpload) apply(t *txn) error {
	t.dropUpload(c.Name, c.Layer)
	t.Uploads = append(t.Uploads, Upload{c.Name, c.Layer, t.by.Node, t.daemon, t.Index})
	return nil
}

func (t *txn) dropUpload(name string, layer page.Hash) {
	t.Uploads = slices.DeleteFunc(slices.Clone(t.Uploads), BeginUpload{name, layer}.is)
}

// EndUpload takes an upload's name away, and erases its layer unless a desktop has taken that.
type EndUpload struct{ Upload }

func (EndUpload) needs() int { return Version5 }

func (c EndUpload) apply(t *txn) error {
	i := slices.Index(t.Uploads, c.Upload)
	if i < 0 || t.Claimed(c.Upload) {
		return ErrStale
	}
	if t.Uploads = slices.Concat(t.Uploads[:i], t.Uploads[i+1:]); t.Named(c.Upload) {
		t.withdraw(c.Name)
	}
	if len(t.matching(func(d *Desktop) bool { return d.Presence != Deleted && c.under(d.Spec) })) == 0 {
		t.eraseLayer(c.Name, fmt.Sprintf("%x", c.Layer[:8]), c.Layer)
	}
	return nil
}

func (u Upload) under(spec Spec) bool { return spec.Image == u.Name && top(spec.Layers) == u.Layer }

// Named reports whether the upload's image exists.
func (s *State) Named(u Upload) bool { return top(s.Images[u.Name].Layers) == u.Layer }

// Claimed reports whether a desktop that waits for its name would take the upload.
func (s *State) Claimed(u Upload) bool {
	for _, claim := range s.Claims {
		if u.under(claim.Spec) {
			return true
		}
	}
	return false
}

// Deserted reports whether the daemon that took the upload has ended, or has been given up.
func (s *State) Deserted(u Upload) bool {
	return s.Nodes[u.Node].Daemon != u.Daemon || s.Nodes[u.Node].Health >= Sick
}

// errIfErased refuses a desktop whose disk was erased while the order to create it was on its way.
func (s *State) errIfErased(spec Spec) error {
	layer := top(spec.Layers)
	withdrawn := func(w Withdrawal) bool { return w.Name == spec.Image && w.Image.Private }
	if slices.ContainsFunc(s.Withdrawals, withdrawn) && slices.Contains(s.ErasedLayers, layer) && !s.Needed()[layer] {
		return fmt.Errorf("the import of %s was %w: its disk has been erased", spec.Image, ErrStale)
	}
	return nil
}
