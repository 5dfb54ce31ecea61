package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A site loses power, perhaps in a move, and one machine stays off for any time. The operator repeats the command at random while other faults go on.
// No disk is lost, so the world's checks allow no loss at all.
func TestRecoveriesAtRandomAfterAPowerCutLoseNothing(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, 4**plays, func(s stage) {
		s.stormy = true
		if s.chance(0.6) {
			s.atStep(pick(s.world, steps...), "b")
		}
		nodes := s.site(pick[cluster.Site](s.world, "a", "a", "b"))
		missing := pick(s.world, nodes...)
		survivors := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n == missing })
		for _, n := range survivors {
			s.after(s.between(0, 2*time.Second), n.crash().heal)
		}
		s.after(s.between(soon, 20*time.Second), missing.crash().heal)
		for end := s.now + 20*time.Second; s.now < end; s.run(s.between(0, 1500*time.Millisecond)) {
			if s.recoverWithout(missing); s.chance(0.2) {
				s.hinder(survivors)
			}
		}
		s.rest()
		s.keepsWriting(time.Second)
	})
}

// The desktop has gone on from b unheard, and moves again while the sites are told of the loss, each in its own time and more than once.
func TestLossesDeclaredAtRandomLeaveOneOwner(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover}, 2**plays, func(s stage) {
		s.movesOnUnheard()
		s.faults = nil // the site stays off
		left := []cluster.Site{"a", "c", "d"}
		for end := s.now + 10*time.Second; s.now < end; s.run(s.between(0, time.Second)) {
			switch at := pick(s.world, left...); s.rand.IntN(3) {
			case 0:
				s.order(&order{site: at, command: ledger.LoseSite{Site: "b"}})
			case 1:
				s.hinder(s.site(at))
			default:
				s.d.move(pick(s.world, "c", "d"))
			}
		}
		s.order(&order{site: "a", command: ledger.LoseSite{Site: "b"}})
		s.rest()
		s.keepsWriting(time.Second)
	})
}
