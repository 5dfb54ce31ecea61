//go:build external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestAMoveShowsItsDestinationsOutageAsHeldAndThenCopiesAgain(t *testing.T) {
	const outage = 10 * time.Second
	w := newWorld(t, shaped(slowMbit))
	w.copyAhead(false, north, south)
	d := w.boot("alice", dense(24))
	id := request(d, south)
	w.eventually(func(c *assert.CollectT) { assert.Positive(c, d.latest().GetBytesSent()) })

	restart := w.hit(w.KillDaemon, w.Nodes(south)...)
	w.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, d.latest().GetReason()) })
	<-time.After(outage)
	stopped := d.latest()
	require.Equal(t, apiv1.MoveState_MOVE_STATE_WAITING, stopped.GetState())
	restart()

	var m *apiv1.Move
	w.eventually(func(c *assert.CollectT) {
		m = d.latest()
		assert.Greater(c, m.GetBytesSent(), stopped.GetBytesSent()+2*mib)
	})
	require.Equal(t, []string{"MOVE_STATE_COPYING", ""}, []string{m.GetState().String(), m.GetReason()})
	spent := d.ends(id, arrived).GetTimeSpent()
	require.Greater(t, spent.GetHeld().AsDuration(), outage)
	require.Less(t, spent.GetQueued().AsDuration(), outage/5)
}
