package standby

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A cutConn fails once it has made so many writes.
type cutConn struct {
	net.Conn
	writes int
}

func (c *cutConn) Write(p []byte) (int, error) {
	if c.writes--; c.writes < 0 {
		return 0, errors.Join(net.ErrClosed, c.Close())
	}
	return c.Conn.Write(p)
}

// copyTo runs an exchange, which breaks off after so many of the giver's frames.
func copyTo(to, from *Memory, frames int) error {
	giving, taking := net.Pipe()
	var giver sync.WaitGroup
	defer giver.Wait()
	defer taking.Close()
	giver.Go(func() { _, _, _ = from.give(&cutConn{giving, frames}) })
	offer, err := receive[contents](taking)
	if err != nil {
		return err
	}
	return to.take(taking, offer, false)
}

func TestAnExchangeGivesTheNewerCopyEvenAfterOthersBrokeOff(t *testing.T) {
	img, root := testImage(t), t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		defer os.RemoveAll(root)
		open := func(name string) *Memory {
			s, err := store.Open(vfs.OS, root+"/"+name, 4*mostPages)
			require.NoError(t, err)
			m := storedMemory(s, discard)
			m.image.Store(img)
			return m
		}
		leader, heir := open("leader"), open("heir")
		defer func() { _, _ = leader.close(), heir.close() }()
		for range rapid.IntRange(1, 4).Draw(t, "rounds") {
			first, v := rapid.IntRange(0, 2*mostPages).Draw(t, "first"), version(rapid.IntRange(0, 5).Draw(t, "version"))
			for n := range rapid.SampledFrom([]int{1, 9, mostPages + 1}).Draw(t, "count") {
				put(leader, page.Number(first+n), v)
			}
			_ = copyTo(heir, leader, rapid.IntRange(0, 7).Draw(t, "frames"))
			if rapid.Bool().Draw(t, "restart") {
				require.NoError(t, errors.Join(leader.close(), heir.close()))
				leader, heir = open("leader"), open("heir")
			}
		}
		want := leader.Tree()
		require.NoError(t, copyTo(leader, heir, 99))
		require.NoError(t, copyTo(heir, leader, 99))
		require.Equal(t, want.Root(), leader.Tree().Root(), "the older copy has changed the newer")
		require.Equal(t, want.Root(), heir.Tree().Root())
		for n, h := range want.All() {
			require.Equal(t, h, get(t, heir, n))
		}
	})
}

// A lan is a site's shelves, and the ledger that they follow.
type lan struct {
	t       *testing.T
	img     *image.Image
	state   *ledger.State
	shelves map[cluster.Node]*Shelf
	cut     atomic.Value // the node that cannot be dialled
}

func newLAN(t *testing.T, nodes ...cluster.Node) *lan {
	l := &lan{t: t, img: testImage(t), state: ledger.NewState("a"), shelves: map[cluster.Node]*Shelf{}}
	var running sync.WaitGroup
	for _, node := range nodes {
		l.state.Nodes[node] = ledger.Node{Health: ledger.Up}
		s, err := OpenShelf(Config{Self: node, Dir: t.TempDir(), Log: discard, WantLayers: func([]page.Hash) {},
			Dial: func(_ context.Context, to cluster.Node) (net.Conn, error) {
				if l.cut.Load() == to {
					return nil, net.ErrClosed
				}
				near, far := net.Pipe()
				running.Go(func() {
					defer far.Close()
					l.shelves[to].Serve(t.Context(), node, far)
				})
				return near, nil
			}})
		require.NoError(t, err)
		l.shelves[node] = s
	}
	for _, s := range l.shelves {
		running.Go(func() { s.mend(t.Context()) })
		running.Go(func() { s.tidy(t.Context()) })
		t.Cleanup(s.Close)
	}
	t.Cleanup(running.Wait)
	return l
}

// place tells the shelves of a record whose host and heir are the first two replicas.
func (l *lan) place(presence ledger.Presence, moveTo cluster.Node, replicas ...cluster.Node) {
	l.tell(presence, moveTo, replicas, slices.Collect(maps.Values(l.shelves))...)
}

// tell is place for some of the shelves.
func (l *lan) tell(presence ledger.Presence, moveTo cluster.Node, replicas []cluster.Node, shelves ...*Shelf) {
	d := &ledger.Desktop{Name: "ann", Spec: spec, Presence: presence, Host: cluster.Member{Node: replicas[0]}, Staffing: ledger.Staffing{Heir: replicas[1]}}
	if d.Standbys = []cluster.Site{"b"}; moveTo != "" {
		d.Moves = []ledger.Move{{To: "a", ToNode: moveTo}}
	}
	for node := range l.shelves {
		if slices.Contains(replicas, node) {
			d.Replicas = append(d.Replicas, cluster.Member{Node: node})
		} else {
			d.Former = append(d.Former, node)
		}
	}
	for _, s := range shelves {
		s.Changed(l.state, d)
	}
}

// put changes the copy at a/1, which leads first.
func (l *lan) put(v version) {
	m, release := take(l.t, l.shelves["a/1"], spec, l.img)
	defer release()
	put(m, last, v)
}

// heldBy waits until just those nodes have a copy, and each has that version.
func (l *lan) heldBy(v version, nodes ...cluster.Node) {
	l.t.Helper()
	require.Eventually(l.t, func() bool {
		for node, s := range l.shelves {
			tree := s.Tree(l.t.Context(), "ann", spec)
			if (tree != nil) != slices.Contains(nodes, node) || tree != nil && tree.Get(last) != hashOf(v.content()) || s.Unsafe() > 0 {
				return false
			}
		}
		return true
	}, time.Minute, 5*time.Millisecond)
}

func TestACopyFollowsItsKeeperAndHeirAndLeavesOnlyOnceBothHaveIt(t *testing.T) {
	t.Parallel()
	l := newLAN(t, "a/1", "a/2", "a/3", "a/4")
	l.place(ledger.Away, "", "a/1", "a/2", "a/3")
	l.put(noise)
	l.heldBy(noise, "a/1", "a/2")

	l.cut.Store(cluster.Node("a/4"))
	l.place(ledger.Away, "", "a/3", "a/4", "a/2")
	m, release := take(t, l.shelves["a/3"], spec, l.img)
	require.Equal(t, hashOf(noise.content()), get(t, m, last))
	release()
	require.Never(t, func() bool { return l.shelves["a/1"].Unsafe() == 0 }, 2*retryAfter, 5*time.Millisecond)
	l.cut.Store(cluster.Node(""))
	l.heldBy(noise, "a/3", "a/4")
}

func TestOnlyARushOrASlowPortLeavesMemoryOnOneNodeForLong(t *testing.T) {
	heir, some := daemon{"a/2", 7}, mark{Version: 1, Pages: 1}
	for name, c := range map[string]struct {
		pushed           pushed
		inRush, slowPort bool
		want             time.Duration
	}{
		"the heir has had nothing":        {want: firstPutOff},
		"the heir has an empty copy":      {pushed: pushed{to: heir}, want: firstPutOff},
		"the heir has restarted":          {pushed: pushed{to: daemon{"a/2", 6}, mark: some}, want: firstPutOff},
		"the heir has an earlier version": {pushed: pushed{to: heir, mark: some}, want: mostPutOff},
		"moves are ending":                {inRush: true, want: mostPutOff},
		"the port is slow":                {slowPort: true, want: mostPutOff},
	} {
		st := status{plan: plan{duty: leading, heir: heir, slowPort: c.slowPort}, pushed: c.pushed}
		require.Equal(t, c.want, st.longestPutOff(c.inRush), name)
	}
}

func TestAKeeperFetchesACopyThatWasOutOfReachWhenItBegan(t *testing.T) {
	t.Parallel()
	l := newLAN(t, "a/1", "a/2", "a/3")
	l.cut.Store(cluster.Node("a/2"))
	l.place(ledger.Away, "", "a/1", "a/2", "a/3")
	l.put(text)
	l.cut.Store(cluster.Node("a/1"))
	l.place(ledger.Away, "", "a/2", "a/3", "a/1")
	m, release := take(t, l.shelves["a/2"], spec, l.img)
	require.Zero(t, m.Tree().Len())
	release()
	l.cut.Store(cluster.Node(""))
	l.heldBy(text, "a/2", "a/3")
}

func TestAHostThatStoodStillDoesNotReplaceALaterCopy(t *testing.T) {
	t.Parallel()
	l := newLAN(t, "a/1", "a/2", "a/3")
	l.place(ledger.Resident, "", "a/1", "a/2", "a/3")
	stale, wake := take(t, l.shelves["a/1"], spec, l.img)
	read := time.Now()

	l.cut.Store(cluster.Node("a/1"))
	for _, node := range []cluster.Node{"a/2", "a/3"} {
		l.tell(ledger.Away, "", []cluster.Node{"a/2", "a/3", "a/1"}, l.shelves[node])
	}
	later, release := take(t, l.shelves["a/2"], spec, l.img)
	put(later, last, noise)
	release()

	stale.Put([]page.Number{last}, []page.Hash{hashOf(text.content())}, text.content(), read)
	wake()
	l.cut.Store(cluster.Node(""))
	l.place(ledger.Away, "", "a/2", "a/3", "a/1")
	l.heldBy(noise, "a/2", "a/3")
}

func TestAMoveInsideTheSiteKeepsTheBaseForDiffs(t *testing.T) {
	t.Parallel()
	l := newLAN(t, "a/1", "a/2", "a/3")
	l.place(ledger.Resident, "", "a/1", "a/2", "a/3")
	l.put(text)
	l.place(ledger.Resident, "a/3", "a/1", "a/2", "a/3")
	_, release := take(t, l.shelves["a/3"], spec, l.img)
	l.put(noise) // as the sender does with what it sends
	l.place(ledger.Resident, "", "a/3", "a/2", "a/1")
	release()
	m, release := take(t, l.shelves["a/3"], spec, l.img)
	defer release()
	require.Equal(t, hashOf(text.content()), get(t, m, last))
}

func FuzzExchange(f *testing.F) {
	f.Add(slices.Concat(frames.Frame(contents{Mark: mark{Version: 1}}), frames.Frame(blocks{[]store.Block{{Number: 1, Hash: page.Hash{1}, Data: inImage}}})))
	f.Add(slices.Concat(frames.Frame(read{Numbers: []page.Number{0, 99}}), frames.Frame(describe{}), frames.Frame(done{})))
	f.Add(slices.Concat(frames.Frame(contents{Mark: mark{Version: 1}}), frames.Frame(cargo{[]store.Block{{Number: 1, Hash: page.Hash{1}, Data: inImage}}})))
	f.Fuzz(func(t *testing.T, stream []byte) {
		dir := t.TempDir()
		m := emptyMemory(8, func() (*store.Store, error) { return store.Open(vfs.OS, dir, 8) }, discard)
		require.NoError(t, m.putBlocks([]store.Block{{Hash: page.Hash{2}, Data: inImage}}, nil))
		_, _, _ = m.give(replayed(stream))
		conn := replayed(stream)
		if offer, err := receive[contents](conn); err == nil {
			_ = m.take(conn, offer, false)
		}
		require.NoError(t, m.close())
		require.False(t, m.failed.Load(), "it took a block that the store refuses")
	})
}

// A replay is a stream that gives fixed bytes, and takes any.
type replay struct {
	net.Conn
	bytes *bytes.Reader
}

func replayed(stream []byte) net.Conn       { return replay{bytes: bytes.NewReader(stream)} }
func (r replay) Read(p []byte) (int, error) { return r.bytes.Read(p) }
func (replay) Write(p []byte) (int, error)  { return len(p), nil }
func (replay) SetDeadline(time.Time) error  { return nil }

func TestBlocksPassToAndFromANodeOfProtocol3(t *testing.T) {
	dir, sent := t.TempDir(), blocks{[]store.Block{{Number: 1, Hash: page.Hash{1}, Data: inImage}}}
	m := emptyMemory(8, func() (*store.Store, error) { return store.Open(vfs.OS, dir, 8) }, discard)
	defer m.abandon()
	require.NoError(t, m.takePages(replayed(frames.Frame(sent)), []page.Number{1}, true))

	ours, older := net.Pipe()
	defer older.Close()
	go func() { _, _, _ = m.give(ours) }() // until the pipe is closed
	_, err := receive[contents](older)
	require.NoError(t, err)
	got, err := ask[blocks](older, read{Numbers: []page.Number{1}})
	require.NoError(t, err)
	require.Equal(t, sent, got)
}
