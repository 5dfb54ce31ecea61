package lan

import (
	"crypto/rand"
	"slices"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/users/stream"
)

const (
	// A guest has flows at so many nodes at most, and so many in all, with its lookups and those that have just ended.
	maxHolders = 16
	maxHeld    = 4 * guestnet.MaxFlows

	// listEvery spaces the lists from which the daemon answers operators.
	listEvery = 100 * time.Millisecond
)

// held is what a LAN knows of the guest's holders.
type held struct {
	daemon  *switchboard // nil without Config.Node
	holders []*holder    // oldest first, and at most one at a node
	flows   map[guestnet.Flow]*holder
	split   [64]guestnet.Flow // of the latest datagrams that came in fragments, by the end of their IDs
}

type holder struct {
	node   cluster.Node
	id     [8]byte
	tunnel *guestnet.Tunnel
	due    clock.Time // of the tunnel
	fresh  bool       // it may be yet to be started

	unlisted bool // its flows have changed since listed
	listed   clock.Time
}

func (h *holder) frame(kind guestnet.Kind) guestnet.Frame {
	return guestnet.Frame{Kind: kind, Key: guestnet.Key{ID: h.id}, Node: h.node}
}

// hold reports whether a packet from the guest is a holder's business. One that opens a flow for which there is no room is dropped.
func (l *LAN) hold(ip header.IPv4) bool {
	f, whole := guestnet.FlowOf(ip)
	if split := &l.held.split[int(ip.ID())%len(l.held.split)]; ip.FragmentOffset() != 0 {
		f = *split
	} else if ip.More() {
		*split = f
	}
	h := l.held.flows[f]
	if h == nil {
		if !whole || !opens(ip, f) || !l.held.daemon.hasHolders() {
			return false
		}
		if len(l.held.flows) >= maxHeld {
			return true
		}
		h = l.localHolder()
		l.held.flows[f], h.unlisted = h, true
	}
	h.tunnel.Put(ip)
	return true
}

// opens reports whether a packet can be the first of a flow to the outside.
func opens(ip header.IPv4, f guestnet.Flow) bool {
	segment, _, ok := segmentOf(ip)
	to := f.To().Addr()
	return to.IsGlobalUnicast() && !guestnet.Subnet.Contains(to) && (f.UDP() || ok && segment.Flags()&(header.TCPFlagSyn|header.TCPFlagAck) == header.TCPFlagSyn)
}

func (l *LAN) localHolder() *holder {
	if i := slices.IndexFunc(l.held.holders, func(h *holder) bool { return h.node == l.cfg.Node }); i >= 0 {
		return l.held.holders[i]
	}
	if len(l.held.holders) == maxHolders {
		l.held.daemon.send(l.held.holders[0].frame(guestnet.End))
		l.lose(l.held.holders[0])
	}
	h := &holder{node: l.cfg.Node, tunnel: guestnet.NewTunnel(clock.Now(), guestnet.Position{}), fresh: true}
	_, _ = rand.Read(h.id[:]) // never fails
	l.held.holders = append(l.held.holders, h)
	l.held.daemon.send(h.frame(guestnet.Open))
	return h
}

// lose tells the guest that a holder's flows have failed.
func (l *LAN) lose(h *holder) {
	l.held.holders = slices.DeleteFunc(l.held.holders, func(other *holder) bool { return other == h })
	for _, f := range l.held.flowsOf(h) {
		if delete(l.held.flows, f); f.UDP() {
			l.post(header.IPv4ProtocolNumber, unreachable(f))
		} else {
			l.outward.reset(connectionOf(f), l.outward.positions[connectionOf(f)])
		}
	}
}

func (h *held) flowsOf(one *holder) (flows []guestnet.Flow) {
	for f, holder := range h.flows {
		if holder == one {
			flows = append(flows, f)
		}
	}
	return flows
}

// unreachable returns the ICMP error that tells the guest of the end of a UDP flow.
func unreachable(f guestnet.Flow) []byte {
	guest, far := guestnet.Address(guestnet.Guest), tcpip.AddrFrom4(f.Remote)
	udp := header.UDP(make([]byte, header.UDPMinimumSize))
	udp.Encode(&header.UDPFields{SrcPort: f.GuestPort, DstPort: f.RemotePort, Length: header.UDPMinimumSize})
	message := header.ICMPv4(append(make([]byte, header.ICMPv4MinimumSize), packet(header.UDPProtocolNumber, guest, far, udp)...))
	message.SetType(header.ICMPv4DstUnreachable)
	message.SetCode(header.ICMPv4PortUnreachable)
	message.SetChecksum(^checksum.Checksum(message, 0))
	return packet(header.ICMPv4ProtocolNumber, far, guest, message)
}

// answer gives the guest a holder's packet. That shows whose the flow is, although a note of its end may have crossed its first packet.
func (l *LAN) answer(h *holder, ip header.IPv4) {
	if f, ok := guestnet.FlowOfAnswer(ip); ok && l.held.flows[f] == nil && len(l.held.flows) < maxHeld {
		l.held.flows[f], h.unlisted = h, true
	}
	l.post(header.IPv4ProtocolNumber, ip)
}

// hearHolders acts on the frames that have come.
func (l *LAN) hearHolders() {
	letters, renewed := l.held.daemon.collect()
	for _, letter := range letters {
		i := slices.IndexFunc(l.held.holders, func(h *holder) bool { return h.id == letter.ID })
		if i < 0 {
			continue
		}
		h := l.held.holders[i]
		if h.fresh = false; letter.Kind == guestnet.Gone {
			l.lose(h)
			continue
		}
		h.tunnel.Receive(letter.at, letter.Frame, func(ip header.IPv4) { l.answer(h, ip) }, func(ended guestnet.Flow) {
			if l.held.flows[ended] == h {
				delete(l.held.flows, ended)
				h.unlisted = true
			}
		})
	}
	for len(l.held.holders) > 0 && !l.held.daemon.hasHolders() {
		l.lose(l.held.holders[0])
	}
	if !renewed {
		return
	}
	for _, h := range l.held.holders {
		if h.fresh {
			l.held.daemon.send(h.frame(guestnet.Open))
		}
		l.held.daemon.send(h.frame(guestnet.Again))
		h.tunnel.Restart(clock.Now())
		h.unlisted, h.listed = true, 0
	}
}

// tellHolders sends what is due.
func (l *LAN) tellHolders(now clock.Time) {
	for _, h := range l.held.holders {
		if h.due = h.tunnel.Flush(now, h.frame(guestnet.Carry), l.held.daemon.send); h.unlisted && now.Sub(h.listed) >= listEvery {
			list := h.frame(guestnet.List)
			list.Body, h.unlisted, h.listed = guestnet.EncodeFlows(l.held.flowsOf(h)...), false, now
			l.held.daemon.send(list)
		}
	}
}

// Deadline returns when Step next has something to send to a holder.
func (l *LAN) Deadline() clock.Time {
	next := stream.Never
	for _, h := range l.held.holders {
		next = min(next, h.due)
	}
	return next
}
