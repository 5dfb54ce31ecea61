//go:build long || external

package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestAMoveThatIsCutShortKeepsWhatItSent(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "west", "--mbit", "2")
	d := w.boot("alice", dense(16))
	sent := func(t require.TestingT, id string) (bytes uint64) {
		answer, err := w.api.ListMoves(w.soon(), &apiv1.ListMovesRequest{Desktop: d.name})
		require.NoError(t, err)
		for _, m := range answer.GetMoves() {
			if m.GetId() == id {
				bytes = m.GetBytesSent()
			}
		}
		return bytes
	}
	move(w.idle("scout"), west) // so that the layer is there
	id := request(d, west)
	var before uint64
	w.eventually(func(t *assert.CollectT) {
		before = sent(t, id)
		assert.Positive(t, before)
	})
	request(d, north)
	w.eventually(func(t *assert.CollectT) {
		m := d.show().GetMoves()[0]
		assert.Equal(t, superseded, m.GetState())
		assert.GreaterOrEqual(t, m.GetBytesSent(), before)
		assert.Equal(t, m.GetBytesSent(), sent(t, id), "in the history")
	})
}

func TestADeletedDesktopIsNotCountedAsDegraded(t *testing.T) {
	w := onLoopback(t)
	w.idle("stayer")
	w.idle("leaver")
	w.must("desktop", "delete", "leaver")
	w.hit(w.KillDaemon, w.Nodes(north)[2])
	w.eventually(func(t *assert.CollectT) {
		status, err := w.api.Status(w.soon(), &apiv1.StatusRequest{Site: string(north)})
		require.NoError(t, err)
		assert.Regexp(t, "fewer than three current replicas.*leaver", status.GetSites()[0].GetAlarms())
		assert.EqualValues(t, 1, status.GetSites()[0].GetDegradedDesktops())
	})
}

func TestALostSiteIsNoStandby(t *testing.T) {
	w := onLoopback(t)
	move(w.give("bob", "back", south), north)
	standbys := func(want ...string) {
		w.eventually(func(t *assert.CollectT) {
			found, err := w.api.SearchDesktops(w.soon(), &apiv1.SearchDesktopsRequest{Site: string(north)})
			require.NoError(t, err)
			require.Len(t, found.GetDesktops(), 1)
			assert.Equal(t, want, found.GetDesktops()[0].GetStandbySites())
		})
	}
	standbys(string(south))
	w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	standbys()
}
