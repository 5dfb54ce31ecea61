//go:build external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// sit connects a user to the desktop of their name through a site, and asks for no move.
func (w *world) sit(user string, at cluster.Site) (leave func()) {
	settings, _, err := w.api.NewUserToken(w.soon(), user, time.Hour)
	require.NoError(w.t, err)
	own := client.New(settings)
	w.t.Cleanup(func() { own.Close() })
	terminal, err := gateway.Open(w.soon(), gateway.Config{Desktop: user, API: own, Token: settings.Token, Site: at})
	require.NoError(w.t, err)
	w.t.Cleanup(func() { terminal.Close() })
	conn, err := terminal.Dial(w.soon(), "echo")
	require.NoError(w.t, err)
	w.works(conn)
	return func() { terminal.Close() }
}

func TestIdleDesktopsGoAheadOfTheirUsers(t *testing.T) {
	w := onLoopback(t)
	says := func(pattern string, args ...string) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) { assert.Regexp(c, pattern, w.must(args...)) })
	}
	w.must("site", "uplink", "north", "--move-ahead=false")
	desktops := map[string]*desktop{}
	for _, name := range []string{"right", "wrong", "busy", "pinned"} {
		desktops[name] = w.give(name, name, north)
		w.expectAtSouth(name)
	}
	w.must("desktop", "pin", "pinned")
	w.sit("busy", north)
	says(`ahead +not now: moving ahead is turned off at site north`, "desktop", "show", "right")
	says(`ahead +not now: it is pinned`, "desktop", "show", "pinned")
	w.hit(w.KillDaemon, cluster.Node(desktops["busy"].show().GetHost()))()
	w.whole()
	says(`ahead +not now: somebody is connected`, "desktop", "show", "busy")

	w.must("site", "uplink", "north", "--move-ahead")
	for _, name := range []string{"right", "wrong"} {
		says(`(?s)site +south.*awaits +its user.*\(ahead\) +north +south +arrived`, "desktop", "show", name)
	}
	require.Regexp(t, `right +south +south +yes .* \d+% +already there`, w.on(desk).run("desktop", "ready").stdout)
	says(`(?s)no moves count.*moved ahead +2`, "rush", "report")
	b := w.openConsole(startChromium(t), w.relay(w.on(desk).command(t.Context(), "console"))())
	b.visit("#desktop?name=right")
	b.has("#ahead", "came here ahead of its user")
	b.has("#outlook", `south.*\d+%`)
	b.screenshot("ahead")

	w.sit("right", south)
	require.Less(t, move(desktops["wrong"], north).GetBytesSent(), uint64(1<<20), "it goes back to the standby that it left")
	says(`(?s)100.0%: 1 of 1 .*moved ahead +2\nalready there +1,.*wrong guesses +1,`, "rush", "report")
	says(`(?s)after a wrong guess.*right +north +south +skipped +yes .*had gone ahead.*arrived .*ahead of its user`, "move", "list")
	b.visit("#rush")
	b.has("#guesses", "2 desktops moved ahead, and 1 user found.*Wrong guesses: 1")
	w.measures("", `moves_ahead_total.*"right"`, 1)
	require.Empty(t, desktops["busy"].show().GetMoves())
	require.Empty(t, desktops["pinned"].show().GetMoves())

	t.Log("Either site can turn it off.")
	w.must("site", "uplink", "south", "--move-ahead=false")
	w.must("desktop", "unpin", "pinned")
	says(`\(ahead\) +north +south +refused .*turned off at site south`, "desktop", "show", "pinned")
}

func TestADesktopGoesAheadToASiteOfTheLastRelease(t *testing.T) {
	w, install := onOldBinary(t, lastReleaseBinary(t))
	d := w.give("ann", "ann", north)
	install()
	for _, node := range w.Nodes(north) {
		w.hit(w.KillDaemon, node)()
		w.whole()
	}
	w.api = w.at("north/1")
	w.expectAtSouth("ann")
	w.eventually(func(c *assert.CollectT) {
		require.Len(c, d.show().GetMoves(), 1)
		assert.EqualValues(c, south, d.show().GetSite())
	})
}

func TestUsersAndDeskSystemsBook(t *testing.T) {
	w := onLoopback(t)
	w.must("site", "uplink", "north", "--move-ahead=false")
	sheet := w.write("staff.csv", []byte("name,user,home,work,leaves home,office days\nanns,ann,north,south,7:30,\"Tue, Thu\"\nbobs,bob,north,south,,Mon-Wed\n"))
	create := []string{"desktop", "bulk-create", sheet, "--image", "base", "--memory", "16MiB", "--workload", "off"}
	w.must(create...)
	require.Contains(t, w.must(create...), "2 unchanged")
	require.Regexp(t, `(?s)days +Tue Thu\n.*USER EXPECTED.*Thu 0\d:\d\d +south +\d\d%`, w.must("desktop", "show", "anns"))

	date := func(days int) string { return time.Now().AddDate(0, 0, days).Format(time.DateOnly) }
	ann, _ := w.issue("ann", "west/1")
	require.Regexp(t, date(3)+` +\w+ +south\n.*`+date(4), ann.must("booking", "add", "anns", date(3)+".."+date(4), "--time-zone", "Pacific/Auckland"))
	require.Regexp(t, date(3)+` +\w+ +home\n`, ann.must("booking", "add", "anns", date(3), "--home", "--time-zone", "Pacific/Auckland"))
	require.NotContains(t, ann.must("booking", "cancel", "anns", date(4), "--time-zone", "America/Chicago"), date(4))
	require.Contains(t, ann.must("booking", "list", "anns"), date(3))
	ann.fails(refused, "booking", "add", "bobs", "tomorrow")
	require.Contains(t, ann.fails(refused, "booking", "add", "anns", date(-2)), "has passed")
	require.Contains(t, ann.fails(refused, "booking", "add", "anns", "tomorrow", "--site", "moon"), "moon")

	export := "Email;User;Date;Location;Status\na@x;ANN;" + date(3) + ";;Cancelled\nb@x;bob;" + date(5) + ";West;Booked\nc@x;cy;" + date(5) + ";office;\nb@x;bob;" + date(-9) + ";home;\n"
	require.Contains(t, w.fails(refused, "booking", "import", w.write("desks.csv", []byte(export))), `line 4: there is no desktop for "cy"`)
	require.Contains(t, w.must("booking", "import", w.write("desks.csv", []byte(export)), "--skip-unknown"), "2 booked")
	w.must("desktop", "expect-reboot", "bobs", "--at", "2h")
	move(&desktop{world: w, name: "bobs"}, south)
	require.Regexp(t, `^NAME.*\nbobs +`+date(5)+` +\w+ +west\n$`, w.must("booking", "list"), "bookings travel with the desktop")
	require.Regexp(t, `reboots +between`, w.must("desktop", "show", "bobs"))
}
