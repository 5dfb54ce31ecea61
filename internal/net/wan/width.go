package wan

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A path is narrow if it silently drops large packets and carries small ones, as with a wrong MTU. No third node is a way round
// a node's own port, so such a path is kept, and is sent only small packets: short TCP segments, and datagrams in pieces.
//
// Only trials decide. A trial is a knock of the largest size and an echo of whole segments, in large packets or in small ones.
// A connection that stalls can only ask for them. A peer that is down, paused or cut off fails both kinds, which changes nothing.

const (
	// These fit in the 576 bytes that every IPv4 host must take.
	narrowSegment, narrowPacket = 576 - 20 - 20, 576 - 20 - 8

	echoPurpose = "echo"

	// A path is narrow once it has passed narrowAfter trials in small packets, one after another, and none of those in large ones that began before each.
	narrowAfter              = 4
	trialEvery, trialsWithin = 150 * time.Millisecond, 5 * time.Second

	// The least time between two rounds of trials. Between sites, each trial costs the uplink about 10 kB.
	lanRest, wanRest, narrowWANRest = 500 * time.Millisecond, 3 * time.Second, 20 * time.Second
)

var errNarrowed = errors.New("the path drops large packets")

// A width is what is known of the direct path to a peer. A nil one is of an unknown peer, and is never narrow.
type width struct {
	t *Transport
	p *peer

	narrow       atomic.Bool
	trying       atomic.Bool
	doubted      atomic.Bool // since the last trials began
	large, small trialKnock

	mu      sync.Mutex
	wide    context.Context // ends when the path is found to be narrow
	endWide context.CancelFunc
}

type trialKnock struct {
	number  runID // which begins with no node's tag
	answers atomic.Uint64
}

func newWidth(t *Transport, p *peer) *width {
	w := &width{t: t, p: p}
	w.large.number, w.small.number = runID([]byte("large packet")), runID([]byte("small packet"))
	w.wide, w.endWide = context.WithCancel(context.Background())
	return w
}

func (w *width) isNarrow() bool { return w != nil && w.narrow.Load() }

// suspect asks for trials. They are repeated for as long as the path is narrow.
func (w *width) suspect() {
	if w == nil {
		return
	}
	if w.doubted.Store(true); w.trying.Swap(true) {
		return
	}
	w.t.spawn(func() {
		defer w.trying.Store(false)
		for w.doubted.Swap(false) || w.isNarrow() {
			if contact, _ := w.t.config.Roster.Contact(w.p.Node); contact != w.p.Contact {
				return
			}
			if w.judge(); clock.Sleep(w.t.ctx, w.rest()) != nil {
				return
			}
		}
	})
}

func (w *width) rest() time.Duration {
	switch {
	case w.p.Node.Site() == w.t.self.Site():
		return lanRest
	case w.isNarrow():
		return narrowWANRest
	}
	return wanRest
}

// sound asks for trials unless one large knock is answered. Nothing else shows a path that drops only large datagrams.
func (w *width) sound() {
	before := w.large.answers.Load()
	w.knock(w.t.ctx, &w.large)
	time.AfterFunc(time.Second, func() {
		if w.large.answers.Load() == before {
			w.suspect()
		}
	})
}

func (w *width) judge() {
	var trials sync.WaitGroup
	ctx, cancel := context.WithTimeout(w.t.ctx, trialsWithin)
	var wide atomic.Bool
	passed := 0
	for passed < narrowAfter {
		trials.Go(func() {
			if w.try(ctx, &w.large) == nil {
				wide.Store(true)
				cancel()
			}
		})
		if w.isNarrow() { // only the large one can change that
			trials.Wait()
			break
		}
		if clock.Sleep(ctx, trialEvery) != nil || w.try(ctx, &w.small) != nil {
			break
		}
		passed++
	}
	cancel()
	if trials.Wait(); wide.Load() || passed == narrowAfter {
		w.set(!wide.Load())
	}
}

func (w *width) set(narrow bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	switch {
	case w.narrow.Swap(narrow) == narrow:
	case narrow:
		w.endWide()
		w.t.config.Log.Warn("the path to a node drops large packets, so it is sent small ones", "to", w.p.Node)
	default:
		w.wide, w.endWide = context.WithCancel(context.Background())
		w.t.config.Log.Info("the path to a node carries large packets again", "to", w.p.Node)
	}
}

// try makes one trial. Its knock is repeated until it is answered.
func (w *width) try(ctx context.Context, k *trialKnock) error {
	before := k.answers.Load()
	w.knock(ctx, k)
	if err := w.echo(ctx, k == &w.small); err != nil {
		return err
	}
	for k.answers.Load() == before {
		w.knock(ctx, k)
		if err := clock.Sleep(ctx, trialEvery); err != nil {
			return err
		}
	}
	return nil
}

func (w *width) knock(ctx context.Context, k *trialKnock) {
	s := w.p.sealer
	packet := s.seal(kindKnock, s.nextMessage(), 0, k.number[:], make([]byte, maxRelayed-packetOverhead-len(k.number)))
	_ = w.t.writeCut(ctx, w.p, packet, k == &w.small) // one that cannot be written is not answered
}

// answered takes the number that an answer to a knock has echoed.
func (w *width) answered(number runID) {
	for _, k := range []*trialKnock{&w.large, &w.small} {
		if number == k.number {
			k.answers.Add(1)
		}
	}
}

func (w *width) echo(ctx context.Context, narrow bool) error {
	tcp, err := w.t.connect(ctx, w.p.Address, narrow, streamRedial)
	if err != nil {
		return err
	}
	conn, err := w.t.greet(ctx, pipe{Conn: tcp, tcp: tcp}, w.p.Contact, echoPurpose)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.abort(ctx.Err()) })()
	segment := make([]byte, conn.segmentSize())
	if _, err = conn.Write(segment); err == nil {
		_, err = io.ReadFull(conn, segment)
	}
	return err
}

// serveEcho is the other end of a trial. One in small packets means that the peer has its doubts.
func serveEcho(from *peer, conn *Conn, _ uint64) {
	if conn.segmentSize() <= narrowSegment {
		from.width.suspect()
	}
	_, _ = io.Copy(conn, conn)
}

// shortenSegments is a net.Dialer's Control. The other end learns the size as the connection opens, so it holds in both directions.
func shortenSegments(_, _ string, socket syscall.RawConn) error {
	return controlRaw(socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_MAXSEG, narrowSegment) })
}

// segmentSize is zero once the connection is closed.
func (c *Conn) segmentSize() int {
	info, err := c.info()
	if err != nil {
		return 0
	}
	return int(info.Snd_mss)
}

// crosses names the path of the connection's first hop. If that turns out too narrow for it, the connection ends.
func (c *Conn) crosses(w *width) {
	if c.width.Store(w); w == nil || c.segmentSize() <= narrowSegment {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wide.Err() == nil { // or else the peer, which dialled it, may know better
		stop := context.AfterFunc(w.wide, func() { c.abort(errNarrowed) })
		context.AfterFunc(c.ctx, func() { stop() })
	}
}

// stalled says that nothing which the connection has sent has been acknowledged for a while.
func (c *Conn) stalled() {
	if w := c.width.Load(); !w.isNarrow() {
		w.suspect()
	} else if c.segmentSize() > narrowSegment {
		c.abort(errNarrowed)
	}
}

// Narrowed returns the nodes, sorted, whose paths drop large packets.
func (t *Transport) Narrowed() (nodes []cluster.Node) {
	for _, p := range t.allPeers() {
		if p.width.isNarrow() && !t.config.Roster.Removed(p.Node) {
			nodes = append(nodes, p.Node)
		}
	}
	slices.Sort(nodes)
	return nodes
}
