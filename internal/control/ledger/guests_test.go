package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func vmOf(name string) Spec { return Spec{ID: name + "0", Guest: "qemu", MemoryBytes: 1} }

// withoutQEMU returns a site in which the given nodes cannot run virtual machines.
func withoutQEMU(t testing.TB, nodes int, unable ...cluster.Node) fixture {
	f := newSizedFixture(t, nodes, 10)
	f.Version = GuestsSince
	for _, node := range unable {
		f.loseQEMU(node)
	}
	return f
}

func (f fixture) loseQEMU(node cluster.Node) {
	require.NoError(f.t, f.commit(f.batch(node, SetUnable{map[string]string{"qemu": "it has no QEMU"}}))[0])
}

func (f fixture) createVM(name string) *Desktop {
	f.do(Create{Name: name, Spec: vmOf(name)})
	f.do(Grant{Name: name, ID: vmOf(name).ID, Epoch: 1})
	return f.Desktop(name)
}

func TestDesktopsStandbysHeirsAndDrainsGoToNodesThatCanRunThem(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		nodes := rapid.Permutation([]cluster.Node{"a/1", "a/2", "a/3", "a/4", "a/5"}).Draw(r, "nodes")
		count := rapid.IntRange(2, 4).Draw(r, "able")
		able, f := nodes[:count], withoutQEMU(t, 5, nodes[count:]...)
		for i := range 4 {
			name, visitor := fmt.Sprint("d", i), fmt.Sprint("v", i)
			f.do(Keep{Sighting: Sighting{Name: visitor, ID: vmOf(visitor).ID, Site: "b", Epoch: 1}, Spec: vmOf(visitor)})
			for _, d := range []*Desktop{f.createVM(name), f.Desktop(visitor)} {
				require.Subset(r, able, []cluster.Node{d.Host.Node, d.Heir})
				require.Len(r, d.Replicas, Replication)
			}
			for _, way := range f.otherNodes(f.Desktop(name)) {
				require.Contains(r, able, way.ToNode)
			}
		}
		require.Contains(r, nodes[count:], f.create("stand-in").Host.Node, "they have the most room")
	})
}

func TestASiteThatCannotRunADesktopSaysWhy(t *testing.T) {
	f := withoutQEMU(t, 3, "a/1", "a/2")
	require.EqualValues(t, "a/3", f.createVM("ann").Host.Node, "one node is enough")
	f.do(SetPower{Name: "ann"})
	f.loseQEMU("a/3")
	f.join("a/1")
	for _, c := range []Command{Create{Name: "bob", Spec: vmOf("bob")}, SetPower{Name: "ann", On: true}} {
		err := f.try(c)
		require.ErrorIs(t, err, ErrCannotRun)
		require.ErrorContains(t, err, "it has no QEMU")
	}
	_, err := f.Rehearse(Keep{Sighting: Sighting{Name: "cy", ID: "cy0", Site: "b", Epoch: 1}, Spec: vmOf("cy")}, time.Time{})
	require.NoError(t, err, "a stopped desktop may still be stored there")
}

func TestAHostThatCannotBootADesktopYieldsItOrWaits(t *testing.T) {
	f := withoutQEMU(t, 3)
	was := f.createVM("ann")
	for node := range f.Nodes {
		f.loseQEMU(node)
	}
	require.False(t, f.Desktop("ann").Crowded, "its process may be running")
	require.NoError(t, f.as(was, Reboot{Name: "ann", Epoch: was.Epoch}))
	d := f.Desktop("ann")
	require.True(t, d.Crowded)
	require.Empty(t, d.Heir)
	require.ErrorIs(t, f.as(d, Yield{Name: "ann", Epoch: d.Epoch, To: was.Heir}), ErrStale)

	f.commit(f.batch(was.Heir, SetUnable{}))
	require.Equal(t, was.Heir, f.Desktop("ann").Heir)
	require.NoError(t, f.as(d, Yield{Name: "ann", Epoch: d.Epoch, To: was.Heir}))
	f.do(Assign{Name: "ann", Epoch: f.Desktop("ann").Epoch, Host: f.Member(was.Heir)})
	require.False(t, f.Desktop("ann").Crowded)
}

func TestAFailoverOntoANodeThatCannotRunTheDesktopRecruitsOneThatCan(t *testing.T) {
	f := withoutQEMU(t, 5)
	was := f.createVM("ann")
	for _, m := range was.Replicas[1:] {
		f.loseQEMU(m.Node)
	}
	f.judge(was.Host.Node, Gone)
	f.do(Assign{Name: "ann", Epoch: f.Desktop("ann").Epoch, Host: was.Replicas[1]})
	d := f.Desktop("ann")
	require.True(t, d.Crowded)
	require.Contains(t, f.Able(d.Spec), d.Joining)
}

func TestOnlyTheGuestsThatNeedWhatANodeLacksAreKeptOffIt(t *testing.T) {
	f := newSizedFixture(t, 4, 1<<30)
	f.Version = Version6
	for _, node := range []cluster.Node{"a/1", "a/2"} {
		require.NoError(t, f.commit(f.batch(node, SetUnable{map[string]string{"qemu firmware": "it has no swtpm"}}))[0])
	}
	uefi := vmOf("ann")
	uefi.Args = "cpus = 2\nfirmware = 'uefi'\n"
	f.do(Create{Name: "ann", Spec: uefi})
	f.do(Grant{Name: "ann", ID: uefi.ID, Epoch: 1})
	require.ElementsMatch(t, []cluster.Node{"a/3", "a/4"}, []cluster.Node{f.Desktop("ann").Host.Node, f.Desktop("ann").Heir})
	require.Equal(t, "it has no swtpm", f.Inability("a/1", uefi))
	require.True(t, f.CanRun("a/1", vmOf("bob")))
	clone := vmOf("cat")
	clone.Args = "cpus = 2\nfirmware = 'bios'\n"
	require.False(t, f.CanRun("a/1", clone), "as 9656ac03 has it")
	f.Version = Version7
	require.True(t, f.CanRun("a/1", clone))
	require.False(t, f.CanRun("a/1", uefi))
	f.Version = Version5
	require.True(t, f.CanRun("a/1", uefi), "nodes of the release before apply the same entries")
}
