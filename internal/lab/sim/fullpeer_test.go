package sim

import (
	"math/rand/v2"
	"path"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// limitReplica gives the node a disk with so many bytes for its copy of the desktop, and has it measured each second.
func (s stage) limitReplica(n *node, most int64) {
	dir := path.Join(desktopsDir, s.d.name+"."+s.d.id, "disk")
	space := func() ledger.Space {
		space := ledger.Space{Size: most, Free: most}
		files, _ := n.fs.List(dir)
		for _, file := range files {
			content, _ := vfs.ReadFile(n.fs, path.Join(dir, file))
			space.Free -= int64(len(content))
		}
		return space
	}
	small := n.failDisk("the disk is small", func(op memfs.Op, name string) error {
		if op == memfs.OpWrite && path.Dir(name) == dir && space().Free <= 0 {
			return syscall.ENOSPC
		}
		return nil
	})
	small.undo = append(small.undo, func() { most = 1 << 40 })
	var measure func()
	measure = func() {
		if n.daemon != nil {
			n.daemon.agent.ReportSpace(space())
		}
		s.after(time.Second, measure)
	}
	measure()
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

// overfillPeer writes more than a/3 has room for above its floor.
func (s stage) overfillPeer(disk int64) {
	s.stormy, s.d.idle = true, true
	s.limitReplica(s.node("a/3"), disk)
	s.writeNoise()
}

// writeNoise is writeSpare with blocks that cannot be compressed.
func (s stage) writeNoise() {
	noise := rand.NewChaCha8([32]byte{})
	s.writeSpare(func(n page.Number) store.Block {
		content := make([]byte, page.Size)
		_, _ = noise.Read(content)
		return store.Pack(n, page.Sum(content), content)
	})
}

func TestAPeerThatWritesHaveFilledCatchesUpOnceTheyAreTrimmed(t *testing.T) {
	play(t, func(s stage) {
		s.overfillPeer(560 << 10)
		s.writeSpare(func(n page.Number) store.Block { return store.Block{Number: n, Hash: page.Absent} })
		s.run(3 * soon)
		require.NoError(s, s.unreplicated(s.d.record))
		require.Equal(s, s.node("a/1").daemon.agent.Replica(s.d.name).Held(), s.node("a/3").daemon.agent.Replica(s.d.name).Held())
	})
}

func TestAPeerThatFallsBehindAtItsFloorCatchesUpOnceItIsNeeded(t *testing.T) {
	play(t, func(s stage) {
		s.overfillPeer(700 << 10)
		s.run(soon)
		require.NotEqual(s, s.node("a/1").daemon.agent.Replica(s.d.name).Held(), s.node("a/3").daemon.agent.Replica(s.d.name).Held())
		s.node("a/1").crash()
		s.failsOver("a")
	})
}
