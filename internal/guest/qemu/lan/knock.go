package lan

import (
	"cmp"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"

	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// arpEvery is how often a silent guest is asked for its address. No firewall drops that, so only one whose network is down stays silent.
	arpEvery = 300 * time.Millisecond

	// A connection that was first tried longer ago than eagerFor begins no knock. It may be from while the guest booted, and its user long gone.
	eagerFor = 4 * time.Second

	// givenUpAfter is longer than a client's TCP waits between two tries.
	givenUpAfter = 3 * time.Minute
)

// knocks are clients' packets since which the guest has sent nothing at all. Even a keep-alive counts,
// since it is all that comes from a client that waits for the rest of an answer.
type knocks struct {
	first, last time.Time // zero if there is none
	asked       time.Time // for its address
	spoken      bool      // by the guest, ever, at this node
	typed       bool      // a user's keys have gone unread too

	tried map[attempt]time.Time
}

type attempt struct {
	port     uint16
	sequence uint32
}

func (k *knocks) note(ip header.IPv4, now time.Time) {
	segment, _, ok := segmentOf(ip)
	if ok && segment.Flags().Contains(header.TCPFlagSyn) {
		if len(k.tried) == 0 || len(k.tried) > maxFlows {
			k.tried = map[attempt]time.Time{}
		}
		a := attempt{segment.SourcePort(), segment.SequenceNumber()}
		if k.tried[a] = cmp.Or(k.tried[a], now); k.first.IsZero() && now.Sub(k.tried[a]) > eagerFor {
			return
		}
	}
	if k.last = now; k.first.IsZero() {
		k.first, k.asked = now, now
	}
}

// Knock asks a guest that reads no keys whether it lives, until it answers. One that has never had a network is left alone.
func (l *LAN) Knock() {
	if k := &l.knocks; k.spoken {
		k.first, k.typed = cmp.Or(k.first, time.Now()), true
	}
}

// Ignored returns for how long the guest has left a client that is still there without a sign of life, as when it is asleep.
func (l *LAN) Ignored() time.Duration {
	if l.knocks.first.IsZero() {
		return 0
	}
	return time.Since(l.knocks.first)
}

// HasSpoken reports whether the guest has ever sent a frame at this node.
func (l *LAN) HasSpoken() bool { return l.knocks.spoken }

func (l *LAN) followKnocks(now time.Time) {
	switch k := &l.knocks; {
	case k.first.IsZero():
	case !k.typed && (now.Sub(k.last) > givenUpAfter || l.cfg.State.clients == [maxClients]client{}):
		k.first = time.Time{}
	case now.Sub(k.asked) >= arpEvery && len(l.waiting) == 0:
		k.asked = now
		l.post(header.ARPProtocolNumber, arp(header.ARPRequest, guestnet.Router.AsSlice(), nil, guestnet.Guest.AsSlice()))
	}
}
