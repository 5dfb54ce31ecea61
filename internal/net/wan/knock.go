package wan

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
	"github.com/driftdesk/driftdesk/internal/net/udp"
)

// A knock's body is a number of 12 bytes and any padding. Its answer goes back the way that it came,
// and has that number and the time in nanoseconds since 1970. So it is never the longer of the two.
const (
	answerSize = len(runID{}) + 8

	knocks     = 4
	knockEvery = 400 * time.Millisecond
)

// ErrNoAnswer is Knock's error when every packet was lost.
var ErrNoAnswer = errors.New("no answer")

// Knock sends another node a datagram in this one's name, from a port of its own, so that it works beside the daemon.
// If it is full, the datagram is of the largest size, and may not be split. Knock returns how far the other's clock is ahead.
func Knock(ctx context.Context, identity *pki.Identity, to cluster.Contact, full bool) (ahead time.Duration, err error) {
	ahead, _, err = knockAt(ctx, identity, to, full)
	return ahead, err
}

// knockAt also returns the version that the other speaks.
func knockAt(ctx context.Context, identity *pki.Identity, to cluster.Contact, full bool) (ahead time.Duration, version int, err error) {
	s, err := newSealer(identity, to, Version)
	if err != nil {
		return 0, 0, err
	}
	conn, err := resolve.System.Dial(ctx, "udp", to.Address)
	if err != nil {
		return 0, 0, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	_ = control(conn.(syscall.Conn), func(fd int) error { // one of the two suits the socket
		return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_DO), unix.SetsockoptInt(fd, unix.IPPROTO_IPV6, unix.IPV6_DONTFRAG, 1))
	})
	padding := make([]byte, answerSize-len(s.run))
	if full {
		padding = make([]byte, maxPacket-packetOverhead-len(s.run))
	}
	for range knocks {
		sent, buffer := time.Now(), make([]byte, maxPacket)
		if _, err := conn.Write(s.seal(kindKnock, s.nextMessage(), 0, s.run[:], padding)); err != nil {
			return 0, 0, err
		}
		_ = conn.SetReadDeadline(sent.Add(knockEvery)) // fails only on a closed socket, as the read will
		n, err := conn.Read(buffer)
		if errors.Is(err, unix.ECONNREFUSED) {
			return 0, 0, err
		}
		if n != packetOverhead+answerSize {
			continue
		}
		if body, err := s.open(buffer[:n]); err == nil && bytes.HasPrefix(body, s.run[:]) {
			return time.Unix(0, int64(binary.BigEndian.Uint64(body[len(s.run):]))).Sub(sent) - time.Since(sent)/2, int(buffer[0]), nil
		}
	}
	return 0, 0, ErrNoAnswer
}

func (p *peer) knock(number runID) []byte {
	return p.sealer.seal(kindKnock, p.sealer.nextMessage(), 0, number[:], make([]byte, answerSize-len(number)))
}

func (t *Transport) answerKnock(p *peer, at udp.Path, body []byte, now time.Time) error {
	if len(body) < answerSize {
		return errors.New("the knock is too short")
	}
	answer := p.sealer.seal(kindAnswer, p.sealer.nextMessage(), 0, body[:len(runID{})], binary.BigEndian.AppendUint64(nil, uint64(now.UnixNano())))
	if third, _ := t.thirdOf(runID(body)); third.Node != "" {
		if p.Node.Site() != third.Node.Site() { // what is heard from other sites may then come only through a neighbour
			t.wanNoted.Store(0)
		}
		p.way.tell((*detour.Finder).Sought)
		via, err := t.peer(third.Node)
		if err == nil {
			_, wrapped := p.through(via, answer)
			via.packets.push(wrapped)
		}
		return err
	}
	return udp.Answer(t.udp, answer, at)
}
