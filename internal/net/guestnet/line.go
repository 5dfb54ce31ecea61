package guestnet

import (
	"bufio"
	"encoding/binary"
	"net"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/chans"
)

// lineQueue is how many bytes wait on a Line before it drops packets. Other frames have as much again.
const lineQueue = 2 << 20

// A Line carries frames, each as a chunk, between a daemon and a supervisor or a holder. It is safe for concurrent use.
type Line struct {
	conn net.Conn
	wake chan struct{}

	mu     sync.Mutex // guards queued
	queued []byte
}

// NewLine returns a line that sends once Run is called.
func NewLine(conn net.Conn) *Line { return &Line{conn: conn, wake: make(chan struct{}, 1)} }

// Send never waits. It drops the frame if the line is nil, or the other end is far behind.
func (l *Line) Send(f Frame) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if start := len(l.queued); start < lineQueue || f.Kind != Carry && start < 2*lineQueue {
		l.queued = f.Append(AppendChunk(l.queued, nil))
		binary.BigEndian.PutUint16(l.queued[start:], uint16(len(l.queued)-start-ChunkHead))
		chans.Signal(l.wake)
	}
}

// Run passes each frame to take, whose Body is good only during the call. It returns, and closes the connection, once that has ended.
func (l *Line) Run(take func(Frame)) {
	var writer sync.WaitGroup
	defer writer.Wait()
	defer l.conn.Close()
	ended := make(chan struct{})
	defer close(ended)
	writer.Go(func() { l.write(ended) })
	for in, buffer := bufio.NewReaderSize(l.conn, MaxChunk), make([]byte, MaxChunk); ; {
		chunk, err := ReadChunk(in, buffer)
		if err != nil {
			return
		}
		if f, err := DecodeFrame(chunk); err == nil {
			take(f)
		}
	}
}

func (l *Line) write(ended <-chan struct{}) {
	for batch := []byte(nil); ; {
		select {
		case <-l.wake:
		case <-ended:
			return
		}
		l.mu.Lock()
		batch, l.queued = l.queued, batch[:0]
		l.mu.Unlock()
		_, _ = l.conn.Write(batch) // Run meets any error
	}
}
