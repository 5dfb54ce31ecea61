package gateway

import (
	"errors"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// maxBearers is several times as many sessions as a desktop has.
const maxBearers = 64

// A bearer is a session, with the token that let its packets in. Its input may wait in the desktop long after its client has gone.
// The host learns of it from those packets, or from the desktop.
type bearer = session.Label

// note remembers the bearer of a client's packet, and reports whether the desktop is due to be told of it.
// It is told again after each sweep, since a port may drop a packet.
func (h *host) note(m relay) (b bearer, due bool) {
	b = bearer{Session: session.IDOf(m.body), Token: m.token}
	h.mu.Lock()
	defer h.mu.Unlock()
	h.remember(m.desktop, b)
	due, h.labelled[b] = !h.labelled[b] || session.Opens(m.body), true
	return b, due && b.Session != 0
}

// remember must be called with h.mu held.
func (h *host) remember(desktop string, b bearer) {
	if known := h.bearers[desktop]; b.Session != 0 && len(h.guests[desktop]) > 0 && !slices.Contains(known, b) {
		h.bearers[desktop] = append(slices.Clip(known[max(len(known)-maxBearers+1, 0):]), b)
	}
}

// dismiss has each guest drop the input of the sessions whose tokens have ended.
func (g *Gateway) dismiss() {
	h := &g.host
	var all map[string][]bearer
	h.edit(func() { all = maps.Clone(h.bearers) })
	for desktop, bearers := range all {
		for _, b := range bearers {
			if err := g.cfg.Check(desktop, b.Token, b.Session); err != nil && !errors.Is(err, ErrUnsure) {
				h.edit(func() { h.dismiss(desktop, b) })
			}
		}
	}
}

// dismiss must be called with h.mu held.
func (h *host) dismiss(desktop string, b bearer) {
	for _, machine := range h.guests[desktop] {
		machine.Port().Send(nil, session.DismissalOf(b.Session))
	}
	if h.bearers[desktop] = slices.DeleteFunc(slices.Clone(h.bearers[desktop]), func(other bearer) bool { return other == b }); len(h.bearers[desktop]) == 0 {
		delete(h.bearers, desktop)
	}
}
