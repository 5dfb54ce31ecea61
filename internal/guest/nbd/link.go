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
	"time"
)

const hangUpTimeout = 100 * time.Millisecond

var errBroken = errors.New("nbd: connection broke")

// A link is one of a Client's connections, after negotiation.
type link struct {
	conn     net.Conn
	size     int64
	out      *sender
	answered atomic.Bool   // some request has had its reply
	done     chan struct{} // closed once every call has its result and the reader has ended

	mu     sync.Mutex // guards the rest
	cookie uint64
	calls  map[uint64]call // nil once the link is broken
}

// A call is a request that waits for its reply. Whoever takes it from calls sends its one result.
type call struct {
	into   []byte // for a read
	result chan error
}

func dialLink(ctx context.Context, dial func(context.Context) (net.Conn, error), export string) (*link, error) {
	conn, err := dial(ctx)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	in := bufio.NewReaderSize(conn, bufferSize)
	size, err := choose(in, conn, export)
	if err != nil {
		conn.Close()
		return nil, err
	}
	l := &link{conn: conn, size: size, out: newSender(conn), done: make(chan struct{}), calls: map[uint64]call{}}
	go l.read(in)
	return l, nil
}

// usable is false for a nil link.
func (l *link) usable() bool {
	if l == nil {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.calls != nil
}

func (l *link) close() {
	l.conn.Close()
	<-l.done
}

// hangUp closes the link, politely if it is idle. With requests in flight, NBD_CMD_DISC would
// tell the server to finish them, where a broken connection lets it give them up.
func (l *link) hangUp() {
	l.mu.Lock()
	idle := l.calls != nil && len(l.calls) == 0
	if idle {
		l.calls = nil
	}
	l.mu.Unlock()
	if idle {
		defer time.AfterFunc(hangUpTimeout, l.close).Stop()
		_ = l.out.send(request{command: cmdDisconnect}.appendTo(nil), nil)
	}
	l.close()
}

// roundTrip returns errBroken if the request got no reply. If ctx ends, it breaks the link:
// nothing else can stop a read or write of the connection that is using data.
func (l *link) roundTrip(ctx context.Context, q request, data []byte) error {
	c := call{result: make(chan error, 1)}
	if q.command == cmdRead {
		c.into, data = data, nil
	}
	l.mu.Lock()
	if l.calls == nil {
		l.mu.Unlock()
		return errBroken
	}
	l.cookie++
	q.cookie = l.cookie
	l.calls[q.cookie] = c
	l.mu.Unlock()

	defer context.AfterFunc(ctx, l.close)()
	var header [requestSize]byte
	if l.out.send(q.appendTo(header[:0]), data) != nil {
		l.conn.Close()
	}
	return <-c.result
}

// read delivers replies until the connection fails, and then fails the calls that are left.
func (l *link) read(in *bufio.Reader) {
	defer close(l.done)
	for l.deliver(in) {
		l.answered.Store(true)
	}
	l.conn.Close()
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.calls {
		c.result <- errBroken
	}
	l.calls = nil
}

// deliver reads one reply, and reports whether the link is still good.
func (l *link) deliver(in *bufio.Reader) bool {
	p, err := readReply(in)
	if err != nil {
		return false
	}
	l.mu.Lock()
	c, ok := l.calls[p.cookie]
	delete(l.calls, p.cookie)
	l.mu.Unlock()
	if !ok {
		return false
	}
	if p.errno != 0 {
		c.result <- fmt.Errorf("nbd: the server answered: %w", p.errno)
		return true
	}
	if _, err := io.ReadFull(in, c.into); err != nil {
		c.result <- errBroken
		return false
	}
	c.result <- nil
	return true
}
