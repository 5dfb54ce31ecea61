package gateway

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// After a move, a client whose gateway is at the old site would exchange its packets by way of that, and cross the WAN twice.
// So the old host names its heir beforehand, the client opens a channel there, and the heir sends the desktop's packets by both.

const announceEvery = 50 * time.Millisecond

// An awaiter is a channel here whose client still has its gateway elsewhere.
type awaiter struct {
	*clientChannel
	until time.Time
}

// nameHeir tells a channel's gateway where its desktop is going, if that is away from the gateway's site.
func (g *Gateway) nameHeir(gateway cluster.Node, channel access.ID, desktop string) {
	g.host.mu.Lock()
	heir := g.host.heirs[desktop]
	g.host.mu.Unlock()
	if heir != "" && heir.Site() != g.self.Site() && gateway.Site() == g.self.Site() {
		g.send(gateway, relay{kind: leaving, channel: channel, desktop: desktop, body: []byte(heir)})
	}
}

// announceHeir passes that on to the client.
func (g *Gateway) announceHeir(from cluster.Node, m relay) {
	g.mu.Lock()
	l := g.channels[m.channel]
	due := l != nil && l.stage == open && l.desktop == m.desktop && l.host == from && time.Since(l.announced) >= announceEvery
	if due {
		l.announced = time.Now()
	}
	g.mu.Unlock()
	if due {
		g.tell(l, access.Message{Verb: access.Leaving, Name: string(m.body)})
	}
}

// await notes the one session that an open channel waits for.
func (g *Gateway) await(l *clientChannel, id uint64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.awaiters[l.awaits].clientChannel == l {
		delete(g.awaiters, l.awaits)
	}
	l.awaits, g.awaiters[id] = id, awaiter{l, time.Now().Add(access.AwaitedFor)}
}

// shortcut gives the channel that awaits it a copy of a desktop's packet for another gateway.
func (g *Gateway) shortcut(m relay) {
	g.mu.Lock()
	a, awaited := g.awaiters[session.IDOf(m.body)]
	g.mu.Unlock()
	if awaited {
		m.channel = a.ID
		g.passOut(g.self, m)
	}
}

// A predecessor is the one node whose copies of a desktop's input count. Any other could have its tickets by posing as the host.
type predecessor struct {
	node  cluster.Node
	ended time.Time // of its attempt; some copies come later
}

// Arriving names the node that is trying to hand a desktop to this one, or with an empty name, says that there is none.
func (g *Gateway) Arriving(desktop string, from cluster.Node) {
	g.host.edit(func() {
		if last, ok := g.host.sources[desktop]; from != "" {
			g.host.sources[desktop] = predecessor{node: from}
		} else if ok && last.ended.IsZero() {
			g.host.sources[desktop] = predecessor{last.node, time.Now()}
		}
	})
}

func (h *host) inherits(desktop string, from cluster.Node) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.sources[desktop].node == from
}
