package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestFullDisk(t *testing.T) {
	t.Run("on a peer", func(t *testing.T) {
		playOn(t, large, *plays, func(s stage) {
			s.node("a/2").fillDisk()
			s.keepsWriting(s.failoverAfter + soon)
			require.ErrorContains(s, s.node("a/2").daemon.agent.DiskError(), "no space left")
			require.NotContains(s, s.d.record.Copies(), cluster.Node("a/2"))
		})
	})
	t.Run("on the host", func(t *testing.T) {
		play(t, func(s stage) {
			defer lose[round](s).stop() // or it would be drained
			s.node("a/1").fillDisk()
			s.run(time.Second)
			require.ErrorContains(s, s.node("a/1").daemon.agent.Hosting(s.d.name).Trouble, "no space left")
			require.NotEqual(s, s.node("a/1"), s.failsOver("a"))
			s.keepsWriting(time.Second)
		})
	})
}

func TestADiskFaultThatHasEndedDoesNotCountTowardsTheNext(t *testing.T) {
	play(t, func(s stage) {
		former := s.node("a/1")
		rounds := lose[round](s)
		full := former.fillDisk()
		s.failsOver("a")
		rounds.stop()
		full.heal()
		s.rest()
		s.until("its drain ends", noticedWithin, func() bool { return !former.daemon.agent.State().Draining(former.name) })
		s.d.move("a/1")
		s.runsOn("a/1", soon)
		defer lose[round](s).stop()
		brief := former.failSyncs(1)
		s.run(time.Second)
		brief.heal()
		s.keepsWriting(s.failoverAfter + soon)
		require.Equal(s, 2, s.d.boots)
	})
}

func TestWritesOutliveFailedSyncsAndAPowerCut(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		for _, n := range s.site("a") {
			n.failSyncs(0.3)
		}
		writes := s.d.writes
		s.run(soon)
		s.until("a write is acknowledged", restWithin, func() bool { return s.d.writes > writes }) // which is a matter of luck while all three disks fail
		for _, n := range s.site("a") {
			n.crash()
		}
	})
}

func TestRottenBlockIsFetchedFromAPeer(t *testing.T) {
	play(t, func(s stage) {
		s.keepsWriting(soon)
		s.d.idle = true
		s.run(time.Second)
		s.d.power(false)
		s.rest()
		require.True(s, s.node("a/1").rot(s.d, 0))
		s.d.idle = false
		s.d.power(true)
		next[replica.Fetched](s, to("a/1"))
	})
}

// rotOverwritten rots a block on the host, for which the peers have only a write that was never acknowledged.
func (s stage) rotOverwritten() {
	s.keepsWriting(soon)
	s.until("every block has data that can rot", time.Minute, func() bool {
		return !slices.ContainsFunc(s.d.disk, func(versions []*write) bool { return len(versions) > 1 || len(versions[0].content.Data) == 0 })
	})
	host := s.node("a/1")
	full := host.fillDisk()
	hasBlocks := func(p packet) bool { return len(p.msg.(replica.Append).Blocks) > 0 }
	next[replica.Append](s, hasBlocks)
	s.run(2*maxSync + s.think) // the first may be spilled, and so acknowledged
	block := slices.IndexFunc(s.d.disk, func(versions []*write) bool { return len(versions) > 1 })
	if !host.rot(s.d, block) { // the one that was spilled was to the same block
		full.heal()
		s.rotOverwritten()
		return
	}
	crash := host.crashDaemon()
	full.heal()
	crash.heal()
}

func TestRottenBlockThatOnlyThePeersHaveOverwritten(t *testing.T) {
	play(t, func(s stage) {
		s.rotOverwritten()
		s.rest()
		s.neverRebooted()
	})
}

func TestRottenBlockThatOnlyThePeersHaveOverwrittenAndTwoRestarts(t *testing.T) {
	play(t, func(s stage) {
		s.rotOverwritten()
		next[replica.Fetch](s, func(packet) bool { return true }) // by when its new term's first record is on its disk alone
		s.node("a/1").crashDaemon()
		s.rest()
	})
}

// waitsForRot waits for the ledger to name a lost block, and sees that nothing is guessed meanwhile.
func (s stage) waitsForRot() {
	s.until("the ledger hears of the block", s.failoverAfter+restWithin, func() bool { return s.d.record.Rotten() })
	s.staysStopped(restWithin)
	require.ErrorContains(s, s.node(s.d.record.Host.Node).daemon.agent.Hosting(s.d.name).Trouble, "has rotted")
}

func TestRottenBlockThatOutlastsTwoBootsWaitsForAnOperator(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		unheard := lose[replica.Fetched](s)
		s.rotOverwritten()
		for _, on := range []bool{false, true} {
			s.run(soon)
			s.d.power(on)
		}
		s.run(soon)
		unheard.stop()
		s.waitsForRot()
		s.command("a", ledger.Forfeit{Name: s.d.name, Rot: s.d.record.Rot})
		s.rest() // and loses nothing, since only one disk failed
	})
}

func TestRottenBlockWaitsForTheNodeThatHasIt(t *testing.T) {
	play(t, func(s stage) {
		s.stormy = true
		lagging := lose[replica.Message](s, to("a/3"))
		s.run(time.Second) // for the writes that it had been sent
		before := s.d.disk[0][0]
		s.until("a block is on two nodes only", time.Minute, func() bool { return s.d.disk[0][0] != before })
		s.d.idle = true
		s.run(time.Second)
		require.True(s, s.node("a/2").rot(s.d, 0))
		down := s.node("a/1").crash()
		s.run(maxRoundTrip)
		lagging.stop()
		s.until("the ledger hears of the block", s.failoverAfter+restWithin, func() bool { return s.d.record.Rotten() })
		s.run(restWithin)
		require.ErrorContains(s, s.node("a/2").daemon.agent.Hosting(s.d.name).Trouble, "has rotted")
		for _, n := range s.site("a")[1:] { // nothing has been guessed
			_, err := n.daemon.agent.Replica(s.d.name).Store().Get(blocks[:1])
			require.Equal(s, &store.RotError{Number: blocks[0], Hash: s.d.disk[0][0].content.Hash}, err)
		}
		s.d.idle = false
		down.heal()
	})
}

func TestStandbyWhoseOnlyCopyOfABlockRotsIsSentAgain(t *testing.T) {
	play(t, func(s stage) {
		s.keepsWriting(soon)
		s.d.idle = true
		s.run(time.Second)
		unheard := lose[replica.Message](s, to("b"))
		s.d.move("b/1")
		next[converged](s)
		require.True(s, s.node("b/1").rot(s.d, 0))
		unheard.stop()
		s.runsOn("b/1", 4*soon)
	})
}

func TestDamagedFilesAreRebuilt(t *testing.T) {
	play(t, func(s stage) {
		s.node("a/1").damageLedger()
		s.rest()
		s.node("a/2").damageStore(s.d)
		s.rest()
		s.neverRebooted()
		s.node("a/1").damageStore(s.d).heal()
		s.failsOver("a")
	})
}
