package gateway

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

const maxWatchers = 8 // whose names fit in a datagram

// watchers is who has lately been at a host's desktops.
type watchers struct {
	mu        sync.Mutex
	operators lastHeard[string]
	users     lastHeard[seat]
}

// A seat is where a client hears its host.
type seat struct {
	gateway cluster.Node
	channel access.ID
}

func newWatchers() watchers {
	return watchers{operators: lastHeard[string]{}, users: lastHeard[seat]{}}
}

// announceWatchers tells a user's session of any operator's. It is called for about two packets of a session in each second.
func (g *Gateway) announceWatchers(m relay, now time.Time) {
	told := []seat{{m.gateway, m.channel}}
	if m.token.IsOperator() { // the desktop may have left by its user's next packet
		told = g.watchers.watch(m.desktop, g.cfg.Roster().Credentials[m.token.Credential()].Operator, now)
	} else {
		g.watchers.sit(m.desktop, told[0], now)
	}
	if names := g.watchers.watching(m.desktop); names != "" {
		for _, user := range told {
			g.send(user.gateway, relay{kind: watched, channel: user.channel, desktop: m.desktop, body: []byte(names)})
		}
	}
}

// passWord passes a host's word on to the client.
func (g *Gateway) passWord(from cluster.Node, m relay, verb access.Verb) {
	g.mu.Lock()
	l := g.channels[m.channel]
	current := l != nil && l.stage == open && l.desktop == m.desktop && l.host == from
	g.mu.Unlock()
	if current {
		g.tell(l, access.Message{Verb: verb, Body: m.body})
	}
}

// watch returns the desktop's users.
func (w *watchers) watch(desktop, operator string, now time.Time) []seat {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.operators.note(desktop, operator, now)
	return slices.Collect(maps.Keys(w.users[desktop]))
}

func (w *watchers) sit(desktop string, user seat, now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.users.note(desktop, user, now)
}

// watching returns the body of an access.Watched.
func (w *watchers) watching(desktop string) string {
	w.mu.Lock()
	defer w.mu.Unlock()
	names := slices.Sorted(maps.Keys(w.operators[desktop]))
	return strings.Join(names[:min(len(names), maxWatchers)], ", ")
}

func (w *watchers) sweep(now time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.operators.sweep(now)
	w.users.sweep(now)
}

// lastHeard has, by desktop, those who have been heard within access.WordHolds.
type lastHeard[Who comparable] map[string]map[Who]time.Time

func (h lastHeard[Who]) note(desktop string, who Who, now time.Time) {
	if h[desktop] == nil {
		h[desktop] = map[Who]time.Time{}
	}
	h[desktop][who] = now
}

func (h lastHeard[Who]) sweep(now time.Time) {
	maps.DeleteFunc(h, func(_ string, heard map[Who]time.Time) bool {
		maps.DeleteFunc(heard, func(_ Who, at time.Time) bool { return now.Sub(at) > access.WordHolds })
		return len(heard) == 0
	})
}
