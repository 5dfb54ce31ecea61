package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/logbook"
)

var withListeners = config{sites: []int{3, 3}, failoverAfter: time.Minute}

// losesTwoDisksAndTheWAN is losesTwoDisks for a site that comes back cut off.
func (s stage) losesTwoDisksAndTheWAN(lag time.Duration, restore func(*node, *memfs.FS)) (heal func()) {
	s.losesTwoDisks(lag, restore)
	heal = s.silence("b")
	s.staysStopped(3 * soon)
	return heal
}

func TestTwoSnapshotsWaitForAnOperatorThoughTheirListenersAnswerLate(t *testing.T) {
	for _, lag := range []time.Duration{0, 5 * time.Second, 30 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			playOn(t, withListeners, *plays, func(s stage) {
				s.losesTwoDisksAndTheWAN(lag, fromSnapshot)()
				s.staysStopped(6 * soon)
				s.acceptsLoss("a")
				s.failsOver("a")
			})
		})
	}
}

func TestSoundDisksThatWaitForListenersBootWithNoAlarm(t *testing.T) {
	for name, release := range map[string]func(s stage, heal func()){
		"the WAN returns":    func(_ stage, heal func()) { heal() },
		"an operator's word": func(s stage, _ func()) { s.saysNotRestored("a") },
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, withListeners, *plays, func(s stage) {
				heal := s.losesTwoDisksAndTheWAN(5*time.Second, func(*node, *memfs.FS) {})
				defer heal()
				release(s, heal)
				s.runsOn("a", restWithin)
				require.Zero(s, s.d.record.Doubted)
			})
		})
	}
}

func TestAListenerThatAnswersAfterTheFailoverStillShowsTwoSnapshots(t *testing.T) {
	for _, lag := range []time.Duration{0, 5 * time.Second} {
		t.Run(lag.String(), func(t *testing.T) {
			playOn(t, config{sites: []int{4}, failoverAfter: time.Minute}, *plays, func(s stage) {
				answers := lose[logbook.Recalled](s)
				s.losesTwoDisks(lag, func(n *node, old *memfs.FS) {
					if n.name != "a/4" {
						fromSnapshot(n, old)
					}
				})
				s.staysStopped(3 * soon)
				require.Equal(s, []cluster.Node{"a/4"}, s.record("a/1").AwaitedListeners())
				answers.stop()
				s.staysStopped(3 * soon)
				s.acceptsLoss("a")
			})
		})
	}
}

func TestALateListenerOutweighsOneThatStoppedWithTheThirdReplica(t *testing.T) {
	for name, c := range map[string]struct {
		sites []int
		late  []cluster.Node
	}{
		"of the same site":               {[]int{5}, []cluster.Node{"a/5"}},
		"though another site answers":    {[]int{5, 3}, []cluster.Node{"a/5"}},
		"of another site":                {[]int{4, 3}, []cluster.Node{"b/1", "b/2", "b/3"}},
		"of more than can be spared too": {[]int{4, 3, 3, 3}, []cluster.Node{"b/1", "b/2", "b/3", "c/1", "c/2", "c/3", "d/1", "d/2"}},
	} {
		t.Run(name, func(t *testing.T) {
			playOn(t, config{sites: c.sites, failoverAfter: time.Minute}, *plays, func(s stage) {
				answers := lose[logbook.Recalled](s, func(p packet) bool { return slices.Contains(c.late, p.from.Node) })
				s.after(soon, func() { s.node("a/4").crash() })
				s.losesTwoDisks(0, func(n *node, old *memfs.FS) {
					if n.name < "a/3" {
						fromSnapshot(n, old)
					}
				})
				s.run(3 * soon)
				answers.stop()
				s.run(soon)
				s.acceptsLoss("a")
			})
		})
	}
}

func TestAPowerCutWaitsForEveryNodeOfTheSiteOrForAnOperator(t *testing.T) {
	playOn(t, config{sites: []int{5, 3}, failoverAfter: time.Minute}, *plays, func(s stage) {
		s.stormy = true
		s.keepsWriting(soon)
		s.node("a/5").crash()
		s.cycles(s.site("a")[:4]...)
		s.staysStopped(4 * soon)
		require.Equal(s, []cluster.Node{"a/5"}, s.record("a/1").AwaitedListeners())
		s.acceptsLoss("a")
		s.d.atRisk = false
		s.failsOver("a")
	})
}

// The machines stay up, so each new daemon goes on in the same incarnation.
func TestTwoSnapshotsThatHaveLostTheirMarksWaitForAnOperator(t *testing.T) {
	playOn(t, withListeners, *plays, func(s stage) {
		s.stormy = true
		s.keepsWriting(soon)
		s.node("a/3").crash()
		s.run(5 * time.Second)
		old := s.snapshots()
		s.keepsWriting(2 * soon)
		s.d.last.crash()
		for _, n := range s.site("a")[:2] {
			n.crashDaemon()
			n.fs = old[n]
			s.must(n.ram.RemoveAll("marks"))
		}
		s.heal()
		s.staysStopped(6 * soon)
		s.acceptsLoss("a")
		s.failsOver("a")
	})
}

// restoresTwoAfterAFailover leaves the desktop waiting for an operator, and returns the real disks.
func (s stage) restoresTwoAfterAFailover() map[*node]*memfs.FS {
	s.stormy = true
	s.keepsWriting(soon)
	old, newer := s.backups(), map[*node]*memfs.FS{}
	s.node("a/1").crash()
	s.failsOver("a")
	s.keepsWriting(soon)
	s.powerCut("a", func(n *node) {
		if n.name != "a/1" {
			newer[n], n.fs = n.fs, old[n]
		}
	})
	s.heal()
	s.staysStopped(6 * soon)
	return newer
}

func TestANewerDiskThatIsPutBackBesideARestoredOneKeepsItsWrites(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		n := s.node("a/3")
		n.crashOnto(s.restoresTwoAfterAFailover()[n])
		s.heal()
		s.failsOver("a") // the world fails a boot that lacks any write
	})
}

func TestTwoNewerDisksArePutBackWhileTheThirdNodeStaysOn(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: shortFailover}, *plays, func(s stage) {
		newer := s.restoresTwoAfterAFailover()
		for _, n := range s.site("a")[1:] {
			n.crashOnto(newer[n])
		}
		s.heal()
		s.failsOver("a")
	})
}
