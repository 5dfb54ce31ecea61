// Package ferry carries the parts of snapshots between sites, in their turn on both uplinks.
package ferry

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	service = "snapshots"

	// lingerFor keeps a stream and its place on the links for the next part, which is asked for once the last has come.
	lingerFor = 500 * time.Millisecond

	// starveAfter is how long a part waits for its turn. If it is still wanted then, it is asked for again.
	starveAfter = 2 * time.Minute
)

// needOf returns what to ask for a part whose frame has so many bytes. All that its snapshot lacks gives it its rank.
// Unless somebody waits, it claims only its own bytes: the schedule would keep room for any more until the next part, or the stream's end.
func needOf(q snapshots.AskPart, frame int) policy.Need {
	need := policy.SnapshotNeed(q.Left, q.Haste == snapshots.Soon)
	switch {
	case q.Haste == snapshots.Spare:
		need = policy.Need{Class: policy.AheadClass, Spare: true}
	case q.Haste >= snapshots.Awaited:
		return policy.Need{Class: policy.MoveClass, Bytes: need.Bytes, Blocks: true}
	}
	need.Bytes = int64(frame)
	return need
}

// A Ferry has a stream to each node for each rank, for as long as there are parts to send.
type Ferry struct {
	cfg     move.Config
	open    context.Context
	close   context.CancelFunc
	streams sync.WaitGroup

	mu     sync.Mutex
	queues map[route]chan cargo
}

type route struct {
	to    cluster.Node
	haste snapshots.Haste
}

type cargo struct {
	asked snapshots.AskPart
	part  snapshots.Part
	done  func()
}

// Listen returns a ferry, which takes other nodes' parts from now on.
func Listen(cfg move.Config) *Ferry {
	f := &Ferry{cfg: cfg, queues: map[route]chan cargo{}}
	f.open, f.close = context.WithCancel(context.Background())
	cfg.Transport.Handle(service, func(_ context.Context, from cluster.Node, conn *wan.Conn) {
		for {
			msg, _ := site.Messages.ReadFrame(conn)
			part, ok := msg.(snapshots.Part)
			if !ok {
				return
			}
			cfg.Site.Do(func() { cfg.Site.Agent.Snapshots().Receive(from, part) })
		}
	})
	return f
}

// Close ends the streams. The site's loop has stopped.
func (f *Ferry) Close() {
	f.close()
	f.streams.Wait()
}

// Ship is a snapshots.Ship.
func (f *Ferry) Ship(to cluster.Node, asked snapshots.AskPart, part snapshots.Part, done func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	r := route{to, min(asked.Haste, snapshots.Awaited)}
	queue := f.queues[r]
	if queue == nil {
		queue = make(chan cargo, 16) // more than one node asks for at a time
		f.queues[r] = queue
		f.streams.Go(func() { f.run(r, queue) })
	}
	select {
	case queue <- cargo{asked, part, done}:
	default:
		done()
	}
}

func (f *Ferry) run(r route, queue chan cargo) {
	flow, since := f.cfg.Link.Open(r.to), time.Now()
	defer flow.Close()
	var conn *wan.Conn
	hangUp := func() {
		if conn != nil {
			_ = conn.Close() // a part that is lost is asked for again
		}
		conn = nil
	}
	defer hangUp()
	send := func(c cargo) (err error) {
		ctx, cancel := context.WithTimeout(f.open, starveAfter)
		defer cancel()
		frame := site.Messages.Frame(c.part)
		flow.Want(needOf(c.asked, len(frame)), since)
		if _, err = flow.Await(ctx); err == nil && conn == nil {
			conn, err = f.cfg.Transport.Dial(ctx, r.to, service)
		}
		if err != nil {
			return err
		}
		return flow.Write(ctx, conn, frame)
	}
	for {
		select {
		case c := <-queue:
			if send(c) != nil {
				hangUp()
			}
			f.cfg.Site.Do(c.done)
		case <-time.After(lingerFor):
			if f.retire(r) {
				return
			}
		case <-f.open.Done():
			return
		}
	}
}

// retire ends a route, unless a part has just come for it.
func (f *Ferry) retire(r route) (idle bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if idle = len(f.queues[r]) == 0; idle {
		delete(f.queues, r)
	}
	return idle
}
