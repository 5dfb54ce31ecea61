package receive

import (
	"context"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// Holding returns what this node holds of a standby that it keeps, and why it could not run the desktop, if it could not.
func (r *Receiver) Holding(ctx context.Context, d *ledger.Desktop) (h protocol.Holding, err error) {
	h.Receiving = r.receiving(d.Name)
	if tree := r.Shelf.Tree(ctx, d.Name, d.Spec); tree != nil {
		h.Roots[protocol.Memory] = tree.Root()
	}
	r.Site.Do(func() {
		if overlay := r.Site.Agent.Replica(d.Name); overlay != nil {
			h.Roots[protocol.Disk] = overlay.Tree().Root()
		}
	})
	h.Receiving = h.Receiving || r.receiving(d.Name)
	if _, err := r.Depot.Open(d.Spec.Layers); err != nil {
		return h, fmt.Errorf("%s does not have the desktop's image yet", r.Self)
	}
	if err := r.Machines.Check(d.Name, d.Spec); err != nil {
		return h, fmt.Errorf("%s cannot run the desktop: %w", r.Self, err)
	}
	return h, nil
}

func (r *Receiver) receiving(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	in := r.active[name]
	return in != nil && in.stepped.Load()
}
