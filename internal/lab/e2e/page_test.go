//go:build external

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// buildPage returns the settings of a users' page whose certificate, for the given names, is its own authority.
func buildPage(t *testing.T, names string) *config.Page {
	dir := t.TempDir()
	p := &config.Page{Certificate: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem"), Files: filepath.Join(dir, "page")}
	runIn(t, repository, "packaging/build-page.sh", p.Files)
	runIn(t, dir, "openssl", "req", "-x509", "-newkey", "rsa", "-noenc", "-subj", "/CN=page", "-addext", "subjectAltName="+names, "-out", p.Certificate, "-keyout", p.Key)
	return p
}

// signInFile issues a user a token, and returns its file and the link in that.
func (w *world) signInFile(user string) (path, link string) {
	path = filepath.Join(w.t.TempDir(), "client.toml")
	w.must("token", "issue", user, "--out", path)
	return path, regexp.MustCompile(`https://[^'"]+`).FindString(string(w.read(path)))
}

// reads waits until the text of an element that is in view matches.
func (b tab) reads(id, pattern string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) { assert.Regexp(t, pattern, b.text(t, id)) })
}

func (b tab) evaluate(script string) string {
	b.t.Helper()
	value, err := chromedp.Run(b.ctx, chromedp.Evaluate[string]("String("+script+")"))
	require.NoError(b.t, err)
	return value
}

func (b tab) push(selector string) {
	b.evaluate(fmt.Sprintf("document.querySelector(%q).click()", selector))
}

func TestAUserNeedsOnlyALinkAndABrowser(t *testing.T) {
	takeTurn(t)
	page := buildPage(t, "IP:127.0.0.1")
	w := emptyWorld(t)
	g := w.bootLinux(testbed.Options{Sites: threeSites(), Loopback: true, Page: page})
	w.importBase(north)
	w.give("bob", "bobs", north)
	guest := g.login()
	_, err := guest.Run("({ stty raw; dd bs=1 of=/tmp/typed; } </dev/tty1 &)")
	require.NoError(t, err)
	_, link := w.signInFile("ann")
	browser := startChromium(t, chromedp.IgnoreCertErrors)

	b := w.openTab(browser, link)
	b.reads("desktops", `^anns\s+Running at north\s+Open[^b]*$`)
	require.Equal(t, page.Address+"/ 0", b.evaluate("`${location}${document.cookie} ${localStorage.length}`"), "the token is left nowhere")
	b.push("#desktops a")
	b.reads("status", "^At north")
	agent := w.playAgent(guest)
	agent.hears(agentWords(520, 992)) // the window, less its bar
	more, stop := b.keepTyping()
	for _, to := range []cluster.Site{south, west} {
		more()
		move(g.desktop, to)
		b.reads("status", "^At "+string(to))
	}
	gateway := func() cluster.Node {
		return cluster.Node(b.evaluate("document.getElementById('status').title.split(' ').pop()"))
	}
	if gateway().Site() == west {
		move(g.desktop, south)
	}
	crashed := gateway()
	heal := w.hit(w.Kill, crashed)
	w.eventually(func(c *assert.CollectT) { assert.NotEqual(c, crashed, gateway()) })
	heal()
	typed := stop()
	w.eventually(func(c *assert.CollectT) {
		arrived, err := guest.Run("cat /tmp/typed")
		assert.NoError(c, err)
		assert.Equal(c, strings.TrimSpace(typed), strings.TrimSpace(arrived))
	})

	agent.says(agentGrab, agentWords(1))
	agent.says(agentClipboard, agentWords(1)+"out <語>")
	w.eventually(func(c *assert.CollectT) {
		b.push("#clipboard-dialog [type=reset]")
		b.push("[data-do=clipboard]")
		assert.Equal(c, "out <語>", b.text(c, "clipboard"))
	})
	b.evaluate("document.getElementById('clipboard').value = 'in 🚆'")
	b.push("#clipboard-dialog .primary")
	agent.hears(agentWords(1, agentGrab))
	agent.says(agentRequest, agentWords(1))
	agent.hears("in 🚆")

	b.push("[data-do=book]")
	b.reads("book-title", "Where")
	b.evaluate("document.getElementById('place').value = 'north'")
	b.push("#book-dialog .primary")
	w.eventually(func(c *assert.CollectT) { assert.Len(c, g.show().GetBookings(), 1) })
	require.Equal(t, "north", g.show().GetBookings()[0].GetSite())
	require.WithinDuration(t, time.Now().Add(12*time.Hour), g.show().GetBookings()[0].GetBegins().AsTime(), 13*time.Hour)

	b.push("[data-do=restart]")
	b.push("#restart-dialog .primary")
	g.console.says("rebooted")
	_, _ = g.login().Run("(sleep 0.2; poweroff -f) & true") // whose answer may be lost
	b.reads("notice", "^Shut down at")
	b.push("#start")
	b.reads("status", "^At ")

	w.must("token", "revoke", "ann")
	g.console.quits("revoked")
	b.reads("sign-in-trouble", "does not open any desktop")
	file, _ := w.signInFile("bob")
	require.NoError(t, os.WriteFile(file, []byte("\uFEFF"+strings.ReplaceAll(string(w.read(file)), "\n", "\r\n")), 0o600))
	b.do(chromedp.SetUploadFiles("#file", []string{file}))
	b.reads("desktops", `^bobs\s+Running`)
	b.push("#desktops a")
	b.reads("notice", "has no screen")

	other := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(out, `<!doctype html><p id="result"></p><script>
			const socket = new WebSocket(%q)
			socket.onopen = socket.onerror = event => result.textContent = event.type
		</script>`, page.Address+r.URL.Path)
	}))
	defer other.Close()
	for _, path := range []string{"/socket/api", "/socket/gateway"} {
		w.openTab(browser, other.URL+path).shows("result", "error")
	}
}
