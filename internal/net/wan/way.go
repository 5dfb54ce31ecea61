package wan

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"syscall"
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

	answeredAt []time.Time  // the last few direct knocks
	udpOnly    bool         // the direct way takes knocks and no connections, so its answers do not count
	shunned    cluster.Site // and nor do those through this site's nodes, which meet the same firewall

	trip, leastTrip time.Duration // of knocks by the chosen way
}

// A leg is one choice of a way. Its context ends with the next.
type leg struct {
	via *peer // nil for the direct way
	ctx context.Context
	end context.CancelFunc

	// When the first and the last of its latest dials began, if those have all failed. The way's lock guards them.
	firstFailed, lastFailed time.Time
}

func newLeg(via *peer) *leg {
	ctx, end := context.WithCancel(context.Background())
	return &leg{via: via, ctx: ctx, end: end}
}

func newWay(t *Transport, p *peer) *way {
	return &way{t: t, p: p, finder: detour.NewFinder(t.config.Roster, t.self, p.Node), due: detour.Never, leg: newLeg(nil)}
}

// use returns the way by which to send now, and sees to it that the way is watched.
func (w *way) use() *leg {
	return w.tell((*detour.Finder).Use)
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
	if via, _ := w.finder.Via(); via != w.leg.node() {
		third, _ := w.t.peer(via) // nil for the direct way, and for a node that has just been removed
		w.leg.end()
		w.leg, w.leastTrip = newLeg(third), 0
		w.t.config.Log.Info("the way to a node has changed", "to", w.p.Node, "through", via)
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

func (l *leg) node() cluster.Node {
	if l.via == nil {
		return detour.Direct
	}
	return l.via.Node
}

func (w *way) knock() {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := w.t.now()
	if contact, _ := w.t.config.Roster.Contact(w.p.Node); now < w.due || contact != w.p.Contact {
		return
	}
	for _, via := range w.finder.Knock(now) {
		var number runID
		third, err := w.t.peer(via)
		if err == nil {
			tag := third.Tag()
			copy(number[:], tag[:])
		} else if via != detour.Direct {
			continue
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
	if via.Node == detour.Direct {
		if w.answeredAt = append(w.answeredAt[max(len(w.answeredAt)-keptAnswers, 0):], time.Now()); w.udpOnly {
			return
		}
	}
	if via.Node != detour.Direct && via.Node.Site() == w.shunned {
		return
	}
	now := w.t.now()
	w.finder.Answered(now, via.Node)
	if w.follow(); via.Node == w.leg.node() {
		w.trip = time.Duration(micros(now)-binary.BigEndian.Uint32(number[tagSize:])) * time.Microsecond
		w.leastTrip = min(cmp.Or(w.leastTrip, w.trip), w.trip)
	}
}

const (
	keptAnswers = 8

	// A connection is asked for several times within refutedAfter. One that is still not taken so long after an answer meets a firewall.
	refutedAfter = 2 * streamRedial
	redialEvery  = 2 * time.Second

	// stuckAfter is when a dial counts as failed, although its caller still waits.
	stuckAfter = 2 * time.Second

	// Failed dials that begin within seriesGap of each other count as one, since a firewall may fail each at once.
	seriesGap = 2 * time.Second
)

// answeredBetween reports whether a direct knock has been. It needs the lock.
func (w *way) answeredBetween(from, to time.Time) bool {
	return slices.ContainsFunc(w.answeredAt, func(at time.Time) bool { return at.After(from) && at.Before(to) })
}

// dialAnswered ends a series of failed dials.
func (w *way) dialAnswered(by *leg) {
	w.mu.Lock()
	defer w.mu.Unlock()
	by.firstFailed, by.lastFailed = time.Time{}, time.Time{}
}

// dialFailed follows a dial that has had no answer since it began.
// A firewall between sites is at one end, so if it stops a detour too, a third node of the other site is beside it.
func (w *way) dialFailed(by *leg, began time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if began.Sub(by.lastFailed) > seriesGap {
		by.firstFailed = began
	}
	by.lastFailed = began
	switch {
	case by != w.leg:
		return
	case by.via == nil && !w.udpOnly && w.answeredBetween(by.firstFailed, time.Now().Add(-refutedAfter)):
		w.udpOnly = w.t.spawn(w.redial)
	case by.via != nil && w.udpOnly && w.p.Node.Site() != w.t.self.Site() && time.Since(began) >= refutedAfter:
		w.shunned = by.via.Node.Site()
	default:
		return
	}
	w.finder.Dial(w.t.now())
	w.follow()
}

// redial ends udpOnly once the direct way takes a connection, or answers nothing at all.
func (w *way) redial() {
	for udpOnly := true; udpOnly && clock.Sleep(w.t.ctx, redialEvery) == nil; {
		ctx, cancel := context.WithTimeout(w.t.ctx, laneDialTimeout)
		conn, err := w.t.connect(ctx, w.p.Address, streamRedial)
		if cancel(); err == nil {
			conn.Close()
		}
		w.mu.Lock()
		udpOnly = err != nil && !errors.Is(err, syscall.ECONNREFUSED) && w.answeredBetween(time.Now().Add(-maxSilence-redialEvery), time.Now())
		if w.udpOnly = udpOnly; !udpOnly {
			w.shunned = ""
		}
		w.mu.Unlock()
	}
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

// Detoured returns the nodes, sorted, that this one has for so long reached only through another of its own site.
// One that is reached through a node of its own site has the fault at its end, and says so itself.
func (t *Transport) Detoured(lasting time.Duration) (nodes []cluster.Node) {
	for _, p := range t.allPeers() {
		p.way.mu.Lock()
		via, since := p.way.finder.Via()
		p.way.mu.Unlock()
		if via != detour.Direct && via.Site() == t.self.Site() && t.now().Sub(since) >= lasting && !t.config.Roster.Removed(p.Node) {
			nodes = append(nodes, p.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// now is on the clock of Go's timers, and is never zero.
func (t *Transport) now() clock.Time { return clock.Time(time.Since(t.began) + time.Hour) }
