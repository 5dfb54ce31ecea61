package wan

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const datagramQueueBytes = 2 * MaxPayload

// A peer is the state kept for another node, from the first traffic with it.
type peer struct {
	cluster.Contact
	sealer  *sealer
	replays replayFilter // only the packet reader touches it
	pieces  joiner       // likewise
	packets *outbox      // sealed, for this node's UDP port
	lanes   map[Lane]*orderedLane
	turn    chan struct{} // held by the burst that is sending its prompt shards

	farewells rate.Sometimes
	version   atomic.Int32 // that it was last heard to speak, or zero
	refused   atomic.Int64 // when it was last refused for that, as a clock.Time
	relayTurn atomic.Uint32
	route     route
	way       *way
	width     *width
}

// peer returns a node that is in the roster now.
func (t *Transport) peer(node cluster.Node) (*peer, error) {
	contact, ok := t.config.Roster.Contact(node)
	switch {
	case ok:
		return t.peerAt(contact)
	case t.config.Roster.Removed(node):
		return nil, removedError(node)
	}
	return nil, fmt.Errorf("node %q is not in the roster", node)
}

func (t *Transport) allPeers() []*peer {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Collect(maps.Values(t.peers))
}

func removedError(node cluster.Node) error {
	return fmt.Errorf("node %s has been removed from the cluster", node)
}

func (t *Transport) peerAt(contact cluster.Contact) (*peer, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if p, ok := t.peers[contact.Node]; ok && p.Contact == contact {
		return p, nil
	}
	sealer, err := newSealer(t.config.Identity, contact, t.version)
	if err != nil {
		return nil, fmt.Errorf("derive the datagram keys for %s: %w", contact.Node, err)
	}
	p := &peer{Contact: contact, sealer: sealer, lanes: map[Lane]*orderedLane{}, turn: make(chan struct{}, 1), farewells: rate.Sometimes{Interval: time.Second}}
	p.way, p.width = newWay(t, p), newWidth(t, p)
	p.relayTurn.Store(rand.Uint32())
	p.packets = &outbox{
		limit: datagramQueueBytes, spawn: t.spawn,
		write:    func(packets [][]byte) { t.writePackets(p, packets) },
		writeNow: func(packets [][]byte) [][]byte { return t.writePacketsNow(p, packets) },
	}
	for lane := range orderedLanes {
		p.lanes[lane] = newOrderedLane(t, p, lane)
	}
	t.peers[contact.Node] = p
	return p, nil
}
