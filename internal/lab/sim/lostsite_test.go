package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var withStandbys = config{sites: []int{3, 3, 3, 3}, failoverAfter: shortFailover, keepStandbys: true}

// A disaster is a stage whose desktop has gone from a through c to b, which is about to end.
type disaster struct {
	stage
	left map[cluster.Site][]store.Block // the disk as it was when it left each
	last ledger.Sighting

	passedOver bool // the checkpoint at c, whose copies are yet to be removed

	dropped []cluster.Node // by a recovery that went on without them, so that their copies were given up
}

func newDisaster(s stage) *disaster {
	d := &disaster{stage: s, left: map[cluster.Site][]store.Block{}}
	deltas := see[round](s, func(p packet) bool { return p.msg.(round).epoch != 0 })
	s.tour("c", "b")
	for _, p := range deltas.packets {
		d.left[p.from.Node.Site()] = p.msg.(round).disk
	}
	s.run(soon)
	for _, at := range []cluster.Node{"a/1", "c/1"} { // copying ahead has since made a mixture of each standby
		keeper, scratch := s.node(s.record(at).Host.Node).daemon, newHistory()
		mixed := []store.Block{scratch.begin(s.world, 0).content, {Number: blocks[1]}, scratch.begin(s.world, len(blocks)-1).content}
		keeper.post(func() { keeper.agent.Feed(s.d.name, s.record(at).Term, mixed, s.must) })
	}
	s.run(time.Second)
	s.stormy, d.last = true, s.d.record.Sighting()
	return d
}

func (d *disaster) declare() {
	d.tell()
	d.outwaitLeases()
}

// tell has the other sites record the loss.
func (d *disaster) tell() {
	for _, site := range []cluster.Site{"a", "c", "d"} {
		d.command(site, ledger.LoseSite{Site: "b"})
	}
	for _, site := range []cluster.Site{"a", "c"} {
		d.command(site, ledger.Learn{Sighting: d.last})
	}
}

func (d *disaster) strike() {
	d.writeOff("b/1", "b/2", "b/3")
	d.faults = nil // the site stays off
	d.declare()
}

// recoverAt does as an operator who repeats the command, through any node of the site, until someone has the desktop.
func (d *disaster) recoverAt(site cluster.Site) {
	if d.d.record.Site != "b" {
		return
	}
	d.after(d.between(0, time.Second), func() { d.recoverAt(site) })
	n := pick(d.world, d.site(site)...)
	if !n.serving() {
		return
	}
	agent := n.daemon.agent
	n.daemon.post(func() {
		c, _ := agent.Copies().Checkpoint(d.d.name, d.d.id)
		agent.Propose(agent.Copies().Adoption(d.last), func(err error) {
			if err == nil {
				agent.Copies().RollBack(d.d.name, d.d.id, c.Root, true, func(r ledger.Recover, err error) {
					if r.Recovery.Standbys = slices.DeleteFunc([]cluster.Site{"a", "c", "d"}, func(at cluster.Site) bool { return len(d.roster.Nodes(at)) == 0 }); err == nil {
						for _, n := range d.site(site) {
							if !slices.Contains(ledger.NodesOf(r.Replicas), n.name) {
								d.dropped = append(d.dropped, n.name)
							}
						}
						agent.Propose(r, nil)
					}
				})
			}
		})
	})
}

// recovered waits for the desktop to run, from which moment its disk must be exactly the one that it left at that site.
func (d *disaster) recovered() cluster.Site {
	d.until("a site has the desktop", time.Minute, func() bool { return d.d.record.Site != "b" })
	site := d.d.record.Site
	d.passedOver = site == "a"
	for i, content := range d.left[site] {
		d.d.disk[i] = []*write{{block: i, content: content}}
	}
	d.runsOn(string(site), time.Minute)
	return site
}

// end gives up the standbys that are left, which is refused unless their sites have heard of the recovery.
// Only a recovery at a passes over a later checkpoint, the one at c. The operator then removes the copies of it that were set aside.
func (d *disaster) end() {
	d.rest()
	for _, at := range []cluster.Site{"a", "c", "d"} {
		if rec := d.newestRecord(at); rec.Presence == ledger.Away {
			d.command(at, ledger.Discard{Name: rec.Name, Term: rec.Term})
		}
	}
	if !d.passedOver {
		return
	}
	d.passedOver = false
	d.until("site c has set its checkpoint aside", soon, func() bool {
		lacking := slices.DeleteFunc(slices.Clone(d.site("c")), func(n *node) bool { return len(n.aside(d.d)) > 0 })
		return len(lacking) == 0 || len(lacking) == 1 && slices.Contains(d.dropped, lacking[0].name)
	})
	d.run(time.Second) // a node that was filled again meanwhile sets a second copy aside
	for _, n := range d.site("c") {
		for _, folder := range n.aside(d.d) {
			require.Contains(d, folder, "@"+string(ledger.Later))
			require.NoError(d, n.fs.RemoveAll(dataDir+"/aside/"+folder))
		}
	}
}

// newestRecord passes over a node that was cut off for less than its lease, and has yet to catch up.
func (d *disaster) newestRecord(at cluster.Site) *ledger.Desktop {
	return d.record(slices.MaxFunc(d.site(at), func(a, b *node) int {
		return cmp.Compare(a.daemon.agent.State().Index, b.daemon.agent.State().Index)
	}).name)
}

func TestOfTwoRecoveriesUnderFaultsOneBootsExactlyItsCheckpoint(t *testing.T) {
	playOn(t, withStandbys, 6**plays, func(s stage) {
		d := newDisaster(s)
		d.strike()
		for _, site := range []cluster.Site{"a", "c", "d"} {
			s.after(s.between(0, time.Second), func() {
				f := pick(s.world, (*node).crash, (*node).crashDaemon, (*node).pause, (*node).unplug)(pick(s.world, s.site(site)...))
				s.after(s.between(0, 2*s.failoverAfter), f.heal)
			})
		}
		s.after(s.between(0, time.Second), func() { d.recoverAt("a") })
		s.after(s.between(0, time.Second), func() { d.recoverAt("c") })
		d.recovered()
		s.run(time.Second)
		d.end()
		s.keepsWriting(time.Second)
	})
}

// To refuse would strand the last copy there.
func TestADesktopThatIsRecoveredAtADrainedSiteIsMovedOn(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		d.strike()
		s.command("c", ledger.StartDrain{Node: ledger.WholeSite, To: []cluster.Site{"d"}})
		d.recoverAt("c")
		d.recovered()
		s.runsOn("d", 2*soon)
		d.end()
	})
}

func TestACheckpointOutlivesAPowerCutAndItsKeeper(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		keeper := s.record("a/1").Host.Node
		for _, n := range s.site("a") {
			n.crash()
		}
		s.rest()
		s.stormy = true
		d.strike()
		s.node(keeper).crash()
		s.run(soon)
		d.recoverAt("a")
		require.EqualValues(s, "a", d.recovered())
		d.end()
		s.tour("c")
		d.end()
	})
}

func TestARecoveredDesktopFailsOverToNoReplicaThatMissedTheRollback(t *testing.T) {
	playOn(t, withStandbys, 2**plays, func(s stage) {
		d := newDisaster(s)
		d.strike()
		deaf := lose[replica.Append](s, to("a/3"))
		d.recoverAt("a")
		s.until("the recovery is granted", time.Minute, func() bool { return s.d.record.Site == "a" })
		s.node(s.d.record.Host.Node).crash()
		deaf.stop()
		d.recovered()
		d.end()
	})
}

func TestNothingButAnOperatorEndsALostDesktopsStandbys(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		d.strike()
		rec := s.record("a/1")
		for _, c := range []ledger.Command{ledger.Discard{Name: rec.Name, Term: rec.Term}, ledger.Keep{Sighting: d.last, Spec: rec.Spec}} {
			require.ErrorIs(s, s.wait(s.order(&order{site: "a", command: c})), ledger.ErrStale)
		}
		var fed error
		keeper := s.node(rec.Host.Node).daemon
		keeper.post(func() {
			keeper.agent.Feed(rec.Name, rec.Term, []store.Block{{Hash: page.Zero}}, func(err error) { fed = err })
		})
		s.staysStopped(time.Minute)
		require.ErrorIs(s, fed, replica.ErrFenced)
		for _, n := range slices.Concat(s.site("a"), s.site("c")) {
			_, kept := n.daemon.agent.Copies().Checkpoint(s.d.name, s.d.id)
			require.True(s, kept, n)
		}

		s.d.deleted = true
		holders := []cluster.Site{"a", "c"}
		s.command(pick(s.world, holders...), ledger.Recover{Sighting: d.last, Recovery: ledger.Recovery{Discard: true, Standbys: holders}})
		s.run(2 * soon)
		require.False(s, slices.ContainsFunc(s.present(), func(n *node) bool { return n.holds(s.d) }))
		s.until("the name is free", soon, s.create(s.d.name, "d").exists)
	})
}

// For all that the others know, the move from b to d has passed ownership.
func TestNoRecoveryIsGrantedWhileACutoverFromTheLostSiteIsOpen(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		d := newDisaster(s)
		votes := lose[handoff.Vote](s, to("d"))
		s.atStep(handoff.Ready{}, "d")
		d.strike()
		d.recoverAt("a")
		s.run(2 * soon)
		require.NotNil(s, s.record("a/1").Recovery)
		require.EqualValues(s, "b", s.d.record.Site)
		votes.stop()
		d.recovered()
		d.end()
	})
}

func TestALostSiteThatReturnsRunsNothingAndKeepsItsDisks(t *testing.T) {
	for name, stop := range map[string]func(*node) *fault{"off": (*node).crash, "paused": (*node).pause, "without daemons": (*node).crashDaemon} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withStandbys, *plays, func(s stage) {
				d := newDisaster(s)
				for _, n := range s.site("b") {
					n.trouble.declaredLost = true
					stop(n)
				}
				s.run(2 * soon)
				d.declare()
				d.recoverAt("a")
				d.recovered()
				s.heal() // the world fails if it runs twice
				s.keepsWriting(2 * soon)
				for _, n := range s.site("b") {
					require.True(s, n.daemon.dead && n.holds(s.d), n)
					n.crash().heal()
					require.Nil(s, n.daemon, "a later daemon starts")
				}
				d.end()
			})
		})
	}
}

func TestALostSiteThatWasOnlyCutOffStopsOnceItIsReached(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		cut := s.cut("a", "", bothWays)
		for _, site := range []cluster.Site{"b", "c"} {
			s.command(site, ledger.LoseSite{Site: "a"})
		}
		for _, n := range s.site("a") {
			n.trouble.declaredLost = true
		}
		s.keepsWriting(soon)
		cut.heal()
		s.until("the desktop stops", soon, func() bool { return s.d.running() == nil })
		s.d.deleted = true
	})
}

func TestOneSitesWordOfALossIsNotTakenIfAnotherDeniesIt(t *testing.T) {
	play(t, func(s stage) {
		liar := s.node("c/1").daemon
		for range 10 {
			liar.post(func() {
				for _, n := range slices.Concat(s.site("a"), s.site("b")) {
					liar.agent.Send(n.name, directory.Lost{})
					liar.agent.Send(n.name, directory.ListNames{Lost: []cluster.Site{"a", "b"}})
				}
			})
			s.keepsWriting(time.Second)
		}
		s.tour("b")
	})
}
