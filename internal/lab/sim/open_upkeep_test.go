package sim

import (
	"math/rand/v2"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// showsWhenTriggered plays a script that must pass without its bug's trigger, and that breaks only the claim with it.
func showsWhenTriggered(t *testing.T, bug, claim string, script func(s stage, trigger bool)) {
	t.Helper()
	cfg := config{sites: []int{3, 3}, failoverAfter: shortFailover, keepStandbys: true}
	require.NoError(t, staged(cfg, func(s stage) { script(s, false) })(0, nil))
	err := staged(cfg, func(s stage) { script(s, true) })(0, nil)
	breaksOnly(t, err, claim)
	openbug.Shows(t, bug, func(t openbug.T) { require.NoError(t, err) })
}

func TestACrashedDesktopRebootsWhileAnothersGuestHangs(t *testing.T) {
	showsWhenTriggered(t, "straggler-holds-reboots", "the desktop boots", func(s stage, hangs bool) {
		s.stormy = true
		host := s.node("a/1")
		down := host.crashDaemon()
		if s.d.last.crash(); hangs {
			host.stragglers = 1
		}
		down.heal()
		s.until("the desktop boots", soon, func() bool { return s.d.boots == 2 })
	})
}

// limitReplica has the node's disk be full for as long as its copy of the desktop takes so many bytes.
func (s stage) limitReplica(n *node, most int) {
	dir := path.Join(desktopsDir, s.d.name+"."+s.d.id, "disk")
	n.failDisk("the disk is small", func(op memfs.Op, name string) error {
		if op != memfs.OpWrite || path.Dir(name) != dir {
			return nil
		}
		free := most
		files, _ := n.fs.List(dir)
		for _, file := range files {
			content, _ := vfs.ReadFile(n.fs, path.Join(dir, file))
			free -= len(content)
		}
		if free <= 0 {
			return syscall.ENOSPC
		}
		return nil
	})
}

// writeSpare writes 600 KiB of the disk that the desktop does not use.
func (s stage) writeSpare(block func(page.Number) store.Block) {
	for first := page.Number(101); first < 251; first += 10 {
		var batch []store.Block
		for n := range page.Number(10) {
			batch = append(batch, block(first+n))
		}
		done := false
		s.node("a/1").daemon.agent.Write(s.d.name, s.d.record.Epoch, batch, false, func(err error) { done = err == nil })
		s.until("the write is acknowledged", soon, func() bool { return done })
	}
}

func TestAPeerThatWritesHaveFilledCatchesUpOnceTheyAreTrimmed(t *testing.T) {
	showsWhenTriggered(t, "full-peer-never-recovers", "has only the replicas", func(s stage, small bool) {
		s.stormy, s.d.idle = true, true
		room := 4 << 20
		if small {
			room = 560 << 10
		}
		s.limitReplica(s.node("a/3"), room)
		noise := rand.NewChaCha8([32]byte{})
		s.writeSpare(func(n page.Number) store.Block {
			content := make([]byte, page.Size)
			_, _ = noise.Read(content)
			return store.Pack(n, page.Sum(content), content)
		})
		s.writeSpare(func(n page.Number) store.Block { return store.Block{Number: n, Hash: page.Absent} })
		s.run(3 * soon)
		require.NoError(s, s.unreplicated(s.d.record))
	})
}

func TestTheStandbyOfACancelledMoveMayGiveWay(t *testing.T) {
	const pinned = "no full disk evicts it"
	showsWhenTriggered(t, "cancelled-move-pins-standby", pinned, func(s stage, cancels bool) {
		rounds := lose[round](s)
		s.d.move("b")
		s.first(rounds)
		s.command("b", ledger.Keep{Sighting: s.d.record.Sighting(), Spec: s.d.record.Spec, Worth: ledger.Coming}) // as a real sender offers
		if cancels {
			require.NoError(s, s.wait(s.d.cancel()))
		} else {
			rounds.stop()
			s.runsOn("b", 2*soon)
			s.tour("a")
		}
		s.run(3 * soon)
		require.NotEmpty(s, s.copies("b"))
		require.Less(s, s.record("b/1").WorthAt(wall(s.now)), ledger.Coming, pinned)
		s.d.remove()
	})
}

func TestASiteTakesAMoveWhileOneOfItsNodesGetsNoDatagrams(t *testing.T) {
	showsWhenTriggered(t, "udp-blocked-node-shuts-site", "the desktop runs on b", func(s stage, getsStreams bool) {
		s.stormy = true
		deaf := s.node("b/3")
		if deaf == s.leader("b") {
			deaf = s.node("b/2")
		}
		s.net.listen(func(p packet) bool { return p.to == deaf && (laneOf(p.msg) < control || !getsStreams) })
		s.run(2 * s.failoverAfter)
		s.d.move("b/1")
		s.runsOn("b", 4*soon)
		s.d.remove()
	})
}
