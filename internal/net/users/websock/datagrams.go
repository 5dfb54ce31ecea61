package websock

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/driftdesk/driftdesk/internal/net/users/access"
)

// maxBacklog is how much may wait for the stream. Beyond it datagrams are dropped, as by a router.
const maxBacklog = 256 << 10

var (
	errEnded   = errors.New("its connection has ended")
	errTooLong = errors.New("a datagram is too long")
)

// Datagrams makes a stream behave as a connected UDP socket: Read returns one datagram, and Write sends or drops one without waiting.
func Datagrams(stream net.Conn) net.Conn {
	return &datagrams{Conn: stream, in: bufio.NewReader(stream)}
}

type datagrams struct {
	net.Conn
	in *bufio.Reader

	mu       sync.Mutex // guards the rest
	backlog  []byte
	flushing chan struct{} // nil, or closed once the backlog is empty
}

// Read takes nothing of a datagram until it has all, so a deadline may pass at any time.
func (d *datagrams) Read(p []byte) (int, error) {
	frame, err := d.in.Peek(2)
	if err == nil {
		size := int(binary.BigEndian.Uint16(frame))
		if size > access.MaxDatagram {
			return 0, errTooLong
		}
		frame, err = d.in.Peek(2 + size)
	}
	if errors.Is(err, io.EOF) {
		return 0, errEnded
	} else if err != nil {
		return 0, err
	}
	n := copy(p, frame[2:])
	_, err = d.in.Discard(len(frame))
	return n, err
}

func (d *datagrams) Write(p []byte) (int, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.backlog) < maxBacklog {
		d.backlog = append(binary.BigEndian.AppendUint16(d.backlog, uint16(len(p))), p...)
	}
	if d.flushing == nil {
		d.flushing = make(chan struct{})
		go d.flush(d.flushing)
	}
	return len(p), nil
}

func (d *datagrams) Close() error {
	d.mu.Lock()
	flushing := d.flushing
	d.mu.Unlock()
	if flushing != nil {
		linger(flushing)
	}
	return d.Conn.Close()
}

func (d *datagrams) flush(done chan<- struct{}) {
	defer close(done)
	for {
		d.mu.Lock()
		batch := d.backlog
		if d.backlog = nil; batch == nil {
			d.flushing = nil
		}
		d.mu.Unlock()
		if batch == nil {
			return
		}
		_, _ = d.Conn.Write(batch) // Read meets any error
	}
}
