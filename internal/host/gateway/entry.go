package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/udp"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// The bounds on what strangers can make a node do. Handshakes take at most one core, and hold up no client that has a channel.
const (
	maxHellos   = 256  // waiting for that core
	maxUnproven = 4096 // channels that are not open; the oldest gives way
	maxEntering = 1024 // tokens being checked
	maxEach     = 32   // of those, from one IP address
	maxChannels = 32 << 10
)

type hello struct {
	datagram []byte
	from     path
}

// read runs until the socket is closed.
func (g *Gateway) read(ctx context.Context, hellos chan<- hello) error {
	buffer := make([]byte, access.MaxDatagram+1)
	reader := udp.Reader{Socket: g.cfg.Socket}
	for {
		n, from, err := reader.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read clients' datagrams: %w", err)
		}
		g.take(ctx, buffer[:n], path{Path: from}, hellos)
	}
}

// take acts on a client's datagram. Those of one path come from one goroutine.
func (g *Gateway) take(ctx context.Context, datagram []byte, from path, hellos chan<- hello) {
	switch kind, id := access.Peek(datagram); kind {
	case access.Probe:
		g.write(access.Note(access.Echo, id), from)
	case access.Hello:
		select {
		case hellos <- hello{bytes.Clone(datagram), from}:
		default:
		}
	case access.Sealed:
		if l := g.channel(id); l == nil || l.path != from {
			g.write(access.Note(access.Stranger, id), from)
		} else if m, err := l.Open(datagram); err == nil {
			g.hear(ctx, l, m)
		}
	}
}

// write takes a failure for one more lost packet.
func (g *Gateway) write(datagram []byte, to path) {
	if to.socket != nil {
		_, _ = to.socket.Write(datagram)
	} else {
		_ = udp.Answer(g.cfg.Socket, datagram, to.Path)
	}
}

func (g *Gateway) tell(l *clientChannel, m access.Message) { g.write(l.Seal(m), l.path) }

// welcome answers handshakes until ctx ends.
func (g *Gateway) welcome(ctx context.Context, hellos <-chan hello) {
	secret, public := g.cfg.Identity.GatewaySecret(), g.cfg.Identity.DatagramKey()
	for {
		select {
		case h := <-hellos:
			keys, welcome, err := access.Answer(secret, public[:], access.ID(rand.Uint64()), h.datagram)
			if err == nil && g.add(&clientChannel{Channel: keys, path: h.from, heard: time.Now()}) {
				g.write(welcome, h.from)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (g *Gateway) add(l *clientChannel) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	place := &g.newest[g.made%maxUnproven]
	if old := g.channels[*place]; old != nil && old.stage != open {
		delete(g.channels, *place)
	}
	if len(g.channels) >= maxChannels {
		return false
	}
	g.channels[l.ID], *place = l, l.ID
	g.made++
	return true
}

// hear acts on a client's message.
func (g *Gateway) hear(ctx context.Context, l *clientChannel, m access.Message) {
	g.mu.Lock()
	stage, refusal, from := l.stage, l.refusal, l.path.Remote.Addr()
	if stage == open {
		if l.heard = time.Now(); m.Verb == access.Login {
			l.renew(m.Body)
		}
	}
	begin := stage == unproven && m.Verb == access.Login && g.entered < maxEntering && g.enteredBy[from] < maxEach
	if begin {
		l.stage, l.desktop = entering, m.Name
		g.entered++
		g.enteredBy[from]++
	}
	g.mu.Unlock()
	switch {
	case begin:
		shown := bytes.Clone(m.Body)
		g.tasks.Go(func() { g.enter(ctx, l, shown) })
	case stage == entering:
		g.tell(l, access.Message{Verb: access.Pending})
	case stage == over:
		g.tell(l, refusal)
	case stage == open && m.Verb == access.Login:
		g.tell(l, access.Message{Verb: access.Granted})
	case stage == open && m.Verb == access.Carry:
		g.passIn(ctx, l, m.Body)
	case stage == open && m.Verb == access.Await:
		g.await(l, m.Awaited())
	}
}

// enter checks a client's ticket or token, and finds its desktop. One that cannot be found now is looked for again.
func (g *Gateway) enter(ctx context.Context, l *clientChannel, shown []byte) {
	var host cluster.Node
	id, key, err := g.identify(l, shown)
	if err == nil {
		host, err = g.cfg.Admit(ctx, id, l.desktop)
	}
	if err == nil && host == "" {
		host, _ = g.cfg.Find(ctx, l.desktop)
	}
	g.mu.Lock()
	g.entered--
	if g.enteredBy[l.path.Remote.Addr()]--; g.enteredBy[l.path.Remote.Addr()] == 0 {
		delete(g.enteredBy, l.path.Remote.Addr())
	}
	if l.stage = unproven; err == nil {
		l.stage, l.token, l.host, l.heard = open, id, host, time.Now()
		if key != nil {
			l.signer = &access.Signer{Key: key, Desktop: l.desktop, Gateway: g.self, Channel: l.ID}
		} else if pki.IsTicket(shown) || !id.IsOperator() {
			l.ticket = shown
		}
		g.count(l)
	}
	desktop := l.desktop
	g.mu.Unlock()
	switch {
	case err == nil:
		l.path.prove(id)
		g.cfg.Log.Info("let a client in", "desktop", desktop, "token", id.String(), "from", l.path.Remote)
		g.tell(l, access.Message{Verb: access.Granted})
	case !errors.Is(err, ErrUndecided):
		g.cut(l.ID, desktop, access.Refusal(err))
	}
}

// eachPass is how many channels a token may have open to one desktop at a gateway. A desktop takes far fewer clients.
const eachPass = 64

// count notes a channel that has opened, and forgets its user's stalest if there are too many. The lock is held.
func (g *Gateway) count(l *clientChannel) {
	key := pass{l.desktop, l.token}
	own := g.opened[key]
	own = append(own, l)
	if len(own) > eachPass {
		stalest := slices.MinFunc(own, func(a, b *clientChannel) int { return a.heard.Compare(b.heard) })
		delete(g.channels, stalest.ID)
		own = slices.DeleteFunc(own, func(l *clientChannel) bool { return l == stalest })
	}
	g.opened[key] = own
}
