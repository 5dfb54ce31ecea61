package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s stage) command(at cluster.Site, c ledger.Command) {
	require.NoError(s, s.wait(s.order(&order{site: at, command: c})))
}

func pause(on bool, at time.Time, sites ...cluster.Site) ledger.SetPause {
	return ledger.SetPause{Pause: ledger.Pause{On: on, By: "ada", Issued: at}, Sites: sites}
}

func TestARemovalOutlivesTheDaemonThatLeadsIt(t *testing.T) {
	playOn(t, large, *plays, func(s stage) {
		s.stormy = true
		s.command("a", ledger.StartDrain{Node: "a/1", Removing: true})
		s.run(s.between(0, time.Second))
		s.until("a/1 knows a leader", soon, func() bool { return s.leader("a") != nil })
		down := s.leader("a").crashDaemon()
		s.run(s.between(0, time.Second))
		down.heal()
		s.until("the node is empty", 5*soon, func() bool {
			return s.node("a/5").serving() && !slices.Contains(s.record("a/5").Copies(), "a/1") && !s.node("a/5").daemon.agent.Votes("a/1")
		})
		s.keepsWriting(time.Second)
		s.neverRebooted()
	})
}

func TestASiteIsDrainedToTheSitesNamed(t *testing.T) {
	play(t, func(s stage) {
		s.command("a", ledger.StartDrain{To: []cluster.Site{"c"}})
		s.runsOn("c", soon)
		s.neverRebooted()
	})
}

func TestAPauseLetsACutoverFinishAndOpensNoOther(t *testing.T) {
	play(t, func(s stage) {
		s.d.move("b")
		next[handoff.Prepared](s)
		for _, site := range []cluster.Site{"a", "b"} {
			s.order(&order{site: site, command: pause(true, wall(s.now), site)})
		}
		s.runsOn("b", soon)
		s.rest()
		s.d.move("c")
		s.keepsWriting(soon)
		s.runsOn("b", 0)
		s.command("b", pause(false, wall(s.now), "b"))
		s.runsOn("c", soon)
		s.neverRebooted()
	})
}

func TestASiteThatWasCutOffHearsOfAPause(t *testing.T) {
	play(t, func(s stage) {
		cut := s.cut("c", "", bothWays)
		s.command("a", pause(true, wall(s.now), "c"))
		s.run(soon)
		require.False(s, s.node("c/1").daemon.agent.State().Pause.On)
		cut.heal()
		s.until("c has heard, and a knows it", 2*soon, func() bool {
			return s.node("c/1").daemon.agent.State().Pause.On && len(s.node("a/1").daemon.agent.State().OwedPauses) == 0
		})
	})
}

func TestOrdersInAStormBreakNoPromise(t *testing.T) {
	playOn(t, config{sites: []int{4, 3, 5}, failoverAfter: shortFailover}, *plays, func(s stage) {
		var given []*order
		var undo []func()
		give := func(at cluster.Site, c, opposite ledger.Command) {
			s.after(s.between(0, soon), func() { given = append(given, s.order(&order{site: at, command: c})) })
			undo = append(undo, func() { s.command(at, opposite) })
		}
		for _, site := range s.roster.Sites() {
			node := pick(s.world, s.site(site)...).name
			give(site, ledger.StartDrain{Node: node, Removing: s.chance(0.5)}, ledger.EndDrain{Node: node})
		}
		give("a", ledger.StartDrain{To: []cluster.Site{"b", "c"}}, ledger.EndDrain{})
		paused := s.anySite()
		give(paused, pause(true, wall(s.now), paused), pause(false, wall(s.now+time.Second), paused))
		fair := s.net.weather
		s.storm()
		s.net.weather = fair
		s.heal()
		s.until("the orders are answered", restWithin, func() bool { return !slices.ContainsFunc(given, func(o *order) bool { return !o.done }) })
		s.run(2 * soon)
		for _, f := range undo {
			f()
		}
	})
}
