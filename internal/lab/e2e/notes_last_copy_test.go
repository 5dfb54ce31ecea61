//go:build external

package e2e

import (
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func (b tab) asksBeforeClosing() bool {
	return evaluate[bool](b.t, b, "!dispatchEvent(new Event('beforeunload', {cancelable: true}))")
}

func (b tab) reload() { evaluate[bool](b.t, b, "(onbeforeunload = null, location.reload(), true)") }

// offers waits until the texts in view that cannot be edited are these.
func (b tab) offers(texts ...string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) {
		const inView = "[...document.querySelectorAll('textarea[readonly]')].filter(e => e.checkVisibility()).map(e => e.value)"
		got, _ := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](inView)) // it fails while the page loads
		assert.Equal(t, texts, got)
	})
}

func TestTheNotesPageGuardsALastCopy(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	browser := startChromium(t)
	quiet := w.write("quiet.toml", []byte("dirty_mib_s = 1\nhot_mib = 1\noverlay_mib = 1\n"))
	serve := func(w *world, name, address, workload string) *connector {
		w.must("desktop", "create", name, "--user", name, "--image", "base", "--site", string(north), "--memory", "8MiB", "--workload", workload)
		user, _ := w.issue(name, desk)
		return user.connect(name, "--service", "web", "--follow=false", "--interval", "1s", "--listen", address)
	}
	open := func(c *connector, status string) tab {
		b := c.openTab(browser, "http://"+c.address)
		b.shows("status", status)
		return b
	}

	w.each("while its desktop is stopped, and then saves it in one step", func(w *world) {
		c, long := serve(w, "ann", "127.0.0.1:0", quiet), strings.Repeat("語 line ", 5000)
		b := open(c, "Saved")
		b.paste(long)
		b.shows("status", "Saved")
		require.False(w.t, b.asksBeforeClosing())
		w.must("desktop", "stop", "ann")
		b.do(chromedp.KeyEvent("end"), chromedp.KeyEvent(kb.Home, chromedp.KeyModifiers(kb.ModifierCtrl)), chromedp.KeyEvent("top"))
		b.reload()
		b.has("body", "it is stopped")
		b.offers("top" + long + "end")
		b.screenshot("waiting-with-notes")
		require.True(w.t, b.asksBeforeClosing())
		w.must("desktop", "start", "ann")
		b.has("#status", "^Saved$")
		w.eventually(func(t *assert.CollectT) {
			assert.Equal(t, 2, evaluate[int](t, b, "JSON.parse(sessionStorage.notes)[0].save.revision"), "the desktop has had no other text")
		})
		require.Equal(w.t, "top"+long+"end", open(c, "Saved").text(w.t, "notes"))
	})

	w.each("of a desktop that has no disk, through two choices", func(w *world) {
		const unsaved = "Not saved: this desktop has no disk"
		c := serve(w, "bo", "127.0.0.1:0", "off")
		idle, b := open(c, unsaved), open(c, unsaved)
		for _, text := range []string{"first", "second"} {
			b.paste(text)
			idle.shows("notes", text)
			w.must("desktop", "stop", "bo")
			w.must("desktop", "start", "bo")
			for _, b := range []tab{idle, b} {
				b.has("#choice", "lost them when it rebooted")
				b.has("#notice", "Its notes were lost")
				b.shows("notes", text)
				b.press("#take-theirs", kb.Enter)
				b.shows("notes", "")
			}
		}
		evaluate[bool](w.t, b, "[...document.querySelectorAll('details')].every(e => e.open = true)")
		b.offers("first", "second")
		b.screenshot("set-aside")
		require.True(w.t, b.asksBeforeClosing())
		b.press(".swap", kb.Enter)
		idle.shows("notes", "first")
		evaluate[bool](w.t, b, "(confirm = () => true, document.querySelector('.forget').click(), true)")
		w.eventually(func(t *assert.CollectT) { assert.False(t, b.asksBeforeClosing()) })
	})

	w.each("of a desktop that has been deleted", func(w *world) {
		first := serve(w, "cy", "127.0.0.1:0", quiet)
		b := open(first, "Saved")
		b.paste("cy's")
		b.shows("status", "Saved")
		w.must("desktop", "delete", "cy", "--keep", "0")
		first.quits("deleted")
		b.has("#trouble", "the desktop has been deleted")
		require.True(w.t, b.asksBeforeClosing())
		serve(w, "di", first.address, quiet)
		b.has("#trouble", "another desktop")
		b.reload()
		b.offers("cy's")
		b.has("summary", "Notes of cy")
		b.shows("status", "Saved")
		b.screenshot("of-another")
		require.Empty(w.t, b.text(w.t, "notes"))
		require.True(w.t, b.asksBeforeClosing())
	})
}
