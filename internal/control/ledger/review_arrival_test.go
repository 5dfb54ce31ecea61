package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// The restored replicas have not logged OPEN, so they give the other verdict.
func TestADesktopThatArrivedInEntriesThatWereLostIsReportedThoughItsAttemptWasOpen(t *testing.T) {
	f := busyFixture(t)
	f.Version = GuardedSince
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas}})
	f.coldStart()
	answer := Enrol{Site: "b", View: f.Directory.View, Roll: []Sighting{{Name: "bob", ID: "bob0", Site: "a", Epoch: 2}}, Last: true}
	for _, c := range []Command{answer, Close{Name: "bob", Epoch: 2}, answer, answer} {
		if enrol, ok := c.(Enrol); ok {
			enrol.Review = f.Directory.Review.Round
			c = enrol
		}
		f.commit(f.batch("a/1", c))
	}
	require.Equal(t, Nowhere, f.Desktop("bob").Site)
}

func TestADesktopThatANameSyncInVersion2PlacedHereIsReportedAtTheUpgrade(t *testing.T) {
	f, _ := newReviewFixture(t)
	f.Version = GuardedSince - 1
	f.do(Keep{Sighting: Sighting{Name: "commuter", ID: "0", Site: "b", Epoch: 1}, Spec: Spec{ID: "0", MemoryBytes: 1}})
	for _, name := range []string{"forgotten", "commuter", "left"} {
		f.do(Learn{Sighting{Name: name, ID: "0", Site: "a", Epoch: 3}})
	}
	granted := f.nameOf(f.Site)
	f.do(Create{Name: granted, Spec: specOf(granted)})
	f.do(Register{Name: granted, ID: specOf(granted).ID, Site: "a"})
	f.upgradeAll()
	f.hear("b", Sighting{Name: "left", ID: "0", Site: "b", Epoch: 4})
	f.answer("c", "d")
	require.Equal(t, Nowhere, f.Desktop("forgotten").Site)
	require.Equal(t, Nowhere, f.Desktop("commuter").Site)
	require.NotEmpty(t, f.Desktop("commuter").Replicas)
	require.EqualValues(t, "b", f.Desktop("left").Site)
	require.EqualValues(t, "a", f.Desktop(granted).Site)
}

func TestAForcedLedgerAloneIsNoSetbackForADesktopThatIsArriving(t *testing.T) {
	f := busyFixture(t)
	f.Version = GuardedSince
	f.do(Accept{Name: "bob", ID: "bob0", Attempt: Attempt{Epoch: 2, From: cluster.Member{Node: "b/1"}, To: "a/1", Replicas: f.Desktop("bob").Replicas}})
	f.Restart(Restart{}, noon)
	f.do(Close{Name: "bob", Epoch: 2, Moved: true})
	require.True(t, f.Desktop("bob").Held)
	require.Zero(t, f.Desktop("bob").Rewound)
}
