//go:build external

package e2e

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAMoveOfAGuestWhoseQEMUHangsIsRefusedAndALaterOneArrives(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(testbed.Options{Sites: threeSites(), Loopback: true})
	check := g.selfcheck(g.login())
	hung := g.qemusOn(g.host())[0]
	testbed.StopProcesses(hung.pid)
	require.Contains(t, g.ends(request(g.desktop, south), apiv1.MoveState_MOVE_STATE_REFUSED).GetReason(), "emulator does not answer")
	g.stall("emulator does not answer")

	require.NoError(t, syscall.Kill(hung.pid, syscall.SIGCONT))
	move(g.desktop, south)
	check.goesOn()
}
