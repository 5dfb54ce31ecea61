//go:build long || external

package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// secret fills a block of a disk with what cannot be compressed, and so lies in nodes' files as it is.
func secret(disk []byte, block int) []byte {
	content := page.At(disk, block)
	_, _ = rand.Read(content) // never fails
	return content
}

func (m *mirror) writeSecret(block int) []byte {
	content := secret(m.want, block)
	require.NoError(m.t, m.device.WriteAt(m.soon(), content, int64(block)*page.Size))
	return content
}

// having returns the nodes, sorted, that have any of the contents in a file, or else a file or folder of the desktop's.
func (w *world) having(desktop string, contents ...[]byte) (nodes []cluster.Node) {
	for _, node := range w.Nodes("") {
		found := false
		for _, root := range []string{w.nodes[node].DataDir, w.nodes[node].RunDir} {
			_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error { // files come and go meanwhile
				if err == nil && entry.Type().IsRegular() {
					data, _ := os.ReadFile(path)
					found = found || slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(data, content[:64]) })
				}
				found = found || desktop != "" && strings.HasPrefix(filepath.Base(path), desktop+".")
				return nil
			})
		}
		if found {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// waitsOn waits until 'desktop deleted' lists just these nodes and sites, and returns the list.
func (w *world) waitsOn(places ...string) (list *apiv1.ListDeletedResponse) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		var err error
		list, err = w.api.ListDeleted(w.soon(), new(apiv1.ListDeletedRequest))
		require.NoError(c, err)
		require.Empty(c, list.GetUnreachableSites())
		var got []string
		for _, e := range list.GetWaiting() {
			got = slices.Concat(got, e.GetNodes(), e.GetSites())
		}
		require.ElementsMatch(c, places, got)
	})
	return list
}

func TestDeletion(t *testing.T) {
	w := onLoopback(t)
	w.each("a desktop is hidden, keeps its name, and comes back whole", func(w *world) {
		name, user := newName(), newName()
		m := w.idle(name).open(baseImage(baseKey))
		m.scribble()
		w.must("desktop", "assign", name, "--user", user)
		theirs, _ := w.issue(user, desk)
		move(m.desktop, south)
		require.Contains(w.t, w.fails(refused, "desktop", "erase", name), "has not been deleted")

		said := w.must("desktop", "delete", name)
		require.Contains(w.t, said, "can be restored until")
		require.Equal(w.t, said, w.must("desktop", "delete", name))
		require.Error(w.t, m.device.WriteAt(w.soon(), []byte{1}, 0))
		require.NotContains(w.t, w.must("desktop", "list"), name)
		require.Regexp(w.t, name+" +south +"+user+" .* admin ", w.must("desktop", "deleted"))
		for _, args := range [][]string{
			{"desktop", "show", name}, {"desktop", "start", name}, {"desktop", "pin", name}, {"move", name, "west"}, {"prepare", name, "west"},
			{"desktop", "export", name, filepath.Join(w.dir, name)},
			{"desktop", "create", name, "--image", "base", "--site", "north"},
			{"desktop", "import", name, filepath.Join(w.dir, "base.raw")},
			{"desktop", "bulk-create", w.write("leavers.csv", []byte("name,home,work\n"+name+",north,south\n")), "--image", "base"},
		} {
			require.Regexp(w.t, "deleted.*erase", w.fails(refused, args...))
		}
		require.Contains(w.t, theirs.fails(refused, "desktop", "show", name), "opens no desktop")
		w.waitsOn()
		require.Equal(w.t, slices.Concat(w.Nodes(north), w.Nodes(south)), w.having(name), "north has its off-site copy")
		w.eventually(func(c *assert.CollectT) {
			memory := m.shelved("")
			assert.Empty(c, memory)
			assert.Empty(c, w.guests(""))
		})

		require.Regexp(w.t, "is stopped at south.*\n.*needs a new token", w.must("desktop", "restore", name))
		require.Contains(w.t, theirs.fails(refused, "desktop", "show", name), "opens no desktop")
		w.must("desktop", "start", name)
		move(m.desktop, north)
		m.desktop.open(m.want).compare()
		require.Regexp(w.t, `(?s)admin +desktop\.delete.*168h.*admin +desktop\.restore`, w.must("events", "--subject", name))
	})
	w.each("its user's other tokens open a restored desktop, unless they were revoked meanwhile", func(w *world) {
		name, user := newName(), newName()
		w.give(user, name, north)
		w.give(user, newName(), north)
		kept, _ := w.issue(user, desk)
		ended, id := w.issue(user, desk)
		w.must("desktop", "delete", name)
		w.must("token", "revoke", user, "--id", id)
		require.NotContains(w.t, w.must("desktop", "restore", name), "new token")
		revision := func() string {
			found, err := w.api.GetDesktop(w.soon(), &apiv1.GetDesktopRequest{Name: name})
			require.NoError(w.t, err)
			return strings.Fields(found.GetRevision())[1]
		}
		w.must("desktop", "delete", name)
		found, err := w.api.GetDesktop(w.soon(), &apiv1.GetDesktopRequest{Name: name, WithDeleted: true})
		require.NoError(w.t, err)
		var revisions [2]string
		for i := range revisions {
			_, err := w.api.RestoreDesktop(w.soon(), &apiv1.RestoreDesktopRequest{Name: name, Seen: found.GetRevision()})
			require.NoError(w.t, err)
			revisions[i] = revision()
		}
		require.Equal(w.t, revisions[0], revisions[1], "a repeat changes nothing")
		kept.must("desktop", "show", name)
		ended.fails(refused, "desktop", "show", name)
	})
	w.each("an admin erases at once, and may import the same disk again", func(w *world) {
		name, disk := newName(), baseImage(baseKey)
		imported := secret(disk, 7)
		again := []string{"desktop", "import", name, w.write(name, disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off"}
		twin := slices.Clone(again)
		twin[2] = newName()
		w.must(again...)
		w.must(twin...)
		w.must("desktop", "delete", name)
		require.Contains(w.t, w.must("desktop", "erase", name), name+" is ")
		w.waitsOn()
		require.Contains(w.t, w.fails(refused, "desktop", "restore", name), "does not exist")
		w.desktop(twin[2]).open(disk).compare()

		w.must("desktop", "delete", twin[2], "--keep", "0")
		w.waitsOn()
		require.Empty(w.t, w.having(name, imported))
		w.must(again...)
		w.desktop(name).open(disk).compare()
	})
}

func TestADeletionNamesTheSilentKeeperOfAStandbyUntilItsCopyHasGone(t *testing.T) {
	w := onLoopback(t)
	m := w.idle("alice").open(baseImage(baseKey))
	written, keeper := m.writeSecret(9), cluster.Node(m.show().GetHost())
	move(m.desktop, west)
	move(m.desktop, south) // so that the off-site copy is at west
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, w.Nodes(""), w.having("alice", written)) })

	restart := w.hit(w.Kill, keeper)
	w.must("desktop", "delete", "alice")
	require.Len(t, w.waitsOn("north", string(keeper)).GetDesktops(), 1)
	kept := slices.Concat(w.Nodes(south), w.Nodes(west))
	require.Equal(t, append([]cluster.Node{keeper}, kept...), w.having("alice", written))
	restart()
	w.waitsOn()
	require.Equal(t, kept, w.having("alice", written))
}

func TestEveryCopyIsErasedInTimeAlsoOnNodesThatWereOffline(t *testing.T) {
	w := onLoopback(t)
	disk := baseImage(baseKey)
	imported := secret(disk, 7)
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	m := w.desktop("alice").open(disk)
	written, keeper := m.writeSecret(9), cluster.Node(m.show().GetHost())
	move(m.desktop, south)
	both := slices.Concat(w.Nodes(north), w.Nodes(south))
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, both, w.having("", written))
		assert.Equal(c, both, w.having("", imported))
	})

	peer := w.others(cluster.Node(m.show().GetHost()))[0]
	restartKeeper, restartPeer := w.hit(w.Kill, keeper), w.hit(w.Kill, peer)
	w.must("desktop", "delete", "alice")
	require.Len(t, w.waitsOn("north", string(keeper)).GetDesktops(), 1)
	require.Equal(t, both, w.having("alice", written), "north has its off-site copy")

	w.must("desktop", "delete", "alice", "--keep", "1s")
	require.Empty(t, w.waitsOn("north", string(keeper), string(peer)).GetDesktops())
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, []cluster.Node{keeper, peer}, w.having("alice", written, imported))
	})
	require.Regexp(t, "alice +"+string(peer)+", north ", w.must("desktop", "deleted"))
	w.alarm(south, string(peer)+" is silent")
	require.Contains(t, w.must("site", "declare-lost", string(peer)), "will never erase its copies")
	require.NotContains(t, w.must("events", "--subject", "alice"), "desktop.erased")

	next := w.idle("alice").open(baseImage(baseKey))
	next.scribble()
	restartKeeper()
	restartPeer()
	w.waitsOn()
	require.Empty(t, w.having("", written, imported))
	memory := m.shelved(south)
	require.Empty(t, append(memory, w.stored(south, "alice")...))
	require.Len(t, w.list(keeper, "layers"), 1, "the base stays")
	require.Regexp(t, `(?s)desktop\.expired.*desktop\.erased`, w.must("events", "--subject", "alice"))
	next.compare()
}

func TestADeletedDesktopOutlivesItsNodesAndItsSite(t *testing.T) {
	sites := threeSites()
	sites[0].Nodes = 4
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true})
	disk := baseImage(baseKey)
	imported := secret(disk, 7)
	w.must("desktop", "import", "alice", w.write("alice.raw", disk), "--on", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	m := w.desktop("alice").open(disk)
	written, host := m.writeSecret(9), cluster.Node(m.show().GetHost())
	w.must("desktop", "delete", "alice")

	w.retire(host)
	w.eventually(func(c *assert.CollectT) { assert.Subset(c, w.having("", written), w.others(host)) })

	require.Contains(t, w.must("site", "drain", "north", "--to", "south"), "north is empty")
	require.Equal(t, "south", w.waitsOn().GetDesktops()[0].GetSite())
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, w.Nodes(south), slices.DeleteFunc(w.having("alice"), func(n cluster.Node) bool { return n == host }))
	})
	w.must("desktop", "restore", "alice")
	m.desktop.open(m.want).compare()

	w.must("desktop", "delete", "alice", "--keep", "0")
	w.waitsOn()
	require.Subset(t, []cluster.Node{host}, w.having("alice", written, imported), "a removed node's disk is its operator's to wipe")
}

func TestUnansweredOrdersDoNotReachTheNamesNextDesktop(t *testing.T) {
	w := impatient(t, 3)
	host := cluster.Node(w.idle("alice").show().GetHost())
	peers, direct := w.others(host), w.Client(host)

	// The host takes the orders in what is left of its lease, and stands still before its site can.
	restart := w.hit(w.KillDaemon, peers...)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var orders sync.WaitGroup
	unanswered := func(_ any, err error) { assert.Error(t, err) }
	orders.Go(func() {
		unanswered(direct.DeleteDesktop(ctx, &apiv1.DeleteDesktopRequest{Name: "alice", Keep: durationpb.New(0)}))
	})
	orders.Go(func() { unanswered(direct.StopDesktop(ctx, &apiv1.StopDesktopRequest{Name: "alice"})) })
	orders.Go(func() { unanswered(direct.PinDesktop(ctx, &apiv1.PinDesktopRequest{Name: "alice", Pinned: true})) })
	orders.Go(func() { unanswered(direct.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: "alice", User: "bob"})) })
	orders.Go(func() {
		unanswered(direct.RequestMove(ctx, &apiv1.RequestMoveRequest{Name: "alice", To: string(host)}))
	})
	orders.Wait()
	resume := w.hit(w.Pause, host)
	restart()

	w.alarm(north, string(host)+" is silent, and")
	w.on(peers[0]).must("desktop", "delete", "alice", "--keep", "0")
	w.on(peers[0]).must("desktop", "create", "alice", "--image", "base", "--site", "north", "--memory", "1MiB", "--workload", "off")
	resume()
	w.whole()
	_, err := w.at(host).ListDeleted(w.soon(), new(apiv1.ListDeletedRequest)) // which waits for all that the node has proposed
	require.NoError(t, err)
	next := w.desktop("alice").show()
	assert.Equal(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, next.GetState())
	assert.Nil(t, next.GetPin())
	assert.Empty(t, next.GetUser())
	assert.Empty(t, next.GetMoves())
	w.desktop("alice").open(baseImage(baseKey)).compare()
}
