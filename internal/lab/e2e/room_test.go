//go:build long || external

package e2e

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAFullSiteRefusesAndStillFailsANodeOver(t *testing.T) {
	const room = 3 // desktops on a node
	sites := threeSites()
	sites[0].Memory = room * mib
	w := newWorld(t, testbed.Options{Sites: sites, Loopback: true, FailoverAfter: failoverAfter})
	for i := range 2 * room {
		w.idle(fmt.Sprint("d", i))
	}
	const reason = "site north is full.*fail a node over"
	create := []string{"desktop", "create", "late", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site"}
	require.Regexp(t, reason, w.fails(refused, append(create, string(north))...))
	w.importBase(south)
	w.must(append(create, string(south))...)
	late := w.desktop("late")
	require.Regexp(t, reason, late.ends(request(late, north), apiv1.MoveState_MOVE_STATE_REFUSED).GetReason())
	inside := w.desktop("d0")
	other := w.others(cluster.Node(inside.show().GetHost()))[0]
	require.Regexp(t, reason, inside.ends(request(inside, other), apiv1.MoveState_MOVE_STATE_REFUSED).GetReason())

	revive := w.hit(w.Kill, "north/1")
	w.eventually(func(c *assert.CollectT) {
		list, err := w.api.ListDesktops(w.soon(), &apiv1.ListDesktopsRequest{Site: string(north)})
		require.NoError(c, err)
		running := map[string]int{}
		for _, d := range list.GetDesktops() {
			if d.GetState() == apiv1.DesktopState_DESKTOP_STATE_RUNNING {
				running[d.GetHost()]++
			}
		}
		require.Equal(c, map[string]int{"north/2": room, "north/3": room}, running)
	})
	revive()
	w.whole()
	w.must("desktop", "stop", "d0")

	t.Log("a move that found room as it began finds none for its cutover")
	placed, filled := make(chan struct{}), make(chan struct{})
	wait, fill := sync.OnceFunc(func() { close(placed); <-filled }), sync.OnceFunc(func() { close(filled) })
	defer fill()
	late.onStep(func(s step) order {
		if s.Name == "send Prepare" {
			wait()
		}
		return order{}
	})
	id := request(late, north)
	select {
	case <-placed:
	case <-w.soon().Done():
		require.FailNow(t, "the move has opened no attempt")
	}
	w.on("north/1").must("desktop", "start", "d0")
	fill()
	require.Regexp(t, "^site north is full", late.ends(id, apiv1.MoveState_MOVE_STATE_REFUSED).GetReason())
	w.must("desktop", "stop", "d0")
	move(late, north)
}

func TestADesktopStartsOnAnotherNodeIfItsOwnHasFilled(t *testing.T) {
	t.Parallel()
	for _, nodes := range []int{3, 4} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			sites := threeSites()
			sites[0].Memory, sites[0].Nodes = mib, nodes
			w := newWorld(t, testbed.Options{Sites: sites, Loopback: true, FailoverAfter: failoverAfter})
			night := w.idle("night")
			w.must("desktop", "stop", "night")
			full := night.show().GetHost()
			w.idle("day")
			w.must("move", "day", full)
			w.must("desktop", "start", "night")
			started := night.show()
			require.Equal(t, apiv1.DesktopState_DESKTOP_STATE_RUNNING, started.GetState())
			require.NotEqual(t, full, started.GetHost())
			require.Empty(t, decode(w.on(desk), new(apiv1.ListEventsResponse), "events", "--action", "desktop.rebooted").GetEvents())
		})
	}
}
