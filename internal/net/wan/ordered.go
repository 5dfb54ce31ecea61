package wan

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/idle"
	"github.com/driftdesk/driftdesk/internal/net/detour"
)

const (
	laneDialTimeout = time.Second
	laneRedial      = 50 * time.Millisecond
	laneBufferBytes = 16 << 10 // one TLS record
	laneBatchBytes  = 256 << 10

	// A connection has stalled when nothing is acknowledged for stallAfter, beyond two round trips.
	stallAfter = 100 * time.Millisecond
	stallPoll  = 50 * time.Millisecond
	polledFor  = 500 * time.Millisecond // after its last write

	// Linux answers one probe of a closed window in 500 ms, and doubles the wait between its own. So a peer that is there is heard within this.
	probesAnsweredWithin = 1500 * time.Millisecond
)

var laneWriters idle.Pool[bufio.Writer]

type laneSpec struct {
	purpose    string
	queueBytes int
}

var orderedLanes = map[Lane]laneSpec{
	Control: {"lane/control", 2 * MaxPayload},
	Bulk:    {"lane/bulk", 8 * MaxPayload},
}

// An orderedLane is the Control or Bulk lane to and from one peer. Each direction has its own
// connection, dialled by the sender, which carries frames of a 4-byte big-endian length and a payload.
// What a connection has not delivered when it breaks is lost, and never sent again.
type orderedLane struct {
	t       *Transport
	peer    *peer
	purpose string
	largest int64 // message

	outbox *outbox
	out    *laneConn // only the outbox's calls touch it

	receiving sync.Mutex // held across Receive; guards newest
	newest    uint64     // the serial of the latest connection to deliver a message
}

type laneConn struct {
	*Conn
	wrote chan time.Time // the first write that replaceWhenStalled has not heard of
}

func newOrderedLane(t *Transport, peer *peer, lane Lane) *orderedLane {
	spec := orderedLanes[lane]
	l := &orderedLane{t: t, peer: peer, purpose: spec.purpose, largest: t.largest(peer.Node, lane)}
	l.outbox = &outbox{limit: spec.queueBytes, spawn: t.spawn, write: l.write, writeNow: l.writeNow}
	return l
}

// write sends a batch or drops it. A peer that is out of reach so holds no backlog of stale messages.
func (l *orderedLane) write(batch [][]byte) {
	if l.peer.way.use(); l.out != nil && l.out.astray() {
		l.out.Close()
	}
	if l.out == nil || l.out.ctx.Err() != nil {
		if err := l.open(); err != nil {
			l.t.warn("cannot reach a node", "error", err)
			_ = clock.Sleep(l.t.ctx, laneRedial)
			return
		}
	}
	writer := laneWriters.Get()
	if writer == nil {
		writer = bufio.NewWriterSize(nil, laneBatchBytes)
	}
	defer laneWriters.Put(writer)
	writer.Reset(l.out)
	for _, part := range batch {
		l.out.wake()
		_, _ = writer.Write(part) // the writer keeps its first error for Flush
	}
	err := writer.Flush()
	if err == nil && l.out.eager != nil {
		err = l.out.eager.flush()
	}
	if err != nil {
		l.out.abort(err)
	}
	l.out.wake()
}

// writeNow sends a batch that fits in one record, if a direct connection is open.
func (l *orderedLane) writeNow(batch [][]byte) [][]byte {
	c := l.out
	if l.peer.way.use(); c == nil || c.eager == nil || c.ctx.Err() != nil || c.astray() {
		return batch
	}
	defer c.wake()
	if c.eager.eagerly(func() {
		if _, err := c.Write(slices.Concat(batch...)); err != nil {
			c.abort(err)
		}
	}) {
		return nil
	}
	return [][]byte{nil} // so that write flushes
}

func (c *laneConn) wake() {
	select {
	case c.wrote <- time.Now():
	default:
	}
}

func (l *orderedLane) open() error {
	ctx, cancel := context.WithTimeout(l.t.ctx, laneDialTimeout)
	defer cancel()
	conn, err := l.t.dial(ctx, l.peer, l.purpose, laneRedial)
	if err != nil {
		return err
	}
	out := &laneConn{conn, make(chan time.Time, 1)}
	l.out = out
	l.t.spawn(func() { l.replaceWhenStalled(out) })
	l.t.spawn(func() {
		// The peer never writes, so this returns only when the connection has ended.
		_, err := conn.Read(make([]byte, 1))
		conn.abort(err)
	})
	return nil
}

// replaceWhenStalled ends a connection that is stuck although its peer answers a new one. After
// an outage TCP backs off for about as long again as the outage lasted, which no lease survives.
// A path that is only slow holds up the new connection as much as the old, which is then kept.
func (l *orderedLane) replaceWhenStalled(c *laneConn) {
	var acked uint64
	since := time.Now() // when the connection last made progress, or had none to make
	for woken := false; woken && c.ctx.Err() == nil || clock.Sleep(c.ctx, clock.UntilBeat(stallPoll)) == nil; {
		select {
		case <-c.wrote: // what was written until now shows below
		default:
		}
		info, err := c.info()
		switch woken = false; {
		case err != nil:
			return
		case info.Unacked == 0 && info.Notsent_bytes == 0:
			acked, since, woken = info.Bytes_acked, c.awaitWrite(), true
		case !stuck(info, acked):
			acked, since = info.Bytes_acked, time.Now()
		case c.astray():
			c.abort(errors.New("its way has been left"))
		case time.Since(since) >= l.t.stall+2*time.Duration(info.Rtt)*time.Microsecond && l.peerAnswers(c.Conn):
			if info, err := c.info(); err == nil && stuck(info, acked) {
				c.abort(errors.New("stalled"))
			}
		}
	}
}

// awaitWrite returns when an idle connection was next written to, before that write can count as stalled.
// While writes come often it polls, so that they need wake no thread.
func (c *laneConn) awaitWrite() time.Time {
	began := time.Now()
	for clock.Sleep(c.ctx, clock.UntilBeat(stallAfter)) == nil {
		if len(c.wrote) > 0 || time.Since(began) > polledFor {
			break
		}
	}
	select {
	case at := <-c.wrote:
		return at
	case <-c.ctx.Done():
		return began
	}
}

// stuck reports whether a connection is still waiting, at the same byte, for the peer's kernel and not for its program.
func stuck(info *unix.TCPInfo, acked uint64) bool {
	switch {
	case info.Bytes_acked != acked:
		return false
	case info.Snd_wnd == 0:
		return info.Probes > 0 && time.Duration(info.Last_ack_recv)*time.Millisecond > probesAnsweredWithin
	}
	return info.Unacked > 0 || info.Probes > 0
}

// peerAnswers tries the way that the connection takes, for as long as that is the chosen one.
func (l *orderedLane) peerAnswers(c *Conn) bool {
	ctx, cancel := context.WithTimeout(c.ctx, laneDialTimeout)
	defer cancel()
	l.peer.way.suspect(detour.PeerPort)
	conn, err := l.t.reachBy(ctx, l.peer, c.leg, detour.PeerPort, laneRedial)
	if err == nil {
		conn.Close()
		c.stalled()
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

// read delivers a connection's messages until it ends, or a newer one has delivered.
// A sender writes only after its handshake, so its connections are accepted in the order that it used them.
func (l *orderedLane) read(conn *Conn, serial uint64) {
	if conn.eager != nil {
		conn.eager.quiet = true
	}
	r := bufio.NewReaderSize(conn, laneBufferBytes)
	for {
		payload, err := readFrame(r, l.largest)
		if errors.Is(err, errSize) {
			l.t.warn("refused a message", "from", l.peer.Node, "error", err)
		}
		if err != nil || !l.deliver(payload, serial) {
			return
		}
	}
}

func (l *orderedLane) deliver(payload []byte, serial uint64) bool {
	l.receiving.Lock()
	defer l.receiving.Unlock()
	if serial < l.newest || l.t.config.Roster.Removed(l.peer.Node) {
		return false
	}
	l.newest = serial
	l.t.config.Receive(l.peer.Node, payload)
	return true
}

// readFrame allocates beyond MaxPayload only as the bytes arrive.
func readFrame(r io.Reader, largest int64) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if err := checkSize(int64(size), largest); err != nil {
		return nil, err
	}
	payload := []byte{}
	for have := 0; have < int(size); have = len(payload) {
		payload = append(payload, make([]byte, min(int(size)-have, max(have, MaxPayload)))...)
		if _, err := io.ReadFull(r, payload[have:]); err != nil {
			return nil, err
		}
	}
	return payload, nil
}
