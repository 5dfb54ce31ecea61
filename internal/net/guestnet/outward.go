package guestnet

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"
)

// A guest's supervisor asks its daemon for each outward connection on a stream of its own. Its first chunk is a Request, in package wire's
// encoding. The daemon answers with an empty chunk once it has connected, or else hangs up. Then both ends call Relay.

// A Request asks a daemon to connect a guest to an address.
type Request struct {
	Guest string // its ID
	UDP   bool
	To    netip.AddrPort
}

// MaxFlows is how many outward connections and UDP flows a guest may have at once.
const MaxFlows = 512

// A UDP flow is forgotten after this long with nothing either way. Each question to the name server is usually a flow of its own.
const (
	idleUDP = time.Minute
	idleDNS = 5 * time.Second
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

	// Sending and Received, unless they are nil, may hold up or refuse so many bytes on their way to Socket, and from it.
	Sending, Received func(size int) error
}

// Run returns once both directions have ended, or either has failed. It closes both connections.
func (r Relay) Run() {
	ended := make(chan error, 2)
	go func() { ended <- r.send() }()
	go func() { ended <- r.receive() }()
	for range 2 {
		if <-ended != nil {
			r.Abort()
			r.Stream.Close()
		}
	}
	r.Socket.Close()
	r.Stream.Close()
}

func (r Relay) send() error {
	in, buffer := bufio.NewReader(r.Stream), r.buffer()
	for {
		chunk, err := ReadChunk(in, buffer)
		if err == nil && r.Sending != nil {
			err = r.Sending(len(chunk))
		}
		if err != nil {
			return err
		}
		if half, ok := r.Socket.(interface{ CloseWrite() error }); ok && !r.UDP && len(chunk) == 0 {
			return half.CloseWrite()
		}
		r.touch()
		if _, err := r.Socket.Write(chunk); err != nil {
			return err
		}
	}
}

func (r Relay) receive() error {
	buffer := r.buffer()
	for r.touch(); ; r.touch() {
		n, err := r.Socket.Read(buffer[ChunkHead:])
		end := errors.Is(err, io.EOF) && !r.UDP
		if err == nil && r.Received != nil {
			err = r.Received(n)
		}
		if err != nil && !end {
			return err
		}
		binary.BigEndian.PutUint16(buffer, uint16(n))
		if _, err := r.Stream.Write(buffer[:ChunkHead+n]); err != nil || end {
			return err
		}
	}
}

func (r Relay) buffer() []byte {
	if r.UDP {
		return make([]byte, ChunkHead+MaxChunk)
	}
	return make([]byte, ChunkHead+relayBuffer)
}

// touch puts off the end of a UDP flow.
func (r Relay) touch() {
	idle := idleUDP
	if r.To.Addr() == NameServer {
		idle = idleDNS
	}
	if r.UDP {
		_ = r.Socket.SetReadDeadline(time.Now().Add(idle)) // Read meets any error
	}
}
