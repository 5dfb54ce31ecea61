package site

import (
	"context"
	"maps"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// ReportUnable tells the ledger which kinds of guest this node cannot run, if that is news, and waits for it to be applied.
func (h *Handle) ReportUnable(ctx context.Context, guests map[string]string) error {
	var news bool
	h.Read(func(state *ledger.State) {
		anyReason := func(string, string) bool { return true }
		news = !maps.EqualFunc(guests, state.Nodes[h.Agent.cfg.Self.Node].Unable, anyReason)
	})
	if !news {
		return nil
	}
	return h.Apply(ctx, ledger.SetUnable{Guests: guests})
}
