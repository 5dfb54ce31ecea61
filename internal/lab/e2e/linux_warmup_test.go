//go:build external

package e2e

import (
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// Holding the new QEMU once the source has released the guest stands for cores that become crowded too late for its forecast to show it.
func TestAVirtualMachineThatIsSlowToGetGoingKeepsItsFreezeShort(t *testing.T) {
	const slow = handoff.MaxFreeze + 100*time.Millisecond
	takeTurn(t)
	g := emptyWorld(t).bootLinux(shaped(1000))
	g.login()
	var holding sync.WaitGroup
	defer holding.Wait()
	hold := sync.OnceFunc(func() {
		for _, q := range g.qemus() {
			if q.node.Site() == south {
				testbed.StopProcesses(q.pid)
				holding.Go(func() {
					time.Sleep(slow)
					_ = syscall.Kill(q.pid, syscall.SIGCONT)
				})
			}
		}
	})
	g.onStep(func(s step) order {
		if s.Name == "send Opened" { // so this attempt arrives, and its host has yet to resume the guest
			hold()
		}
		return order{}
	})
	freeze := move(g.desktop, south).GetFreeze().AsDuration()
	g.onStep(nil)
	t.Log("a freeze of", freeze)
	openbug.Shows(t, "slow-warm-up-long-freeze", func(t openbug.T) { require.LessOrEqual(t, freeze, handoff.MaxFreeze) })
	g.eventually(func(c *assert.CollectT) { assert.NotEmpty(c, g.show().GetStalls()) })
}
