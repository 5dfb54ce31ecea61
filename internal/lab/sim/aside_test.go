package sim

import (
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
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func (s stage) staysBereft(at cluster.Site) {
	s.staysStopped(soon)
	for _, n := range s.site(at) {
		require.False(s, n.serving(), "%s serves from an empty ledger", n)
		require.True(s, n.daemon.agent.Bereft())
	}
}

// savedOn requires that a folder which a node has set aside holds the desktop's acknowledged writes.
func (s stage) savedOn(n *node, d *desktop) error {
	require.Len(s, n.aside(d), 1)
	dir := path.Join(dataDir, "aside", n.aside(d)[0])
	label, err := copies.ReadLabel(n.fs, dir)
	require.NoError(s, err)
	saved, err := copies.OpenCopy(n.fs, dir, label.DiskBytes)
	require.NoError(s, err)
	var content []store.Block
	content, err = saved.Get(blocks)
	for i := 0; i < len(content) && err == nil; i++ {
		_, err = d.disk.find(i, content[i])
	}
	return err
}

func TestASiteThatStartsOnEmptyFoldersWaitsForItsOwn(t *testing.T) {
	play(t, func(s stage) {
		volumes := map[*node]*memfs.FS{}
		s.powerCut("a", func(n *node) { volumes[n], n.fs = n.fs, memfs.New() })
		s.staysBereft("a")
		s.powerCut("a", func(n *node) { n.fs = volumes[n] })
		s.runsOn("a", soon+failoverWithin)
	})
}

// The others join, and keep logbooks, on their empty folders as soon as the first has its volume.
func TestVolumesThatComeBackOneAtATimeNeedNoOperator(t *testing.T) {
	play(t, func(s stage) {
		s.keepsWriting(soon)
		volumes := map[*node]*memfs.FS{}
		s.powerCut("a", func(n *node) { volumes[n], n.fs = n.fs, memfs.New() })
		for _, n := range s.site("a") {
			down := n.crash()
			n.fs = volumes[n]
			down.heal()
			s.run(2 * soon)
		}
		s.runsOn("a", soon+failoverWithin)
	})
}

func TestASiteThatHasLostItsLedgersKeepsItsReplicas(t *testing.T) {
	play(t, func(s stage) {
		files := map[*node][]byte{}
		file := site.LedgerPath(dataDir)
		s.powerCut("a", func(n *node) {
			files[n], _ = vfs.ReadFile(n.fs, file)
			if n.hasServed = false; s.chance(0.5) { // as on the first start after an upgrade
				s.must(n.fs.Remove(file))
			} else {
				s.must(n.fs.Flip(file, 0))
			}
		})
		s.staysBereft("a")
		s.powerCut("a", func(n *node) { s.must(vfs.WriteFile(n.fs, file, files[n])) })
		s.runsOn("a", soon+failoverWithin)
	})
}

func TestAnotherSitesLedgerIsNotFollowed(t *testing.T) {
	play(t, func(s stage) {
		for range 3 { // so that it has had more elections
			s.powerCut("b", func(*node) {})
			s.rest()
		}
		s.powerCut("a", func(n *node) {
			if n.name == "a/1" {
				n.fs = s.node("b/1").backup()
			}
		})
		s.runsOn("a", soon+failoverWithin)
	})
}

func TestAFolderThatTheLedgerDoesNotListIsKeptUntilItsDesktopIsErased(t *testing.T) {
	play(t, func(s stage) {
		s.d.idle, s.doubtful = true, true
		s.run(soon)
		stray := s.node("b/2")
		s.powerCut("b", func(n *node) {
			if n == stray {
				s.takesFoldersOf(n, s.node("a/2"))
			}
		})
		s.command("a", ledger.Spread{Name: s.d.name, Site: "b"})
		s.rest()
		s.run(soon)
		require.NoError(s, s.savedOn(stray, s.d))
		require.Equal(s, []cluster.Node{"b/2"}, s.node("b/1").daemon.agent.State().KeepingAside(s.d.name, s.d.id))

		s.d.remove()
		s.rest()
		require.False(s, stray.holds(s.d))
	})
}

func TestADamagedCopyIsKeptUntilTheDiskIsWholeWithoutIt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		away, damaged := s.node("a/3").crash(), s.node("a/2")
		s.keepsWriting(soon)
		damaged.damageStore(s.d).heal()
		s.run(soon)
		require.Len(s, damaged.aside(s.d), 1)
		away.heal()
		s.until("the copy is dropped", 2*soon, func() bool { return len(damaged.aside(s.d)) == 0 })
	})
}

func TestADamagedLastCopyOutlastsASalvage(t *testing.T) {
	for _, name := range []cluster.Node{"a/1", "a/2", "a/3"} {
		play(t, func(s stage) {
			s.d.idle, s.doubtful = true, true
			s.run(soon)
			last := s.node(name)
			s.powerCut("a", func(n *node) {
				if name, _ := n.segment(s.d); n == last {
					s.must(n.fs.Flip(name, 13))
				} else {
					n.fs = memfs.New()
				}
			})
			s.staysStopped(2 * soon)
			require.NoError(s, s.savedOn(last, s.d))

			s.command("a", ledger.Salvage{})
			s.rest()
			s.run(soon)
			require.Len(s, last.aside(s.d), 1)
		})
	}
}

func TestARestoredSiteDoesNotRunADesktopThatHasLeft(t *testing.T) {
	play(t, func(s stage) {
		s.doubtful = true
		backups := s.backups()
		s.tour("b")
		s.run(soon)
		s.powerCut("a", func(n *node) { n.fs = backups[n] })
		s.keepsWriting(2 * soon)
		s.runsOn("b", 0)
		require.NotEmpty(s, s.node("a/1").aside(s.d))
		s.tour("a")
		s.neverRebooted()
	})
}

func TestADesktopBootsFromDisksThatAreNewerThanEveryLedger(t *testing.T) {
	play(t, func(s stage) {
		restore := s.ledgersGoBack("a")
		s.tour("a/2", "a/3", "a/1")
		s.keepsWriting(time.Second)
		restore()
		s.failsOver("a")
		s.keepsWriting(time.Second)
	})
}

func TestADiskThatArrivedAfterEveryLedgerIsNotTakenForAStandby(t *testing.T) {
	playOn(t, withStandbys, 2**plays, func(s stage) {
		s.tour("b")
		s.run(soon)
		if s.chance(0.5) { // or for one that was given up
			s.command("a", ledger.Discard{Name: s.d.name, Term: s.record("a/1").Term})
			s.run(time.Second)
		}
		restore := s.ledgersGoBack("a")
		s.tour("a")
		s.keepsWriting(time.Second)
		s.d.idle, s.doubtful = true, true
		s.run(soon)
		restore()
		s.staysStopped(soon)
		require.NoError(s, s.savedOn(s.node("a/1"), s.d))
		require.Equal(s, ledger.Nowhere, s.record("b/1").Site)

		s.d.deleted = true
		s.command("b", ledger.Recover{Sighting: s.record("b/1").Sighting(), Recovery: ledger.Recovery{Discard: true, Standbys: []cluster.Site{"a"}}})
		s.until("the erasure reaches the copy", 2*soon, func() bool { return !s.node("a/1").holds(s.d) })
		s.run(soon)
	})
}

func TestAnOldFolderLosesWhatHasBeenErasedSince(t *testing.T) {
	playOn(t, withStandbys, *plays, func(s stage) {
		s.tour("b")
		s.run(soon)
		backups := s.backups()
		away := s.cut("a", "", bothWays) // so that it may hear of the name's next desktop first
		s.stormy = true
		s.d.remove()
		s.run(soon)
		s.create(s.d.name, "b")
		s.run(soon)
		away.heal()
		s.rest()
		s.stormy = true
		for _, n := range []*node{s.node("a/2"), s.node("b/2")} {
			n.crashOnto(backups[n]).heal()
		}
		s.rest()
		s.run(soon)
		require.False(s, s.node("a/2").holds(s.d) || s.node("b/2").holds(s.d))
	})
}

func TestAFileOfAnyNameInAsideIsReportedInText(t *testing.T) {
	playOn(t, config{sites: []int{3}, failoverAfter: time.Minute}, 1, func(s stage) {
		n := s.node("a/2")
		for _, name := range []string{"m\xfcller.raw", "notes"} {
			s.must(vfs.WriteFile(n.fs, dataDir+"/aside/"+name, nil))
		}
		s.stormy = true
		n.crashDaemon().heal()
		s.rest()
		require.Equal(s, []ledger.Aside{{Name: "m?ller", ID: "raw", Doubt: ledger.Unlisted}, {Name: "notes", Doubt: ledger.Unlisted}}, n.daemon.agent.Copies().Aside())
	})
}

// Such a copy looks just like the disk of an erased desktop that a restore has let run again.
func TestACopyThatAnErasureCannotReachIsListed(t *testing.T) {
	eitherWay(t, withStandbys, func(s stage, known bool) {
		bringBack := s.losesTrackOfACopy()
		s.d.remove()
		s.rest()
		s.create(s.d.name, "a")
		if s.rest(); known {
			s.command("c", ledger.Learn{Sighting: s.record("a/1").Sighting()})
		}
		n := bringBack()
		s.run(4 * soon)
		require.Equal(s, known, len(n.aside(s.d)) > 0)
		require.Equal(s, known, slices.Contains(s.state(n.site).KeepingAside(s.d.name, s.d.id), n.name))
		require.NoError(s, n.fs.RemoveAll(path.Join(dataDir, "aside"))) // as the alarm says
	})
}

func TestAnErasureReachesACopyWhoseSiteKnowsOfTheNamesNextDesktop(t *testing.T) {
	holdsIn(t, withStandbys, "erasure-misses-set-aside", func(s stage) bool {
		bringBack := s.losesTrackOfACopy()
		s.d.remove()
		s.rest()
		s.create(s.d.name, "a")
		s.rest()
		s.command("c", ledger.Learn{Sighting: s.record("a/1").Sighting()})
		n := bringBack()
		s.run(4 * soon)
		left := len(n.aside(s.d))
		require.NoError(s, n.fs.RemoveAll(path.Join(dataDir, "aside")))
		return left == 0
	})
}
