//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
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
	require.Regexp(t, `^NEXT SITE.*\nwest +1 +0 +1 .*no standby \(1\)\n$`, w.on(desk).run("desktop", "ready", "--summary", "--to", "west").stdout)
	require.Regexp(t, `ann +north +south +no`, w.on(desk).run("desktop", "ready", "--not-ready").stdout)
	w.copyAhead(true, north)
	ready(`ann +north +south +yes.*\nbob +north +west +yes`)

	require.NotContains(t, w.on(desk).run("desktop", "ready", "--not-ready").stdout, "yes")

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
	timed := []string{"desktop", "bulk-create", w.write("times.csv", []byte("name,home,work,leaves work\nann,north,south,5:15 PM"))}
	require.Contains(t, w.must(timed...), "ann is updated")
	require.Contains(t, w.must(timed...), "ann is unchanged")
	w.must("move", "ann", "north")
	require.Equal(t, sheet.TimeOfDay{Hour: 17, Minute: 15}.SinceMidnightUTC(time.Now()), w.desktop("ann").show().GetLeavesWork().AsDuration())
	require.Contains(t, w.must(create("cy;north;north;cy@example.org")...), "1 created")
	require.Regexp(t, `cy +running.* cy@example.org +standin`, w.must("desktop", "list"))
	w.must("token", "issue", "cy@example.org", "--out", "-")

	w.must("desktop", "stop", "bob")
	require.Contains(t, w.must(create("bob;south;north")...), "1 updated")
	ready(`bob +north +south +yes`)
	w.must("desktop", "assign", "ann", "--user", "")
	require.Contains(t, w.fails(refused, create(good)...), "line 2: desktop ann exists, and is not user ann's")
}

func TestTokensAreIssuedForAWholeSheet(t *testing.T) {
	w := onLoopback(t)
	const rows = "Desktop,Username,Home,Work\na1,ann@example.org,north,south\na2,Ann@example.org,north,south\nb,bob,north,north\nspare,,north,north\n"
	file, folder := w.write("staff.csv", []byte(rows)), filepath.Join(w.dir, "tokens")
	issue := []string{"token", "bulk-issue", file, "--out", folder}
	require.Contains(t, w.fails(refused, issue...), "line 4: user bob has no desktop")
	w.must("desktop", "bulk-create", file, "--image", "base", "--memory", "1MiB", "--workload", "off")
	require.Regexp(t, `ann@example.org +a1 a2 .* issued`, w.must(append(issue, "--dry-run")...))
	require.NoDirExists(t, folder)

	require.Contains(t, w.must(issue...), "2 issued, 0 unchanged")
	anns := filepath.Join(folder, "ann@example.org.toml")
	info, err := os.Stat(anns)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode())
	w.must("desktop", "show", "a1", "--client", anns)
	w.must("desktop", "show", "a2", "--client", anns)
	w.fails(refused, "desktop", "show", "b", "--client", anns)
	require.Contains(t, w.must(issue...), "0 issued, 2 unchanged")

	w.must("token", "revoke", "bob")
	require.Contains(t, w.fails(refused, issue...), "bob.toml exists, and does not open desktop b")

	w.must("move", "a1", "south")
	w.must("move", "a1", "north", "--client", anns)
	require.Regexp(t, `admin +north +south.*\n.* user ann@example.org +south +north`, w.must("desktop", "show", "a1"))
	require.NotContains(t, w.must("desktop", "show", "a1", "--client", anns), "admin")

	w.hit(w.Kill, w.Nodes(north)...)
	w.eventually(func(c *assert.CollectT) {
		result := w.on("south/1").run("desktop", "show", "a1")
		assert.Regexp(c, "^driftdesk: .*site north.* cannot be reached\n$", result.stderr)
	})
}

func TestASheetIsRefusedOnlyIfNothingHasChanged(t *testing.T) {
	f := newFleet(t)
	f.add("north/2", "north/3")
	f.add("south/1")
	f.eventually(func(c *assert.CollectT) {
		assert.Contains(c, f.as(f.admin, "status").stdout, "site south is still forming")
		assert.Zero(c, f.as(f.admin, "image", "import", f.write("base.raw", make([]byte, mib)), "--name", "base").code)
	})
	create := func(rows string) []string {
		return []string{"desktop", "bulk-create", f.write("staff.csv", []byte("name,home,work,memory\nann,north,north\n"+rows)), "--image", "base", "--memory", "1MiB", "--workload", "off"}
	}
	require.Contains(t, f.expect(refused, create("bob,north,south")...), "line 3: there is no site south")
	require.NotContains(t, f.expect(0, "desktop", "list"), "ann")
	require.Contains(t, f.expect(failed, create("bob,north,north,15TiB")...), "1 of 2 rows are left")
}

func TestASheetIsRefusedIfANewDesktopsHomeIsDrained(t *testing.T) {
	w := onLoopback(t)
	w.importBase(south)
	w.must("site", "drain", "south")
	file := w.write("staff.csv", []byte("name,home,work\nann,north,south\nbob,south,north"))
	require.Contains(t, w.fails(refused, "desktop", "bulk-create", file, "--image", "base", "--memory", "1MiB"), "line 3: site south is drained")
	require.Empty(t, decode(w.on(desk), new(apiv1.ListDesktopsResponse), "desktop", "list").GetDesktops())
}
