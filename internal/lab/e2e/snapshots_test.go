//go:build long || external

package e2e

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

func (d *desktop) snapshots(t require.TestingT) []*apiv1.Snapshot {
	list, err := d.api.ListSnapshots(d.soon(), &apiv1.ListSnapshotsRequest{Name: d.name})
	require.NoError(t, err)
	return list.GetSnapshots()
}

// historyIsSafe waits until each snapshot is on three nodes of two sites.
func (d *desktop) historyIsSafe() {
	d.t.Helper()
	d.eventually(func(c *assert.CollectT) {
		for _, s := range d.snapshots(c) {
			require.GreaterOrEqual(c, len(s.GetNodes()), 6, "%v", s)
		}
	})
}

// readsAs compares a snapshot, as an NBD client sees it.
func (d *desktop) readsAs(snapshot string, want []byte) *mirror {
	d.t.Helper()
	m := (&desktop{world: d.world, name: d.name + "@" + snapshot}).open(want)
	require.EqualValues(d.t, len(want), m.device.Size())
	m.compare()
	return m
}

// reopen follows whatever ends a client's access to the disk.
func (m *mirror) reopen(want []byte) {
	m.t.Helper()
	m.device.Close()
	again := m.open(want)
	m.device, m.want = again.device, slices.Concat(want, make([]byte, again.device.Size()-int64(len(want))))
	m.compare()
}

// rollBack returns the name of the snapshot that undoes it.
func (m *mirror) rollBack(as shell, snapshot string, want []byte) string {
	m.t.Helper()
	undo := decode(as, new(apiv1.RollBackDesktopResponse), "snapshot", "rollback", m.name, snapshot).GetUndo().GetName()
	m.reopen(want)
	return undo
}

func TestSnapshots(t *testing.T) {
	w := onLoopback(t)
	w.each("give the disk back wherever the desktop is, until it is erased", func(w *world) {
		m := w.idle("ann").open(baseImage(baseKey))
		m.scribble()
		old, first := slices.Clone(m.writeSecret(3)), slices.Clone(m.want)
		require.Contains(w.t, w.must("snapshot", "take", "ann", "first"), "ann@first is kept at north")
		require.Contains(w.t, w.fails(refused, "snapshot", "take", "ann", "first"), "already has a snapshot")
		require.Contains(w.t, w.fails(refused, "snapshot", "take", "ann", "auto-1"), "by itself")
		require.Contains(w.t, w.fails(refused, "snapshot", "rollback", "ann", "frist"), "snapshot list ann")
		m.writeSecret(3)
		m.scribble()
		move(m.desktop, south)
		m.historyIsSafe()
		move(m.desktop, west)
		reader := m.readsAs("first", first)
		require.ErrorIs(w.t, reader.device.WriteAt(w.soon(), old, 0), syscall.EPERM)
		require.True(w.t, bytes.Equal(first, w.read(reader.export(".img"))))

		w.must("desktop", "stop", "ann")
		w.must("desktop", "set", "ann", "--disk", "20MiB")
		m.reopen(m.want)
		latest, stale := slices.Clone(m.want), m.open(m.want)
		undo := m.rollBack(w.on(desk), "first", first)
		require.ErrorContains(w.t, stale.device.WriteAt(w.soon(), old, 0), "rolled back")
		m.rollBack(w.on(desk), undo, latest)

		require.Contains(w.t, w.fails(refused, "snapshot", "clone", "ann", "first", "ann"), "already exists")
		w.must("snapshot", "clone", "ann", "first", "copy", "--user", "cy")
		w.must("desktop", "delete", "ann", "--keep", "0")
		w.waitsOn()
		require.Empty(w.t, w.having("ann"))
		w.eventually(func(c *assert.CollectT) { require.Error(c, reader.device.ReadAt(w.soon(), make([]byte, 1), 0)) })

		w.must("snapshot", "take", "copy", "again")
		w.must("snapshot", "clone", "copy", "again", "third")
		w.must("desktop", "delete", "copy", "--keep", "0")
		w.waitsOn()
		w.desktop("third").open(first).compare()
		w.must("desktop", "delete", "third", "--keep", "0")
		w.waitsOn()
		require.Empty(w.t, w.having("", old))
	})

	w.each("are a user's to take and go back to, but not to destroy", func(w *world) {
		m := w.give("bo", "bob", north).open(baseImage(baseKey))
		user, _ := w.issue("bo", desk)
		w.must("snapshot", "take", "bob", "theirs")
		m.scribble()
		mine := slices.Clone(m.want)
		user.must("snapshot", "take", "bob", "mine")
		require.Regexp(w.t, `mine +named .* bo +north.*\stheirs +named`, user.must("snapshot", "list", "bob"))
		require.Contains(w.t, user.fails(refused, "snapshot", "delete", "bob", "theirs"), "only an admin")
		user.fails(refused, "snapshot", "clone", "bob", "mine", "more")
		m.rollBack(user, "theirs", baseImage(baseKey))
		m.rollBack(user, "mine", mine)
		require.Equal(w.t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, m.show().GetState())
		user.must("snapshot", "delete", "bob", "mine")
		require.NotContains(w.t, w.must("snapshot", "list", "bob"), "mine")
		w.must("desktop", "stop", "bob")
		require.Contains(w.t, user.fails(refused, "snapshot", "rollback", "bob", "theirs"), "stopped by an operator")

		w.must("desktop", "assign", "bob", "--user", "di")
		w.must("desktop", "start", "bob")
		next, _ := w.issue("di", desk)
		require.Empty(w.t, decode(next, new(apiv1.ListSnapshotsResponse), "snapshot", "list", "bob").GetSnapshots())
		next.fails(refused, "snapshot", "rollback", "bob", "theirs")
	})

	w.each("are gone back to, and said to be, though the desktop is deleted meanwhile", func(w *world) {
		m := w.idle("dee").open(baseImage(baseKey))
		w.must("snapshot", "take", "dee", "first")
		m.scribble()
		epoch, seen, answered := m.show().GetEpoch(), m.revision(), make(chan error, 1)
		rollBack := func(to string) (*apiv1.RollBackDesktopResponse, error) {
			return w.api.RollBackDesktop(w.t.Context(), &apiv1.RollBackDesktopRequest{Name: "dee", Snapshot: to, Seen: seen})
		}
		go func() {
			_, err := rollBack("first")
			answered <- err
		}()
		w.eventually(func(c *assert.CollectT) { assert.Greater(c, m.show().GetEpoch(), epoch) })
		_, err := w.api.DeleteDesktop(w.soon(), &apiv1.DeleteDesktopRequest{Name: "dee"})
		require.NoError(w.t, err)
		require.NoError(w.t, <-answered)
		repeat := func() (undo string) {
			again, err := rollBack("first")
			require.NoError(w.t, err)
			require.Equal(w.t, "first", again.GetTo().GetName())
			return again.GetUndo().GetName()
		}
		undo := repeat()
		w.must("snapshot", "delete", "dee", "first")
		require.Equal(w.t, undo, repeat())
		_, err = rollBack(undo)
		require.ErrorContains(w.t, err, "has changed since the order was given")
		w.must("desktop", "restore", "dee")
		m.reopen(baseImage(baseKey))
	})

	w.each("are read from another node where one has rotted", func(w *world) {
		m := w.idle("rob").open(baseImage(baseKey))
		old, first := slices.Clone(m.writeSecret(3)), slices.Clone(m.want)
		w.must("snapshot", "take", "rob", "first")
		m.writeSecret(3)
		w.eventually(func(c *assert.CollectT) { require.Len(c, m.snapshots(c)[0].GetNodes(), 3) })
		files, _ := filepath.Glob(filepath.Join(w.nodes["north/1"].DataDir, "snapshots", "rob.*", "1"))
		require.Len(w.t, files, 1)
		w.flip(files[0], bytes.Index(w.read(files[0]), old))
		m.readsAs("first", first)
		require.Contains(w.t, w.log("north/1"), "snapshots is damaged")
		m.rollBack(w.on(desk), "first", first)
	})

	w.each("outlive their desktop's site", func(w *world) {
		m := w.idle("eve").open(baseImage(baseKey))
		w.must("prepare", "eve", "south")
		m.checkpointed(south, time.Time{})
		var disks [][]byte
		for i := range 2 {
			m.scribble()
			disks = append(disks, slices.Clone(m.want))
			w.must("snapshot", "take", "eve", fmt.Sprint("s", i))
		}
		m.historyIsSafe()
		require.NoError(w.t, m.device.Zero(w.soon(), 0, 64*page.Size))
		for _, node := range w.Nodes(north) {
			_, err := w.Kill(node)
			require.NoError(w.t, err)
		}
		m.readsAs("s0", disks[0])
		w.must("site", "declare-lost", "north", "--switched-off", "--yes", "--any-plan")
		require.Regexp(w.t, `s1 .* south.*\ss0 .* south`, w.must("snapshot", "list", "eve"))
		w.must("snapshot", "clone", "eve", "s0", "fay")
		w.desktop("fay").open(disks[0]).compare()
		w.must("desktop", "recover", "eve", "--yes", "--any-plan")
		m.rollBack(w.on(desk), "s1", disks[1])
	})
}

func TestARecoveryNamesASnapshotThatIsLaterThanItsCheckpoint(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "north", "--copy-ahead=false") // so that its checkpoint stays old
	m := w.idle("eve").open(baseImage(baseKey))
	for _, trip := range [][2]cluster.Site{{north, west}, {west, south}} {
		m.scribble()
		w.must("snapshot", "take", "eve", "at-"+string(trip[0]))
		began := time.Now()
		move(m.desktop, trip[1])
		m.checkpointed(trip[0], began)
	}
	w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	require.NotContains(t, w.must("desktop", "recover"), "snapshot", "the checkpoint at west has all")
	require.Contains(t, w.must("desktop", "recover", "eve", "--from", "north", "--as", "copy"), "snapshot clone eve at-west NEW")
	require.Contains(t, w.must("desktop", "recover", "--from", "north"), "snapshot rollback eve at-west")
	require.Contains(t, w.must("desktop", "recover", "--from", "north", "--yes"), "snapshot rollback eve at-west")
	m.rollBack(w.on(desk), "at-west", m.want)
}
