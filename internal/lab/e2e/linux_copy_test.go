//go:build external

package e2e

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACopiedGuestReachesNothingUntilItIsAllowedTo(t *testing.T) {
	takeTurn(t)
	g := emptyWorld(t).bootLinux(withOutside(shaped(100)))
	g.serveNames()
	reached := g.listenAt(outside.Node(), openPort, func(conn net.Conn) { conn.Close() })
	g.must("desktop", "stop", g.name, "--force")
	g.must("snapshot", "take", g.name, "stopped")
	require.Contains(t, g.must("snapshot", "clone", g.name, "stopped", "clone"), "no outward network")
	require.True(t, g.world.desktop("clone").show().GetNoOutward())
	g.must("desktop", "delete", "clone", "--keep", "0")
	began := time.Now()
	g.must("move", g.name, "south")
	g.checkpointed(north, began)
	defer g.isolate(south)()

	c := &linux{desktop: g.world.desktop(g.copyOf(g.name, "spare"))}
	require.True(t, c.show().GetNoOutward())
	c.console = g.on(desk).connect(c.name, "--follow=false", "--service", "console")
	tries := func() string {
		output, err := c.login().Run(fmt.Sprint("online; nc ", outsideAddress, " ", openPort, " </dev/null; nslookup -type=a -timeout=1 -retry=1 files.example; true"))
		require.NoError(t, err, output)
		return output
	}
	require.NotContains(t, tries(), "Address: "+outsideAddress.String())
	require.Zero(t, reached.Load())

	g.must("desktop", "stop", c.name, "--force")
	g.must("desktop", "set", c.name, "--outward")
	g.must("desktop", "start", c.name)
	require.Contains(t, tries(), "Address: "+outsideAddress.String())
	require.EqualValues(t, 1, reached.Load())
}
