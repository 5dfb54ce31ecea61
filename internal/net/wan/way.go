package wan

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

// A way runs a peer's detour.Finder. The number of its knocks is the third node's tag, or zeros, and then the time in 4 bytes of microseconds.
type way struct {
	t *Transport
	p *peer

	mu     sync.Mutex
	finder *detour.Finder
	timer  *time.Timer
	due    clock.Time // for which the timer is set
	leg    *leg

	probing map[cluster.Node]bool // the ways by which a probe's connection is being made

	trip, leastTrip time.Duration // of knocks by the chosen way
}

// A leg is one choice of a way. Its context ends with the next.
type leg struct {
	via *peer // nil for the direct way
	ctx context.Context
	end context.CancelFunc
}

func newLeg(via *peer) *leg {
	ctx, end := context.WithCancel(context.Background())
	return &leg{via: via, ctx: ctx, end: end}
}

func newWay(t *Transport, p *peer) *way {
	return &way{t: t, p: p, finder: detour.NewFinder(t.config.Roster, t.self, p.Node), due: detour.Never, leg: newLeg(nil), probing: map[cluster.Node]bool{}}
}

// use returns the way by which to send now, and sees to it that the way is watched.
func (w *way) use() *leg {
	return w.tell((*detour.Finder).Use)
}

// useForDatagram is use for what needs no connection. It returns the third node of each way to send by, which is nil for the direct one.
func (w *way) useForDatagram() []*peer {
	var mending bool
	leg := w.tell(func(f *detour.Finder, now clock.Time) {
		f.Use(now)
		mending = f.Mending()
	})
	if mending {
		return []*peer{nil, leg.via}
	}
	return []*peer{leg.via}
}

// suspect has the chosen way probed as far as a port.
func (w *way) suspect(port detour.Port) {
	w.tell(func(f *detour.Finder, now clock.Time) { f.Suspect(now, port) })
}

// tell gives the finder some news, and returns the way that is then chosen.
func (w *way) tell(news func(*detour.Finder, clock.Time)) *leg {
	w.mu.Lock()
	defer w.mu.Unlock()
	news(w.finder, w.t.now())
	w.follow()
	return w.leg
}

// follow acts on what the finder now says. It needs the lock.
func (w *way) follow() {
	via, _ := w.finder.Via()
	third, err := w.t.third(via)
	if err != nil {
		w.finder.Abandon(w.t.now())
	}
	if third != w.leg.via {
		w.leg.end()
		w.leg, w.leastTrip = newLeg(third), 0
		w.t.config.Log.Info("the way to a node has changed", "to", w.p.Node, "through", w.leg.node())
	}
	due := w.finder.Due()
	if due == w.due {
		return
	}
	if w.due = due; w.timer != nil {
		w.timer.Stop()
	}
	if due != detour.Never {
		w.timer = time.AfterFunc(due.Sub(w.t.now()), func() { w.t.spawn(w.knock) })
	}
}

// third returns the node that a way goes through, which is nil for the direct one.
func (t *Transport) third(via cluster.Node) (third *peer, err error) {
	if via != detour.Direct {
		third, err = t.peer(via)
	}
	return third, err
}

func (l *leg) node() cluster.Node {
	if l.via == nil {
		return detour.Direct
	}
	return l.via.Node
}

// One datagram to a slow or absent peer leads to some fifty knocks. A node that has written to every site, as after a start, would
// keep a busy network too busy to answer. So beyond these rounds of knocks between sites, each is put off by knockLater or more.
const wanKnocksEachSecond, wanKnocksAtOnce, knockLater = 30, 150, time.Second

func (w *way) knock() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.t.now()
	if contact, _ := w.t.config.Roster.Contact(w.p.Node); now < w.due || contact != w.p.Contact {
		return
	}
	if w.p.Node.Site() != w.t.self.Site() && !w.t.wanKnocks.Allow() {
		w.timer.Reset(knockLater + rand.N(knockLater))
		return
	}
	for _, via := range w.finder.Knock(now) {
		var number runID
		third, err := w.t.third(via)
		if err != nil {
			continue
		}
		if third != nil {
			tag := third.Tag()
			copy(number[:], tag[:])
		}
		binary.BigEndian.PutUint32(number[tagSize:], micros(now))
		hop, packet := w.p.through(third, w.p.knock(number))
		hop.packets.push(packet)
	}
	w.follow()
}

func micros(t clock.Time) uint32 { return uint32(time.Duration(t).Microseconds()) }

// answered takes the number that an answer has echoed.
func (w *way) answered(number runID) {
	via, ok := w.t.thirdOf(number)
	if !ok {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.t.now()
	w.t.noteWAN(w.p, true)
	if port := w.finder.Answered(now, via.Node); port != 0 && !w.probing[via.Node] {
		w.probing[via.Node] = w.t.spawn(func() { w.probe(via.Node, port) })
	}
	if w.follow(); via.Node == w.leg.node() {
		w.trip = time.Duration(micros(now)-binary.BigEndian.Uint32(number[tagSize:])) * time.Microsecond
		w.leastTrip = min(cmp.Or(w.leastTrip, w.trip), w.trip)
	}
}

// A probe outlasts two lost packets before its way is left, and has time for the three round trips to a far third node.
const connectEvery, connectWithin = 150 * time.Millisecond, 3 * time.Second

// probe makes the connections that the finder has asked for.
func (w *way) probe(via cluster.Node, last detour.Port) {
	err := w.connect(via, last)
	w.tell(func(f *detour.Finder, now clock.Time) {
		if delete(w.probing, via); err == nil {
			f.Connected(now, via, last)
		}
	})
}

func (w *way) connect(via cluster.Node, last detour.Port) error {
	third, err := w.t.third(via)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(w.t.ctx, connectWithin)
	defer cancel()
	for port := detour.PeerPort; port <= last; port++ {
		conn, err := w.t.reachBy(ctx, w.p, &leg{via: third, ctx: ctx}, port, connectEvery)
		if err != nil {
			return err
		}
		conn.Close()
	}
	return nil
}

// thirdOf returns the node that a way's knock went through, which has no name if it went directly. Any other knock has none.
func (t *Transport) thirdOf(number runID) (third cluster.Contact, ok bool) {
	tag := cluster.Tag(number[:])
	if tag == (cluster.Tag{}) {
		return third, true
	}
	return t.config.Roster.Tagged(tag)
}

func (w *way) roundTrips() (latest, least time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.trip, w.leastTrip
}

// through returns the node to write a packet for p to, and what to write. It goes through a third node, unless that is nil.
func (p *peer) through(third *peer, packet []byte) (*peer, []byte) {
	if third == nil {
		return p, packet
	}
	recipient := p.Tag()
	return third, third.sealer.seal(kindRelay, third.sealer.nextMessage(), 0, recipient[:], packet)
}

// Detoured returns the nodes, sorted, that this one has for so long reached only through another of its own site, or of a third.
// One that is reached through a node of its own site has the fault at its end, and says so itself.
func (t *Transport) Detoured(lasting time.Duration) (nodes []cluster.Node) {
	for _, p := range t.allPeers() {
		p.way.mu.Lock()
		via, since := p.way.finder.Via()
		afar := p.way.finder.Afar()
		p.way.mu.Unlock()
		if via != detour.Direct && (afar || via.Site() == t.self.Site()) && t.now().Sub(since) >= lasting && !t.config.Roster.Removed(p.Node) {
			nodes = append(nodes, p.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// Afar returns the node of a third site through which another is now reached, if there is one.
func (t *Transport) Afar(to cluster.Node) cluster.Node {
	p, err := t.peer(to)
	if err != nil {
		return detour.Direct
	}
	p.way.mu.Lock()
	defer p.way.mu.Unlock()
	if !p.way.finder.Afar() {
		return detour.Direct
	}
	return p.way.leg.node()
}

// now is on the clock of Go's timers, and is never zero.
func (t *Transport) now() clock.Time { return clock.Time(time.Since(t.began) + time.Hour) }
