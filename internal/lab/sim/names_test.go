package sim

import (
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (w *world) rosterOf(sites ...cluster.Site) *cluster.Roster {
	var contacts []cluster.Contact
	for _, site := range sites {
		for _, n := range w.roster.Nodes(site) {
			contacts = append(contacts, cluster.Contact{Node: n})
		}
	}
	roster, err := cluster.NewRoster(contacts)
	w.must(err)
	return roster
}

// giveRoster restarts the site's daemons with another roster, each at some time within the length.
func (w *world) giveRoster(site cluster.Site, roster *cluster.Roster, length time.Duration) {
	for _, n := range w.site(site) {
		w.after(w.between(0, length), func() {
			n.roster = roster
			n.crashDaemon().heal()
		})
	}
}

// contend has the sites race for a few names while the links between all sites come and go. The world fails if a name is ever held twice.
func (w *world) contend(length time.Duration, wanted map[string]bool, sites ...cluster.Site) {
	for end := w.now + length; w.now < end; w.run(w.between(0, 200*time.Millisecond)) {
		name := fmt.Sprint("name", w.rand.IntN(len(wanted)/2*3+1))
		if d := w.named(name); d != nil && w.chance(0.1) {
			d.remove()
		}
		wanted[name] = true
		w.create(name, pick(w, sites...))
		w.create(name, pick(w, sites...))
		if w.chance(0.15) {
			f := w.cut(string(w.anySite()), string(pick(w, "", w.anySite())), pick(w, bothWays, outward, inward))
			w.after(w.between(0, 3*time.Second), f.heal)
		}
	}
}

func TestNamesStayUniqueUnderPartitionsWhileSitesComeAndGo(t *testing.T) {
	const phase = 4 * time.Second
	eachSeed(t, 2**plays, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s, wanted := stage{world: w}, map[string]bool{"name0": true, "name1": true}
			w.net.weather = weather{nearest: time.Millisecond, wanLoss: 0.02, repeats: 0.05, straggles: 0.01}
			w.build(config{sites: []int{3, 3, 3, 3, 3}, failoverAfter: defaultFailover, snapshotEvery: 32, encode: true})
			w.stormy = true

			// Sites a, b and c found the cluster. Each of d and e is added by an operator who knows nothing of the other.
			rosters := map[cluster.Site]*cluster.Roster{"d": w.rosterOf("a", "b", "c", "d"), "e": w.rosterOf("a", "b", "c", "e")}
			for _, n := range w.nodes {
				if n.roster = rosters[n.site]; n.roster == nil {
					n.roster = w.rosterOf("a", "b", "c")
				}
			}
			w.contend(phase, wanted, "a", "b")
			for _, site := range []cluster.Site{"a", "b", "c"} {
				w.giveRoster(site, rosters[pick[cluster.Site](w, "d", "e")], phase)
			}
			w.contend(phase, wanted, "a", "b", "d", "e")
			for _, site := range w.roster.Sites() {
				w.giveRoster(site, nil, phase)
			}
			w.contend(phase, wanted, "a", "b", "d", "e")

			// Site c, which holds names and no desktops, is lost. The others are told at different times.
			left := []cluster.Site{"a", "b", "d", "e"}
			for _, n := range w.site("c") {
				n.trouble.declaredLost = true
				n.powerOff()
			}
			for _, site := range left {
				w.after(w.between(0, phase), func() { w.order(&order{site: site, command: ledger.LoseSite{Site: "c"}}) })
			}
			w.contend(2*phase, wanted, left...)
			w.net.straggles = 0
			w.rest()

			for i := range 2 * len(wanted) {
				w.create(fmt.Sprint("name", i), pick(w, left...))
			}
			w.outwaitLeases() // until then the sites rightly ask each other about them
			w.finish()
			for i := range 2 * len(wanted) {
				d := w.named(fmt.Sprint("name", i))
				require.NotNil(s, d, "name%d is held by no desktop, and cannot be had", i)
				host, err := s.find(pick(w, w.present()...), d.name)
				require.NoError(s, err)
				require.Equal(s, d.record.Host.Node, host)
			}
		})
	})
}

func TestNamesStayUniqueWhenTheOnlyRegistrarThatHeardIsLost(t *testing.T) {
	play(t, func(s stage) {
		var name string
		for i := 0; !slices.Equal(s.node("a/1").daemon.agent.State().Registrars(name), []cluster.Site{"c", "b"}) || name == ""; i++ {
			name = fmt.Sprint("name", i)
		}
		lose[directory.Notice](s, to("b"))
		first := s.create(name, "a")
		s.until("the name is granted", soon, first.exists)
		s.writeOff("c/1", "c/2", "c/3")
		s.faults = nil // the site stays off

		s.order(&order{site: "b", command: ledger.LoseSite{Site: "c"}})
		second := s.create(name, "b")
		s.run(soon)
		s.order(&order{site: "a", command: ledger.LoseSite{Site: "c"}})
		s.until("the second claim is refused", 2*soon, func() bool { return len(s.node("b/1").daemon.agent.State().Claims) == 0 })
		require.False(s, second.exists())
	})
}

func (s stage) find(from *node, name string) (host cluster.Node, err error) {
	d, done := from.daemon, false
	d.post(func() {
		d.agent.Directory().Find(name, func(n cluster.Node, failure error) { host, err, done = n, failure, true })
	})
	s.until("the search ends", 2*soon, func() bool { return done })
	return host, err
}

func TestNameSyncReadsRollsOfManyMessages(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: defaultFailover}, 1, func(s stage) {
		const names = 500
		for i := range names {
			s.order(&order{site: "a", command: ledger.Learn{Sighting: ledger.Sighting{Name: fmt.Sprint("n", i), Site: "a", Epoch: 3, Deleted: true}}})
		}
		s.writeOff("c/1", "c/2", "c/3")
		s.faults = nil
		s.run(time.Second)
		for _, site := range []cluster.Site{"a", "b"} {
			s.order(&order{site: site, command: ledger.LoseSite{Site: "c"}})
		}
		s.rest()
		require.Len(s, s.node("b/1").daemon.agent.State().Desktops, names+1)
	})
}

func TestSearchTroublesOnlyTheSitesThatShouldKnow(t *testing.T) {
	playOn(t, config{sites: slices.Repeat([]int{3}, 12), failoverAfter: defaultFailover}, *plays, func(s stage) {
		registrars := s.node("a/1").daemon.agent.State().Registrars(s.d.name)
		informed := append(slices.Clone(registrars), "a")
		seeker := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return !slices.Contains(informed, n.site) })]
		asked := see[directory.Locate](s, func(p packet) bool { return !slices.Contains(informed, p.to.site) })

		cut := s.cut("a", "", bothWays)
		_, err := s.find(seeker, s.d.name)
		require.ErrorIs(s, err, directory.ErrUnreachable)
		require.ErrorContains(s, err, "last seen at site a")
		require.Empty(s, asked.packets)
		cut.heal()

		for _, site := range registrars {
			if site != "a" {
				s.cut(string(site), "", bothWays)
			}
		}
		host, err := s.find(seeker, s.d.name)
		require.NoError(s, err)
		require.EqualValues(s, "a/1", host)
	})
}

// Site d is formed, or comes back, only after the others have been told that c is lost.
func TestASiteThatMissedADeclarationOfLossLearnsOfIt(t *testing.T) {
	eachSeed(t, 2**plays, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s := stage{world: w}
			w.build(config{sites: []int{3, 3, 3, 3}, failoverAfter: defaultFailover, encode: true})
			if seed%2 == 0 {
				w.rest()
			}
			away := w.cut("d", "", bothWays)
			w.run(soon)
			for _, n := range w.site("c") {
				n.trouble.declaredLost = true
				n.powerOff()
			}
			for _, site := range []cluster.Site{"a", "b"} {
				require.NoError(s, s.wait(w.order(&order{site: site, command: ledger.LoseSite{Site: "c"}})))
			}
			away.heal()
			for i := range 12 {
				s.until("the name is granted", 2*soon, w.create(fmt.Sprint("name", i), pick[cluster.Site](w, "a", "b", "d")).exists)
			}
			require.Equal(s, []cluster.Site{"c"}, s.node("d/1").daemon.agent.State().Lost())
			w.outwaitLeases()
			w.finish()
		})
	})
}

func TestANodeThatLagsDeniesNoDesktop(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: defaultFailover}, *plays, func(s stage) {
		s.stormy = true
		leader := s.node("a/1").daemon.agent.Leader()
		behind := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n.name != leader })]
		s.until("the node is current", soon, behind.daemon.agent.Current)
		cut := behind.unplug()
		s.order(&order{site: "a", command: ledger.Learn{Sighting: ledger.Sighting{Name: "bob", ID: "b0", Site: "a", Epoch: 1}}})
		s.run(500 * time.Millisecond)
		require.True(s, behind.daemon.agent.Current())
		_, err := s.find(behind, "bob")
		require.ErrorIs(s, err, directory.ErrUnreachable)
		cut.heal()
	})
}

func TestANewSiteGrantsNamesWhileAnotherIsSilent(t *testing.T) {
	eachSeed(t, *plays, func(seed uint64, trace io.Writer) error {
		return simulate(seed, trace, func(w *world) {
			s := stage{world: w}
			w.build(fourSites)
			w.stormy = true
			for _, n := range others(w.nodes, w.site("d")...) {
				n.roster = w.rosterOf("a", "b", "c")
			}
			w.run(soon)
			taken := s.nameOf("d", "a")
			w.create(taken, "c")
			w.run(soon)
			w.cut("c", "", bothWays)
			for _, site := range []cluster.Site{"a", "b", "c"} {
				w.giveRoster(site, nil, soon)
			}
			w.run(2 * soon)
			free, unknown := s.nameOf("d", "a"), s.nameOf("d", "c")
			for _, name := range []string{taken, free, unknown} {
				w.create(name, "b")
			}
			w.run(soon)
			require.EqualValues(s, "c", w.named(taken).record.Site)
			require.NotNil(s, w.named(free))
			require.Nil(s, w.named(unknown), "the silent site may have granted it")
			w.finish()
		})
	})
}
