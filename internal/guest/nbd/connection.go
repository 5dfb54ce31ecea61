package nbd

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const hangUpTimeout = 100 * time.Millisecond

var errBroken = errors.New("nbd: connection broke")

// A connection is one of a Client's connections, after negotiation.
type connection struct {
	conn     net.Conn
	size     int64
	out      *sender
	answered atomic.Bool   // some request has had its reply
	done     chan struct{} // closed once every call has its result and the reader has ended

	mu     sync.Mutex // guards the rest
	cookie uint64
	calls  map[uint64]*call // nil once the connection is broken
}

// A call is a request that waits for its reply. The reader sends its one result.
type call struct {
	into   []byte // for a read
	offset int64
	result chan error

	// These belong to the reader.
	filled int // bytes of into
	errno  syscall.Errno
}

func dialConnection(ctx context.Context, dial func(context.Context) (net.Conn, error), export string) (*connection, error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	in := bufio.NewReaderSize(conn, bufferSize)
	size, err := choose(in, conn, export, optStructured)
	if err != nil {
		conn.Close()
		return nil, err
	}
	cn := &connection{conn: conn, size: size, out: newSender(conn), done: make(chan struct{}), calls: map[uint64]*call{}}
	go cn.read(in)
	return cn, nil
}

// usable is false for a nil connection.
func (cn *connection) usable() bool {
	if cn == nil {
		return false
	}
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.calls != nil
}

func (cn *connection) close() {
	cn.conn.Close()
	<-cn.done
}

// hangUp closes the connection, politely if it is idle. With requests in flight, NBD_CMD_DISC would
// tell the server to finish them, where a broken connection lets it give them up.
func (cn *connection) hangUp() {
	cn.mu.Lock()
	idle := cn.calls != nil && len(cn.calls) == 0
	if idle {
		cn.calls = nil
	}
	cn.mu.Unlock()
	if idle {
		defer time.AfterFunc(hangUpTimeout, cn.close).Stop()
		_ = cn.out.send(request{command: cmdDisconnect}.appendTo(nil), nil)
	}
	cn.close()
}

// roundTrip returns errBroken if the request got no reply. If ctx ends, it breaks the connection:
// nothing else can stop a read or write of the connection that is using data.
func (cn *connection) roundTrip(ctx context.Context, q request, data []byte) error {
	c := &call{offset: q.offset, result: make(chan error, 1)}
	if q.command == cmdRead {
		c.into, data = data, nil
	}
	cn.mu.Lock()
	if cn.calls == nil {
		cn.mu.Unlock()
		return errBroken
	}
	cn.cookie++
	q.cookie = cn.cookie
	cn.calls[q.cookie] = c
	cn.mu.Unlock()

	defer context.AfterFunc(ctx, cn.close)()
	var header [requestSize]byte
	if cn.out.send(q.appendTo(header[:0]), data) != nil {
		cn.conn.Close()
	}
	return <-c.result
}

// read delivers replies until the connection fails, and then fails the calls that are left.
func (cn *connection) read(in *bufio.Reader) {
	defer close(cn.done)
	for good := true; good; {
		good = cn.deliver(in)
	}
	cn.conn.Close()
	cn.mu.Lock()
	defer cn.mu.Unlock()
	for _, c := range cn.calls {
		c.result <- errBroken
	}
	cn.calls = nil
}

// deliver reads one reply or chunk, and reports whether the connection is still good.
func (cn *connection) deliver(in *bufio.Reader) bool {
	magic, err := in.Peek(4)
	if err != nil {
		return false
	}
	if be.Uint32(magic) == magicChunk {
		return cn.deliverChunk(in)
	}
	p, err := readReply(in)
	c := cn.find(p.cookie)
	if err != nil || c == nil {
		return false
	}
	if c.errno = p.errno; c.errno == 0 {
		c.filled, _ = io.ReadFull(in, c.into)
	}
	return cn.finish(p.cookie, c)
}

func (cn *connection) deliverChunk(in *bufio.Reader) bool {
	k, err := readChunk(in)
	c := cn.find(k.cookie)
	if err != nil || c == nil || c.take(in, k) != nil {
		return false
	}
	return k.flags&chunkFlagDone == 0 || cn.finish(k.cookie, c)
}

func (cn *connection) find(cookie uint64) *call {
	cn.mu.Lock()
	defer cn.mu.Unlock()
	return cn.calls[cookie]
}

// finish gives a call its result, unless its reply was incomplete.
func (cn *connection) finish(cookie uint64, c *call) bool {
	if c.errno == 0 && c.filled != len(c.into) {
		return false
	}
	cn.answered.Store(true)
	cn.mu.Lock()
	delete(cn.calls, cookie)
	cn.mu.Unlock()
	if c.errno != 0 {
		c.result <- fmt.Errorf("nbd: the server answered: %w", c.errno)
	} else {
		c.result <- nil
	}
	return true
}
