package ledger

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAMoveThatCannotSendGivesWayToItsHostsDrainAndIsAskedForAgain(t *testing.T) {
	f := newFixture(t, 3)
	f.Version = Version7
	f.create("ann")
	f.Desktop("ann").Started = true
	host := f.Desktop("ann").Host
	defers := func(waiting, as string) error {
		return DeferMove{Name: "ann", Waiting: waiting, MoveID: as}.apply(&txn{State: f.State, by: host})
	}
	f.do(RequestMove{Name: "ann", ID: "trip", To: "b"})
	require.ErrorIs(t, defers("trip", "first"), ErrStale, "nothing is drained")

	f.Drains = map[cluster.Node]Drain{host.Node: {Changed: time.Time{}.Add(-time.Hour)}}
	require.ErrorIs(t, defers("another", "first"), ErrStale)
	require.NoError(t, defers("trip", "first"))
	first := *f.Desktop("ann").Pending()
	require.Equal(t, f.Site, first.To)

	f.do(RequestMove{Name: "ann", ID: "again", To: "b"})
	require.Equal(t, "first", f.Desktop("ann").Pending().ID, "a client that asks again ends no drain")

	f.do(EndMove{Name: "ann", ID: "first", Outcome: Failed})
	require.EqualValues(t, "b", f.Desktop("ann").Pending().To)
	require.NoError(t, defers("after-first", "second"))
	require.NotEqual(t, first.ToNode, f.Desktop("ann").Pending().ToNode)

	f.do(EndMove{Name: "ann", ID: "second", Outcome: Failed})
	require.ErrorIs(t, defers("after-second", "third"), ErrStale, "it has been tried on every node, and rests")
}
