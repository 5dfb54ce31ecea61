package sim

import (
	"bytes"
	"errors"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// quickHours thins none in a script's time.
var quickHours = snapshots.Schedule{Every: 2 * time.Second, Day: 24 * time.Hour, Hourly: 100}

// scheduled leaves the desktop idle, with three or more of the schedule's snapshots at two sites. It returns them oldest first.
func (s stage) scheduled() []*knownSnapshot {
	s.keepsWriting(4 * s.schedule.Every)
	s.d.idle = true
	s.run(2 * s.schedule.Every)
	s.historyIsSafe()
	require.GreaterOrEqual(s, len(s.d.past.snapshots), 3)
	return s.d.past.snapshots
}

// runOutOfSpace has the nodes drop all that they will, and then gives them room again.
func (s stage) runOutOfSpace(nodes ...*node) {
	for range 3 {
		for _, n := range nodes {
			n.daemon.post(func() { n.daemon.agent.ReportSpace(ledger.Space{Size: 64 << 30, Free: margin / 2}) })
		}
		s.run(time.Second)
	}
	for _, snap := range s.d.past.snapshots {
		snap.forfeit = snap.forfeit || snap.Kind == snapshots.Scheduled && len(s.d.holdersOf(snap.ID)) == 0
	}
	for _, n := range nodes {
		s.hasFree(n, 32<<30)
	}
}

func TestAShortageOnEveryNodeDropsNoUndoAndNoNamedSnapshot(t *testing.T) {
	playPast(t, realDays, threeOfThree, func(s stage) {
		first := s.snapshot()
		s.keepsWriting(time.Second)
		undo := s.rollsBack(first)
		s.keepsWriting(time.Second)
		s.historyIsSafe()
		s.runOutOfSpace(s.nodes...)
		for _, n := range s.nodes { // which would fetch them again once it had room, if one had not dropped them
			require.Zero(s, s.state(n.site).Nodes[n.name].Shortage.Dropped, n)
		}
		require.Len(s, s.d.holdersOf(first.ID), 6)
		require.Len(s, s.d.holdersOf(undo.ID), 6)
	})
}

func TestAShortageSparesTheLatestSnapshotOfALostDesktop(t *testing.T) {
	playPast(t, quickHours, threeOfThree, func(s stage) {
		taken := s.scheduled()
		s.loses("a")
		s.runOutOfSpace(s.site("b")...)
		require.Empty(s, s.d.holdersOf(taken[0].ID))
		require.Len(s, s.d.holdersOf(taken[len(taken)-1].ID), 3)
		s.outlives("a")
	})
}

// A snapshot waits for no witness before it leaves, so nothing may tell the site of the restore.
func TestASnapshotThatARestoreHasUndoneOutlastsTheScheduleAndAShortage(t *testing.T) {
	for name, backUp := range map[string]func(stage) func(){"files": stage.backsUp, "disks that show no sign": stage.backsUpUnseen} {
		t.Run(name, func(t *testing.T) {
			playPast(t, quickDays, []int{3, 3, 3, 3}, func(s stage) {
				s.snapshot()
				s.historyIsSafe()
				s.doubtful = true
				restore := backUp(s)
				taken := s.scheduled()
				latest := taken[len(taken)-1]
				s.d.idle = false
				restore()
				require.True(s, latest.Stray(s.d.record.Lineage))
				s.keepsWriting(4 * quickDays.Day)
				s.runOutOfSpace(s.nodes...)
				s.rollsBack(latest)
			})
		})
	}
}

func TestNeitherTwinLosesItsSnapshotsAndTheHeldOneIsNotRolledBack(t *testing.T) {
	playOn(t, config{sites: threeOfThree, failoverAfter: shortFailover, schedule: quickDays}, *plays, func(s stage) {
		s.stopsForRestores()
		before, older := s.backups(), s.d.disk.clone()
		s.movesStopped("b")
		s.works("b")
		s.run(2 * quickDays.Every)
		latest, after := s.node("b/1").snapshots(s.d)[0], s.backups()
		s.d.disk, s.d.epoch = older, 0
		s.putsBack(before, "a", "b", "c")
		s.settlesAt("a")
		s.works("a")
		s.putsBack(after, "b")
		s.disputed("b", "a")

		held := s.node(s.record("b/1").Host.Node).daemon
		var refusal error
		held.post(func() { refusal = held.agent.Snapshots().ErrIfNoRollback(s.d.name, new(snapshots.Catalog), false) })
		s.run(time.Second)
		require.ErrorIs(s, refusal, ledger.ErrUnchosen)

		s.chooses("a", "b")
		s.command("a", ledger.SetPower{Name: s.d.name, On: true})
		s.runsOn("a", soon)
		s.keepsWriting(4 * quickDays.Day)
		require.True(s, latest.Stray(s.d.record.Lineage))
		require.GreaterOrEqual(s, len(s.d.holdersOf(latest.ID)), 3)

		s.d.remove()
		s.until("every copy is erased", restWithin, func() bool { return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.holds(s.d) }) })
	})
}

func TestAScrubReplacesJustTheCopiesThatHaveRotted(t *testing.T) {
	cfg := config{sites: threeOfThree, failoverAfter: shortFailover, keepStandbys: true, schedule: realDays, scrubEvery: time.Minute}
	for name, shared := range map[string]bool{"the replica has replaced the block": false, "it shares it": true} {
		t.Run(name, func(t *testing.T) {
			playOn(t, cfg, *plays, func(s stage) {
				s.net.listen(s.noteMoment)
				s.watchSnapshots(map[copyOf]bool{})
				s.keepsWriting(time.Second)
				s.d.idle = shared
				s.run(time.Second)
				first := s.snapshot()
				i := slices.IndexFunc(first.content, func(b store.Block) bool { return len(b.Data) > 0 })
				s.until("the block is replaced", restWithin, func() bool { return shared || s.d.disk[i][0].content.Hash != first.content[i].Hash })
				s.d.idle = true
				s.run(time.Second)
				later := s.snapshot()
				s.historyIsSafe()

				n, fetched := s.node("a/2"), map[snapshots.ID]bool{}
				s.net.listen(func(p packet) bool {
					if o, ok := p.msg.(snapshots.Order); ok && p.to == n {
						for _, w := range o.Fetch {
							fetched[w.Snapshot.ID] = true
						}
					}
					return false
				})
				dir := path.Join(dataDir, snapshots.DirName, copies.Folder(s.d.name, s.d.id))
				files, err := n.fs.List(dir)
				s.must(err)
				for _, file := range files { // the block is in a pack if the replica had replaced it before the fetch
					content, err := vfs.ReadFile(n.fs, path.Join(dir, file))
					if at := bytes.Index(content, first.content[i].Data); at >= 0 {
						s.must(errors.Join(err, n.fs.Flip(path.Join(dir, file), int64(at+4))))
					}
				}
				s.run(cfg.scrubEvery + 2*soon)
				require.True(s, fetched[first.ID])
				require.Equal(s, shared, fetched[later.ID])
				read := errors.New("it has not been read")
				s.d.readSnapshot(n, first.Snapshot, func(err error) { read = err })
				s.run(time.Second)
				require.NoError(s, read)
			})
		})
	}
}

func TestSnapshotsThatARestoredSiteHasNeverHeardOfAreCopiedAgainAndErased(t *testing.T) {
	playPast(t, realDays, []int{3, 3, 3, 3}, func(s stage) {
		s.doubtful = true
		restore := s.backsUp()
		s.snapshot()
		s.historyIsSafe()
		restore()
	})
}
