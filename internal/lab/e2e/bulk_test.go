package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestDesktopsFromASheetGetReadyForTheirCommutes(t *testing.T) {
	w := onLoopback(t)
	create := func(rows string) []string {
		file := w.write("starters.csv", []byte("\ufeffName;Work;Home;User;Memory\r\n"+rows))
		return []string{"desktop", "bulk-create", file, "--image", "base", "--memory", "1MiB", "--workload", "off"}
	}
	ready := func(pattern string) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) {
			result := w.on(desk).run("desktop", "ready", "--within", "256KiB")
			assert.Zero(c, result.code)
			assert.Regexp(c, pattern, result.stdout)
		})
	}
	const good = "ann;south;north;ann;2MiB\r\n\r\nbob;west;north\r\n"
	require.Regexp(t, "line 5: there is no site sooth.*\n.*line 6: site west has no image base", w.fails(refused, create(good+"cy;sooth;north\r\ndi;north;west")...))
	require.Regexp(t, `ann +north +south +ann +base +2.* created`, w.must(append(create(good), "--dry-run")...))
	require.Empty(t, decode(w.on(desk), new(apiv1.ListDesktopsResponse), "desktop", "list").GetDesktops())

	w.copyAhead(false, north)
	require.Contains(t, w.must(create(good)...), "2 created, 0 updated, 0 unchanged")
	require.Contains(t, w.fails(failed, "desktop", "ready"), "2 of 2 desktops are not ready")
	w.copyAhead(true, north)
	ready(`ann +north +south +yes.*\nbob +north +west +yes`)

	w.must("move", "ann", "south")
	ready(`ann +south +north +yes`)
	ann := w.desktop("ann").show()
	require.Contains(t, w.must(create(good)...), "0 created, 0 updated, 2 unchanged")
	require.Equal(t, ann.GetEpoch(), w.desktop("ann").show().GetEpoch())
	require.Equal(t, "ann", ann.GetUser())

	for want, flags := range map[string][]string{
		"bob exists with guest standin, not qemu":        {"--guest", "qemu"},
		"bob exists with 1.0 MiB of memory, not 2.0 MiB": {"--memory", "2MiB"},
		"bob exists with image base, not office":         {"--image", "office"},
		"bob exists with another workload":               {"--workload", w.write("busy.toml", []byte("dirty_mib_s = 1"))},
	} {
		require.Contains(t, w.fails(refused, append(create(good), flags...)...), want)
	}
	require.Contains(t, w.must(create("ANN;South;NORTH;Ann;2MiB")...), "ann is unchanged")
	require.Contains(t, w.must(create("cy;north;north;cy@example.org")...), "1 created")
	require.Regexp(t, `cy +running.* cy@example.org +standin`, w.must("desktop", "list"))
	w.must("token", "issue", "cy@example.org", "--out", "-")

	w.must("desktop", "stop", "bob")
	require.Contains(t, w.must(create("bob;south;north")...), "1 updated")
	ready(`bob +north +south +yes`)
	w.must("desktop", "assign", "ann", "--user", "")
	require.Contains(t, w.fails(refused, create(good)...), "line 2: desktop ann exists, and is not user ann's")
}
