//go:build long || external

package e2e

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// arriveUnheard moves a desktop from north to south, and strikes all of north before any of its nodes has heard the verdict.
// Holding up the new host's verdict would not do, since its site's leader sends one too.
func (d *desktop) arriveUnheard(fault nodeFault) (id string, _ heal) {
	d.t.Helper()
	strike := sync.OnceValue(func() heal { return d.hit(fault, d.Nodes(north)...) })
	trap := d.trap("received Verdict", func(s step) order {
		if s.Name == "received Verdict" { // by any of its nodes, each of which waits here
			strike()
		}
		return order{}
	}, func(step) {})
	id = request(d, south)
	d.sprung(trap)
	return id, strike()
}

// The destination says that the move has arrived, and falls silent before the source can hear of it.
func TestASourceThatMissedAnArrivalSaysThatItIsInDoubt(t *testing.T) {
	w := onLoopback(t)
	d := w.boot("alice", light())
	id, bootNorth := d.arriveUnheard(w.Kill)
	m, err := w.at("south/1").FollowMove(w.soon(), d.name, id, nil)
	require.NoError(t, err)
	require.Equal(t, arrived, m.GetState())
	require.False(t, m.GetInDoubt())

	wakeSouth := w.hit(w.Pause, w.Nodes(south)...)
	bootNorth()
	for _, node := range w.Nodes(north) {
		again, err := w.at(node).RequestMove(w.soon(), &apiv1.RequestMoveRequest{Name: d.name, Id: id, To: string(south)})
		require.NoError(t, err)
		require.True(t, again.GetMove().GetInDoubt(), "%v", again)
	}
	require.Contains(t, w.on("north/1").must("desktop", "show", d.name), "may already run at south")
	require.Contains(t, w.on("north/1").must("desktop", "show", d.name, "--json"), "DESKTOP_STATE_UNKNOWN")

	wakeSouth()
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "arrived", w.on("north/1").must("desktop", "show", d.name))
	})
}
