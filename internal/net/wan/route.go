package wan

import (
	"context"
	"crypto/sha256"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/resolve"
	"github.com/driftdesk/driftdesk/internal/net/udp"
)

// Both are well within a lease, so that the loss of one of a node's addresses stops no desktop.
const (
	probeEvery   = 200 * time.Millisecond
	probeTimeout = 500 * time.Millisecond
)

// A route chooses where datagrams go, for a peer whose name has several addresses. They go to all, and the peer
// drops the repeats, until one address answers a knock. They then go only there, for as long as it goes on answering.
// Knocks go only along with datagrams, so a route that is idle costs nothing.
type route struct {
	mu         sync.Mutex
	all        []netip.AddrPort
	chosen     netip.AddrPort // or zero
	probed     time.Time      // when the last knocks were sent
	unanswered time.Time      // when the first was sent that chosen has yet to answer, or zero
}

// choose returns those of a peer's addresses that a packet is to go to, and whether to knock on them too.
func (r *route) choose(all []netip.AddrPort, now time.Time) (to []netip.AddrPort, probe bool) {
	if len(all) == 1 {
		return all, false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.all, to = all, all
	if i := slices.Index(all, r.chosen); i >= 0 && (r.unanswered.IsZero() || now.Sub(r.unanswered) < probeTimeout) {
		to = all[i : i+1]
	} else {
		r.chosen = netip.AddrPort{}
	}
	if probe = now.Sub(r.probed) >= probeEvery; probe {
		if r.probed = now; r.unanswered.IsZero() {
			r.unanswered = now
		}
	}
	return to, probe
}

// answered takes the number that an answer to a knock has echoed.
func (r *route) answered(number runID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, address := range r.all {
		if knockNumber(address) == number && (address == r.chosen || !r.chosen.IsValid()) {
			r.chosen, r.unanswered = address, time.Time{}
		}
	}
}

// knockNumber ties an answer to the address that was asked, which need not be the one that it comes from.
func knockNumber(address netip.AddrPort) runID {
	sum := sha256.Sum256([]byte(address.String()))
	return runID(sum[:])
}

// writeWhole sends one datagram by the peer's route.
func (t *Transport) writeWhole(ctx context.Context, p *peer, packet []byte) error {
	all, err := t.names.Addresses(ctx, p.Address)
	if err != nil {
		return err
	}
	to, probe := p.route.choose(all, time.Now())
	for i := 0; probe && i < len(to); i++ {
		_, _ = t.udp.WriteToUDPAddrPort(p.knock(knockNumber(to[i])), to[i]) // an address that cannot be written to does not answer
	}
	return resolve.WriteToAll(t.udp, packet, to)
}

// writePacketsNow sends what it can without waiting, if the peer is known to have one address. It returns the rest.
func (t *Transport) writePacketsNow(p *peer, packets [][]byte) [][]byte {
	ended, end := context.WithCancel(context.Background())
	end()
	to, _ := t.names.Addresses(ended, p.Address)
	for len(to) == 1 && len(packets) > 0 && udp.SendNow(t.udp, packets[0], udp.Path{Remote: to[0]}) {
		packets = packets[1:]
	}
	return packets
}
