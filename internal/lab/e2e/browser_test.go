//go:build external

package e2e

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

// startChromium returns the context of a browser that lasts as long as the test.
func startChromium(t *testing.T, options ...chromedp.ExecAllocatorOption) context.Context {
	path, err := exec.LookPath("chromium")
	require.NoError(t, err)
	ctx, cancel := chromedp.NewExecAllocator(t.Context(), append(slices.Concat(chromedp.DefaultExecAllocatorOptions[:], options),
		chromedp.ExecPath(path), chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience), chromedp.Flag("no-sandbox", os.Geteuid() == 0),
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	)...)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	t.Cleanup(cancel)
	require.NoError(t, chromedp.Do(ctx))
	return ctx
}

// A tab shows one page.
type tab struct {
	*world
	ctx   context.Context
	close func()
}

// openTab fails the test if the page's script throws.
func (w *world) openTab(browser context.Context, url string) tab {
	w.t.Helper()
	ctx, cancel := chromedp.NewContext(browser)
	console := chromedp.Console(ctx)
	var listener sync.WaitGroup
	listener.Go(func() {
		for message, err := range console {
			if err != nil {
				return // the tab has closed
			}
			assert.NotEqual(w.t, chromedp.ConsoleException, message.Type, message.Text)
		}
	})
	w.t.Cleanup(listener.Wait)
	w.t.Cleanup(cancel)
	b := tab{w, ctx, cancel}
	b.do(chromedp.EmulateViewport(1000, 560), chromedp.Navigate(url))
	return b
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	require.NoError(b.t, b.try(steps...))
}

func (b tab) try(steps ...chromedp.Action[chromedp.Void]) error {
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	return chromedp.Do(ctx, steps...)
}

func (b tab) paste(text string) {
	b.do(chromedp.Func(func(ctx context.Context, _ *chromedp.Target) error {
		_, err := chromedp.Call(ctx, input.InsertText, input.InsertTextParams{Text: text})
		return err
	}))
}

// shows waits until an element that is in view has the text, or the value.
func (b tab) shows(id, want string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) { assert.Equal(t, want, b.text(t, id)) })
}

func (b tab) text(t require.TestingT, id string) string {
	text, err := chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf("(e => e.checkVisibility() ? e.value ?? e.innerText : '')(document.getElementById(%q))", id)))
	require.NoError(t, err)
	return text
}

// screenshot leaves a picture where the flag -artifacts says.
func (b tab) screenshot(name string) {
	picture, err := chromedp.Run(b.ctx, chromedp.CaptureScreenshot())
	require.NoError(b.t, err)
	require.NoError(b.t, os.WriteFile(filepath.Join(b.t.ArtifactDir(), name+".png"), picture, 0o600))
}

// keepTyping types numbered words until stop, which returns them all. more waits for another few keys.
func (b tab) keepTyping() (more func(), stop func() string) {
	var text strings.Builder
	var keys atomic.Int64
	var typist sync.WaitGroup
	ctx, cancel := context.WithCancel(b.t.Context())
	b.t.Cleanup(typist.Wait)
	typist.Go(func() {
		for word, pace := 1, time.Tick(poll); ctx.Err() == nil; word++ {
			for _, key := range fmt.Sprintf("word%d ", word) {
				if <-pace; !assert.NoError(b.t, b.try(chromedp.KeyEvent(string(key)))) {
					return
				}
				text.WriteRune(key)
				keys.Add(1)
			}
		}
	})
	more = func() {
		before := keys.Load()
		assert.Eventually(b.t, func() bool { return keys.Load() >= before+3 }, patience, poll)
	}
	return more, func() string {
		cancel()
		typist.Wait()
		return text.String()
	}
}

func TestTheDesktopInABrowser(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: failoverAfter})
	browser := startChromium(t)
	// serve boots a desktop, and returns its address and a way to open it in a new tab.
	serve := func(w *world) (d *desktop, address string, open func() tab) {
		profile := light()
		profile.MemoryMiB = 8
		d = w.boot(newName(), profile)
		w.must("desktop", "assign", d.name, "--user", d.name)
		user, _ := w.issue(d.name, desk)
		address = user.connect(d.name, "--service", "web", "--follow=false", "--interval", "1s").address
		return d, address, func() tab {
			b := w.openTab(browser, "http://"+address)
			b.shows("status", "Saved")
			return b
		}
	}

	w.each("keeps every character through moves and a crash", func(w *world) {
		d, _, open := serve(w)
		b := open()
		text := "<b>naïve</b> & \"日本語\" שלום 🚆\n"
		b.do(chromedp.KeyEvent(text))
		more, stop := b.keepTyping()
		for _, to := range []cluster.Site{south, west, north, south} {
			frozen := d.trap("send Ready", nil, func(step) { more() })
			move(d, to)
			w.sprung(frozen)
			b.shows("site", string(to))
		}
		text += stop()
		b.shows("status", "Saved")
		freeze := b.text(w.t, "freeze")
		w.t.Log("the page shows a freeze of", freeze)
		require.Regexp(w.t, `^\d+ ms$`, freeze)
		require.Empty(w.t, b.text(w.t, "notice"))
		b.screenshot("moved")
		b.close() // or it would mend what the disk lacked

		heal := w.hit(w.Kill, d.host())
		w.eventually(func(t *assert.CollectT) { assert.Equal(t, 1, d.reboots()) })
		heal()
		require.Equal(w.t, text, open().text(w.t, "notes"))
		d.judge()
	})

	w.each("tells of a reboot, and keeps what was typed during it", func(w *world) {
		d, _, open := serve(w)
		b := open()
		b.do(chromedp.KeyEvent("before, "))
		b.shows("status", "Saved")
		w.must("desktop", "stop", d.name)
		b.do(chromedp.KeyEvent("and during"))
		require.NotEqual(w.t, "Saved", b.text(w.t, "status"))
		w.must("desktop", "start", d.name)
		b.shows("status", "Saved")
		w.eventually(func(t *assert.CollectT) { assert.Contains(t, b.text(t, "notice"), "The desktop rebooted") })
		b.screenshot("rebooted")
		require.Equal(w.t, "before, and during", open().text(w.t, "notes"))
	})

	w.each("takes a paste that fills the notes, and no more", func(w *world) {
		_, _, open := serve(w)
		b, text := open(), strings.Repeat("<🚆> 語", 6<<10)
		b.paste(text + "!!")
		b.shows("status", "Not saved: 2 bytes too long")
		b.do(chromedp.KeyEvent(kb.Backspace + kb.Backspace))
		b.shows("status", "Saved")
		require.Equal(w.t, text, open().text(w.t, "notes"))
	})

	w.each("is closed to another page", func(w *world) {
		_, address, open := serve(w)
		open()
		other := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(out, `<!doctype html><p id="result"></p><script>
				const socket = new WebSocket("ws://%s/socket")
				socket.onopen = socket.onerror = event => result.textContent = event.type
			</script>`, address)
		}))
		defer other.Close()
		w.openTab(browser, other.URL).shows("result", "error")
	})
}
