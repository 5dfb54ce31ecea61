package wan

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/detour"
	"github.com/driftdesk/driftdesk/internal/net/udp"
)

const (
	relayCount = 2

	// usualLossRun is how many packets in a row a message on the Datagram lane is ready to lose.
	usualLossRun = 5
)

// datagramLayout gives parity to a message of more than one packet. On the WAN, where bytes cost more than packets, it is cut as a burst is.
func datagramLayout(size int, far bool) layout {
	switch l := newLayout(size); {
	case l.dataShards() == 1:
		return l
	case far:
		return l.finer().withParity(usualLossRun)
	default:
		return l.withParity(usualLossRun)
	}
}

// sendDatagram queues a message's packets for its recipient, and a copy of each for every relay.
func (t *Transport) sendDatagram(to *peer, relays []*peer, payload []byte) {
	l := datagramLayout(len(payload), to.Node.Site() != t.self.Site())
	message, prefix, thirds := to.sealer.nextMessage(), l.encode(), append(to.way.useForDatagram(), relays...)
	send := func(index int, shard []byte) {
		packet := to.sealer.seal(kindShard, message, index, prefix, shard)
		for _, third := range thirds {
			hop, wrapped := to.through(third, packet)
			hop.packets.push(wrapped)
		}
	}
	for i := range l.dataShards() {
		send(i, l.dataShard(payload, i))
	}
	parity, err := l.parityShards(payload)
	if err != nil {
		t.warn("sent a message without parity", "to", to.Node, "error", err)
	}
	for i, shard := range parity {
		send(l.dataShards()+i, shard)
	}
}

// relays picks nodes at sites other than this node's and the recipient's. Successive
// calls go round those sites, and round each site's nodes, so no dead relay is used for long.
func (t *Transport) relays(to *peer) (relays []*peer) {
	sites := slices.DeleteFunc(slices.Clone(t.config.Roster.Sites()), func(s cluster.Site) bool {
		return s == t.self.Site() || s == to.Node.Site()
	})
	if len(sites) == 0 {
		return nil
	}
	first := uint(to.relayTurn.Add(relayCount))
	for turn := first; turn < first+relayCount; turn++ {
		nodes := t.config.Roster.Nodes(sites[turn%uint(len(sites))])
		if len(nodes) == 0 { // the last has just been removed
			continue
		}
		relay, err := t.peer(nodes[turn/uint(len(sites))%uint(len(nodes))])
		if err != nil {
			t.warn("skipped a relay", "error", err)
			continue
		}
		relays = append(relays, relay)
	}
	return relays
}

func (t *Transport) writePackets(to *peer, packets [][]byte) {
	for _, packet := range packets {
		if err := t.writePacket(t.ctx, to, packet); err != nil {
			t.warn("cannot send datagrams", "to", to.Node, "error", err)
			return
		}
	}
}

// readPackets runs until the socket is closed. Its read deadline is set only while a message is unfinished.
func (t *Transport) readPackets() error {
	r := &reassembler{pending: map[assemblyKey]*assembly{}}
	buffer := make([]byte, maxPacket+1)
	reader := udp.Reader{Socket: t.udp}
	var sweep time.Time
	for {
		n, from, err := reader.Read(buffer)
		now, timedOut := time.Now(), errors.Is(err, os.ErrDeadlineExceeded)
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil
		case timedOut:
			r.expire(now)
		case err != nil:
			return fmt.Errorf("read datagrams: %w", err)
		default:
			if err := t.receivePacket(r, from, buffer[:n], now); err != nil {
				t.warn("refused a datagram", "from", from.Remote, "error", err)
			}
		}
		if timedOut || sweep.IsZero() && len(r.pending) > 0 {
			if sweep = (time.Time{}); len(r.pending) > 0 {
				sweep = now.Add(assemblyTimeout / 2)
			}
			_ = t.udp.SetReadDeadline(sweep) // fails only on a closed socket, as the next read will
		}
	}
}

// receivePacket acts on nothing in a packet until it has proved authentic.
func (t *Transport) receivePacket(r *reassembler, source udp.Path, packet []byte, now time.Time) error {
	h, err := parseHeader(packet)
	if err != nil {
		return err
	}
	from, err := t.taggedPeer(h.sender)
	if err != nil {
		t.noteStranger(source.Remote)
		return err
	}
	body, err := from.sealer.open(packet)
	if err != nil {
		return fmt.Errorf("the packet is not from %s, as it claims: %w", from.Node, err)
	}
	if t.config.Roster.Removed(from.Node) {
		t.dismiss(from)
		return removedError(from.Node)
	}
	if h.kind == kindKnock { // it may come from another release than the daemon's
		return t.answerKnock(from, source, body, now)
	}
	if err := t.heard(from, h.version); err != nil {
		return err
	}
	switch h.kind {
	case kindShard:
		message, done, err := r.add(h, body, &from.replays, now)
		if done {
			t.noteWAN(from, false)
			from.way.tell((*detour.Finder).Heard)
			t.config.Receive(from.Node, message)
		}
		return err
	case kindRelay:
		if !from.replays.admit(h.message) {
			return nil
		}
		return t.forward(body)
	case kindAnswer:
		if len(body) == answerSize && from.replays.admit(h.message) {
			from.route.answered(runID(body))
			from.way.answered(runID(body))
			from.width.answered(runID(body))
		}
		return nil
	case kindPiece:
		if whole := from.pieces.add(h, body); whole != nil {
			return t.receivePacket(r, source, whole, now)
		}
		return nil
	default:
		return fmt.Errorf("%s sent a packet of unknown kind %d", from.Node, h.kind)
	}
}

func (t *Transport) forward(body []byte) error {
	if len(body) < tagSize {
		return errors.New("the packet to relay has no recipient")
	}
	to, err := t.taggedPeer(cluster.Tag(body))
	if err != nil {
		return err
	}
	if t.config.Roster.Removed(to.Node) {
		return removedError(to.Node)
	}
	to.packets.push(bytes.Clone(body[tagSize:]))
	return nil
}

// taggedPeer also returns a node that has been removed.
func (t *Transport) taggedPeer(tag cluster.Tag) (*peer, error) {
	contact, ok := t.config.Roster.Tagged(tag)
	if !ok {
		return nil, fmt.Errorf("no node in the roster has a datagram key that starts with %x", tag)
	}
	return t.peerAt(contact)
}

func (t *Transport) dismiss(p *peer) {
	if t.config.Farewell != nil {
		p.farewells.Do(func() { t.sendDatagram(p, nil, t.config.Farewell(p.Node)) })
	}
}
