package vdagent

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// The port carries chunks, and those carry messages, with numbers in little-endian order:
//
//	chunk   = port:4  length:4  bytes
//	message = protocol:4  kind:4  opaque:8  length:4  body
const (
	chunkHead, messageHead = 8, 20
	clientPort, protocol   = 1, 1
	maxChunk               = 2048 // toward the guest

	// The kernel holds up to twice a socket's buffer, and one write more.
	socketBuffer, mostInSocket = 16 << 10, 64 << 10

	// A message that stops short for this long is from an agent that has died.
	abandonedAfter = 10 * time.Second
)

var le = binary.LittleEndian

type portState struct {
	outgoing Buffer
	sent     uint64 // of that, to the socket

	chunk      [chunkHead]byte
	chunkRead  uint64 // with its head
	incoming   Buffer // a message, or the head of one that is too long
	heard      uint64 // of that message
	unheard    [mostInSocket]byte
	unheardLen uint64
}

// A port is the host's end of the guest's serial port.
type port struct {
	*portState
	ours, theirs int
	heardAt      time.Time
}

func newPort(s *portState) (port, error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	for _, fd := range fds {
		if err == nil {
			err = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer)
		}
	}
	return port{portState: s, ours: fds[0], theirs: fds[1]}, os.NewSyscallError("socketpair", err)
}

// moved returns how many bytes a call has moved. Both ends stay open, so it fails only if it would have to wait.
func moved(n int, _ error) int { return max(n, 0) }

// idle reports whether all that was queued has gone to the socket.
func (p *port) idle() bool { return p.sent == p.outgoing.length }

func (p *port) queue(kind uint32, body []byte) (fits bool) {
	var chunks []byte
	for part := range slices.Chunk(append(words(protocol, kind, 0, 0, uint32(len(body))), body...), maxChunk) {
		chunks = append(append(chunks, words(clientPort, uint32(len(part)))...), part...)
	}
	return p.outgoing.Append(chunks)
}

func words(values ...uint32) []byte {
	encoded, _ := binary.Append(nil, le, values) // they have a fixed size
	return encoded
}

// flush keeps what it has written until QEMU has read it, for takeBack.
func (p *port) flush() {
	if !p.idle() {
		p.sent += uint64(moved(unix.Write(p.ours, p.outgoing.Bytes()[p.sent:])))
	} else if p.sent > 0 && moved(unix.IoctlGetInt(p.theirs, unix.SIOCINQ)) == 0 {
		p.outgoing.Reset()
		p.sent = 0
	}
}

func (p *port) takeBack() {
	if p.sent > 0 {
		p.sent -= uint64(moved(unix.Read(p.theirs, make([]byte, mostInSocket))))
	}
}

// listen passes on each whole message. The body of one that is too long is nil.
func (p *port) listen(now time.Time, hear func(kind uint32, body []byte)) {
	waiting := moved(unix.IoctlGetInt(p.ours, unix.SIOCINQ))
	if waiting == 0 {
		return
	}
	if now.Sub(p.heardAt) > abandonedAfter && !p.heardAt.IsZero() {
		p.lose()
	}
	p.heardAt = now
	data := make([]byte, waiting)
	if p.parse(data[:moved(unix.Read(p.ours, data))], hear) != nil {
		p.lose()
	}
}

// lose starts afresh, as the next agent will.
func (p *port) lose() {
	p.incoming.Reset()
	p.chunkRead, p.heard = 0, 0
}

var errGarbled = errors.New("the guest does not speak the agent's protocol")

func (p *port) parse(data []byte, hear func(kind uint32, body []byte)) error {
	for len(data) > 0 {
		if p.chunkRead < chunkHead {
			n := copy(p.chunk[p.chunkRead:], data)
			data, p.chunkRead = data[n:], p.chunkRead+uint64(n)
			continue
		}
		end := chunkHead + uint64(le.Uint32(p.chunk[4:]))
		n := min(uint64(len(data)), end-p.chunkRead, p.messageLength()-p.heard)
		p.incoming.Append(data[:n])
		data, p.chunkRead, p.heard = data[n:], (p.chunkRead+n)%end, p.heard+n
		message := p.incoming.Bytes()
		if p.heard >= messageHead && le.Uint32(message) != protocol {
			return errGarbled
		}
		if p.heard == p.messageLength() {
			body := message[messageHead:]
			if uint64(len(message)) < p.heard {
				body = nil
			}
			hear(le.Uint32(message[4:]), body)
			p.incoming.Reset()
			p.heard = 0
		}
	}
	return nil
}

// messageLength returns as much as is known of it.
func (p *port) messageLength() uint64 {
	if p.heard < messageHead {
		return messageHead
	}
	return messageHead + uint64(le.Uint32(p.incoming.Bytes()[messageHead-4:]))
}
