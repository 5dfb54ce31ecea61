package outbound

import (
	"bytes"
	"errors"
	"io"
	"net"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// A transport carries DNS messages: each as a datagram, or over TCP in the form of a guestnet chunk.
type transport struct{ udp bool }

// read returns the next message, or nil.
func (t transport) read(from io.Reader) []byte {
	const longestDatagram = 8 << 10
	var message []byte
	var err error
	if t.udp {
		var n int
		message = make([]byte, longestDatagram)
		n, err = from.Read(message)
		message = message[:n]
	} else {
		message, err = guestnet.ReadChunk(from, make([]byte, guestnet.MaxChunk))
	}
	if err != nil {
		return nil
	}
	return bytes.Clone(message)
}

func (t transport) write(to io.Writer, message []byte) error {
	if !t.udp {
		message = guestnet.AppendChunk(nil, message)
	}
	_, err := to.Write(message)
	return err
}

// A duplex is an end of a net.Pipe that can close just its own half. Each write is one read, if that has the room.
type duplex struct {
	net.Conn // which is only read
	out      net.Conn
}

func newDuplex() (a, b duplex) {
	a.Conn, b.out = net.Pipe()
	b.Conn, a.out = net.Pipe()
	return a, b
}

func (d duplex) Write(p []byte) (int, error)        { return d.out.Write(p) }
func (d duplex) SetWriteDeadline(t time.Time) error { return d.out.SetWriteDeadline(t) }
func (d duplex) CloseWrite() error                  { return d.out.Close() }
func (d duplex) Close() error                       { return errors.Join(d.Conn.Close(), d.out.Close()) }
