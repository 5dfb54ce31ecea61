package lab

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	usualFreeze  = 100 * time.Millisecond // for a move that gives no forecast
	lastStretch  = 200 * time.Millisecond // a pre-copy with less to go may not be heard from again
	afterCutover = time.Second
)

// A cue says that a move is in some stage.
type cue struct {
	stage    scenario.Stage
	since    clock.Time    // when the stage began, or for pre-copy, when the cue was made
	length   time.Duration // that the stage is expected to have; zero for pre-copy
	move     *apiv1.Move
	mostLeft uint64
}

// offer lets a waiting fault know how a move stands. The caller holds the desktop's lock.
func (r *run) offer(m *move) {
	c := cue{stage: scenario.Precopy, since: r.now(), move: m.state, mostLeft: m.mostLeft}
	switch {
	case m.landed != 0:
		c.stage, c.since, c.length = scenario.AfterCutover, m.landed, afterCutover
	case client.Ended(m.state) || m.state.GetState() < apiv1.MoveState_MOVE_STATE_COPYING:
		return
	case m.desktop.paused != 0:
		c.stage, c.since, c.length = scenario.Cutover, m.desktop.paused, cmp.Or(m.state.GetForecastFreeze().AsDuration(), usualFreeze)
	}
	select {
	case r.cues <- c:
	default: // no fault is waiting
	}
}

// instant returns when a fault starts that is meant for a fraction of the way through a stage,
// if the cue is good for it. An empty stage means any time before the move has arrived.
func (c cue) instant(stage scenario.Stage, fraction float64, now clock.Time) (clock.Time, bool) {
	switch {
	case now > c.since.Add(cmp.Or(c.length, lastStretch)):
		return 0, false
	case stage == "":
		return now, c.stage != scenario.AfterCutover
	case stage != c.stage:
		return 0, false
	case stage != scenario.Precopy:
		return c.since.Add(time.Duration(fraction * float64(c.length))), true
	}
	left := float64(c.move.GetBytesLeft())
	mark := max((1-fraction)*float64(c.mostLeft), lastStretch.Seconds()*float64(c.move.GetLinkBytesPerSecond()))
	return now, c.mostLeft > 0 && left <= mark || c.move.GetState() == apiv1.MoveState_MOVE_STATE_CUTOVER
}

// A strike is a fault with its target chosen.
type strike struct {
	*scenario.Fault
	node  cluster.Node   // empty for a link fault
	sites []cluster.Site // the node's, or those whose links it hits; a cut goes from the first to the second
}

// aim chooses a fault's target, unless the move, which may be nil if the fault needs none, has no such.
func aim(f *scenario.Fault, move *apiv1.Move, rng *rand.Rand) (strike, bool) {
	candidates := f.Nodes
	if f.Role != "" {
		replicas := move.GetSourceReplicas()
		if f.Role == scenario.Destination || f.Role == scenario.DestinationPeer {
			replicas = move.GetDestinationReplicas()
		}
		for i, name := range replicas {
			if isHost := i == 0; isHost == (f.Role == scenario.Source || f.Role == scenario.Destination) {
				candidates = append(candidates, cluster.Node(name))
			}
		}
	}
	ends := []cluster.Site{cluster.Site(move.GetFrom()), cluster.Site(move.GetTo())}
	if f.Kind.Between() {
		candidates = slices.DeleteFunc(slices.Clone(candidates), func(n cluster.Node) bool { return !slices.Contains(ends, n.Site()) })
	}
	if len(candidates) == 0 {
		return strike{}, false
	}
	node := candidates[rng.IntN(len(candidates))]
	s := strike{Fault: f, sites: []cluster.Site{node.Site()}}
	switch {
	case f.Kind.OnNode():
		s.node = node
	case f.Kind.Between():
		s.sites = append(s.sites, ends[1-slices.Index(ends, node.Site())])
	case f.Sites != nil:
		s.sites = f.Sites
	}
	return s, true
}
