// Package receive is the destination's end of moves and of copying ahead. It keeps the copies that other nodes send.
package receive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

const (
	// mostFeeding bounds the bytes of large feeds that are under way. It keeps the standbys' writes from crowding out desktops' own, on the LAN and on the disks.
	mostFeeding = 4 * feedBlocks * page.Size

	// maxEarly bounds the steps that wait for an earlier one. The stream brings any others again, in order.
	maxEarly = 64

	lingerAfterRefusal = 2 * time.Second
)

// A Receiver keeps the copies that other nodes send.
type Receiver struct {
	move.Config
	arrivals func(name string, epoch cluster.Epoch, from cluster.Node, left protocol.Trees, keepers []cluster.Node)
	inbound  atomic.Int32 // moves for which a process is held
	feeds    *semaphore.Weighted
	spare    chan struct{} // places for steps, besides each session's own
	preloads *preload.Cache

	mu     sync.Mutex
	active map[string]*intake
}

// Listen starts to take streams. It tells arrivals what the source of each arriving desktop was left holding.
func Listen(cfg move.Config, arrivals func(name string, epoch cluster.Epoch, from cluster.Node, left protocol.Trees, keepers []cluster.Node)) *Receiver {
	r := &Receiver{Config: cfg, arrivals: arrivals, feeds: semaphore.NewWeighted(mostFeeding), active: map[string]*intake{}}
	r.spare = make(chan struct{}, 2*runtime.GOMAXPROCS(0))
	r.preloads = preload.NewCache(cfg)
	cfg.Transport.Handle(protocol.Service, func(ctx context.Context, from cluster.Node, conn *wan.Conn) {
		for r.serve(ctx, from, conn) == nil && conn.Rest() == nil { //nolint:revive // one session after another
		}
	})
	return r
}

// Express takes a message that a sender's Config.Express carried. It does not block.
func (r *Receiver) Express(from cluster.Node, payload []byte) {
	var e protocol.Express
	if wire.Decode(bytes.Clone(payload), &e) != nil {
		return
	}
	r.mu.Lock()
	in := r.active[e.Desktop]
	r.mu.Unlock()
	if in != nil && in.from == from && in.hello.Session == e.Session {
		select {
		case in.express <- e.Step:
		default: // the stream will bring it
		}
	}
}

// serve answers one session. After an error the stream is of no more use.
func (r *Receiver) serve(ctx context.Context, from cluster.Node, conn *wan.Conn) error {
	frame, err := protocol.Frames.ReadFrame(conn)
	h, ok := frame.(protocol.Hello)
	p, peeking := frame.(protocol.Peek)
	if peeking {
		h = p.Hello
	} else if !ok {
		return protocol.Unexpected(frame, err)
	}
	if err := conn.Wake(); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	in := &intake{
		Receiver: r, conn: conn, from: from, hello: h, name: h.Sighting.Name, local: from.Site() == r.Self.Site(),
		express: make(chan protocol.Step, maxEarly), cancel: cancel, ended: make(chan struct{}), endHush: func() {},
	}
	var last any
	if peeking {
		last, err = in.show(ctx)
	} else if release := r.claim(in); release == nil {
		err = protocol.Refusal{Reason: "the desktop is being sent there already", Held: true}
	} else {
		last, err = in.run(ctx)
		in.close()
		release()
	}
	if err == nil {
		return in.write(last)
	}
	if ctx.Err() == nil && !errors.Is(err, io.EOF) {
		reason, ok := errors.AsType[protocol.Refusal](err)
		if !ok {
			reason.Reason = fmt.Sprintf("%s: %v", r.Self, err)
		}
		if in.write(reason) == nil { // closing with input unread would reset the stream, and lose the reason
			_ = conn.SetReadDeadline(time.Now().Add(lingerAfterRefusal))
			_, _ = io.Copy(io.Discard, conn)
		}
	}
	return err
}

// claim makes in its desktop's only intake, and returns the function that ends that. It returns nil for an off-site copy that would displace its own host's move.
func (r *Receiver) claim(in *intake) (release func()) {
	r.mu.Lock()
	last := r.active[in.name]
	if last != nil && in.hello.DiskOnly && !last.hello.DiskOnly && last.from == in.from && last.hello.Sighting.Epoch >= in.hello.Sighting.Epoch {
		r.mu.Unlock()
		return nil
	}
	r.active[in.name] = in
	r.mu.Unlock()
	if last != nil {
		last.cancel()
		<-last.ended
	}
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.active[in.name] == in {
			delete(r.active, in.name)
		}
		close(in.ended)
	}
}

// A sequence puts a session's steps in order, whichever way each comes first.
type sequence struct {
	last  uint64
	early map[uint64]protocol.Step
	asked uint64 // gaps up to here have been reported
}

func (s *sequence) add(st protocol.Step) {
	if s.early == nil {
		s.early = map[uint64]protocol.Step{}
	}
	if _, known := s.early[st.Seq]; st.Seq > s.last && !known && (len(s.early) < maxEarly || st.Seq == s.last+1) {
		s.early[st.Seq] = st
	}
}

func (s *sequence) next() (protocol.Step, bool) {
	st, ok := s.early[s.last+1]
	if ok {
		delete(s.early, st.Seq)
		s.last++
	}
	return st, ok
}

// gaps returns the steps before seq that have not come, and that it has not returned before.
func (s *sequence) gaps(seq uint64) (missing []uint64) {
	for s.asked = max(s.asked, s.last); s.asked < min(seq, s.last+maxEarly); {
		if s.asked++; s.asked < seq && s.early[s.asked].Seq == 0 {
			missing = append(missing, s.asked)
		}
	}
	return missing
}

// Receiving reports whether this node is near the end of receiving any move.
func (r *Receiver) Receiving() bool { return r.inbound.Load() > 0 }

// Preload keeps the likeliest standbys loaded in the node's spare memory, until ctx ends.
func (r *Receiver) Preload(ctx context.Context) error { return r.preloads.Run(ctx) }
