//go:build long || external

package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAnOperatorLearnsWhoWasLateAndWhy(t *testing.T) {
	const due = 10 * time.Second
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, TimeScale: float64(15 * time.Minute / due)})
	says := func(pattern string, args ...string) {
		t.Helper()
		w.eventually(func(c *assert.CollectT) { assert.Regexp(c, pattern, w.must(args...)) })
	}
	says(`on time +no moves count`, "rush", "report")
	says(`north +north/\d .* of \d+ Mbit/s +[\d.]+ of \d+ Mbit/s +on`, "status")

	prompt, held := w.give("ann", "prompt", north), w.give("bob", "held", north)
	w.must("moves", "pause", "--site", "west", "--reason", "cabling")
	id := request(held, west)
	move(prompt, south)
	says(`held +bob +north +west +waiting +no .*cabling`, "move", "list", "--in-flight", "--late")
	says(`late +1, with 0 refused or failed and 1 still in flight`, "rush", "report")
	w.measures(north, "site_overdue_moves", 1)
	w.must("moves", "resume")
	held.ends(id, arrived)

	says(`(?s)on time +50.0%: 1 of 2 arrived within 10s.*south in +1 +100.0%.*west in +1 +0.0%.*slowest.*held +bob.*prompt +ann`, "rush", "report", "--since", "1h")
	says(`^[^\n]*\n[^\n]* held +bob +north +west +arrived +no [^\n]* [1-9][\d.]*s held: [^\n]*cabling[^\n]*\n$`, "move", "list", "--user", "bob")
	says(`^No move matches`, "move", "list", "--user", "nobody")
	says(`on time +100.0%`, "rush", "report", "--site", "south")
	says(`no moves count`, "rush", "report", "--until", "1h")
	require.Contains(t, w.fails(refused, "rush", "report", "--site", "nowhere"), "nowhere")
	w.measures("", `counted_moves_total.*"late"`, 1)
	w.measures(south, "site_on_time_ratio", 1)
	w.measures(west, "site_on_time_ratio", 0)

	t.Log("A move that waits behind others names the link.")
	w.must("site", "uplink", "west", "--mbit", "4")
	var crowd []*desktop
	for i := range 3 {
		crowd = append(crowd, w.boot(fmt.Sprint("crowd-", i), dense(4)))
	}
	for _, d := range crowd {
		request(d, west)
	}
	says(`crowd-.* queued for the link of west`, "move", "list", "--in-flight")
	says(`west +west/\d +\d +\d +\d +[23]\.\d of 3\.8 Mbit/s`, "status")
	says(`west in +\d +[\d.]+% +[1-3] `, "rush", "report")
	w.must("site", "uplink", "west", "--mbit", "0")
	says(`west in needed a capacity of at least [\d.]+ Mbit/s`, "rush", "report")
	says(`north out +\d +[\d.]+% +0 `, "rush", "report", "--site", "north")

	t.Log("A link's history outlives the daemons that measured it.")
	sent := move(w.boot("dense", dense(8)), south).GetBytesSent()
	carried := func(c *assert.CollectT) {
		var report apiv1.ReportRushResponse
		require.NoError(c, protojson.Unmarshal([]byte(w.must("rush", "report", "--site", "south", "--json")), &report))
		assert.Greater(c, report.GetLinks()[0].GetUse().GetMoveBytes(), sent/2)
	}
	w.eventually(carried)
	heal := w.hit(w.KillDaemon, w.Nodes(south)...)
	require.Contains(t, w.fails(unreachable, "rush", "report"), "no answer from south")
	heal()
	w.whole()
	w.eventually(carried)
}

func TestAForecastStartsFromWhatHostsHaveMeasured(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, TimeScale: 300})
	require.Regexp(t, `on time +no trip is expected`, w.must("rush", "forecast"))
	w.idle("stayer")
	d := w.boot("commuter", light())
	move(d, south)
	w.eventually(func(c *assert.CollectT) {
		measured, err := w.api.MeasureRush(w.soon(), new(apiv1.MeasureRushRequest))
		require.NoError(c, err)
		require.Len(c, measured.GetDesktops(), 2)
		for _, site := range measured.GetSites() {
			assert.NotEmpty(c, site.GetCoreUse())
		}
		assert.Positive(c, measured.GetDesktops()[0].GetChurnBytesPerSecond())
		assert.Contains(c, measured.GetDesktops()[0].GetLackingBytes(), string(north))
	})
	require.Regexp(t, `(?s)on time +100.0%.*left out +1 of.*south .* MiB of .* 100 Mbit/s +enough`, w.must("rush", "forecast"))
	require.Regexp(t, `(?s)south .* 1 Mbit/s +needs \d+ Mbit/s.*LATE.*commuter +- +south +north`, w.must("rush", "forecast", "--link", "south=1", "--commuters", "10"))
	require.Contains(t, w.fails(refused, "rush", "forecast", "--link", "nowhere=5"), "nowhere")
}

func TestReportsAndForecastsNameALostSite(t *testing.T) {
	w := onLoopback(t)
	move(w.give("ann", "gone", north), south)
	w.idle("commuter")
	_, err := w.api.SetCommute(w.soon(), &apiv1.SetCommuteRequest{Name: "commuter", HomeSite: string(north), WorkSite: string(south)})
	require.NoError(t, err)
	w.hit(w.Kill, w.Nodes(south)...)
	w.must("site", "declare-lost", "south", "--switched-off", "--yes", "--any-plan")
	w.eventually(func(c *assert.CollectT) {
		assert.Contains(c, w.on(desk).run("rush", "report").stderr, "ended at south, which was declared lost")
	})

	w.fails(unreachable, "rush", "report")
	require.Contains(t, w.on(desk).run("move", "list", "--user", "ann").stderr, "south, which was declared lost")
	require.Contains(t, w.must("rush", "forecast"), "1 of the desktops to south, which was declared lost")
	require.Regexp(t, "commuter +north +south +no .*site south was declared lost", w.on(desk).run("desktop", "ready").stdout)

	t.Log("Nothing is missing from a later time.")
	w.eventually(func(c *assert.CollectT) { assert.Empty(c, w.on(desk).run("rush", "report", "--since", "1s").stderr) })
}
