package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	plans "github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

// losesTwoDisks has a/3 miss all writes from some time before a backup, or after it if that is negative, and then restores the other two nodes in a power cut.
func (s stage) losesTwoDisks(lag time.Duration, restore func(n *node, old *memfs.FS)) {
	s.stormy = true
	s.keepsWriting(soon)
	s.after(max(-lag, 0), func() { s.node("a/3").crash() })
	s.run(max(lag, time.Millisecond))
	old := map[*node]*memfs.FS{}
	for _, n := range s.site("a") {
		old[n] = n.fs.Snapshot()
		old[n].Crash(s.rand)
	}
	s.keepsWriting(2 * soon)
	s.powerCut("a", func(n *node) {
		if n.name != "a/3" {
			restore(n, old[n])
		}
	})
	s.heal()
}

func fromSnapshot(n *node, old *memfs.FS) { n.fs = old }
func fromCopy(n *node, old *memfs.FS)     { n.w.copyBack(n.fs, old, dataDir) }

// fromAnnounced is fromSnapshot and 'node restore --in-place'.
func fromAnnounced(n *node, old *memfs.FS) {
	n.fs = old
	n.w.must(copies.MarkRestored(n.fs, dataDir))
}

// acceptsLoss does as an operator who runs 'site recover', whose plan must name the desktop's writes.
func (s stage) acceptsLoss(at cluster.Site) {
	agent := s.leader(at).daemon.agent
	repairs := plans.PlanRepairs(agent.State(), agent.Look(), agent.Unsettled)
	require.True(s, repairs.Risks.Has(plans.RiskWrites, s.d.id), repairs.Consequences)
	s.d.atRisk = true
	steps, _ := repairs.Steps(repairs.Risks)
	for _, step := range steps {
		s.command(at, step.Command)
	}
}

func TestADesktopWithTwoRestoredDisksWaitsForAnOperator(t *testing.T) {
	only, two := []int{3}, []int{3, 3}
	desktopsFromCopy := func(n *node, old *memfs.FS) { n.w.copyBack(n.fs, old, desktopsDir) }
	for name, c := range map[string]struct {
		sites   []int
		lag     time.Duration
		restore func(*node, *memfs.FS)
	}{
		"data folders":                            {only, 0, fromCopy},
		"data folders beside another site":        {two, 0, fromCopy},
		"only the desktops":                       {only, 0, desktopsFromCopy},
		"only the desktops beside another site":   {two, 0, desktopsFromCopy},
		"no desktops":                             {only, 0, func(n *node, _ *memfs.FS) { n.w.must(n.fs.RemoveAll(desktopsDir)) }},
		"snapshots from before the third stopped": {only, -soon, fromSnapshot},
		"announced snapshots":                     {only, 0, fromAnnounced},
		"snapshots from when it stopped":          {two, 0, fromSnapshot},
		"snapshots from long after":               {two, 30 * time.Second, fromSnapshot},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: c.sites, failoverAfter: time.Minute}, *plays, func(s stage) {
				s.losesTwoDisks(c.lag, c.restore)
				s.staysStopped(3 * soon)
				for _, n := range s.site("a") {
					n.crashDaemon().heal()
				}
				s.staysStopped(2 * soon)
				s.powerCut("a", func(*node) {})
				s.staysStopped(3 * soon)
				s.acceptsLoss("a")
				s.failsOver("a")
				require.NotZero(s, s.d.record.Doubted)
			})
		})
	}
}

func TestAnOnlySiteRaisesAnAlarmForSnapshotsFromLongAfterTheThirdDiskStopped(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		s.losesTwoDisks(30*time.Second, fromSnapshot)
		s.d.atRisk = true
		s.failsOver("a")
		require.NotZero(s, s.d.record.Doubted)
	})
}

// This is why the guarantees assume that such restores are announced.
func TestTwoUnannouncedSnapshotsThatNoNodeHasOutlivedPassForAPowerCut(t *testing.T) {
	err := staged(config{sites: []int{3}, failoverAfter: time.Minute}, func(s stage) {
		s.losesTwoDisks(0, fromSnapshot)
		s.run(3 * soon)
	})(0, nil)
	require.ErrorContains(t, err, "C3")
	openbug.Shows(t, "two-old-disks-boot-unnoticed", func(t openbug.T) { require.NoError(t, err) })
}

func TestSoundDisksThatStopFarApartNeedNoOperatorAndRaiseNoAlarm(t *testing.T) {
	playOn(t, config{sites: []int{3, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		s.losesTwoDisks(30*time.Second, func(*node, *memfs.FS) {})
		s.failsOver("a")
		require.Zero(s, s.d.record.Doubted)
	})
}

func TestOneRestoredDiskAndOneThatLagsBelowTheFloorNeedNoOperator(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		old := s.backups()
		s.node("a/1").crash()
		s.failsOver("a")
		s.keepsWriting(soon)
		s.node("a/2").crashOnto(old[s.node("a/2")])
		s.node("a/3").crash()
	})
}

func TestTwoReplicasThatOnlyLackTheirMarksNeedNoOperator(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		repairs := lose[replica.Probe](s)
		for _, n := range s.site("a")[1:] {
			down := n.crashDaemon()
			n.ram = n.ram.Clone()
			down.heal()
		}
		s.until("both are unlisted", soon, func() bool { return s.d.record.Unlistings == 2 })
		s.node("a/1").crash().heal()
		repairs.stop()
		s.failsOver("a")
	})
}

func TestTwoSoundMachinesOfAnOnlySiteRestartWithNoAlarm(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		s.stormy = true
		s.node("a/1").crash()
		s.node("a/2").crash()
		s.run(time.Minute)
		s.rest()
		require.Zero(s, s.d.record.Doubted)
	})
}

// The desktop runs at b, whose verdict never leaves, and the two disks that have OPEN are put back.
func TestASourceStaysPausedWhenTwoDisksHaveLostItsCutover(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		verdicts := lose[handoff.Verdict](s)
		s.atStep(handoff.Ready{}, "b/1")
		old := s.backups()
		s.node("b/3").crash()
		s.runsOn("b", soon)
		s.keepsWriting(time.Second)
		s.powerCut("b", func(n *node) {
			if n.name != "b/3" {
				fromCopy(n, old[n])
			}
		})
		s.heal()
		verdicts.stop()
		s.staysStopped(4 * soon)
		s.node("a/1").crash() // so that no old epoch runs again
		s.acceptsLoss("b")
		s.failsOver("a")
	})
}

func TestAPowerCutThatOneNodeOutlastsRaisesNoAlarm(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		s.run(soon)
		s.node("a/1").crash()
		s.node("a/2").crash()
		s.run(time.Minute)
		s.powerCut("a", func(*node) {})
		s.rest()
		require.Zero(s, s.d.record.Doubted)
	})
}

func TestAnOperatorsWordFreesNoDesktopOfASiteThatIsBackOnCopies(t *testing.T) {
	play(t, func(s stage) {
		s.command("a", ledger.SetPower{Name: s.d.name}) // so that the restore loses no write
		s.rest()
		s.powerCut("a", func(n *node) { n.w.copyBack(n.fs, n.fs.Snapshot(), dataDir) })
		s.cut("c", "", bothWays)
		s.run(2 * soon)
		agent := s.node("a/1").daemon.agent
		var refusal error
		agent.Propose(ledger.Vouch{Round: agent.State().Directory.Review.Round}, func(err error) { refusal = err })
		s.run(soon)
		require.ErrorIs(s, refusal, ledger.ErrOvertaken)
		require.True(s, s.record("a/1").Held)
	})
}
