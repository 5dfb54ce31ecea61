//go:build external

package e2e

import (
	"bufio"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// relay runs "driftdesk console" until the test ends. Each call of the result returns the next link.
func (w *world) relay(cmd *exec.Cmd) (link func() string) {
	var stderr strings.Builder
	cmd.Stderr, cmd.Cancel = &stderr, func() error { return cmd.Process.Signal(syscall.SIGINT) }
	stdout, err := cmd.StdoutPipe()
	require.NoError(w.t, err)
	require.NoError(w.t, cmd.Start())
	w.t.Cleanup(func() {
		_ = cmd.Wait() // the exit code tells
		assert.Zero(w.t, cmd.ProcessState.ExitCode(), stderr.String())
	})
	lines := bufio.NewScanner(stdout)
	return func() string {
		require.True(w.t, lines.Scan())
		return lines.Text()
	}
}

func (w *world) openConsole(browser context.Context, link string) tab {
	b := w.openTab(browser, link)
	b.do(chromedp.EmulateViewport(1440, 900))
	return b
}

func evaluate[T any](t require.TestingT, b tab, format string, args ...any) T {
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
	require.NoError(t, err)
	return value
}

// has waits until the text of all that the selector finds matches. A dot matches the end of a line too.
func (b tab) has(selector, pattern string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) {
		assert.Regexp(t, "(?s)"+pattern, evaluate[string](t, b, "[...document.querySelectorAll(%q)].map(e => e.innerText ?? e.textContent).join('|')", selector))
	})
}

// press waits for an element, and gives it the focus and then the keys.
// A search begins after a pause in the typing, and replaces its list, so press waits until the page has been drawn for the whole text.
func (b tab) press(selector, keys string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) {
		assert.True(t, evaluate[bool](t, b, "(e => (e?.focus(), document.activeElement === e))(document.querySelector(%q))", selector), selector)
	})
	search := evaluate[bool](b.t, b, "document.activeElement.type === 'search'")
	b.do(chromedp.KeyEvent(keys))
	if search {
		b.eventually(func(t *assert.CollectT) {
			assert.True(t, evaluate[bool](t, b, "(e => e.defaultValue === e.value)(document.querySelector(%q))", selector), selector)
		})
	}
}

// visit goes to an address that differs from the tab's only in its fragment.
func (b tab) visit(address string) { evaluate[string](b.t, b, "location.href = %q", address) }

func TestTheConsole(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true})
	browser := startChromium(t)
	open := func(w *world) tab {
		b := w.openConsole(browser, w.relay(w.on(desk).command(w.t.Context(), "console"))())
		b.shows("sites", "3 of 3")
		return b
	}

	w.each("shows which site lacks a layer", func(w *world) {
		require.Regexp(w.t, `base +south +\w{12} +every node`, w.must("image", "skew"))
		b := open(w)
		b.do(chromedp.KeyEvent("4"))
		b.has("#images", `base.*south lacks.*west lacks`)
		b.screenshot("images")
	})

	w.each("moves a desktop by keyboard, and plots its rounds", func(w *world) {
		d := w.boot("alice", light())
		w.idle("bob")
		const reason = `<img src=x onerror=alert(1)> & "text"`
		w.must("desktop", "pin", "alice", "--reason", reason)
		b := open(w)
		b.shows("total", "2")
		evaluate[bool](w.t, b, "dispatchEvent(new KeyboardEvent('keydown', {key: '/'}))") // chromedp's keys are typed even if the page takes them
		b.shows("matches", "2 desktops")
		b.do(chromedp.KeyEvent("LIC"))
		b.shows("matches", "1 desktop")
		b.press(`[aria-label="Move alice"]`, kb.Enter)
		b.press("#to", "s")
		b.has("#forecast", `Would send\s+\d`)
		b.screenshot("dialog")
		b.press("#confirm", kb.Enter)
		b.shows("move-state", "arrived")
		b.has("#host", "^south/")
		b.has("#freeze", `^[\d.]+ m?s$`)
		b.has("#saved", `^\d+%$`)
		b.has("#plot .bar", `^Round 1,.*MiB left.*The last delta`)
		require.Contains(w.t, b.text(w.t, "pin"), reason)
		b.has("#standbys", `north\s+blocked.*pinned`)
		w.must("desktop", "unpin", "alice")
		b.has("#standbys", `north\s+kept fresh\s+north/\d\s+[\d.]+ \w*B`)
		b.screenshot("desktop")
		b.visit("#history?subject=alice&action=move")
		b.has("#events", `south\s+admin\s+move.arrived\s+alice\s+from north to south.*freeze \d.*move.request`)
		b.screenshot("history")
		b.press("#search", "SOUTH arriv")
		b.has("#events tbody", `^\d\d:\d\d:\d\d\s+south\s+admin\s+move.arrived[^|]*sent\s*$`)
		b.press("#events .name", kb.Enter)
		b.shows("move-state", "arrived")
		b.press("#history", kb.Enter)
		b.has("#events", "desktop.pin")
		b.visit("#rush")
		b.shows("on-time", "100.0%")
		b.has("#late", `alice\s+north → south`)
		d.judge()
	})

	w.each("shows a link's load, and cancels a move", func(w *world) {
		w.must("site", "uplink", "west", "--mbit", "2")
		defer w.must("site", "uplink", "west", "--mbit", "0")
		move(w.idle("scout"), west) // so that the layer is there
		d, b := w.boot("carol", dense(16)), open(w)
		id := request(d, west)
		b.has(".flow", `north → west: (1\.\d|2) Mbit/s`)
		b.has(".traveller", "carol")
		b.shows("move-state", "copying")
		b.screenshot("overview")
		b.press("#cancel", kb.Enter)
		b.shows("dialog-title", "Cancel the move of carol?")
		b.press("#confirm", kb.Enter)
		b.shows("toast", "Cancelled the move of carol.")
		d.ends(id, apiv1.MoveState_MOVE_STATE_CANCELLED)
		b.has("#reason", "^at the request of ")
	})

	w.each("says why a move was refused", func(w *world) {
		w.must("site", "uplink", "west", "--mbit", "8")
		defer w.must("site", "uplink", "west", "--mbit", "0")
		p := noisy(16, 12)
		p.MemoryMix = dense(16).MemoryMix
		d, b := w.boot("builder", p), open(w)
		d.ends(request(d, west), apiv1.MoveState_MOVE_STATE_REFUSED)
		b.shows("move-state", "refused")
		b.has("#reason", "cannot converge")
		b.has("#plot .bar", "^Round 1,")
		b.screenshot("refused")
	})

	w.each("lists deleted desktops apart", func(w *world) {
		w.idle("stayer")
		w.idle("leaver")
		w.must("desktop", "delete", "leaver")
		b := open(w)
		b.shows("total", "1")
		b.do(chromedp.KeyEvent("2"))
		b.has("#results .name", "^stayer$")
		b.press(".segments button:last-child", kb.Enter)
		b.has("#results tbody", `^leaver.*deleted.*until`)
		b.press("#results .name", kb.Enter)
		b.has("#deletion", "^Deleted by admin.*can be restored until")
		b.has("#move", "^$")
		b.screenshot("deleted")
	})

	w.each("drains a node", func(w *world) {
		d, b := w.boot("dave", light()), open(w)
		host := string(d.host())
		b.visit("#nodes")
		b.press(fmt.Sprintf("[aria-label='Drain %s']", host), kb.Enter)
		b.press("#confirm", kb.Enter)
		b.shows("drain "+host, host+" is drained.")
		require.NotEqual(w.t, host, d.show().GetHost())
		b.screenshot("nodes")

		looks := func(t require.TestingT) int { return evaluate[int](t, b, "window.looks") }
		evaluate[int](w.t, b, `(send => {
			window.fetch = (path, init) => send(path, init).finally(() => { window.looks += path.endsWith('/GetRevision') })
			return window.looks = 0
		})(window.fetch.bind(window))`)
		b.press(fmt.Sprintf("[aria-label='Undrain %s']", host), kb.Enter)
		w.eventually(func(c *assert.CollectT) { assert.Positive(c, looks(c)) })
		w.must("node", "drain", host)
		b.press("#confirm", kb.Enter)
		b.has("#dialog-error", "has changed since the order was given")
		b.press("#confirm", kb.Escape)

		b.press(fmt.Sprintf("[aria-label='Undrain %s']", host), kb.Enter)
		b.press("#confirm", kb.Enter)
		b.shows("toast", host+" takes desktops again.")
	})

	w.each("counts desktops that are out of reach or have rebooted, and says when copying ahead is off", func(w *world) {
		w.must("site", "uplink", "south", "--copy-ahead=false")
		defer w.must("site", "uplink", "south", "--copy-ahead")
		w.idle("stayer")
		d, b := w.boot("gail", light()), open(w)
		b.has("#alarms", "Copying ahead is off at south")
		b.shows("rebooted", "0")
		heal := w.hit(w.Kill, d.host())
		b.shows("unreachable", "1")
		b.press("#unreachable", kb.Enter)
		b.has("#results .name", "^gail$")
		heal()
		b.visit("#overview")
		b.shows("rebooted", "1")
		b.shows("unreachable", "0")
		b.press("#rebooted", kb.Enter)
		b.has("#results .name", "^gail$")
	})

	w.each("lets a viewer only look, until the credential is revoked", func(w *world) {
		w.idle("erin")
		file := filepath.Join(w.t.TempDir(), "vera.toml")
		w.must("operator", "issue", "vera", "--role", "viewer", "--out", file)
		link := w.relay(driftdesk(w.t.Context(), file, "console"))
		first := link()
		b := w.openConsole(browser, first)
		b.shows("who", "vera · viewer")
		settings, err := config.LoadClient(file)
		require.NoError(w.t, err)
		require.NotContains(w.t, evaluate[string](w.t, b, "location.href"), "code")
		require.NotContains(w.t, evaluate[string](w.t, b, "JSON.stringify([localStorage, sessionStorage, document.cookie])"), settings.Token)
		b.visit("#desktops")
		b.has("#results", "erin")
		b.has("#results td button", "^$")

		b.press("#leave", kb.Enter)
		b.shows("how", "driftdesk console")
		b.visit(first)
		b.has("#refusal", "has been used")
		b.screenshot("door")
		b.visit(link())
		b.shows("who", "vera · viewer")
		w.must("operator", "revoke", "vera")
		b.has("#refusal", "revoked")
	})

	w.each("takes a pasted token behind a proxy that the browser trusts", func(w *world) {
		proxy := httptest.NewTLSServer(&httputil.ReverseProxy{
			Rewrite:   func(r *httputil.ProxyRequest) { r.SetURL(&url.URL{Scheme: "https", Host: w.nodes[desk].APIListen}) },
			Transport: &http.Transport{TLSClientConfig: w.admin.Authority.APIClientTLS(), DisableKeepAlives: true},
		})
		w.t.Cleanup(proxy.Close)
		key := sha256.Sum256(proxy.Certificate().RawSubjectPublicKeyInfo)
		b := w.openConsole(startChromium(w.t, chromedp.Flag("ignore-certificate-errors-spki-list", base64.StdEncoding.EncodeToString(key[:]))), proxy.URL)
		b.press("#token", "wrong"+kb.Enter)
		b.has("#refusal", "token")
		b.press("#token", "")
		b.paste(w.admin.Token)
		b.do(chromedp.KeyEvent(kb.Enter))
		b.shows("sites", "3 of 3")
	})

	w.each("marks what it knows of a silent site as old", func(w *world) {
		w.idle("frank")
		b := open(w)
		b.shows("total", "1")
		wake := w.hit(w.Pause, w.Nodes(north)...)
		b.has("#alarms", "north is unreachable, last heard")
		b.shows("sites", "2 of 3")
		b.shows("total", "1")
		b.shows("unreachable", "1")
		b.screenshot("silent")
		b.visit("#desktops")
		b.has("#results tr.old", `frank\s+old\s+last heard of at north`)
		b.visit("#nodes")
		b.has(".card.old", `north.*Old: last heard.*north/1.*was up`)
		require.Contains(w.t, w.fails(unreachable, "image", "skew"), "no answer from north")
		wake()
		b.shows("health north", "healthy")
	})

	w.each("goes on through another node when its own is lost", func(w *world) {
		b := open(w)
		b.has("#feed", "live from "+string(desk))
		defer w.hit(w.KillDaemon, desk)()
		b.has("#feed", "live from (north/|south/|west/[23])")
		b.has("#alarms", string(desk)+" is silent")
	})
}

func TestTheConsoleOfAClusterThatIsForming(t *testing.T) {
	f := newFleet(t)
	b := f.openConsole(startChromium(t), f.relay(driftdesk(t.Context(), f.admin, "console"))())
	b.has("#alarms", "north is still forming: it has 1 of the 3 nodes")
	f.add("north/2", "north/3")
	b.visit("#nodes")
	b.shows("health north", "healthy")
}
