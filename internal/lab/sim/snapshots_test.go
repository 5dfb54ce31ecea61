package sim

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var (
	threeOfThree = []int{3, 3, 3}
	realDays     = snapshots.Schedule{Every: time.Hour, Day: 24 * time.Hour, Hourly: 24, Daily: 7, Weekly: 4}
)

func TestSnapshotsInAStormReadBackAndNoneGoesBeforeItsTime(t *testing.T) {
	playPast(t, quickDays, []int{4, 3, 3}, func(s stage) {
		s.snapshot()
		fair, over := s.net.weather, false
		var operate func()
		operate = func() {
			if over {
				return
			}
			s.after(s.between(0, 500*time.Millisecond), operate)
			d := s.named(pick(s.world, "ann", "ann", "bob"))
			if d == nil {
				return
			}
			switch due, n := d.due(), s.rand.IntN(12); {
			case n < 3 || len(due) == 0:
				d.askForSnapshot(func(error) {})
			case n < 6:
				d.rollBack(pick(s.world, due...))
			case n == 6:
				d.deleteSnapshot(pick(s.world, due...))
			case n == 7:
				d.grow()
			case n == 8:
				d.evict(s.anySite())
			default:
				d.copyOffSite()
			}
		}
		s.stormy = true
		operate()
		s.storm()
		s.net.weather, over = fair, true
		s.run(time.Second)
		s.rollbacksEnd()
		for _, d := range s.desktops {
			if d.exists() {
				d.restore()
			}
		}
		s.historyIsSafe()
	})
}

func TestARollbackCanBeUndone(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.keepsWriting(time.Second)
		undo := s.rollsBack(first)
		require.NotEqual(s, first.Root, undo.Root)
		s.keepsWriting(time.Second)
		s.rollsBack(undo)
		s.keepsWriting(time.Second)
	})
}

func TestAnotherHostFinishesARollback(t *testing.T) {
	for _, at := range []ledger.RollbackStage{ledger.Saving, ledger.Rewriting} {
		playPast(t, realDays, threeOfThree, func(s stage) {
			first := s.snapshot()
			s.keepsWriting(time.Second)
			s.stormy = true
			s.d.rollBack(first)
			s.until("the rollback is under way", soon, func() bool { return s.d.record.Rollback.Stage == at })
			s.run(s.between(0, 5*time.Millisecond))
			s.node("a/1").crashOnto(memfs.New())
			s.d.move("b")
			s.run(shortFailover + failoverWithin)
			s.rest()
			require.NotZero(s, s.d.past.rolledBack)
			s.runsOn("b", 0)
			s.rollsBack(s.d.past.snapshot(snapshots.ID(s.d.past.rolledBack)))
		})
	}
}

func TestARollbackThatCouldNotBeUndoneIsAbandoned(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.keepsWriting(time.Second)
		defer s.net.listen(func(p packet) bool { _, order := p.msg.(snapshots.Order); return order })()
		s.d.rollBack(first)
		s.rollbacksEnd()
		require.Equal(s, ledger.Abandoned, s.d.record.Rollback.Stage)
		s.runsOn("a", soon)
	})
}

func TestASnapshotHasTheWritesThatOnlyThePeersHadSynced(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		slow := s.node("a/1").slowDisk(time.Minute)
		s.keepsWriting(time.Second)
		s.after(300*time.Millisecond, slow.heal)
		s.snapshot()
	})
}

// countParts counts the parts of snapshots that cross a link.
func (s stage) countParts() *int {
	parts := new(int)
	s.net.listen(func(p packet) bool {
		if _, ok := p.msg.(snapshots.Part); ok && p.from.Node.Site() != p.to.site {
			*parts++
		}
		return false
	})
	return parts
}

func TestHistoryStaysWhereItIsUntilARollbackNeedsIt(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.keepsWriting(time.Second)
		second := s.snapshot()
		s.historyIsSafe()
		parts := s.countParts()
		s.tour("b", "a", "b", "c")
		s.keepsWriting(soon)
		require.Zero(s, *parts)
		s.rollsBack(first)
		require.Equal(s, []cluster.Site{"a", "b"}, snapshots.SitesOf(s.d.holdersOf(second.ID)))
	})
}

func TestASnapshotThatIsTakenWithACheckpointCrossesALinkThatIsNeverIdle(t *testing.T) {
	slowDays := snapshots.Schedule{Every: 10 * time.Second, Day: time.Hour, Hourly: 24}
	playPast(t, slowDays, threeOfThree, func(s stage) {
		s.snapshot()
		s.historyIsSafe()
		defer s.net.listen(func(p packet) bool {
			q, ok := p.msg.(snapshots.AskPart)
			return ok && q.Haste == snapshots.Spare && p.from.Node.Site() != p.to.site
		})()
		held := len(s.node("b/2").snapshots(s.d))
		for range 8 {
			s.keepsWriting(slowDays.Every / 2)
			s.d.copyOffSite()
		}
		s.run(soon)
		require.GreaterOrEqual(s, len(s.node("b/2").snapshots(s.d)), held+3)
	})
}

func TestHistoryOutlivesItsStandbysAndThenLeavesTheirSites(t *testing.T) {
	playPast(t, realDays, []int{3, 3, 3, 3}, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		s.tour("c", "d")
		s.d.evict("a")
		s.d.evict("b")
		s.until("it has moved", restWithin, func() bool {
			return slices.Equal(snapshots.SitesOf(s.d.holdersOf(first.ID)), []cluster.Site{"c", "d"}) && len(s.copies("a"))+len(s.copies("b")) == 0
		})
	})
}

func TestHistorySurvivesTheLossOfEitherSite(t *testing.T) {
	for _, lost := range []cluster.Site{"a", "b"} {
		playPast(t, quickDays, threeOfThree, func(s stage) {
			first := s.snapshot()
			s.keepsWriting(5 * time.Second)
			s.historyIsSafe()
			s.stormy = true
			var judge func()
			judge = func() {
				if s.loss.site == "" {
					s.after(time.Millisecond, judge)
					return
				}
				for _, snap := range s.d.past.snapshots {
					snap.forfeit = snap != first && len(s.d.holdersOf(snap.ID)) == 0
				}
			}
			judge()
			s.loseSite(lost)
			s.writeOffNodes(slices.DeleteFunc(s.site(lost), func(n *node) bool { return !n.on })...) // or an order could go to its copy, which stands still
			s.rest()
			s.rollsBack(first)
		})
	}
}

func TestHistoryAtASiteWithNoStandbyIsFoundAfterARecovery(t *testing.T) {
	playPast(t, realDays, []int{3, 3, 3, 3}, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		s.tour("c", "d")
		s.rest()
		cancel := s.net.listen(func(p packet) bool { _, part := p.msg.(snapshots.Part); return part }) // as on full links
		s.d.evict("a")
		s.d.evict("b")
		s.run(soon)
		s.outlives("d")
		cancel()
		s.rollsBack(first)
	})
}

// loses ends a site, and tells the others.
func (s stage) loses(lost cluster.Site) {
	s.stormy, s.doubtful, s.loss.site = true, true, lost
	s.writeOffNodes(s.site(lost)...)
	for _, site := range s.roster.Sites() {
		if site != lost {
			s.command(site, ledger.LoseSite{Site: lost})
		}
	}
	s.run(70 * time.Second) // the lease of the lost site
}

// outlives ends the desktop's site, and recovers it from the checkpoints that there are now.
func (s stage) outlives(lost cluster.Site) {
	s.loses(lost)
	s.await(restWithin, func() error {
		if s.d.recover(); s.d.record.Site == lost {
			return errors.New("it is still lost")
		}
		return nil
	})
}

func TestOnlyASnapshotWhoseWritesARecoveryHasLostIsAStray(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.powerCut("a", func(*node) {})
		s.rest()
		undo := s.rollsBack(first)
		s.historyIsSafe()
		s.run(time.Second) // for the last checkpoint
		s.keepsWriting(time.Second)
		later := s.snapshot()
		s.until("it is at b", soon, func() bool { return len(s.d.holdersOf(later.ID)) == 6 })
		s.outlives("a")
		for _, snap := range []*knownSnapshot{first, undo, later} {
			require.Equal(s, snap == later, snap.Stray(s.d.record.Lineage), snap.Name)
		}
		s.rollsBack(later)
	})
}

func TestASnapshotThatItsDesktopLeavesBehindStillGetsASecondSite(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.run(soon)
		s.tour("b")
		s.until("it is at b", restWithin, func() bool { return len(s.d.holdersOf(first.ID)) == 6 })
	})
}

func TestADeletedSnapshotDoesNotComeBackWithASiteThatWasAway(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.historyIsSafe()
		away := s.cut("b", "", bothWays)
		s.d.deleteSnapshot(first)
		s.run(soon)
		require.Equal(s, s.roster.Nodes("b"), s.d.holdersOf(first.ID))
		away.heal()
		s.until("it has gone", restWithin, func() bool { return len(s.d.holdersOf(first.ID)) == 0 })
	})
}

func TestARollbackReplacesASnapshotThatHasRotted(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.keepsWriting(time.Second)
		first := s.snapshot()
		i := slices.IndexFunc(first.content, func(b store.Block) bool { return len(b.Data) > 0 })
		s.until("the block is replaced", restWithin, func() bool { return s.d.disk[i][0].content.Hash != first.content[i].Hash })
		fs, dir := s.node("a/1").fs, path.Join(dataDir, "snapshots", copies.Folder(s.d.name, s.d.id))
		segment, err := vfs.ReadFile(fs, dir+"/1")
		require.NoError(s, errors.Join(err, fs.Flip(dir+"/1", int64(bytes.Index(segment, first.content[i].Data)+4))))
		s.rollsBack(first)
	})
}

func TestAnUnchangedDesktopGetsNoSnapshotsAndLosesNone(t *testing.T) {
	playPast(t, quickDays, threeOfThree, func(s stage) {
		s.keepsWriting(2 * quickDays.Day)
		s.d.idle = true
		s.run(2 * quickDays.Every)
		s.historyIsSafe()
		s.run(soon)
		held, index, asks := s.node("a/1").snapshots(s.d), s.d.index, 0
		require.Greater(s, len(s.d.past.snapshots), len(held), "some have been thinned")
		require.Len(s, held, len(s.d.due()))
		s.net.listen(func(p packet) bool {
			if _, ok := p.msg.(snapshots.Ask); ok && p.to.name == "b/1" {
				asks++
			}
			return false
		})
		for _, n := range s.site("a") {
			n.skew = 1000 * quickDays.Day
		}
		s.run(12 * quickDays.Every)
		require.Equal(s, held, s.node("a/1").snapshots(s.d))
		require.Equal(s, index, s.d.index)
		require.LessOrEqual(s, asks, 3)
	})
}

func TestANodeThatIsShortOfSpaceThinsOnlyItsOwnCopies(t *testing.T) {
	playPast(t, quickHours, threeOfThree, func(s stage) {
		taken, n := s.scheduled(), s.node("b/2")
		s.hasFree(n, margin)
		require.Zero(s, s.node("b/1").daemon.agent.State().Nodes[n.name].Shortage)
		s.hasFree(n, margin-1)
		s.run(soon)
		require.True(s, s.node("b/1").daemon.agent.State().Nodes[n.name].Shortage.Cramped)
		require.Equal(s, 1, s.node("b/1").daemon.agent.State().Nodes[n.name].Shortage.Dropped)
		require.Len(s, s.d.holdersOf(taken[1].ID), 5)
		require.Len(s, n.snapshots(s.d), len(taken)-1)
		s.hasFree(n, 32<<30)
	})
}

func TestSnapshotsThatNeverLeftALostSiteHaveDisplacedNoneElsewhere(t *testing.T) {
	threeHours := snapshots.Schedule{Every: 2 * time.Second, Day: 24 * time.Hour, Hourly: 3}
	playPast(t, threeHours, threeOfThree, func(s stage) {
		s.keepsWriting(5 * threeHours.Every)
		s.historyIsSafe()
		cancel := s.net.listen(func(p packet) bool { // as on a full link
			_, asks := p.msg.(snapshots.AskPart)
			return asks && p.from.Node.Site() != p.to.site
		})
		s.keepsWriting(5 * threeHours.Every)
		kept := s.node("b/2").snapshots(s.d)
		require.Len(s, kept, threeHours.Hourly)
		require.LessOrEqual(s, len(s.node("a/2").snapshots(s.d)), threeHours.Hourly+1, "its own site thins as ever")
		s.outlives("a")
		cancel()
		for _, snap := range s.d.past.snapshots {
			snap.forfeit = len(s.d.holdersOf(snap.ID)) == 0
		}
		s.rollsBack(s.d.past.snapshot(kept[0].ID))
	})
}

// margin is that of a disk of 64 GiB.
const margin = 1<<30 + 2*64<<30/256

// hasFree tells a node how much of such a disk is free.
func (s stage) hasFree(n *node, free int64) {
	n.daemon.post(func() { n.daemon.agent.ReportSpace(ledger.Space{Size: 64 << 30, Free: free}) })
	s.run(time.Second)
}

func TestANodeThatHasThinnedToItsMarginGoesOnWithNewSnapshots(t *testing.T) {
	playPast(t, quickHours, threeOfThree, func(s stage) {
		first, n := s.scheduled()[1], s.node("b/2")
		s.hasFree(n, margin-1)
		s.hasFree(n, margin+1<<20)
		next := s.snapshot()
		s.run(soon)
		require.Contains(s, s.d.holdersOf(next.ID), n.name)
		require.NotContains(s, s.d.holdersOf(first.ID), n.name, "it would only be dropped again")
		s.hasFree(n, 32<<30)
	})
}

func TestTheScheduleGoesOnAboveTheMargin(t *testing.T) {
	playPast(t, quickDays, threeOfThree, func(s stage) {
		s.hasFree(s.node("a/1"), margin+1<<20)
		before := len(s.d.past.snapshots)
		s.keepsWriting(4 * quickDays.Every)
		require.GreaterOrEqual(s, len(s.d.past.snapshots), before+3)
		s.snapshot()
		s.hasFree(s.node("a/1"), 32<<30)
	})
}

func TestASnapshotThatWouldEatIntoTheMarginIsNotFetched(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.snapshot()
		s.historyIsSafe()
		for _, n := range s.site("b") {
			s.hasFree(n, margin)
		}
		s.keepsWriting(time.Second)
		next := s.snapshot()
		s.run(soon)
		require.Equal(s, s.roster.Nodes("a"), s.d.holdersOf(next.ID))
		s.hasFree(s.node("b/3"), 32<<30)
		s.until("the node that has room has it", restWithin, func() bool { return slices.Contains(s.d.holdersOf(next.ID), "b/3") })
		for _, n := range s.site("b") {
			s.hasFree(n, 32<<30)
		}
	})
}

func TestASiteOfTheReleaseBeforeIsNotMissedInAListOfSnapshots(t *testing.T) {
	playOn(t, inVersion5, *plays, func(s stage) {
		s.tour("b", "c", "a")
		s.upgradesTo(ledger.Version6, s.site("a")...)
		s.upgradesTo(ledger.Version6, s.site("c")...)
		s.net.listen(func(p packet) bool { _, asks := p.msg.(snapshots.Ask); return asks && p.to.site != "a" })
		var found *snapshots.Catalog
		s.d.atHost(func(shelf *snapshots.Shelf) {
			shelf.List(s.d.name, func(c *snapshots.Catalog, _ error) { found = c })
		})
		s.until("they are listed", 2*soon, func() bool { return found != nil })
		require.Equal(s, []cluster.Site{"c"}, found.Silent)
		s.d.remove()
	})
}

func TestALostDesktopThatHasOnlySnapshotsCanBeDiscarded(t *testing.T) {
	playPast(t, realDays, []int{3, 3, 3, 3}, func(s stage) {
		s.snapshot()
		s.historyIsSafe()
		s.tour("c")
		s.rest()
		s.net.listen(func(p packet) bool { _, part := p.msg.(snapshots.Part); return part }) // as on full links
		s.d.evict("a")
		s.d.evict("b")
		s.run(soon)
		s.loses("c")
		latest, standbys := s.d.sighted()
		require.Empty(s, standbys)

		var keepers []cluster.Site
		asker := s.node("d/1").daemon
		asker.post(func() { asker.agent.Snapshots().Keepers(s.d.key(), func(sites, _ []cluster.Site) { keepers = sites }) })
		s.run(soon)
		require.Equal(s, []cluster.Site{"a", "b"}, keepers)
		s.d.givenUp = true
		s.command("b", ledger.Recover{Sighting: latest, Recovery: ledger.Recovery{Discard: true, Standbys: keepers}})
		s.until("they have gone", restWithin, func() bool { return !slices.ContainsFunc(s.present(), func(n *node) bool { return n.holds(s.d) }) })
		s.d.deleted = true
	})
}

func TestARollbackKeepsTheLinkBusyWhileItWaitsForAPart(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		s.keepsWriting(soon)
		first := s.snapshot()
		s.historyIsSafe()
		s.tour("c")
		s.keepsWriting(soon)
		asked, most := map[snapshots.Ticket]bool{}, 0
		s.net.listen(func(p packet) bool {
			if q, ok := p.msg.(snapshots.AskPart); ok && q.Snapshot == first.ID && p.to.site != "c" {
				asked[q.Ticket] = true
			} else if part, ok := p.msg.(snapshots.Part); ok {
				delete(asked, part.Ticket)
			}
			most = max(most, len(asked))
			return false
		})
		s.rollsBack(first)
		require.Greater(s, most, 1)
	})
}

func TestASiteWhoseLeaseHasRunOutNeitherTakesASnapshotNorRollsBack(t *testing.T) {
	cfg := leasing(3)
	cfg.schedule = realDays
	playOn(t, cfg, *plays, func(s stage) {
		s.net.listen(s.noteMoment)
		s.watchSnapshots(map[copyOf]bool{})
		first := s.snapshot()
		s.keepsWriting(time.Second)
		s.renews()
		s.stormy = true
		s.cut("a", "", bothWays)
		s.run(2 * shortSiteLease)
		var refusal error
		s.d.askForSnapshot(func(err error) { refusal = err })
		s.run(2 * soon)
		require.ErrorIs(s, refusal, snapshots.ErrUnsteady)
		s.command("a", ledger.RollBack{Name: s.d.name, To: uint64(first.ID)})
		s.run(2 * soon)
		require.Equal(s, ledger.Saving, s.d.record.Rollback.Stage)
		s.hasRolledBack()
		s.dropsStandbys()
	})
}
