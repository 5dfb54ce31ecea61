package gateway

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// channelTimeout is the silence after which a channel is forgotten. A live client speaks every second.
	channelTimeout = 15 * time.Second

	// A desktop that has answered none of lookAfterPackets for lookAfter is looked for.
	// That is only for crashes and the like: a desktop that has moved says so itself.
	lookAfter        = 150 * time.Millisecond
	lookAfterPackets = 3

	// A client that sends data, and has been told nothing for this long, is told that its gateway is there.
	reassureAfter = 150 * time.Millisecond

	// Each search that finds no other host doubles the wait for the next, up to this. A desktop may be silent because its
	// site is overloaded, and then all its neighbours are too.
	lookAtLeastEvery = 750 * time.Millisecond
)

type stage uint8

const (
	unproven stage = iota
	entering
	open
	over
)

// A clientChannel is a client at one address.
type clientChannel struct {
	*access.Channel
	path path

	// Gateway.mu guards the rest. Once the channel is open, desktop and token do not change.
	stage   stage
	heard   time.Time // when it was made, or last used while open
	desktop string
	token   pki.TokenID
	refusal access.Message // once it is over
	session uint64         // that the desktop last spoke of
	awaits  uint64         // a session, in Gateway.awaiters

	ticket  []byte // the latest, or a user's bearer token; never changed
	renewed time.Time
	signer  *access.Signer // of the tickets of a client that has handed over its key
	shownTo cluster.Node
	toShow  int // packets that are still to take the ticket there

	host       cluster.Node  // where packets go; empty if unknown
	epoch      cluster.Epoch // the highest that the desktop has been heard in
	unanswered int           // packets with data since then
	asking     time.Time     // when the first of those came
	told       time.Time     // when the client last heard from the desktop, or was reassured
	announced  time.Time     // when it last heard of an heir
	looking    bool
	looked     time.Time     // when the last search began
	lookWait   time.Duration // from then until the next may begin
}

func (g *Gateway) channel(id access.ID) *clientChannel {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.channels[id]
}

// Clients returns how many clients have been let in and are still heard from.
func (g *Gateway) Clients() (n int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, l := range g.channels {
		if l.stage == open {
			n++
		}
	}
	return n
}

// passIn sends a client's packet toward its desktop.
func (g *Gateway) passIn(ctx context.Context, l *clientChannel, packet []byte) {
	asks := !session.OnlyAcknowledges(packet)
	g.mu.Lock()
	host, reassure := l.host, asks && l.heard.Sub(l.told) >= reassureAfter
	if reassure {
		l.told = l.heard
	}
	if asks && l.countUnanswered() {
		l.looking, l.looked = true, l.heard
		kept := bytes.Clone(packet)
		g.tasks.Go(func() { g.look(ctx, l, kept) })
	}
	g.mu.Unlock()
	if reassure {
		g.tell(l, access.Message{Verb: access.Pending})
	}
	if host != "" {
		g.forward(l, host, packet)
	}
}

// countUnanswered counts a packet that has just come, and reports whether it is time to look for the desktop.
func (l *clientChannel) countUnanswered() bool {
	if l.unanswered++; l.unanswered == 1 {
		l.asking = l.heard
	}
	return l.unanswered >= lookAfterPackets && l.heard.Sub(l.asking) >= lookAfter && !l.looking && l.heard.Sub(l.looked) >= l.lookWait
}

func (g *Gateway) forward(l *clientChannel, host cluster.Node, packet []byte) {
	if rate := g.send(host, relay{kind: input, channel: l.ID, desktop: l.desktop, token: l.token, ticket: g.ticketFor(l, host), body: packet}); rate > 0 {
		g.tell(l, access.Message{Verb: access.Carry, Body: session.Advise(packet, rate)})
	}
}

// look asks the directory where a silent desktop is. A word from the desktop itself meanwhile is worth more.
// A new host is sent the packet at once, since the client's next may be a while away.
func (g *Gateway) look(ctx context.Context, l *clientChannel, packet []byte) {
	host, err := g.cfg.Find(ctx, l.desktop)
	g.mu.Lock()
	moved := err == nil && l.unanswered >= lookAfterPackets && host != l.host
	if l.looking = false; moved {
		l.host, l.lookWait = host, 0
	} else {
		l.lookWait = min(max(2*l.lookWait, lookAfter/2), lookAtLeastEvery)
	}
	g.mu.Unlock()
	if moved {
		g.forward(l, host, packet)
	}
}

// passOut sends a desktop's packet to its client, unless the desktop has been heard from in a later epoch.
func (g *Gateway) passOut(from cluster.Node, m relay) {
	g.mu.Lock()
	l := g.channels[m.channel]
	current := l != nil && l.stage == open && l.desktop == m.desktop && m.epoch >= l.epoch
	if current {
		l.host, l.epoch, l.unanswered, l.lookWait, l.told = from, m.epoch, 0, 0, time.Now()
		l.session = session.IDOf(m.body)
	}
	g.mu.Unlock()
	if current {
		g.tell(l, access.Message{Verb: access.Carry, Name: string(from), Body: m.body})
	}
}

// cut ends a channel, and its session, which the client can no longer do. The channel is kept for a while, to repeat why.
func (g *Gateway) cut(id access.ID, desktop string, refusal access.Message) {
	g.mu.Lock()
	l := g.channels[id]
	if l == nil || l.desktop != desktop || l.stage == over {
		g.mu.Unlock()
		return
	}
	wasOpen, host, ended := l.stage == open, l.host, l.session
	l.stage, l.refusal = over, refusal
	g.mu.Unlock()
	if wasOpen {
		g.cfg.Log.Info("cut a client off", "desktop", desktop, "token", l.token.String(), "reason", refusal.Err())
	}
	if ended != 0 {
		g.forward(l, host, session.DismissalOf(ended))
	}
	g.tell(l, refusal)
}

// sweep forgets the channels that are silent, and cuts those whose tokens have ended.
func (g *Gateway) sweep() {
	var live []*clientChannel
	g.mu.Lock()
	clear(g.opened)
	maps.DeleteFunc(g.awaiters, func(_ uint64, a awaiter) bool { return time.Now().After(a.until) })
	for id, l := range g.channels {
		if time.Since(l.heard) > channelTimeout {
			delete(g.channels, id)
		} else if l.stage == open {
			live = append(live, l)
			g.count(l)
		}
	}
	g.mu.Unlock()
	for _, l := range live {
		if err := g.cfg.Check(l.desktop, l.token, uint64(l.ID)); err != nil && !errors.Is(err, ErrUnsure) {
			g.cut(l.ID, l.desktop, access.Refusal(err))
		}
	}
}
