// Package guestnet is what the parties to a virtual machine's network share: its addresses, the framing
// of packets on a stream, and a TCP/IP stack in user space.
//
// Each guest is alone on a subnet of its own, which is the same everywhere. A user's client joins that subnet through a connection
// to [Service], and runs its own end of TCP. The guest's end is in the guest's memory, so nothing between them has state that a move could lose.
package guestnet

import (
	"encoding/binary"
	"io"
	"net/netip"
)

// Service is the name of the service that carries IP packets, each as a chunk. The desktop's first chunk is the client's address.
const Service = "ip"

// MTU is the length of the longest IP packet.
const MTU = 1500

// The addresses are those of QEMU's own user network, so an image that was set up for that works as it is.
var (
	Subnet     = netip.MustParsePrefix("10.0.2.0/24")
	Router     = netip.MustParseAddr("10.0.2.2")
	NameServer = netip.MustParseAddr("10.0.2.3")
	Guest      = netip.MustParseAddr("10.0.2.15")
)

// A chunk is its length in two bytes, big-endian, and then its content.
const (
	ChunkHead = 2
	MaxChunk  = 1<<16 - 1
)

// AppendChunk appends a chunk whose content is at most MaxChunk long.
func AppendChunk(b, content []byte) []byte {
	return append(binary.BigEndian.AppendUint16(b, uint16(len(content))), content...)
}

// ChunkSize returns the length of the content of the chunk that b starts with. b is at least ChunkHead long.
func ChunkSize(b []byte) int { return int(binary.BigEndian.Uint16(b)) }

// ReadChunk returns the next chunk's content, in a part of the buffer. It fails if that is too short.
func ReadChunk(r io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(r, buffer[:ChunkHead]); err != nil {
		return nil, err
	}
	size := ChunkSize(buffer)
	if size > len(buffer) {
		return nil, io.ErrShortBuffer
	}
	_, err := io.ReadFull(r, buffer[:size])
	return buffer[:size], err
}
