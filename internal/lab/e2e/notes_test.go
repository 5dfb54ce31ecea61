//go:build external

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// openNotesModel returns a tab that can import the page's model.
func openNotesModel(t *testing.T) tab {
	source := httptest.NewServer(http.FileServer(http.Dir("../../guest/standin/apps/web")))
	t.Cleanup(source.Close)
	return emptyWorld(t).openTab(startChromium(t), source.URL)
}

// compose shows an input method's draft, which the next paste commits.
func (b tab) compose(draft string) {
	b.do(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, input.ImeSetComposition, input.ImeSetCompositionParams{Text: draft})
		return err
	}))
}

func TestTheNotesPageKeepsSavesThatARecoveredDesktopLacks(t *testing.T) {
	b := openNotesModel(t)
	for _, twist := range []string{"", "resumes", "reboots", "reloaded", "reloaded later"} {
		for edits := range 4 {
			got, err := chromedp.Run(b.ctx, chromedp.Evaluate[[]string](fmt.Sprintf("import('/testdata/model.js').then(m => m.recover(%d, %q))", edits, twist), chromedp.EvalAwaitPromise))
			require.NoError(t, err)
			choice := "old new|old" + strings.Repeat("!", edits)
			assert.Equal(t, []string{choice, choice, "old new"}, got, "%s, with %d edits", twist, edits)
		}
	}
}

func TestTheNotesPageLosesNoTextToAReloadOrAChoice(t *testing.T) {
	b := openNotesModel(t)
	const tell = "import('/testdata/model.js').then(m => Object.fromEntries(Object.entries(m.stories).map(([name, story]) => [name, story()])))"
	stories, err := chromedp.Run(b.ctx, chromedp.Evaluate[map[string][][2]string](tell, chromedp.EvalAwaitPromise))
	require.NoError(t, err)
	require.NotEmpty(t, stories)
	for name, pairs := range stories {
		for _, pair := range pairs {
			assert.Equal(t, pair[1], pair[0], "a tab %s", name)
		}
	}
}

func TestTheNotesPageNeverMixesTextsUnderRandomFaults(t *testing.T) {
	b := openNotesModel(t)
	for seed := 1; seed <= 1000; seed++ {
		_, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](fmt.Sprintf("import('/testdata/model.js').then(m => m.run(%d) ?? true)", seed), chromedp.EvalAwaitPromise))
		require.NoError(t, err, "seed %d", seed)
	}
}

func TestTheNotesPageThroughOutages(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	browser := startChromium(t)
	// serve gives a user a desktop of her own name, and connects to it.
	serve := func(w *world, name, address string) *connector {
		w.must("desktop", "create", name, "--user", name, "--image", "base", "--site", string(north), "--memory", "8MiB", "--workload", w.write("quiet.toml", []byte("dirty_mib_s = 1\nhot_mib = 1\noverlay_mib = 1\n")))
		user, _ := w.issue(name, desk)
		return user.connect(name, "--service", "web", "--follow=false", "--interval", "1s", "--listen", address)
	}
	open := func(c *connector) tab {
		b := c.openTab(browser, "http://"+c.address)
		b.shows("status", "Saved")
		return b
	}
	// warns checks that the page soon stops saying that the desktop runs, and says why.
	warns := func(b tab, why string) {
		began := time.Now()
		b.has("#trouble", why)
		b.t.Log("the page said so after", time.Since(began))
		require.Less(b.t, time.Since(began), 3*time.Second)
		b.shows("presence", "LAST SEEN AT")
	}

	w.each("sends nothing to another desktop at its address", func(w *world) {
		first := serve(w, "ann", "127.0.0.1:0")
		b := open(first)
		b.do(chromedp.KeyEvent("ann's"))
		b.shows("status", "Saved")
		w.must("token", "revoke", "ann")
		warns(b, "your token has been revoked")
		first.quits("token")
		b.do(chromedp.KeyEvent(" secret"))
		second := serve(w, "bob", first.address)
		b.has("#trouble", "another desktop, bob,.*kept in this tab")
		b.screenshot("stranger")
		require.Empty(w.t, open(second).text(w.t, "notes"))
		require.Equal(w.t, "ann's secret", b.text(w.t, "notes"))
	})

	w.each("sends nothing to a new desktop of the same name", func(w *world) {
		first := serve(w, "cy", "127.0.0.1:0")
		b := open(first)
		w.must("desktop", "delete", "cy", "--keep", "0")
		first.quits("deleted")
		b.do(chromedp.KeyEvent("for the old one"))
		second := serve(w, "cy", first.address)
		b.has("#trouble", "another desktop")
		require.Empty(w.t, open(second).text(w.t, "notes"))
	})

	w.each("sends nothing to a desktop that was imported from its disk", func(w *world) {
		first := serve(w, "gus", "127.0.0.1:0")
		b := open(first)
		b.do(chromedp.KeyEvent("shared"))
		b.shows("status", "Saved")
		disk := filepath.Join(w.t.TempDir(), "gus.raw")
		w.must("desktop", "export", "gus", disk)
		w.must("desktop", "import", "hal", disk, "--user", "hal", "--memory", "8MiB", "--workload", filepath.Join(w.dir, "quiet.toml"))
		w.must("token", "revoke", "gus")
		first.quits("token")
		b.do(chromedp.KeyEvent(" secret"))
		user, _ := w.issue("hal", desk)
		second := user.connect("hal", "--service", "web", "--follow=false", "--interval", "1s", "--listen", first.address)
		b.has("#trouble", "another desktop, hal")
		require.NotContains(w.t, open(second).text(w.t, "notes"), "secret")
	})

	w.each("keeps text typed through reboots, with an idle tab open", func(w *world) {
		c := serve(w, "di", "127.0.0.1:0")
		idle, b := open(c), open(c)
		more, stop := b.keepTyping()
		for range 3 {
			more()
			w.must("desktop", "stop", "di")
			more()
			w.must("desktop", "start", "di")
			b.has("#status", "^Sav")
		}
		text := stop()
		b.shows("status", "Saved")
		for _, b := range []tab{b, idle, open(c)} {
			b.shows("notes", text)
		}
	})

	w.each("sends what was typed before a reload, while its desktop was stopped", func(w *world) {
		c := serve(w, "lu", "127.0.0.1:0")
		b := open(c)
		w.must("desktop", "stop", "lu")
		b.do(chromedp.KeyEvent("meanwhile"))
		w.eventually(func(t *assert.CollectT) {
			assert.Contains(t, evaluate[string](t, b, "sessionStorage.notes ?? ''"), "meanwhile")
		})
		b.reload()
		b.has("body", "This page tries again")
		w.must("desktop", "start", "lu")
		b.has("#status", "^Saved$")
		open(c).shows("notes", "meanwhile")
	})

	w.each("asks which text to keep when two tabs were edited apart", func(w *world) {
		c := serve(w, "ed", "127.0.0.1:0")
		first, second := open(c), open(c)
		first.do(chromedp.KeyEvent("🚆"))
		second.shows("notes", "🚆")
		first.shows("status", "Saved")
		w.must("desktop", "stop", "ed")
		warns(first, "stopped or out of reach")
		first.screenshot("stopped")
		first.do(chromedp.KeyEvent("🚇 after"))
		second.do(chromedp.KeyEvent(kb.Home + "before 🚉"))
		w.must("desktop", "start", "ed")
		for _, b := range []tab{first, second} {
			b.has("#status", "^Saved|other notes")
		}
		if first.text(w.t, "status") != "Saved" {
			first, second = second, first
		}
		won, lost := first.text(w.t, "notes"), second.text(w.t, "notes")
		require.ElementsMatch(w.t, []string{"🚆🚇 after", "before 🚉🚆"}, []string{won, lost})
		second.shows("theirs", won)
		second.screenshot("conflict")
		second.press("#keep-ours", kb.Enter)
		for _, b := range []tab{first, second, open(c)} {
			b.shows("notes", lost)
			b.shows("status", "Saved")
		}
	})

	w.each("takes composed text once while another tab types", func(w *world) {
		c := serve(w, "ivy", "127.0.0.1:0")
		first, second := open(c), open(c)
		first.paste("a ")
		second.shows("notes", "a ")
		first.shows("status", "Saved")
		first.compose("にほん")
		first.shows("notes", "a にほん")
		// The tab shows nothing of the other's edit yet, so the test listens for it.
		_, err := chromedp.Run(first.ctx, chromedp.Evaluate[bool](`import('/notes.js').then(({ Notes: { prototype } }) => {
			const { hear } = prototype
			prototype.hear = function (message) { hear.call(this, message); window.heard = message.part?.text ?? window.heard }
			return true
		})`, chromedp.EvalAwaitPromise))
		require.NoError(w.t, err)
		second.do(chromedp.KeyEvent(kb.Home))
		second.paste("b ")
		w.eventually(func(t *assert.CollectT) { assert.Contains(t, evaluate[string](t, first, "window.heard ?? ''"), "b ") })
		first.paste("日本")
		for _, b := range []tab{first, second} {
			b.shows("notes", "b a 日本")
			b.shows("status", "Saved")
		}
	})

	w.each("undoes only what was typed since another tab's edit", func(w *world) {
		c := serve(w, "jo", "127.0.0.1:0")
		first, second := open(c), open(c)
		again := func(key string, modifiers ...kb.Modifier) {
			for range 20 {
				first.do(chromedp.KeyEvent(key, chromedp.KeyModifiers(append(modifiers, kb.ModifierCtrl)...)))
			}
		}
		both := func(text string) {
			for _, b := range []tab{first, second} {
				b.shows("notes", text)
				b.shows("status", "Saved")
			}
		}
		first.do(chromedp.KeyEvent("hello world"))
		both("hello world")
		second.do(chromedp.KeyEvent(kb.End + " [B]"))
		both("hello world [B]")
		evaluate[bool](w.t, first, "['undo', 'redo'].every(step => Array.from({length: 20}, () => document.execCommand(step)))") // as the menu does
		both("hello world [B]")
		first.do(chromedp.KeyEvent(kb.End + " more"))
		both("hello world [B] more")
		again("z")
		both("hello world [B]")
		again("z", kb.ModifierShift)
		both("hello world [B] more")
	})

	w.each("says why it cannot open while its desktop is stopped", func(w *world) {
		c := serve(w, "kit", "127.0.0.1:0")
		w.must("desktop", "stop", "kit")
		b := w.openTab(browser, "http://"+c.address)
		b.has("body", "it is stopped, until an operator starts it")
		b.screenshot("waiting")
		w.must("desktop", "start", "kit")
		b.has("#status", "^Saved$")
	})

	w.each("says when its desktop is out of reach", func(w *world) {
		b := open(serve(w, "flo", "127.0.0.1:0"))
		wake := w.hit(w.Pause, w.Nodes(north)...)
		warns(b, "stopped or out of reach")
		b.do(chromedp.KeyEvent("meanwhile"))
		b.shows("status", "Not saved: no connection")
		wake()
		b.shows("status", "Saved")
		b.shows("presence", "RUNNING AT")
		b.shows("trouble", "")
	})
}

func TestTheNotesPageKeepsTheLastCopyThroughAReloadAndARecovery(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	browser := startChromium(t)
	w.must("desktop", "create", "ann", "--user", "ann", "--image", "base", "--site", string(north), "--memory", "8MiB", "--workload", w.write("quiet.toml", []byte("dirty_mib_s = 1\nhot_mib = 1\noverlay_mib = 1\n")))
	user, _ := w.issue("ann", desk)
	address := "http://" + user.connect("ann", "--service", "web", "--follow=false", "--interval", "1s").address
	d, stays, reloads := w.desktop("ann"), w.openTab(browser, address), w.openTab(browser, address)
	types := func(keys, text string) {
		reloads.shows("status", "Saved")
		reloads.do(chromedp.KeyEvent(keys))
		for _, b := range []tab{reloads, stays} {
			b.shows("notes", text)
			b.shows("status", "Saved")
		}
	}
	types("old", "old")
	w.copyAhead(false, north, south, west)
	move(d, south) // which leaves a checkpoint
	types(" new", "old new")

	w.hit(w.Kill, w.Nodes(south)...)
	reloads.has("#trouble", "does not answer")
	require.True(t, reloads.asksBeforeClosing(), "the user is asked before the tab closes")
	reloads.reload()
	reloads.has("body", "This page tries again")
	w.must("site", "declare-lost", string(south), "--switched-off", "--yes", "--any-plan")
	w.must("desktop", "recover", "ann", "--yes", "--any-plan")
	for _, b := range []tab{stays, reloads} {
		b.has("#choice", "gone back to older notes.*last copy")
		b.shows("notes", "old new")
		b.shows("theirs", "old")
	}
	stays.has("#notice", "Its disk lacked notes that had been saved")
	stays.screenshot("gone-back")
	stays.do(chromedp.EmulateViewport(390, 700))
	require.True(t, evaluate[bool](t, stays, `['notes', 'keep-ours', 'take-theirs', 'theirs'].every(id => {
		const own = document.getElementById(id).getBoundingClientRect(), section = document.querySelector('section').getBoundingClientRect()
		return own.bottom <= section.bottom && own.right <= section.right && own.height >= (id.includes('-') ? 20 : 100)
	})`), "the choice fits a phone")
	stays.screenshot("gone-back-phone")
	reloads.press("#keep-ours", kb.Enter)
	for _, b := range []tab{reloads, stays} {
		b.shows("notes", "old new")
		b.shows("status", "Saved")
	}
}
