package e2e

import (
	"slices"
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
	for _, cut := range []func(){func() { request(d, north) }, func() { w.must("desktop", "stop", d.name) }} {
		id := request(d, west)
		var before uint64
		w.eventually(func(t *assert.CollectT) {
			before = sent(t, id)
			assert.Positive(t, before)
		})
		cut()
		w.eventually(func(t *assert.CollectT) {
			moves := d.show().GetMoves()
			m := moves[slices.IndexFunc(moves, func(m *apiv1.Move) bool { return m.GetId() == id })]
			assert.NotNil(t, m.GetEnded())
			assert.GreaterOrEqual(t, m.GetBytesSent(), before)
			assert.Equal(t, m.GetBytesSent(), sent(t, id), "in the history")
		})
	}
}
