package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

// tryAt has a node whose clock shows the given time propose a command.
func (f fixture) tryAt(now time.Time, by cluster.Node, c Command) error {
	b := f.batch(by, c)
	b.Now = now
	return f.commit(b)[0]
}

func (f fixture) erasure(name string) Erasure {
	e, _ := f.Erasure(name, specOf(name).ID)
	return e
}

// confirm has nodes say that they have erased a desktop.
func (f fixture) confirm(name string, nodes ...cluster.Node) {
	for _, node := range nodes {
		e := f.erasure(name)
		require.NoError(f.t, f.commit(f.batch(node, Erased{e.Name, e.ID, e.Index}))[0])
	}
}

func TestADeletedDesktopTakesNoOrderAndNeedsNoMemory(t *testing.T) {
	f := newFixture(t, 3)
	host := f.create("ann").Host.Node
	f.do(RequestMove{Name: "ann", ID: "m", To: "b"})
	f.do(SetCommute{"ann", Commute{Home: "a", Work: "b"}})
	f.do(Trash{Name: "ann", For: time.Hour})
	d := f.Desktop("ann")
	require.Equal(t, Cancelled, d.Move("m").Outcome)
	require.Empty(t, d.preferences(time.Time{}))
	require.Equal(t, Load{Copies: 1}, f.Load(host))
	for _, c := range []Command{
		SetPower{"ann", true}, RequestMove{Name: "ann", ID: "n", To: "b"}, Prepare{Name: "ann", Site: "b"},
		SetUser{Name: "ann"}, AddToken{Name: "ann"}, SetPin{Name: "ann"}, SetCommute{Name: "ann"},
	} {
		require.ErrorIs(t, f.try(c), ErrDeleted)
	}
	require.ErrorIs(t, f.try(Create{Name: "ann", Spec: specOf("twin")}), ErrExists)

	f.do(Undelete{Name: "ann"})
	require.ErrorIs(t, f.try(Erase{Name: "ann"}), ErrNotDeleted)
	require.Equal(t, d.Replicas, f.Desktop("ann").Replicas)
	require.NotEmpty(t, f.Desktop("ann").preferences(time.Time{}))
}

func TestOneClockThatIsAheadErasesNothing(t *testing.T) {
	f, due := newFixture(t, 3), time.Time{}.Add(time.Hour)
	f.create("ann")
	f.do(Trash{Name: "ann", For: time.Hour})
	f.do(Trash{Name: "ann", For: time.Second})
	require.ErrorIs(t, f.tryAt(due.Add(-1), "a/1", Attest{"ann"}), ErrStale)
	require.NoError(t, f.tryAt(due, "a/1", Attest{"ann"}))
	require.ErrorIs(t, f.tryAt(due, "a/1", Attest{"ann"}), ErrStale)
	require.Empty(t, f.Unattested("a/1", due))

	f.do(Trash{Name: "ann", For: time.Hour, Renew: true})
	require.NoError(t, f.tryAt(time.Time{}, "a/3", Attest{"ann"}))
	require.NoError(t, f.tryAt(due, "a/2", Attest{"ann"}))
	restored := NewState("a")
	require.NoError(t, restored.restore(f.Snapshot()()))
	require.Equal(t, []string{"ann"}, restored.Unattested("a/1", due))
	require.NoError(t, f.tryAt(due, "a/1", Attest{"ann"}))
	require.Equal(t, Deleted, f.Desktop("ann").Presence)
	require.Zero(t, f.Restorable())
}

func TestAPrivateLayerIsNeededUntilTheEndAndThenErasedOnEveryNode(t *testing.T) {
	f, spec := newFixture(t, 5), specOf("ann")
	spec.Image, spec.Layers, spec.Private = "import", []page.Hash{{1}, {2}}, true
	f.do(Create{Name: "ann", Spec: spec})
	f.do(Grant{Name: "ann", ID: spec.ID, Epoch: 1})
	f.do(Trash{Name: "ann", For: time.Hour})
	require.Len(t, f.Needed(), 2)
	require.Empty(t, f.Erasures)

	f.do(NameImage{"import", Image{Layers: spec.Layers}})
	f.do(Erase{Name: "ann"})
	require.Empty(t, f.Needed())
	require.Equal(t, page.Hash{2}, f.erasure("ann").Layer)
	f.confirm("ann", "a/1", "a/2", "a/3", "a/4")
	require.Equal(t, []cluster.Node{"a/5"}, f.erasure("ann").Nodes)

	f.do(LoseNode{"a/5"})
	require.Empty(t, f.Erasures)
	last := f.Events.Others[len(f.Events.Others)-1]
	require.Equal(t, ActionErased, last.Action)
	require.Contains(t, last.Detail, "a/5")
}

func TestAPurgeOutlastsLateCopiesAndLateAnswers(t *testing.T) {
	f := newFixture(t, 3)
	at := func(epoch cluster.Epoch) Sighting { return Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: epoch} }
	keep := func(epoch cluster.Epoch) Keep { return Keep{Sighting: at(epoch), Spec: specOf("ann")} }
	f.do(keep(1))
	f.do(Discard{Name: "ann", Term: f.Desktop("ann").Term})
	f.do(Learn{at(3)})
	require.False(t, f.Heeded(at(2)), "news of a later epoch erases nothing")
	f.do(Purge{at(2)})
	first := f.erasure("ann")
	require.Len(t, first.Nodes, 3, "a node may have missed the discard")
	require.ErrorIs(t, f.try(keep(1)), ErrStale)

	f.do(keep(3))
	f.do(Purge{at(2)})
	require.Len(t, f.Desktop("ann").Replicas, 3, "it has been restored")
	f.do(Purge{at(4)})
	f.do(Erased{"ann", "ann0", first.Index})
	require.Len(t, f.erasure("ann").Nodes, 3)
	f.confirm("ann", first.Nodes...)
	require.Empty(t, f.Erasures)
}

func TestASiteAnswersForEachDeletionOfADesktop(t *testing.T) {
	f := newFixture(t, 3)
	f.create("ann")
	f.do(Spread{"ann", "b"})
	f.do(Trash{Name: "ann", For: time.Hour})
	first := f.erasure("ann").Sighting
	f.do(Erase{Name: "ann"})
	f.do(Purged{first, "b"})
	f.confirm("ann", "a/1", "a/2", "a/3")
	require.Equal(t, []cluster.Site{"b"}, f.erasure("ann").Sites)
	f.do(Purged{f.erasure("ann").Sighting, "b"})
	require.Empty(t, f.Erasures)
}

func TestAnOrderThatComesLateIsRefused(t *testing.T) {
	for what, meanwhile := range map[string][]Command{
		"restored":      {Undelete{Name: "ann"}},
		"kept longer":   {Trash{Name: "ann", For: time.Hour, Renew: true}},
		"deleted again": {Undelete{Name: "ann"}, Trash{Name: "ann", For: time.Hour}},
		"replaced":      {Erase{Name: "ann"}, Create{Name: "ann", Spec: specOf("twin")}, Grant{Name: "ann", ID: "twin0", Epoch: 9}},
	} {
		f := newFixture(t, 3)
		f.create("ann")
		f.do(Trash{Name: "ann", For: time.Hour})
		epoch := f.Desktop("ann").Epoch
		for _, c := range meanwhile {
			f.do(c)
		}
		want := f.Desktop("ann")
		for _, late := range []Command{Delete{"ann", epoch}, Erase{"ann", epoch}, Undelete{"ann", epoch}, Trash{"ann", epoch, time.Second, true}} {
			require.Error(t, f.try(late), "%T after it was %s", late, what)
			require.Same(t, want, f.Desktop("ann"))
		}
	}
}

func TestAForcedLedgerGivesADeletedDesktopItsTimeAgain(t *testing.T) {
	f, now := newFixture(t, 3), time.Time{}.Add(2*time.Hour)
	f.create("ann")
	f.do(Trash{Name: "ann", For: time.Hour})
	require.NoError(t, f.tryAt(time.Time{}, "a/2", Attest{"ann"}))
	f.Restart(Restart{}, now) // perhaps without the entry that restored it
	require.Empty(t, f.Unattested("a/1", now.Add(time.Hour-1)))
	require.NotEmpty(t, f.Unattested("a/1", now.Add(time.Hour)))
}

func TestASourceInDoubtDoesNotSayWhetherItsDesktopIsDeleted(t *testing.T) {
	f := newFixture(t, 3)
	f.create("ann")
	f.Desktop("ann").Attempt = &Attempt{Epoch: 2, From: f.Desktop("ann").Host, To: "b/1"}
	require.ErrorIs(t, f.try(Erase{Name: "ann"}), ErrBusy)
	require.ErrorIs(t, f.try(Undelete{Name: "ann"}), ErrBusy)
}

func TestALatePurgeSparesAStandbyFromAfterTheRestore(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = GuardedSince
	at := func(epoch cluster.Epoch) Sighting { return Sighting{Name: "ann", ID: "ann0", Site: "b", Epoch: epoch} }
	f.do(Keep{Sighting: at(3), Spec: specOf("ann")})
	f.do(Purge{at(2)})
	require.True(t, f.Heeded(at(2)))
	require.Len(t, f.Desktop("ann").Replicas, 3)
	f.do(Learn{at(5)})
	f.do(Purge{at(4)})
	require.Empty(t, f.Desktop("ann").Replicas, "news of a later epoch does not show a restore")
}
