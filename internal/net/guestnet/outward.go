package guestnet

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// Each stream to a daemon begins with a chunk that is a Request, in package wire's encoding. The daemon grants it with an empty chunk, or else hangs up.
// Unless the request says otherwise, both ends then call Relay. That serves the guest's name server, and all flows of a supervisor of the release before.

// A Request asks a daemon to connect a guest to an address.
type Request struct {
	Guest string // its ID
	UDP   bool
	To    netip.AddrPort

	// Handover asks for the socket itself, which comes with the empty chunk unless the guest may not or cannot connect.
	// A daemon that hangs up has not decided, as when the guest has left.
	Handover bool

	// Line asks for no connection, and makes the stream a Line.
	Line bool
}

// MaxFlows is how many flows of each Pool a guest may have at once.
const MaxFlows = 512

// A Pool is a kind of flow that has places of its own. Each question to a name server is usually a flow.
type Pool int

// The pools, and their number.
const (
	ordinary     Pool = iota
	ownLookups        // at NameServer
	otherLookups      // at any other

	Pools
)

const dnsPort = 53

// Pool returns the one in which the flow counts.
func (q Request) Pool() Pool {
	switch {
	case !q.UDP || q.To.Port() != dnsPort:
		return ordinary
	case q.To.Addr() == NameServer:
		return ownLookups
	}
	return otherLookups
}

// isDNS reports whether a datagram has the header of a message with one question.
func isDNS(datagram []byte) bool {
	const headerSize, questionsAt = 12, 4
	return len(datagram) >= headerSize && binary.BigEndian.Uint16(datagram[questionsAt:]) == 1
}

// A UDP flow is forgotten after this long with nothing either way.
const (
	idleUDP = time.Minute
	idleDNS = 5 * time.Second

	idleAnswered = 500 * time.Millisecond // if the name server has answered as often as it was asked
	outerSlack   = 2 * time.Second        // more at the daemon's end
)

const (
	// lookEvery is how often a relay that cannot write looks whether its stream has been closed.
	lookEvery = time.Second

	// orphanFor is how long data that is whole waits to be taken, once its sender has gone.
	orphanFor = 5 * time.Minute

	// lastWordsWithin is how long the data that came before a reset may hold that up. An outward flow passes two relays.
	lastWordsWithin = 5 * time.Second
)

// relayBuffer is the most of a TCP connection that goes in one chunk.
const relayBuffer = 16 << 10

// A Relay joins a socket to a stream of chunks. For UDP a chunk is a datagram. For TCP an empty chunk ends
// the data, so that a stream which just ends, as when either process does, is never taken for a clean close.
type Relay struct {
	Request
	Socket, Stream net.Conn

	// Abort ends Socket so that its peer sees an error.
	Abort func()

	// Lost, unless it is nil, tells once that Socket's peer has gone: with nil if that had ended its data.
	Lost <-chan error

	// Sending and Received, unless they are nil, may hold up or refuse so many bytes on their way to Socket, and from it.
	Sending, Received func(size int) error

	// Outer is set at the daemon's end. That leaves it to the other to end an idle UDP flow, since a datagram may be on its way between them.
	Outer bool

	balance *balance
	moved   *atomic.Bool // a chunk has, either way
	orphan  *atomic.Bool // Socket's peer has gone, after the end of its data

	// lastWords returns when the data before a reset is given up, which counts from its first call.
	lastWords func() time.Time
}

// A refusal means that one side takes nothing more. What it had sent may still be unread.
type refusal struct{ error }

func refused(err error) error {
	if err == nil {
		return nil
	}
	return refusal{err}
}

// A balance is how many more datagrams a flow has carried one way than the other.
type balance struct {
	mu      sync.Mutex // also held while the flow's deadline is set
	surplus int
	tunnel  bool // it is no lookup after all, but a VPN or the like on that port
}

// Run returns once both directions have ended, or have nobody left to deliver to, or either has failed. It closes both connections.
// What came before a failure of TCP is delivered before that is passed on.
// What a server says to a guest that has gone is dropped, so that it neither fails nor holds up an upload which is whole.
func (r Relay) Run() {
	r.balance, r.moved, r.orphan = new(balance), new(atomic.Bool), new(atomic.Bool)
	r.lastWords = sync.OnceValue(func() time.Time { return time.Now().Add(lastWordsWithin) })
	r.touch(0, nil)
	var directions sync.WaitGroup
	defer directions.Wait()
	defer r.Stream.Close()
	defer r.Socket.Close()
	sent, received := make(chan error, 1), make(chan error, 2)
	directions.Go(func() { received <- r.receive() })
	directions.Go(func() {
		err := r.send()
		if sent <- err; err == nil {
			_, _ = r.Stream.Read(make([]byte, 1)) // nothing follows the end of the data, so this returns when the stream does
			received <- nil
		} else if r.Lost != nil && errors.As(err, new(refusal)) {
			_, _ = io.Copy(io.Discard, r.Stream)
		}
	})
	failed := r.await(sent, received)
	if conn, ok := r.Socket.(*Conn); ok { // which even a close resets, if its peer is still sending
		r.Stream.Close()
		conn.flushUntil(time.After(lastWordsWithin))
	} else if failed {
		ctx, cancel := context.WithDeadline(context.Background(), r.lastWords())
		defer cancel()
		hangup.Flush(ctx, r.Socket, lastWordsWithin)
	}
	if failed {
		r.Abort()
	}
}

// await returns once nothing more can be relayed.
func (r Relay) await(sent, received <-chan error) (failed bool) {
	var ticks <-chan time.Time
	for sending, receiving := true, true; sending || receiving; {
		var err error
		select {
		case err = <-sent:
			sending = false
		case err = <-received:
			receiving = false
		case err = <-r.Lost:
			if sending, err = false, refused(err); err == nil {
				r.orphan.Store(true)
				sent, ticks = nil, nil
			}
			_ = r.Stream.SetWriteDeadline(time.Now().Add(orphanFor)) // Write meets any error
		case <-ticks:
			if !r.moved.Swap(false) {
				return true
			}
		}
		if err != nil && (r.UDP || !errors.As(err, new(refusal))) {
			return true
		} else if err != nil && !failed {
			r.moved.Store(false)
			failed, ticks = true, time.Tick(lastWordsWithin)
		}
	}
	return failed
}

func (r Relay) send() error {
	in, buffer := &input{stream: r.Stream, Reader: bufio.NewReader(r.Stream)}, r.buffer()
	for {
		chunk, err := ReadChunk(in, buffer)
		if err == nil && r.Sending != nil {
			err = r.Sending(len(chunk))
		}
		if err != nil {
			return err
		}
		if half, ok := r.Socket.(interface{ CloseWrite() error }); ok && !r.UDP && len(chunk) == 0 {
			return refused(half.CloseWrite())
		}
		r.touch(1, chunk)
		if err := r.write(chunk, in); err != nil {
			return err
		}
	}
}

// write waits for a peer that takes nothing for as long as the other waits too.
func (r Relay) write(chunk []byte, in *input) error {
	for taken := time.Now(); ; {
		if in.closed && !in.whole && time.Now().After(r.lastWords()) {
			return io.ErrUnexpectedEOF
		}
		if r.orphan.Load() {
			return refused(net.ErrClosed)
		}
		_ = r.Socket.SetWriteDeadline(time.Now().Add(lookEvery)) // Write meets any error
		n, err := r.Socket.Write(chunk)
		if timeout, ok := errors.AsType[net.Error](err); !ok || !timeout.Timeout() || errors.Is(err, syscall.ETIMEDOUT) {
			r.moved.Store(true)
			return refused(err)
		}
		if chunk = chunk[n:]; n > 0 {
			taken = time.Now()
		}
		if in.look(); in.closed && time.Since(taken) > orphanFor {
			return err
		}
	}
}

// An input is the reading half of a stream.
type input struct {
	io.Reader
	stream net.Conn
	closed bool // by the other end
	whole  bool // and after the end of its data
}

// look is called between chunks. What is left of a stream that has been closed is no more than its socket holds.
func (in *input) look() {
	if in.closed || !hangup.Seen(in.stream) {
		return
	}
	rest, _ := io.ReadAll(in.Reader) // an error leaves it without an end
	in.Reader, in.closed = bytes.NewReader(rest), true
	for len(rest) >= ChunkHead && !in.whole {
		in.whole = ChunkSize(rest) == 0
		rest = rest[min(ChunkHead+ChunkSize(rest), len(rest)):]
	}
}

func (r Relay) receive() error {
	buffer := r.buffer()
	for {
		n, err := r.Socket.Read(buffer[ChunkHead:])
		end := errors.Is(err, io.EOF) && !r.UDP
		if err == nil && r.Received != nil {
			err = r.Received(n)
		}
		if err != nil && !end {
			return err
		}
		binary.BigEndian.PutUint16(buffer, uint16(n))
		if _, err = r.Stream.Write(buffer[:ChunkHead+n]); err != nil && r.Outer && !r.UDP && hangup.Seen(r.Stream) {
			err = nil // send finds out whether the guest's data is whole
		}
		if err != nil || end {
			return refused(err)
		}
		r.moved.Store(true)
		r.touch(-1, buffer[ChunkHead:][:n])
	}
}

func (r Relay) buffer() []byte {
	if r.UDP {
		return make([]byte, ChunkHead+MaxChunk)
	}
	return make([]byte, ChunkHead+relayBuffer)
}

// touch puts off the end of a UDP flow, which has carried a datagram in the direction of the sign, or with zero has just begun.
func (r Relay) touch(sign int, datagram []byte) {
	if !r.UDP {
		return
	}
	r.balance.mu.Lock()
	defer r.balance.mu.Unlock()
	idle := idleDNS
	r.balance.tunnel = r.balance.tunnel || r.Pool() == otherLookups && sign != 0 && !isDNS(datagram)
	if r.balance.surplus += sign; r.Pool() == ordinary || r.balance.tunnel {
		idle = idleUDP
	} else if sign != 0 && r.balance.surplus == 0 {
		idle = idleAnswered
	}
	if r.Outer {
		idle += outerSlack
	}
	_ = r.Socket.SetReadDeadline(time.Now().Add(idle)) // Read meets any error
}
