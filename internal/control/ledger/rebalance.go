package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A failover or a drain leaves one node empty and the others crowded. A rebalance moves running desktops inside the site, each from
// a node to one that is less full even with it. So every move lowers the fuller of two nodes, and it comes to an end.

// A site is Lopsided once a move would still be worth making if its target had this part of its source's load more, and one more desktop.
const lopsidedPart = 5

// A Rebalancing is under way from Since until no move is left to make.
type Rebalancing struct {
	Since   time.Time
	Ordered bool   `cbor:",omitempty"` // by an operator, so that it is quick, and does not wait for a lull
	By      string `cbor:",omitempty"`
}

// On reports whether there is one.
func (r Rebalancing) On() bool { return !r.Since.IsZero() }

// Lopsided reports whether the site should rebalance unasked.
func (s *State) Lopsided() bool {
	d, _ := s.nextShift(func(d *Desktop) int64 { return d.memory() + s.loads[d.Host.Node].Memory/lopsidedPart })
	return d != nil
}

// Shifting returns the names of the desktops that a rebalance is moving.
func (s *State) Shifting() []string {
	return s.matching(func(d *Desktop) bool { return d.Presence == Resident && d.Pending() != nil && d.Pending().Rebalance })
}

// RebalanceDue reports whether a Rebalance would begin a move, or end the rebalancing.
func (s *State) RebalanceDue() bool {
	shifting, places := len(s.Shifting()), 1
	if s.Rebalancing.Ordered {
		places = drainMoves
	}
	if !s.Rebalancing.On() || shifting >= places {
		return false
	}
	d, _ := s.nextShift(exactly)
	return d != nil || shifting == 0 && len(s.matching(s.mending)) == 0
}

// mending reports whether a resident's disk is being copied to a node that is up, as to one that has just come back.
func (s *State) mending(d *Desktop) bool {
	lags := func(m cluster.Member) bool { return s.Nodes[m.Node].Health == Up && !s.Live(m) }
	return !s.Pause.On && d.Presence == Resident && (d.Joining != "" || slices.ContainsFunc(d.Replicas, lags))
}

func exactly(*Desktop) int64 { return 0 }

// nextShift returns a desktop of the fullest node that can spare one, and the emptiest node that would be less full than that with it and the margin.
// A desktop whose disk is there already comes first.
func (s *State) nextShift(margin func(*Desktop) int64) (*Desktop, cluster.Node) {
	if s.Pause.On || s.Draining(WholeSite) {
		return nil, ""
	}
	loads, movable := map[cluster.Node]int64{}, map[cluster.Node][]*Desktop{} // as they will be after the moves under way
	for _, name := range s.matching(func(d *Desktop) bool { return d.Presence == Resident }) {
		d := s.Desktops[name]
		if m := d.Pending(); m != nil {
			loads[m.ToNode] += d.memory()
		} else if loads[d.Host.Node] += d.memory(); s.shiftable(d) {
			movable[d.Host.Node] = append(movable[d.Host.Node], d)
		}
	}
	fullness := func(n cluster.Node, more int64) float64 { return float64(loads[n]+more) / float64(s.Nodes[n].Memory) }
	nodes := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Nodes)), func(n cluster.Node) bool { return !s.open(n) || s.Ailing(n) || s.Nodes[n].Memory <= 0 })
	slices.SortStableFunc(nodes, func(a, b cluster.Node) int { return cmp.Compare(fullness(a, 0), fullness(b, 0)) })
	for i, from := range slices.Backward(nodes) {
		for _, to := range nodes[:i] {
			var copied *Desktop
			for _, d := range movable[from] {
				switch {
				case fullness(to, d.memory()+margin(d)) >= fullness(from, 0) || !s.CanBoot(to, d):
				case indexOf(d.Replicas, to) >= 0:
					return d, to
				case copied == nil && s.storing(d.Spec, 0)(to):
					copied = d
				}
			}
			if copied != nil {
				return copied, to
			}
		}
	}
	return nil, ""
}

// shiftable leaves a desktop where an operator has put it, and tries no other twice in one rebalancing.
func (s *State) shiftable(d *Desktop) bool {
	if last := d.Move(""); last != nil {
		placed := last.Drain == 0 && last.ToNode == d.Host.Node
		if placed || last.Rebalance && last.Outcome != Arrived && s.Rebalancing.On() && !last.Requested.Before(s.Rebalancing.Since) {
			return false
		}
	}
	return d.InUse() && d.Started && !d.Off() && !d.Dozing() && !d.Held && d.Pin == nil && d.Attempt == nil && !d.Revoked && s.Live(d.Host) && !s.Degraded(d)
}

// StartRebalance begins a rebalancing, or makes the one under way an operator's.
type StartRebalance struct{ Ordered bool }

func (StartRebalance) needs() int { return Version6 }

func (c StartRebalance) apply(t *txn) error {
	if err := cmp.Or(t.Pause.Err(t.Site), t.Receives(WholeSite)); err != nil {
		return err
	}
	if !t.Rebalancing.On() || c.Ordered && !t.Rebalancing.Ordered {
		t.Rebalancing = Rebalancing{t.now, c.Ordered, t.actor}
	}
	return nil
}

// Rebalance takes a rebalancing's next step. That is worked out as the command is applied, so one that is repeated or late does no harm.
type Rebalance struct{ MoveID string }

func (Rebalance) needs() int { return Version6 }

func (c Rebalance) apply(t *txn) error {
	if !t.RebalanceDue() {
		return ErrStale
	}
	d, to := t.nextShift(exactly)
	if d == nil {
		t.Rebalancing = Rebalancing{}
		t.review() // which gives each desktop an heir that has room
		return nil
	}
	return t.edit(d.Name, func(d *Desktop) error {
		m := Move{ID: c.MoveID, From: t.Site, To: t.Site, ToNode: to, By: t.Rebalancing.By, Drain: 1, Rebalance: true, Requested: t.now}
		if t.now.Before(t.Rebalancing.Since) { // by another leader's clock
			t.Rebalancing.Since = t.now
		}
		t.begin(d, m)
		_ = t.forgetMoves(d) // it is not refused for others' requests
		return nil
	})
}
