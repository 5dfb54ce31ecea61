package outbound

import (
	"cmp"
	"context"
	"crypto/sha256"
	"maps"
	"net"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A tie is between a guest of this node and one of its holders, anywhere.
type tie struct {
	*sender
	tieKey
	guest Guest
	node  cluster.Node

	// Guarded by the Exchange.
	silent int // ticks
	flows  []guestnet.Flow

	forbidden []guestnet.Flow // those of them that this site's policy does not allow
	unheeded  int             // pings that have been answered since a cut of those was
}

type tieKey struct {
	guestnet.Key
	epoch cluster.Epoch
}

// serveGuest passes on a supervisor's frames until its line ends. Whose they are, and of which epoch, is not for it to say.
func (s server) serveGuest(serving context.Context, g Guest, conn net.Conn) {
	x, line, c := s.Exchange, guestnet.NewLine(conn), g.Config()
	desktop := sha256.Sum256([]byte(c.Desktop + "/" + c.DesktopID))
	reviewing, cancel := context.WithCancel(serving)
	defer cancel()
	listed := make(chan struct{}, 1)
	x.workers.Go(func() { s.reviewGuest(reviewing, line, listed) })
	line.Run(func(f guestnet.Frame) {
		if f.Desktop = [8]byte(desktop[:]); f.Kind == guestnet.Open {
			s.startHolder(serving, f.Key, c.Desktop)
		}
		switch t := x.tie(g, line, f); {
		case f.Kind == guestnet.List:
			x.mu.Lock()
			t.flows = guestnet.DecodeFlows(f.Body)
			x.mu.Unlock()
			chans.Signal(listed)
		case f.Kind != guestnet.Open && clock.Now() < g.LeaseEnd() && x.admit(t.sender, c.Desktop, f):
			x.send(toHolder, t.frame(f.Kind, f.Body))
		}
	})
	// A guest that has moved away ends paused. One that ends otherwise has no successor.
	dead := !g.Paused() && !chans.Closed(serving.Done())
	for _, t := range x.tiesWhere(func(t *tie) bool { return t.line == line }) {
		if x.untie(t); dead {
			x.send(toHolder, t.frame(guestnet.End, nil))
		}
	}
}

func (t *tie) frame(kind guestnet.Kind, body []byte) guestnet.Frame {
	return guestnet.Frame{Kind: kind, Key: t.Key, Epoch: t.epoch, Node: t.node, Number: uint64(max(t.guest.LeaseEnd().Sub(clock.Now()), 0)), Body: body}
}

func (t *tie) ping() guestnet.Frame { return t.frame(guestnet.Ping, []byte(t.guest.Config().ID)) }

// tie returns the one that a supervisor's frame is about.
func (x *Exchange) tie(g Guest, line *guestnet.Line, f guestnet.Frame) *tie {
	key := tieKey{f.Key, x.cfg.Epoch(g)}
	x.mu.Lock()
	t, known := x.ties[key]
	if !known {
		t = &tie{sender: newSender(line), tieKey: key, guest: g, node: f.Node}
		x.ties[key] = t
	}
	x.mu.Unlock()
	if !known {
		x.send(toHolder, t.ping())
	}
	return t
}

func (x *Exchange) untie(t *tie) {
	x.mu.Lock()
	defer x.mu.Unlock()
	delete(x.ties, t.tieKey)
}

// tiesWhere calls match with the lock held.
func (x *Exchange) tiesWhere(match func(*tie) bool) []*tie {
	x.mu.Lock()
	defer x.mu.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Values(x.ties)), func(t *tie) bool { return !match(t) })
}

func (x *Exchange) deliverToGuest(f guestnet.Frame) {
	x.mu.Lock()
	defer x.mu.Unlock()
	t := x.ties[tieKey{f.Key, f.Epoch}]
	if t == nil || t.node != f.Node {
		return
	}
	if f.Kind == guestnet.Cut {
		t.unheeded = 0
		return
	}
	switch t.line.Send(f); f.Kind {
	case guestnet.Here: // which alone shows that both directions work
		if t.silent = 0; len(t.forbidden) > 0 {
			t.unheeded++
		}
	case guestnet.Gone:
		if delete(x.ties, t.tieKey); len(t.flows) > 0 {
			x.cfg.Log.Info("a guest has lost the holder of some flows", "desktop", t.guest.Config().Desktop, "holder", t.node, "flows", len(t.flows))
		}
	}
}

func (x *Exchange) pingHolders() {
	for _, t := range x.tiesWhere(func(t *tie) bool { t.silent++; return t.silent > holderGoneAfter }) {
		x.giveUp(t)
	}
	for _, t := range x.tiesWhere(func(*tie) bool { return true }) {
		x.send(toHolder, t.ping())
		x.enforce(t)
	}
}

// giveUp resets all the flows that a guest has at a holder.
func (x *Exchange) giveUp(t *tie) {
	x.deliverToGuest(t.frame(guestnet.Gone, nil))
	if !t.guest.Paused() { // or a successor may reach it
		x.send(toHolder, t.frame(guestnet.End, nil))
	}
}

// A Held is a flow, and the node that has its socket.
type Held struct {
	guestnet.Flow
	Node cluster.Node
}

// FlowsOf returns the flows of a desktop that runs here, by node and address.
func (x *Exchange) FlowsOf(desktop string) (all []Held) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, t := range x.ties {
		if t.guest.Config().Desktop == desktop {
			for _, f := range t.flows {
				all = append(all, Held{f, t.node})
			}
		}
	}
	slices.SortFunc(all, func(a, b Held) int {
		return cmp.Or(cmp.Compare(a.Node, b.Node), a.To().Compare(b.To()), cmp.Compare(a.GuestPort, b.GuestPort))
	})
	return all
}
