//go:build external

package e2e

import (
	"testing"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestTheConsoleSaysWhatAnOrderDoes(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: 10 * patience})
	browser := startChromium(t)
	open := func(w *world, place string) tab {
		b := w.openConsole(browser, w.relay(w.on(desk).command(w.t.Context(), "console"))())
		b.shows("sites", "3 of 3")
		b.visit(place)
		return b
	}

	w.each("refuses a move whose dialog another has overtaken", func(w *world) {
		d, b := w.idle("ann"), open(w, "#desktop?name=ann")
		b.press("#move", kb.Enter)
		b.has("#forecast", "keeps running")
		b.press("#to", "s")
		b.has("#forecast", "Would send")
		move(d, west)
		b.press("#confirm", kb.Enter)
		b.has("#dialog-error", "It was not moved: another order reached the desktop first")
		b.shows("toast", "")
		b.screenshot("overtaken")
	})

	w.each("tells of a move in flight, and of a desktop that is stopped", func(w *world) {
		d, b := w.idle("bob"), open(w, "#desktop?name=bob")
		w.must("desktop", "stop", "bob")
		w.must("moves", "pause")
		defer w.must("moves", "resume")
		id := request(d, south)
		b.press("#move", kb.Enter)
		b.has("#replaces", "already moving to south.*replaces that one")
		b.has("#forecast", "stays stopped")
		b.screenshot("replaces")
		_, err := w.api.CancelMove(w.soon(), &apiv1.CancelMoveRequest{Name: "bob", Id: id})
		require.NoError(w.t, err)
		b.shows("replaces", "")
	})

	w.each("plays the forecast again after an order, and warns of a drain", func(w *world) {
		w.must("desktop", "bulk-create", w.write("staff.csv", []byte("name,home,work\ncy,north,south\n")), "--image", "base", "--memory", "1MiB", "--workload", "off")
		b := open(w, "#rush?look=ahead")
		b.has("#age", "^Played ")
		w.must("site", "uplink", "south", "--mbit", "37")
		defer w.must("site", "uplink", "south", "--mbit", "0")
		b.has("#outlook", "south.*37 Mbit/s")
		w.must("site", "drain", "south")
		defer w.must("site", "undrain", "south")
		b.has("main .notice", "Closed: south")
		b.screenshot("closed")
		require.Regexp(w.t, `closed +south`, w.must("rush", "forecast"))
	})

	w.each("warns before a drain with a node down, and counts as the table does", func(w *world) {
		host := cluster.Node(w.idle("di").show().GetHost())
		w.must("desktop", "delete", "di")
		b, down := open(w, "#nodes"), w.others(host)[0]
		w.must("moves", "pause")
		defer w.hit(w.KillDaemon, down)()
		b.has(".sites", string(down)+`[^|]*down`)
		b.press("[aria-label='Drain "+string(host)+"']", kb.Enter)
		b.has("dialog", "its 0 desktops.*"+string(down)+" is not up, so stopping")
		b.screenshot("caution")
		b.press("#confirm", kb.Enter)
		defer w.must("node", "undrain", string(host))
		b.has(".sites .notice", "0 desktops and 1 deleted left")
		w.must("moves", "resume")
		w.eventually(func(t *assert.CollectT) {
			assert.Equal(t, string(host)+" is drained.", b.text(t, "drain "+string(host)))
		})
		b.has("tr[data-key='"+string(host)+"'] .badge", `up\|drained`)
		b.screenshot("drained")
	})
}
