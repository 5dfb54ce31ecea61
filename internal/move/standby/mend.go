package standby

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
)

// Service names the streams on which a site's shelves talk.
const Service = "standby"

const (
	dialWithin = time.Second
	retryAfter = time.Second

	// mostMending bounds a node's exchanges that nobody waits for.
	mostMending = 2

	// mendingWork is about what a small exchange costs its two nodes, with the handshake and the syncs.
	mendingWork = 50 * time.Millisecond

	// Changes go to the heir after a second for each pushBytes of memory, and leastPushWait at least. A page that changes
	// several times meanwhile goes once, and a large copy need not stay open there. That much is lost with the leader.
	pushBytes     = 64 << 20
	leastPushWait = 5 * time.Second

	// While desktops have lately had to wait, moves need what cores there are. A push then waits, but no longer than this.
	mostPutOff = 2 * time.Minute

	// One late timer in several seconds counts as such a wait. So outside a rush, memory that is on one node only waits less.
	firstPutOff = 20 * time.Second

	// recheckAfter is how soon a leader finds that the heir has lost an unchanged copy, if that did not restart.
	recheckAfter = time.Hour
)

// The frames that begin a stream.
type (
	// pull is answered with contents, and the node that dialled takes.
	pull struct{ Name, ID string }

	// push is followed by contents, and the node that was dialled takes.
	push struct{ Name, ID string }

	// handOver asks a leader whether a leaving copy may go.
	handOver struct {
		Name, ID string
		Mark     mark
	}
	handedOver struct{ Safe bool }
)

// mark returns the copy's mark, and whether a move is about to change it.
func (st status) mark() (_ mark, hurried bool) {
	m := st.memory
	if m == nil {
		return st.closed, st.moving
	}
	m.mu.RLock()
	defer m.mu.RUnlock()
	return mark{m.version, m.tree.Len()}, st.moving || m.hurried
}

// safe reports whether a leader has the site's newest copy, and its heir has that too, or else the given version or a later one.
func (st status) safe(version uint64) bool {
	now, _ := st.mark()
	return st.gathered && (st.heir == daemon{} || st.pushed.to == st.heir && st.pushed.mark.Version >= min(version, now.Version))
}

// pushDue reports whether a leader should bring its heir's copy level now.
func (st status) pushDue() bool {
	now, hurried := st.mark()
	since, wait := time.Since(st.pushed.at), max(time.Duration(st.spec.MemoryBytes/pushBytes)*time.Second, leastPushWait)
	switch {
	case st.heir == daemon{}, st.yielding:
		return false
	case st.pushed.to != st.heir:
		return true
	case hurried: // the move needs the cores
		return false
	}
	return now != st.pushed.mark && (since > wait || st.draining || st.awaited || st.pushed.mark == mark{}) || since > recheckAfter
}

// backed reports whether the heir has some version of the copy.
func (st status) backed() bool { return st.pushed.to == st.heir && st.pushed.mark != mark{} }

// pushGivesWay reports whether a push that is due should wait. It does so more readily if the heir has an earlier version.
func (st status) pushGivesWay() bool {
	return !st.draining && !st.awaited && (st.slowPort || pace.Strained() || st.backed() && pace.Pressed())
}

// longestPutOff returns for how long a push may give way.
func (st status) longestPutOff(inRush bool) time.Duration {
	if inRush || st.slowPort || st.backed() {
		return mostPutOff
	}
	return firstPutOff
}

// Unsafe returns how many copies might be lost to the site if this node stopped now. Those of its own desktops do not count.
func (s *Shelf) Unsafe() (count int) {
	for _, sl := range s.all() {
		if st := sl.status(); st.id != "" && !st.obsolete() && (st.duty == leaving || st.duty == leading && st.away && !st.safe(math.MaxUint64)) {
			count++
		}
	}
	return count
}

// mend does what each copy's duty calls for, until ctx ends.
func (s *Shelf) mend(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	places, starts := make(chan struct{}, mostMending), pace.NewGate(mendingWork)
	for rest(ctx, s.replans) {
		for _, sl := range s.all() {
			places <- struct{}{}
			work := s.workFor(sl)
			if work == nil || ctx.Err() != nil {
				<-places
				continue
			}
			sl.update(func(st *status) { st.busy = true })
			starts.Wait(ctx)
			workers.Go(func() {
				err := work(ctx, sl)
				sl.update(func(st *status) {
					if st.busy = false; err != nil {
						st.retry = time.Now().Add(retryAfter)
						sl.log.Debug("a copy of a desktop's memory is not in place yet", "error", err)
					}
				})
				<-places
				chans.Signal(s.replans)
			})
		}
	}
}

// workFor returns a copy's next step, or nil.
func (s *Shelf) workFor(sl *slot) func(context.Context, *slot) error {
	switch st := sl.status(); {
	case st.busy || time.Now().Before(st.retry):
	case st.duty == leading && !st.gathered:
		return func(ctx context.Context, sl *slot) error {
			return sl.exchange(ctx, func(ctx context.Context, m *Memory) error {
				if !sl.status().gathered { // Take may have done it while this waited for its turn
					s.gather(ctx, sl, m, false)
				}
				return ctx.Err()
			})
		}
	case st.duty == leading && st.pushDue():
		if !sl.putOff.Waits(time.Now(), st.pushGivesWay(), st.longestPutOff(pace.InRush())) {
			return s.push
		}
	case st.duty == leaving && st.id != "" && !st.obsolete() && st.host != "":
		return s.handOver
	}
	return nil
}

// dial opens a stream with its first frame. The stream is closed when ctx ends.
func (s *Shelf) dial(ctx context.Context, to cluster.Node, first any) (net.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, dialWithin)
	defer cancel()
	conn, err := s.cfg.Dial(dialling, to)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	return conn, send(conn, first)
}

// gather makes the copy the newest that the site's nodes have. It does without those that fail, since the WAN can bring the rest.
func (s *Shelf) gather(ctx context.Context, sl *slot, m *Memory, urgent bool) {
	type offer struct {
		contents
		conn net.Conn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	st, began, had := sl.status(), time.Now(), m.mark()
	offers := make([]offer, len(st.others))
	var asking sync.WaitGroup
	for i, node := range st.others {
		asking.Go(func() {
			o := &offers[i]
			if o.conn, o.err = s.dial(ctx, node, pull{sl.name, st.id}); o.err == nil {
				o.contents, o.err = receive[contents](o.conn)
			}
		})
	}
	asking.Wait()
	slices.SortFunc(offers, func(a, b offer) int { return b.Mark.compare(a.Mark) })
	for _, o := range offers {
		if o.err == nil && o.Mark.after(m.mark()) {
			o.err = m.take(o.conn, o.contents, urgent)
		}
		if o.err != nil && ctx.Err() == nil {
			sl.log.Debug("cannot fetch another node's copy of a desktop's memory", "error", o.err)
		}
	}
	if now := m.mark(); now != had {
		sl.log.Info("fetched a desktop's memory from another node of the site", "pages", now.Pages, "took", time.Since(began))
		sl.update(func(st *status) { st.pushed = pushed{} })
	}
	sl.update(func(st *status) { st.gathered = st.duty == leading && ctx.Err() == nil })
}

// push brings the heir's copy level with this one.
func (s *Shelf) push(ctx context.Context, sl *slot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	st := sl.status()
	if st.heir == (daemon{}) { // the plan has changed since the push fell due
		return nil
	}
	m, err := sl.view(ctx, st.spec.ID)
	if m == nil {
		return cmp.Or(err, errors.New("the copy has gone"))
	}
	if m.mark() == (mark{}) { // there is nothing to lose, and to ask would cost each new desktop a stream
		sl.update(func(now *status) { now.pushed = pushed{st.heir, mark{}, time.Now()} })
		return nil
	}
	conn, err := s.dial(ctx, st.heir.node, push{sl.name, st.id})
	if err != nil {
		return err
	}
	ours, theirs, err := m.give(conn)
	if err != nil {
		return fmt.Errorf("pass it to %s: %w", st.heir.node, err)
	}
	sl.update(func(now *status) {
		if now.duty == leading && now.memory == m {
			now.pushed, now.used, now.awaited = pushed{st.heir, ours, time.Now()}, time.Now(), false
			now.heard(theirs, m.mark())
		}
	})
	return nil
}

// heard has a keeper gather again if another node has a newer copy, as one may that was away when it first did.
// A host does not: the copy that a move inside the site leaves behind is newer, and no base for diffs.
func (st *status) heard(theirs, ours mark) {
	if st.away && theirs.Version > ours.Version {
		st.gathered = false
	}
}

// handOver lets a leaving copy go if the leader says that it may.
func (s *Shelf) handOver(ctx context.Context, sl *slot) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	st := sl.status()
	m, err := sl.view(ctx, st.id)
	if m == nil {
		return cmp.Or(err, errors.New("the copy has gone"))
	}
	conn, err := s.dial(ctx, st.host, handOver{sl.name, st.id, m.mark()})
	if err != nil {
		return err
	}
	if answer, err := receive[handedOver](conn); !answer.Safe {
		return cmp.Or(err, fmt.Errorf("%s and its heir do not both have it", st.host))
	}
	sl.update(func(now *status) { now.dismissed = now.duty == leaving && now.host == st.host })
	chans.Signal(s.untidy)
	return nil
}

// Serve answers a stream that another node's shelf has dialled. The caller closes it.
func (s *Shelf) Serve(ctx context.Context, from cluster.Node, conn net.Conn) {
	_ = conn.SetDeadline(time.Now().Add(answerWithin))
	first, err := receive[any](conn)
	if from.Site() != s.cfg.Self.Site() {
		first, err = nil, fmt.Errorf("%s is at another site", from)
	}
	switch q := first.(type) {
	case pull:
		err = s.servePull(ctx, conn, q)
	case push:
		err = s.servePush(ctx, from, conn, q)
	case askRoom:
		err = send(conn, s.ownRoom(q.Worth))
	case handOver:
		err = send(conn, handedOver{s.mayGo(ctx, from, q)})
	}
	if err != nil {
		_ = send(conn, failure{err.Error()})
	}
}

func (s *Shelf) servePull(ctx context.Context, conn net.Conn, q pull) error {
	m, err := s.find(q.Name).view(ctx, q.ID)
	if err != nil {
		return err
	} else if m == nil {
		return send(conn, contents{})
	}
	_, _, err = m.give(conn)
	return err
}

func (s *Shelf) servePush(ctx context.Context, from cluster.Node, conn net.Conn, q push) error {
	offer, err := receive[contents](conn)
	if err != nil {
		return err
	}
	sl := s.find(q.Name)
	if sl == nil || sl.status().duty != following || sl.status().host != from || sl.status().spec.ID != q.ID {
		return errors.New("it does not know itself to be the heir")
	}
	if !s.space().allows(sl.status()) {
		return send(conn, done{}) // so that no drain waits for it; the leader offers it again when it changes
	}
	s.cfg.WantLayers(sl.status().spec.Layers)
	return sl.exchange(ctx, func(ctx context.Context, m *Memory) error {
		defer context.AfterFunc(ctx, func() { conn.Close() })()
		return m.take(conn, offer, false)
	})
}

func (s *Shelf) mayGo(ctx context.Context, from cluster.Node, q handOver) (safe bool) {
	sl := s.find(q.Name)
	m, _ := sl.view(ctx, q.ID)
	if m == nil {
		return false
	}
	sl.update(func(st *status) {
		if st.heard(q.Mark, m.mark()); !slices.Contains(st.others, from) { // it has come back since the record last changed
			st.others = append(slices.Clip(st.others), from)
		}
		safe = st.duty == leading && st.safe(q.Mark.Version)
		st.awaited = st.awaited || !safe
	})
	return safe
}
