package lan

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

// heldState is the guest's holders and their flows, as of its last stop. It has no packets, so it adds next to nothing to a freeze.
type heldState struct {
	holderCount, flowCount uint32
	holders                [maxHolders]savedHolder
	flows                  [maxHeld]savedFlow
}

type savedHolder struct {
	id     [8]byte
	at     guestnet.Position
	length uint8
	node   [guestnet.MaxNode]byte
}

type savedFlow struct {
	guestnet.Flow
	holder uint16 // its index
	at     position
}

// ForgetHolders is for a guest that has since run where they were unknown, and has had their connections reset.
func (s *State) ForgetHolders() {
	set(&s.held.holderCount, 0)
	set(&s.held.flowCount, 0)
}

// set writes only what has changed, since a write has its page sent again.
func set[T comparable](place *T, value T) {
	if *place != value {
		*place = value
	}
}

func (l *LAN) noteHeld() {
	s := &l.cfg.State.held
	set(&s.holderCount, uint32(len(l.held.holders)))
	for i, h := range l.held.holders {
		saved := savedHolder{id: h.id, at: h.tunnel.Position()}
		saved.length = uint8(copy(saved.node[:], h.node))
		set(&s.holders[i], saved)
	}
	set(&s.flowCount, uint32(len(l.held.flows)))
	for i, f := range slices.SortedFunc(maps.Keys(l.held.flows), func(a, b guestnet.Flow) int {
		return cmp.Or(cmp.Compare(a.GuestPort, b.GuestPort), bytes.Compare(a.Remote[:], b.Remote[:]))
	}) {
		set(&s.flows[i], savedFlow{f, uint16(slices.Index(l.held.holders, l.held.flows[f])), l.outward.positions[connectionOf(f)]})
	}
}

// adoptHeld takes the flows that have a holder out of those that the guest had at its last node.
// It notes each to its holder, which answers if it has no such flow: the first packet may have been lost with the move.
func (l *LAN) adoptHeld() {
	if l.cfg.Node == "" {
		return
	}
	s := &l.cfg.State.held
	l.held = held{daemon: newSwitchboard(l.cfg), flows: map[guestnet.Flow]*holder{}}
	for _, saved := range s.holders[:min(s.holderCount, maxHolders)] {
		l.held.holders = append(l.held.holders, &holder{node: cluster.Node(saved.node[:saved.length]), id: saved.id, tunnel: guestnet.NewTunnel(clock.Now(), saved.at)})
	}
	for _, saved := range s.flows[:min(s.flowCount, maxHeld)] {
		if int(saved.holder) >= len(l.held.holders) {
			continue
		}
		h := l.held.holders[saved.holder]
		l.held.flows[saved.Flow] = h
		if h.tunnel.Note(saved.Flow); !saved.UDP() {
			delete(l.outward.left, connectionOf(saved.Flow))
			l.outward.positions[connectionOf(saved.Flow)] = saved.at
		}
	}
}
