package ledger

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

// A fixture is site a of two. Its nodes have memory for two desktops each, unless it is sized.
type fixture struct {
	*State
	t      testing.TB
	memory int64
}

func newFixture(t testing.TB, nodes int) fixture { return newSizedFixture(t, nodes, 2) }

func newSizedFixture(t testing.TB, nodes int, memory int64) fixture {
	f := fixture{NewState("a"), t, memory}
	for i := range nodes {
		f.join(cluster.Node(fmt.Sprint("a/", i+1)))
	}
	return f
}

func (f fixture) commit(b batch) []error {
	_, results, err := f.apply(f.Index+1, 1, wire.Append([]byte{format}, b))
	require.NoError(f.t, err)
	return results
}

// join starts the node in a new incarnation.
func (f fixture) join(node cluster.Node) {
	unique := f.Index + 1
	f.commit(batch{By: cluster.Member{Node: node, Incarnation: cluster.Incarnation(unique)}, Daemon: unique, After: f.Nodes[node].Joined, Memory: f.memory, Sites: []cluster.Site{"a", "b"}})
}

func (f fixture) batch(by cluster.Node, c Command) batch {
	return batch{By: f.Member(by), Daemon: f.Nodes[by].Daemon, Number: f.Nodes[by].Batch + 1, Commands: [][]byte{commands.Append(nil, c)}}
}

func (f fixture) try(c Command) error { return f.commit(f.batch("a/1", c))[0] }
func (f fixture) do(c Command)        { require.NoError(f.t, f.try(c)) }

func specOf(name string) Spec { return Spec{ID: name + "0", MemoryBytes: 1} }

func (f fixture) create(name string) *Desktop {
	f.do(Create{Name: name, Spec: specOf(name)})
	f.do(Grant{Name: name, ID: specOf(name).ID, Epoch: 1})
	return f.Desktop(name)
}

func (f fixture) judge(node cluster.Node, health Health) {
	f.do(SetHealth{Node: node, Joined: f.Nodes[node].Joined, Health: health, Term: 1})
}

func TestBatchAppliesOnceAndNotAfterItsDaemonIsReplaced(t *testing.T) {
	f := newFixture(t, 3)
	first := f.batch("a/1", Bar{Name: "ann", Epoch: 1})
	require.Len(t, f.commit(first), 1)
	require.Empty(t, f.commit(first))

	late := f.batch("a/1", Bar{Name: "ann", Epoch: 2})
	f.join("a/1")
	require.Empty(t, f.commit(late))
	require.EqualValues(t, 1, f.Desktop("ann").Highest)
}

func TestNameGrantedAfterItsClaimWasDroppedIsGivenBack(t *testing.T) {
	f := newFixture(t, 3)
	f.do(Create{Name: "ann", Spec: specOf("ann")})
	f.do(Grant{Name: "ann", ID: "ann0"})
	f.do(Grant{Name: "ann", ID: "ann0", Epoch: 5})
	d := f.Desktop("ann")
	require.Equal(t, Sighting{Name: "ann", ID: "ann0", Site: "a", Epoch: 6, Deleted: true}, d.Sighting())
	require.Equal(t, []cluster.Site{"b"}, d.Tell)
}

func TestRepeatedGrantChangesNothing(t *testing.T) {
	f := newFixture(t, 3)
	d := f.create("ann")
	require.ErrorIs(t, f.try(Grant{Name: "ann", ID: "ann0", Epoch: 1}), ErrStale)
	require.Same(t, d, f.Desktop("ann"))
}

func TestSnapshotKeepsTheStateAndItsLoads(t *testing.T) {
	f := newFixture(t, 4)
	f.create("ann")
	f.create("bob")
	f.do(Create{Name: "cy", Spec: specOf("cy")})
	restored := NewState("a")
	require.NoError(t, restored.restore(f.Snapshot()()))
	require.Equal(t, f.Snapshot()(), restored.Snapshot()())
	require.Equal(t, f.loads, restored.loads)
	require.Equal(t, f.pledges, restored.pledges)
}

// busyFixture has a desktop that is ready to move, and the standby of another.
func busyFixture(t testing.TB) fixture {
	f := newFixture(t, 4)
	f.create("ann")
	f.do(Start{Name: "ann", Epoch: 1})
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	f.do(Keep{Sighting: Sighting{Name: "bob", ID: "bob0", Site: "b", Epoch: 1}, Spec: specOf("bob"), On: "a/1"})
	return f
}

// followOn applies entries that touch every record and every map.
func (f fixture) followOn() {
	f.join("a/9")
	for _, c := range []Command{
		Close{Name: "ann", Epoch: 2, Moved: true}, Close{Name: "bob", Epoch: 2, Moved: true}, LoseNode{"a/2"},
		NameImage{}, Create{Name: "cy"}, Bar{Name: "cy"}, LoseSite{Site: "b"},
	} {
		f.commit(f.batch("a/9", c))
	}
	require.NoError(f.t, NewState("a").restore(f.Snapshot()()))
}

func FuzzApply(f *testing.F) {
	busy := busyFixture(f)
	for _, c := range []Command{
		Open{Name: "ann", Epoch: 1, MoveID: "m", To: "a/2", Replicas: []cluster.Member{busy.Member("a/2"), busy.Member("a/1")}},
		Accept{Name: "bob", ID: "bob0", Attempt: Attempt{Epoch: 2, To: "a/1", Replicas: busy.Desktop("bob").Replicas}},
		List{Name: "ann", Term: busy.Desktop("ann").Term, Member: busy.Member("a/2"), Replaces: "a/2"},
		SetHealth{Node: "a/1", Joined: 1, Health: Gone, Term: 1},
		Enrol{Site: "b", View: busy.Directory.View, Roll: []Sighting{{Name: "cy", Site: "b", Epoch: 1}}, Last: true},
		Shun{Name: "ann", Epoch: 1, Nodes: []cluster.Node{"a/2"}},
	} {
		f.Add(wire.Append([]byte{format}, busy.batch("a/1", c)))
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		s := busyFixture(t)
		if _, _, err := s.apply(s.Index+1, 1, entry); err == nil {
			s.followOn()
		}
	})
}

func FuzzRestore(f *testing.F) {
	busy := busyFixture(f)
	f.Add(wire.Append(nil, snapshot{Tables: wire.Append(nil, busy.State), Desktops: []*Desktop{busy.Desktop("ann"), busy.Desktop("bob")}}))
	f.Add(wire.Append(nil, snapshot{Tables: wire.Append(nil, State{})}))
	f.Fuzz(func(t *testing.T, body []byte) {
		for _, data := range [][]byte{body, pack(body)} {
			if s := newFixture(t, 0); s.restore(data) == nil {
				s.followOn()
			}
		}
	})
}
