package site

import (
	"context"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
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

// ReportUnstored is ReportUnable for the layers that this node cannot store.
func (h *Handle) ReportUnstored(ctx context.Context, layers []page.Hash) error {
	var news bool
	h.Read(func(state *ledger.State) {
		news = !slices.Equal(layers, state.Nodes[h.Agent.cfg.Self.Node].Unstored)
	})
	if !news {
		return nil
	}
	return h.Apply(ctx, ledger.SetUnstored{Layers: layers})
}
