//go:build external

package e2e

import (
	"crypto/sha256"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestALinuxGuestMovesWithItsConsoleAndItsScreen(t *testing.T) {
	options := shaped(100)
	far := &options.Sites[1].Link // south is 80 ms from the others
	far.Delay, far.LossPercent = 35*time.Millisecond, 1
	takeTurn(t)
	g := emptyWorld(t).bootLinux(options)
	shell := g.login()
	// The cursor is hidden, so that the screen changes only when a key is echoed.
	_, err := shell.Run(`printf '\033[?25l' >/dev/tty1; (cat /dev/tty1 >/dev/null &)`)
	require.NoError(t, err)
	g.floods(shell, func() {
		move(g.desktop, west)
		move(g.desktop, north)
	})

	check := g.selfcheck(shell)
	screens := g.user.connect(g.name, "--follow=false", "--service", "vnc")
	viewer := newVNC(screens.open())
	look := func(v *vnc) [sha256.Size]byte {
		frame, err := v.frame()
		require.NoError(t, err)
		return sha256.Sum256(frame)
	}
	seen := look(viewer)
	pressKey := func() {
		viewer.press('x')
		for before := seen; seen == before; {
			seen = look(viewer)
		}
	}
	for _, to := range []string{"south", "west", "another node"} {
		if to == "another node" {
			to = string(g.others(g.host())[0])
		}
		pressKey()
		m := move(g.desktop, to)
		t.Logf("to %s: %d bytes, a freeze of %v, and the console silent for %v", to, m.GetBytesSent(), m.GetFreeze().AsDuration(), check.goesOn())
		require.Equal(t, seen, look(viewer), "the screen changed in the move")
		g.eventually(func(c *assert.CollectT) { assert.Len(c, g.qemus(), 1) })
	}
	pressKey()
	q := g.qemus()[0]
	own := g.privateMemory(q.pid) + g.privateMemory(q.supervisor)
	t.Logf("the emulator and its supervisor have %d MiB of their own", own>>20)
	require.LessOrEqual(t, own, ledger.Overhead(guest.Emulated, int64(g.show().GetMemoryBytes())))
	require.Equal(t, seen, look(newVNC(screens.open())), "a new viewer sees something else")
	require.NotContains(t, g.console.said(), "rebooted")
}

func TestALinuxGuestOutlivesFaults(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	// West's machines have no video ROM, and so cannot load the state of north's.
	program, err := exec.LookPath(emulator)
	require.NoError(t, err)
	wrappers := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(wrappers, emulator), fmt.Appendf(nil, `#!/bin/sh
case $DRIFTDESK_NODE in west/*) set -- "$@" -global VGA.romfile= ;; esac
exec '%s' "$@"
`, program), 0o700))
	options := shaped(1000)
	options.FailoverAfter, options.Env = 8*time.Second, []string{"PATH=" + wrappers + ":" + os.Getenv("PATH")}
	g := w.bootLinux(options)
	check := g.selfcheck(g.login())
	running := func() qemu {
		g.whole()
		g.eventually(func(c *assert.CollectT) { assert.Len(c, g.qemus(), 1) })
		return g.qemus()[0]
	}
	alone := func(old cluster.Node) {
		g.eventually(func(c *assert.CollectT) { assert.Greater(c, len(g.qemus()), len(g.qemusOn(old))) })
		for _, q := range g.qemusOn(old) {
			require.True(t, q.stopped, "it runs on two nodes")
		}
	}

	t.Log("the destination cannot load the devices' state")
	first := running()
	require.Regexp(t, `refused: .*devices does not load.*vga.rom`, g.fails(refused, "move", g.name, "west"))
	check.goesOn()
	require.Equal(t, first, running())

	t.Log("the daemon crashes and starts again")
	g.hit(g.KillDaemon, first.node)()
	check.goesOn()
	require.Equal(t, first, running())

	t.Log("the daemon hangs until the lease has ended")
	heal := g.hit(g.PauseDaemon, first.node)
	stopped := first
	stopped.stopped = true
	g.eventually(func(c *assert.CollectT) { assert.Equal(c, []qemu{stopped}, g.qemus()) })
	heal()
	check.goesOn()
	move(g.desktop, south)
	check.goesOn()

	t.Log("the supervisor is killed, with no daemon to clear up")
	old := running()
	heal = g.hit(g.PauseDaemon, old.node)
	require.NoError(t, syscall.Kill(old.supervisor, syscall.SIGKILL))
	g.eventually(func(c *assert.CollectT) { assert.Empty(c, g.qemusOn(old.node)) })
	heal()
	check = g.rebooted(check)

	for _, fault := range []struct {
		name  string
		begin nodeFault
	}{{"the daemon hangs past a failover", g.PauseDaemon}, {"the node hangs past a failover", g.Pause}, {"the node dies", g.Kill}} {
		t.Log(fault.name)
		old := running()
		heal := g.hit(fault.begin, old.node)
		alone(old.node)
		check = g.rebooted(check)
		heal()
		require.NotEqual(t, old.node, running().node)
		check.goesOn()
	}
}
