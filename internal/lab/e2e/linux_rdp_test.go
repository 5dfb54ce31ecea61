//go:build external

package e2e

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var withRDP = flag.Bool("rdp", false, "the image of -debian has xrdp, xorgxrdp, xauth, xfonts-base and xterm")

func TestFreeRDPTypesThroughMoves(t *testing.T) {
	if !*withRDP {
		t.Skip("needs -debian and -rdp")
	}
	takeTurn(t)
	s := emptyWorld(t).bootServer(testbed.Options{Sites: threeSites(), Loopback: true})
	s.run("sudo usermod -aG ssl-cert xrdp && sudo systemctl restart xrdp") // or it offers no TLS
	s.run(`echo debian:secret | sudo chpasswd; echo 'exec xterm -geometry 200x80+0+0 -e "cat >typed"' >.xsession`)

	said, _ := s.background(exec.CommandContext(t.Context(), "Xvfb", "-displayfd", "1", "-nolisten", "unix", "-noreset", "-r", "-screen", "0", "1024x768x24"))
	env := append(os.Environ(), "HOME="+s.dir, "DISPLAY=:"+s.awaitText(said, `(?m)^\d+\n`))
	onScreen := func(name string, args ...string) (wait func() int) {
		cmd := exec.CommandContext(t.Context(), name, args...)
		cmd.Env = env
		_, wait = s.background(cmd)
		return wait
	}
	onScreen("xfreerdp", "/v:"+s.forward(3389).address, "/u:debian", "/p:secret", "/cert:ignore", "/size:1024x768", "-auto-reconnect")
	s.run(`timeout 120 sh -c 'until [ -e typed ]; do sleep 1; done' || { sudo tail .xsession-errors /var/log/xrdp*.log; false; }`)
	require.Zero(t, onScreen("xdotool", "mousemove", "200", "200", "click", "1")())

	var want strings.Builder
	for _, site := range []cluster.Site{south, west, north} {
		_, arrival := s.background(s.on(desk).command(t.Context(), "move", s.name, string(site)))
		arrived := make(chan int, 1)
		go func() { arrived <- arrival() }()
		for line := 0; len(arrived) == 0; line++ {
			text := fmt.Sprint(site, " ", line)
			require.Zero(t, onScreen("xdotool", "type", "--delay", "100", "--args", "1", text, "key", "Return")())
			want.WriteString(text + "\n")
		}
		require.Zero(t, <-arrived)
	}
	t.Logf("typed %d characters", want.Len())
	s.eventually(func(c *assert.CollectT) { assert.Equal(c, strings.TrimSpace(want.String()), s.run("cat typed")) })
}
