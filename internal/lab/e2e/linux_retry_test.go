//go:build external

package e2e

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// READY shows that the destination's QEMU has loaded the devices, which it can do only once.
func TestALinuxGuestArrivesAfterAnAttemptWhoseReadyWasLate(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	check := g.selfcheck(g.login())
	var loads atomic.Int32
	var late sync.Once
	g.onStep(func(s step) order {
		switch s.Name {
		case "check":
			loads.Add(1)
		case "send Ready":
			late.Do(func() { time.Sleep(2 * handoff.ReadyDeadline) })
		}
		return order{}
	})
	move(g.desktop, south)
	require.Greater(t, loads.Load(), int32(1))
	check.goesOn()
	g.eventually(func(c *assert.CollectT) { assert.Len(c, g.qemus(), 1) })
	require.NotContains(t, g.console.said(), "rebooted")
}
