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
