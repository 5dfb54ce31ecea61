package gateway

import (
	"errors"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// maxBearers is several times as many sessions as a desktop has.
const maxBearers = 64

// A bearer is a session, with the token that let its packets in. Its input may wait in the desktop long after its client has gone.
type bearer struct {
	session uint64
	token   pki.TokenID
}

// remember must be called with h.mu held.
func (h *host) remember(desktop string, b bearer) {
	if known := h.bearers[desktop]; b.session != 0 && len(h.guests[desktop]) > 0 && !slices.Contains(known, b) {
		h.bearers[desktop] = append(slices.Clip(known[max(len(known)-maxBearers+1, 0):]), b)
	}
}

// dismiss has each guest drop the input of the sessions whose tokens have ended.
func (g *Gateway) dismiss() {
	h := &g.host
	var all map[string][]bearer
	h.edit(func() { all = maps.Clone(h.bearers) })
	for desktop, bearers := range all {
		ended := map[pki.TokenID]bool{}
		for _, b := range bearers {
			if _, checked := ended[b.token]; !checked {
				err := g.cfg.Check(desktop, b.token)
				ended[b.token] = err != nil && !errors.Is(err, ErrUnsure)
			}
			if ended[b.token] {
				h.edit(func() { h.dismiss(desktop, b) })
			}
		}
	}
}

// dismiss must be called with h.mu held.
func (h *host) dismiss(desktop string, b bearer) {
	for _, machine := range h.guests[desktop] {
		machine.Port().Send(nil, session.DismissalOf(b.session))
	}
	if h.bearers[desktop] = slices.DeleteFunc(slices.Clone(h.bearers[desktop]), func(other bearer) bool { return other == b }); len(h.bearers[desktop]) == 0 {
		delete(h.bearers, desktop)
	}
}
