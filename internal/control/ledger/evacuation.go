package ledger

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// drainMoves is how many moves the drains keep going on one host. More would only wait for the link, and hold memory meanwhile.
	drainMoves = 4

	// retryDrain is how long a desktop rests once it has been tried on every destination.
	retryDrain = 30 * time.Second
)

// A Step is what stands between one desktop and the end of the drains.
type Step struct {
	*Desktop

	// Due means that Evacuate would act.
	Due bool

	// Obstacle says why nothing is being done. It is empty while the desktop is on its way, or waits for its turn.
	Obstacle string

	move Move
}

// Burden says what a node, or for WholeSite the site, has yet to give up of a desktop.
type Burden uint8

// The burdens.
const (
	Clear Burden = iota
	Running
	Replica
	Standby
)

// Burden returns what the drain of the node still has to move of the desktop.
func (s *State) Burden(d *Desktop, node cluster.Node) Burden {
	switch {
	case !s.Draining(node):
		return Clear
	case d.runsOn(node):
		return Running
	case node == WholeSite && s.Orphaned(d):
		return Standby
	case s.HandsSaveOn(d, node):
		return Replica
	case !s.Removing(node) || !slices.Contains(d.Copies(), node):
		return Clear
	case d.Presence == Resident:
		return Replica
	}
	return Standby
}

// Evacuation returns a step for each desktop that a drain has yet to move any part of, by name.
func (s *State) Evacuation(now time.Time) []Step {
	return s.EvacuationPast(now, func(*Desktop) bool { return false })
}

// EvacuationPast is Evacuation for a host, which knows the moves that cannot send. Those take none of its places.
func (s *State) EvacuationPast(now time.Time, stuck func(*Desktop) bool) []Step {
	var steps []Step
	moving := map[cluster.Node]int{}
	for _, name := range s.matching(s.burdensome) {
		d := s.Desktops[name]
		if m := d.Pending(); m != nil && m.Drain > 0 && !stuck(d) && !s.hindersRescue(d, m) {
			moving[d.Host.Node]++
		}
		steps = append(steps, s.nextStep(d, now))
	}
	var waiting []*Step
	for i := range steps {
		if steps[i].move.Drain > 0 {
			waiting = append(waiting, &steps[i])
		}
	}
	slices.SortStableFunc(waiting, func(a, b *Step) int { return a.lastTried().Compare(b.lastTried()) }) // so that none keeps a place by failing
	for _, step := range waiting {
		moving[step.Host.Node]++
		step.Due = moving[step.Host.Node] <= s.places(step.Host.Node)
	}
	return steps
}

// lastTried returns when a drain's move of the desktop last ended without arriving, or zero.
func (d *Desktop) lastTried() time.Time {
	if m := d.Move(""); m != nil && m.Drain > 0 && m.Outcome != Arrived {
		return m.Ended
	}
	return time.Time{}
}

// places returns how many moves the drains keep going on a host. Through a slow port, each would take all that it has to spare.
func (s *State) places(host cluster.Node) int {
	if s.SlowPort(host) {
		return 1
	}
	return drainMoves
}

func (s *State) burdensome(d *Desktop) bool {
	for node := range s.Drains {
		if s.Burden(d, node) != Clear {
			return true
		}
	}
	return false
}

func (s *State) nextStep(d *Desktop, now time.Time) Step {
	step := Step{Desktop: d}
	switch {
	case d.Attempt != nil || !s.burdensome(d):
	case s.Orphaned(d):
		step.Obstacle = "its site was lost, and this standby may be all that is left: see 'driftdesk desktop recover'"
	case d.Presence == Away:
		step.Due, step.Obstacle = s.rehousing(d)
	case !s.Live(d.Host) || d.Revoked || !d.Started:
		step.Obstacle = "it is not running on a node that is up"
	case d.Pending() != nil && !s.hindersRescue(d, d.Pending()):
	case s.Draining(WholeSite) || s.Draining(d.Host.Node):
		step.move, step.Obstacle = s.wayOut(d, now)
		step.Due = step.Obstacle == ""
	case d.Joining == "" && (d.Save == nil || slices.ContainsFunc(d.Copies(), s.Removing)):
		if step.Due = s.hasSpare(d); !step.Due {
			step.Obstacle = "no other node is up and has the disk for its replica"
		}
	}
	return step
}

// hasSpare reports whether a node could take the place of one of the record's replicas.
func (s *State) hasSpare(d *Desktop) bool {
	return slices.ContainsFunc(s.upNodes(s.byCopies), func(n cluster.Node) bool {
		return !s.Removing(n) && indexOf(d.Replicas, n) < 0 && !slices.Contains(d.Shunned, n) && s.storing(d.Spec, 0)(n)
	})
}

// wayOut returns the drains' next move of a desktop, or why there is none. It tries each destination in turn.
func (s *State) wayOut(d *Desktop, now time.Time) (move Move, obstacle string) {
	if err := s.ErrIfPaused(d, s.Site); err != nil {
		return Move{}, err.Error()
	}
	var ways []Move
	switch leaving := s.Draining(WholeSite) && !s.rescuing(d); {
	case leaving && d.Pin == nil:
		ways, obstacle = s.otherSites(d, now), "the sites that it may go to were "+ErrLost.Error()
	case leaving && !s.Draining(d.Host.Node) && d.Deletion != nil:
		obstacle = "it is deleted, and " + ErrPinned.Error() + ": erase it, or restore and unpin it"
	case leaving && !s.Draining(d.Host.Node):
		obstacle = "it " + ErrPinned.Error() + ": unpin it, or move it yourself"
	default:
		ways, obstacle = s.otherNodes(d), fmt.Sprintf("no other node is up, is not being drained, can run it, and has %s of memory free and the disk for it", size(d.memory()))
	}
	if len(ways) == 0 {
		return Move{}, obstacle
	}
	tries := 0
	if last := d.Move(""); last != nil && last.Drain > 0 && !last.Rebalance && last.Outcome != Arrived && (last.To == s.Site || !s.rescuing(d)) {
		if tries = last.Drain; tries%len(ways) == 0 && now.Sub(last.Ended) < retryDrain && !s.reordered(last.Ended) {
			return Move{}, fmt.Sprintf("its move to %s did not arrive, and will be tried again: %s", last.Target(), last.Reason)
		}
	}
	move = ways[tries%len(ways)]
	move.Drain, move.By = tries+1, cmp.Or(s.Drains[d.Host.Node].By, s.Drains[WholeSite].By)
	return move, ""
}

// reordered reports whether an operator has given or changed a drain since then.
func (s *State) reordered(since time.Time) bool {
	for _, drain := range s.Drains {
		if !drain.Changed.Before(since) {
			return true
		}
	}
	return false
}

// otherSites lists where a desktop may go: first where it was likely to, then where it has a standby. Its name spreads the rest.
func (s *State) otherSites(d *Desktop, now time.Time) (ways []Move) {
	allowed := s.Drains[WholeSite].To
	var sites []cluster.Site
	for _, p := range d.preferences(now) {
		sites = append(sites, p.Site)
	}
	first := crc32.ChecksumIEEE([]byte(d.Name)) % uint32(max(len(allowed), 1))
	for _, site := range slices.Concat(sites, d.Standbys, allowed[first:], allowed[:first]) {
		if slices.Contains(allowed, site) && !s.LostSites[site] && !slices.ContainsFunc(ways, func(m Move) bool { return m.To == site }) {
			ways = append(ways, Move{To: site})
		}
	}
	return ways
}

// otherNodes lists the nodes with room for a desktop: first its heir, at which that room has been kept, then the others that have its disk.
func (s *State) otherNodes(d *Desktop) (ways []Move) {
	up, held := s.upNodes(s.byMemory), NodesOf(d.Replicas)
	for _, n := range slices.Concat([]cluster.Node{d.Heir}, among(up, held), up) {
		room := s.CanBoot(n, d) && (slices.Contains(held, n) || s.storing(d.Spec, 0)(n))
		if room && s.open(n) && !slices.ContainsFunc(ways, func(m Move) bool { return m.ToNode == n }) {
			ways = append(ways, Move{To: s.Site, ToNode: n})
		}
	}
	return ways
}
