//go:build long || external

package e2e

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

const driven = `
name = "driven"
site = [{ name = "north" }, { name = "south" }]
group = [{ name = "users", profile = "tiny", site = "north" }]
profile.tiny = { memory_mib = 2, disk_mib = 16, overlay_mib = 0.5, dirty_mib_s = 1, hot_mib = 0.125 }

[[phase]]
name = "set-up"
shaped = false
move = [{ group = "users", to = "south" }]

[[phase]]
name = "back"
move = [{ group = "users", to = "home", at = "3s" }]
`

func TestTheLabDrivesAClusterThatItDidNotStart(t *testing.T) {
	spare, err := net.Listen("tcp", "127.0.0.2:0")
	require.NoError(t, err)
	listen := spare.Addr().String()
	require.NoError(t, spare.Close())
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Env: []string{probe.SocketVariable + "=" + listen}})
	told, faults, out := w.write("told", nil), w.write("faults.toml", nil), filepath.Join(w.dir, "report.json")
	links := w.write("links", []byte("#!/bin/sh\necho $1 >> \"$(dirname \"$0\")/told\"\n"))
	require.NoError(t, os.Chmod(links, 0o700))
	drive := func(scenario string) []string {
		return []string{"lab", "drive", w.write("driven.toml", []byte(scenario)), "--dir", w.dir, "--listen", listen, "--links", links, "--faults", faults, "--report", out}
	}
	require.Contains(t, w.fails(failed, drive(driven+`fault = [{ kind = "kill", target = "any", when = "1s" }]`)...), "inject them yourself")

	cmd := w.on(desk).command(w.soon(), drive(driven)...)
	require.NoError(t, cmd.Start())
	w.eventually(func(c *assert.CollectT) { assert.Equal(c, "unshaped\nshaped\n", string(w.read(told))) })
	desktops := func() []*apiv1.Desktop {
		return decode(w.on(desk), new(apiv1.ListDesktopsResponse), "desktop", "list").GetDesktops()
	}
	host := cluster.Node(desktops()[0].GetHost())
	w.write("faults.toml", fmt.Appendf(nil, "[[fault]]\nkind = 'pause'\ntarget = '%s'\nat = %s\nfor = '1s'\n", host, time.Now().Format(time.RFC3339Nano)))
	w.hit(w.Pause, host).after(time.Second)
	_ = cmd.Wait() // the report tells

	var result struct {
		Valid      bool
		Moves      []struct{ Outcome string }
		Outages    []struct{ Cause string }
		Violations []struct{ Detail string }
		Checked    map[string]int
	}
	require.NoError(t, json.Unmarshal(w.read(out), &result))
	require.True(t, result.Valid)
	require.Equal(t, "[{arrived} {arrived}]", fmt.Sprint(result.Moves))
	require.True(t, strings.HasPrefix(fmt.Sprint(result.Outages), "[{owner-fault}"), "the pause was seen, and explained")
	for _, v := range result.Violations {
		require.True(t, !holdToDeadlines && tooSlow.MatchString(v.Detail), v.Detail)
	}
	require.Equal(t, 2, result.Checked["cutovers_compared"])
	require.Empty(t, desktops())

	require.NoError(t, os.Remove(out))
	_ = w.on(desk).command(w.soon(), drive(driven)...).Run()
	require.NoError(t, json.Unmarshal(w.read(out), &result))
	require.True(t, result.Valid, "the same seed can be played again")
	require.Equal(t, "[{arrived} {arrived}]", fmt.Sprint(result.Moves))
}
