//go:build external

package e2e

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// READY shows that the destination's QEMU has loaded the devices, which it can do only once.
func TestALinuxGuestArrivesAfterAnAttemptWhoseReadyWasLate(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	check := g.selfcheck(g.login())
	var loads atomic.Int32
	var late atomic.Bool
	g.onStep(func(s step) order {
		switch s.Name {
		case "check":
			loads.Add(1)
		case "send Ready":
			if late.Swap(false) {
				time.Sleep(2 * handoff.ReadyDeadline)
			}
		}
		return order{}
	})
	retried := func(move func()) {
		loads.Store(0)
		late.Store(true)
		move()
		require.Greater(t, loads.Load(), int32(1))
		check.goesOn()
	}
	retried(func() { move(g.desktop, south) })
	retried(func() { // where the spent process has the only copy of what was sent
		from := g.host()
		move(g.desktop, slices.DeleteFunc(g.Nodes(south), func(n cluster.Node) bool { return n == from })[0])
		require.NotContains(t, g.log(from), "must be sent again")
	})
	g.eventually(func(c *assert.CollectT) { assert.Len(c, g.qemus(), 1) })
	require.NotContains(t, g.console.said(), "rebooted")
}
