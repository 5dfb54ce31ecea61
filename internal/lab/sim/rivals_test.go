package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var threeSites = []cluster.Site{"a", "b", "c"}

// usable returns the sites at which the desktop may run, or have its disk opened.
func (s stage) usable() (sites []cluster.Site) {
	for _, at := range threeSites {
		if slices.ContainsFunc(s.site(at), func(n *node) bool {
			return n.serving() && n.daemon.agent.Current() && s.record(n.name).Presence == ledger.Resident && s.record(n.name).Attempt == nil &&
				!n.daemon.agent.State().MayBeStale(s.record(n.name))
		}) {
			sites = append(sites, at)
		}
	}
	return sites
}

// runsJudged lets time pass, in which no two copies may be usable at once.
func (s stage) runsJudged(length time.Duration) {
	for end := s.now + length; s.now < end; s.run(restPoll) {
		require.Less(s, len(s.usable()), 2, "the desktop can be used at %v", s.usable())
	}
}

// disputed waits until both sites ask an operator, and sees that neither gives way without one.
func (s stage) disputed(held, other cluster.Site) {
	s.runsJudged(5 * soon)
	require.ErrorIs(s, s.state(held).ErrIfDiskMayBeStale(s.record(s.site(held)[0].name)), ledger.ErrUnchosen)
	for at, rival := range map[cluster.Site]cluster.Site{held: other, other: held} {
		for _, n := range s.site(at) {
			_, known := s.record(n.name).Rival(rival)
			require.True(s, known && n.holds(s.d), n)
		}
	}
}

// chooses is 'desktop choose'.
func (s stage) chooses(winner, loser cluster.Site) {
	s.command(winner, ledger.Choose{Name: s.d.name, Site: winner})
	s.runsJudged(3 * soon)
	s.settlesAt(winner)
	for _, n := range s.site(loser) {
		require.Len(s, n.aside(s.d), 1, n)
	}
}

// works has the desktop write at a site, and stops it again.
func (s stage) works(at cluster.Site) {
	s.command(at, ledger.SetPower{Name: s.d.name, On: true})
	s.runsOn(string(at), soon)
	s.keepsWriting(time.Second)
	s.stopsForRestores()
}

// undoesMoves restores all sites to before moves that end at b, and writes there. It returns what puts b alone back, and the disk that this has.
func (s stage) undoesMoves(moves ...cluster.Site) (redo func(), newer history) {
	s.stopsForRestores()
	before, older := s.backups(), s.d.disk.clone()
	s.movesStopped(moves...)
	s.works("b")
	after, newer := s.backups(), s.d.disk.clone()
	s.d.disk, s.d.epoch = older, 0
	s.putsBack(before, "a", "b", "c")
	s.settlesAt("a")
	return func() { s.putsBack(after, "b") }, newer
}

// Whatever is done to the copy at a, and whichever has the higher epoch, each disk may have writes that the other lacks.
func TestARestoreThatRedoesAMoveKeepsBothCopiesUntilAnOperatorChooses(t *testing.T) {
	for name, use := range map[string]func(stage){
		"it is unused": func(stage) {},
		"it has run":   func(s stage) { s.works("a") },
		"it runs": func(s stage) {
			s.command("a", ledger.SetPower{Name: s.d.name, On: true})
			s.runsOn("a", soon)
		},
		"it was deleted": func(s stage) {
			s.command("a", ledger.Trash{Name: s.d.name, For: week})
		},
		"it was drained": func(s stage) {
			for range 5 {
				host := s.record("a/1").Host.Node
				s.command("a", ledger.StartDrain{Node: host})
				s.until("it has left its host", restWithin, func() bool { return s.record("a/1").Host.Node != host })
				s.run(soon)
				s.command("a", ledger.EndDrain{Node: host})
			}
		},
	} {
		for _, moves := range [][]cluster.Site{{"b"}, {"b", "a", "b", "a", "b"}} {
			for winner, loser := range map[cluster.Site]cluster.Site{"a": "b", "b": "a"} {
				t.Run(fmt.Sprint(name, moves, winner), func(t *testing.T) {
					playOnce(t, func(s stage) {
						redo, newer := s.undoesMoves(moves...)
						use(s)
						process := s.d.running()
						redo()
						s.disputed("b", "a")
						require.Same(s, process, s.d.running())
						for _, n := range s.nodes {
							host, err := s.find(n, s.d.name)
							require.NoError(s, err)
							require.EqualValues(s, "a", host.Site(), "%s finds the copy that is held", n)
						}
						if winner == "b" {
							s.d.last.doomed = true
							s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
							s.until("the other has ended", 2*soon, func() bool { return s.d.running() == nil && s.record("a/1").Presence == ledger.Away })
							s.d.disk, s.d.epoch = newer, 0
							s.runsJudged(2 * soon)
							s.settlesAt("b")
							require.Len(s, s.node("a/1").aside(s.d), 1)
							s.stormy = true // the last process ended with its copy
							s.works("b")
						} else {
							s.chooses(winner, loser)
							require.Same(s, process, s.d.running())
						}
					})
				})
			}
		}
	}
}

// The twin is in an earlier epoch, so that only its own site's word shows it.
func TestATwinIsFoundWhileItMoves(t *testing.T) {
	for name, moves := range map[string]func(s stage, redo func()){
		"it is in a cutover as its site answers": func(s stage, redo func()) {
			verdicts := lose[handoff.Verdict](s)
			s.asks("c")
			s.until("the attempt is open", soon, func() bool { return s.record("a/1").Attempt != nil })
			heal := s.silence("c")
			redo()
			s.until("the review has ended", restWithin, func() bool { return s.node("b/1").serving() && s.state("b").Directory.Review.Round == 0 })
			verdicts.stop()
			heal()
		},
		"it goes to a site that has answered": func(s stage, redo func()) {
			heal := s.silence("b")
			redo()
			s.until("c has answered", restWithin, func() bool {
				return s.node("b/1").serving() && slices.Equal(s.state("b").Directory.Awaited, []cluster.Site{"a"})
			})
			s.asks("c")
			s.until("it has moved", 2*soon, func() bool { return s.record("a/1").Presence == ledger.Away })
			heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, func(s stage) {
				redo, _ := s.undoesMoves("b", "a", "b", "a", "b")
				moves(s, redo)
				s.runsJudged(3 * soon)
				s.disputed("b", "c")
				s.chooses("c", "b")
			})
		})
	}
}

// Site b's replicas have the attempt as open, so the desktop arrives again, in a later epoch than a's.
func TestATwinIsFoundByASiteThatIsRestoredToTheMiddleOfAnArrival(t *testing.T) {
	play(t, func(s stage) {
		s.stopsForRestores()
		before := s.backups()
		s.movesStopped("b", "a", "b", "a")
		s.atStep(handoff.Opened{}, "b")
		arriving := s.backups()
		s.rest()
		s.putsBack(before, threeSites...)
		s.settlesAt("a")
		s.putsBack(arriving, "b")
		s.disputed("b", "a")
		s.chooses("a", "b")
	})
}

func TestACopyWhoseDesktopLeftForALostSiteGoesOnOnceItIsChosen(t *testing.T) {
	for _, registrars := range [][]cluster.Site{{"a", "c"}, {"b", "c"}, {"c", "a"}} {
		t.Run(fmt.Sprint(registrars), func(t *testing.T) {
			playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, siteLease: shortSiteLease}, *plays, func(s stage) {
				s.renames(registrars...)
				s.stopsForRestores()
				before := s.backups()
				s.movesStopped("b")
				s.writeOffNodes(s.site("b")...)
				s.declares([]cluster.Site{"a", "c"}, "b")
				s.putsBack(before, "a")
				s.run(8 * soon)
				require.ErrorIs(s, s.state("a").ErrIfDiskMayBeStale(s.record("a/1")), ledger.ErrUnchosen)
				s.command("a", ledger.Choose{Name: s.d.name, Site: "a"})
				s.until("it goes on", restWithin, func() bool { return !s.record("a/1").Held })
				s.d.record, s.d.index = s.record("a/1"), 0
				s.works("a")
				require.EqualValues(s, "a", s.record("c/1").Site)
			})
		})
	}
}

// Its own ledger cannot yet decide, and its nodes propose no guess.
func TestATwinAtASiteInVersion5WaitsForItsUpgradeAndAnOperator(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover, version: ledger.Version5}, *plays, func(s stage) {
		redo, newer := s.undoesMoves("b", "a", "b", "a", "b")
		redo()
		s.run(5 * soon)
		require.ErrorContains(s, s.state("b").ErrIfDiskMayBeStale(s.record("b/1")), "site a may have the desktop too")
		require.Empty(s, s.record("a/1").Contested)
		for _, n := range s.nodes {
			n.speaks = 0
			n.crashDaemon().heal()
			s.run(soon)
		}
		s.disputed("b", "a")
		s.d.disk = newer
		s.chooses("b", "a")
	})
}

// The new leader lacks the first answer, so it asks that site again, which has only an old forwarding record.
func TestAPowerCutFindsNoTwinThoughTheLeaderChangesBetweenAnswers(t *testing.T) {
	play(t, func(s stage) {
		s.tour("c", "b", "a")
		epoch, heal := s.d.record.Epoch, s.silence("c")
		s.powersUp("a", func(*node) {})
		s.until("b has answered", restWithin, func() bool { return slices.Equal(s.state("a").Directory.Awaited, []cluster.Site{"c"}) })
		down, asked := s.leader("a").crashDaemon(), see[directory.Locate](s, to("b"))
		s.run(soon)
		down.heal()
		heal()
		s.runsOn("a", 2*soon)
		require.NotEmpty(s, asked.packets)
		require.Less(s, s.record("a/1").Sighting().Epoch, epoch+10)
		require.Empty(s, s.record("a/1").Twins)
	})
}

func TestATwinAtASiteThatSaysLessIsHeldToo(t *testing.T) {
	play(t, func(s stage) {
		redo, _ := s.undoesMoves("b", "a", "b", "a", "b")
		s.net.listen(func(p packet) bool {
			list, _ := p.msg.(directory.NameList)
			for i := range list.Roll {
				list.Roll[i].Claimed, list.Roll[i].Proven = false, false
			}
			return false
		})
		redo()
		s.disputed("b", "a")
		s.chooses("a", "b")
	})
}

func TestTwoChoicesAtOnceLeaveOneCopy(t *testing.T) {
	play(t, func(s stage) {
		redo, _ := s.undoesMoves("b")
		redo()
		s.disputed("b", "a")
		heal := s.silence("b")
		s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
		s.command("a", ledger.Choose{Name: s.d.name, Site: "a"})
		heal()
		s.runsJudged(3 * soon)
		s.settlesAt("a")
	})
}

func TestAChoiceThatIsInABackupDisplacesNothing(t *testing.T) {
	play(t, func(s stage) {
		redo, _ := s.undoesMoves("b")
		redo()
		s.disputed("b", "a")
		disputed, heal := s.backups(), s.silence("b")
		s.command("b", ledger.Choose{Name: s.d.name, Site: "b"})
		s.run(time.Second)
		chosen := s.backups()
		s.putsBack(disputed, "b")
		heal()
		s.runsJudged(3 * soon)
		s.putsBack(chosen, "b")
		s.disputed("b", "a")
		s.chooses("a", "b")
	})
}

func TestErasingOneTwinCostsTheOtherNothing(t *testing.T) {
	play(t, func(s stage) {
		redo, newer := s.undoesMoves("b")
		s.works("a")
		s.works("a")
		redo()
		s.disputed("b", "a")
		require.ErrorIs(s, s.wait(s.order(&order{site: "b", command: ledger.Delete{Name: s.d.name}})), ledger.ErrUnchosen)
		s.command("a", ledger.Delete{Name: s.d.name})
		s.runsJudged(3 * soon)
		s.d.deleted, s.d.disk, s.d.epoch = false, newer, 0
		s.settlesAt("b")
		require.ErrorIs(s, s.record("b/1").ErrIfStoppedByOperator(), ledger.ErrHalted)
		s.works("b")
	})
}

func TestATwinThatIsHeldKeepsNobodyFromTheOtherAndNeitherIsAssigned(t *testing.T) {
	play(t, func(s stage) {
		redo, _ := s.undoesMoves("b")
		s.works("a")
		redo()
		s.disputed("b", "a")
		token := s.issueAtA()
		for _, n := range s.site("b") {
			require.NoError(s, n.daemon.agent.Access().CheckToken(s.d.name, token, 1), "the gateway of %s", n)
		}
		require.ErrorIs(s, s.record("a/1").ErrIfDisputed(), ledger.ErrDisputed)
		s.chooses("a", "b")
		require.NoError(s, s.record("a/1").ErrIfDisputed())
	})
}

// A lineal is the model of one site's copy: the spells of work that its disk has.
type lineal struct {
	spells []int
	disk   history
}

type clusterBackup struct {
	disks  map[*node]*memfs.FS
	copies map[cluster.Site]lineal
}

// A feud is a random history in which any sites go back to any backups, and the judge of N6.
type feud struct {
	stage
	copies  map[cluster.Site]lineal
	backups []clusterBackup
	spells  int
}

func TestRandomRestoresOfSeveralSitesLeaveOneUsableCopyAndDisplaceNoWork(t *testing.T) {
	playOn(t, config{sites: []int{3, 3, 3}, failoverAfter: shortFailover}, 8**plays, func(s stage) {
		s.stopsForRestores()
		f := &feud{stage: s, copies: map[cluster.Site]lineal{"a": {disk: s.d.disk.clone()}}}
		s.net.listen(f.arrives)
		f.backUp()
		for range 16 {
			pick(s.world, f.work, f.commute, f.commute, f.restore, f.restore, f.restore, f.choose)()
			f.backUp()
		}
		s.putsBack(f.backups[0].disks, threeSites...)
		s.d.disk = f.backups[0].copies["a"].disk
		s.settlesAt("a")
	})
}

func (f *feud) at(site cluster.Site) *ledger.Desktop { return f.record(f.site(site)[0].name) }

// arrives copies the model along with a move.
func (f *feud) arrives(p packet) bool {
	if v, ok := p.msg.(handoff.Verdict); ok && v.Moved {
		if _, known := f.copies[p.from.Node.Site()]; !known {
			f.copies[p.from.Node.Site()] = f.copies[p.to.site]
		}
	}
	return false
}

func (f *feud) backUp() {
	f.backups = append(f.backups, clusterBackup{f.world.backups(), maps.Clone(f.copies)})
}

// follow has the world's own checks go by the usable copy, if there is one.
func (f *feud) follow() (at cluster.Site, ok bool) {
	if len(f.usable()) == 0 {
		return "", false
	}
	at = f.usable()[0]
	f.d.record, f.d.index, f.d.epoch, f.d.disk, f.stormy = f.at(at), 0, 0, f.copies[at].disk.clone(), true
	return at, true
}

func (f *feud) work() {
	at, ok := f.follow()
	if !ok {
		return
	}
	f.command(at, ledger.SetPower{Name: f.d.name, On: true})
	f.runsOn(string(at), 2*soon)
	f.keepsWriting(time.Second)
	f.command(at, ledger.SetPower{Name: f.d.name})
	f.runsJudged(soon)
	f.spells++
	f.copies[at] = lineal{append(slices.Clone(f.copies[at].spells), f.spells), f.d.disk.clone()}
}

// asksAway requests a move of the usable copy to a site that has none, and is not among the given ones.
func (f *feud) asksAway(restored ...cluster.Site) {
	from, ok := f.follow()
	free := slices.DeleteFunc(slices.Clone(threeSites), func(at cluster.Site) bool {
		return slices.Contains(restored, at) || f.at(at).Presence == ledger.Resident || f.state(at).Orphaned(f.at(at))
	})
	if !ok || len(free) == 0 || slices.Contains(restored, from) {
		return
	}
	c := ledger.RequestMove{Name: f.d.name, ID: fmt.Sprint("m", f.next()), To: pick(f.world, free...)}
	f.after(f.between(0, 2*soon), func() { f.order(&order{site: from, command: c}) })
}

func (f *feud) commute() {
	f.asksAway()
	f.settle()
	f.work()
}

func (f *feud) restore() {
	b := pick(f.world, f.backups...)
	sites := pick(f.world, []cluster.Site{"a"}, []cluster.Site{"b"}, []cluster.Site{"c"}, []cluster.Site{"a", "b"}, []cluster.Site{"b", "c"}, threeSites, threeSites)
	if owners := slices.Sorted(maps.Keys(b.copies)); len(owners) > 0 && f.chance(0.5) {
		sites = owners[:1]
	}
	if f.chance(0.5) {
		f.asksAway(sites...)
	}
	if near, far := pick(f.world, sites...), pick(f.world, threeSites...); near != far {
		f.after(f.between(0, 3*soon), f.net.sever(func(from, to *node) bool {
			return from.site == near && to.site == far || from.site == far && to.site == near
		}))
	}
	for _, at := range sites {
		if c, ok := b.copies[at]; ok {
			f.copies[at] = c
		} else {
			delete(f.copies, at)
		}
	}
	f.putsBack(b.disks, sites...)
	f.settle()
}

func (f *feud) choose() {
	disputed := slices.DeleteFunc(slices.Clone(threeSites), func(at cluster.Site) bool { return len(f.at(at).Rivals) == 0 })
	if len(disputed) == 0 {
		return
	}
	winner := pick(f.world, disputed...)
	for _, rival := range f.at(winner).Rivals {
		f.copies[rival.Site] = lineal{} // whose work is given up
	}
	f.command(winner, ledger.Choose{Name: f.d.name, Site: winner})
	f.settle()
	require.Equal(f, ledger.Resident, f.at(winner).Presence)
}

// settle lets the sites compare their copies, and judges what they have made of them.
func (f *feud) settle() {
	f.runsJudged(8 * soon)
	var kept, gone []lineal
	for _, at := range threeSites {
		if m := f.at(at).Pending(); m != nil && f.at(at).Presence == ledger.Resident {
			f.command(at, ledger.EndMove{Name: f.d.name, ID: m.ID, Outcome: ledger.Cancelled})
		}
		if c, had := f.copies[at]; f.at(at).Presence == ledger.Resident {
			require.True(f, had, "site %s has a copy from nowhere", at)
			kept = append(kept, c)
		} else if delete(f.copies, at); had {
			gone = append(gone, c)
		}
	}
	for _, c := range gone {
		require.True(f, slices.ContainsFunc(kept, func(k lineal) bool {
			return len(k.spells) >= len(c.spells) && slices.Equal(k.spells[:len(c.spells)], c.spells)
		}), "a copy with the work %v has given way", c.spells)
	}
	for at := range f.copies {
		if d := f.at(at); len(kept) == 1 {
			require.False(f, d.Held || len(d.Twins) > 0, "the only copy, at %s, is in question: %+v", at, d.Authenticity)
		} else {
			require.NotEmpty(f, d.Rivals, "site %s asks no operator", at)
		}
	}
}
