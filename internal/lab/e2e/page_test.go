//go:build external

package e2e

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"
)

func TestThePageSignsInOnlyWhomItShould(t *testing.T) {
	takeTurn(t)
	w, options := emptyWorld(t), withPage(t)
	w.raise(options)
	w.importBase(north)
	anns := w.give("ann", "anns", north)
	w.give("bob", "bobs", north)
	_, annsLink := w.signInFile("ann")
	bobsFile, bobsLink := w.signInFile("bob")
	browser, address := startTrustingChromium(t), options.Page.Address

	b := w.openTab(browser, annsLink)
	b.reads("desktops", `^anns\s+Running at north\s+Open[^b]*$`)
	b.yields("`${location}${document.cookie} ${localStorage.length}`", address+"/ 0") // the token is left nowhere
	b.screenshot("home")
	b.push("#desktops .book")
	b.reads("book-title", "Where")
	b.fill("place", "south")
	b.screenshot("book")
	b.push("#book-dialog .primary")
	b.reads("desktops", "(Tomorrow|Today): at south") // today, if midnight has just passed
	booked := anns.show().GetBookings()
	require.Len(t, booked, 1)
	require.Equal(t, "south", booked[0].GetSite())
	require.WithinDuration(t, time.Now().Add(12*time.Hour), booked[0].GetBegins().AsTime(), 13*time.Hour)
	b.push("#remember-later")
	away := b
	away.do(chromedp.Navigate("about:blank"))

	b = w.openTab(browser, bobsLink)
	b.reads("desktops", `^bobs\s+Running`)
	b.yields("document.getElementById('remember-later').checked", "false")
	b.push("#desktops a")
	b.reads("notice", "has no screen")
	b.close()

	b = w.openTab(browser, address)
	b.reads("desktops", `^anns\s`) // since she ticked the box, and he did not
	b.push("#home [data-do=signOut]")
	b.reads("sign-in", "Paste the sign-in link")
	b.screenshot("sign-in")
	away.do(chromedp.Navigate(address))
	away.reads("sign-in", "Paste the sign-in link") // though it was not there to hear her sign out
	away.close()
	w.must("token", "revoke", "ann")
	b.fill("link", annsLink)
	b.push("#sign-in .primary")
	b.reads("sign-in-trouble", "does not open any desktop")
	require.NoError(t, os.WriteFile(bobsFile, []byte("\uFEFF"+strings.ReplaceAll(string(w.read(bobsFile)), "\n", "\r\n")), 0o600))
	b.do(chromedp.SetUploadFiles("#file", []string{bobsFile}))
	b.reads("desktops", `^bobs\s+Running`)
	b.close()

	other := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		fmt.Fprintf(out, `<!doctype html><p id="result"></p><script>
			const socket = new WebSocket(%q)
			socket.onopen = socket.onerror = event => result.textContent = event.type
		</script>`, address+r.URL.Path)
	}))
	defer other.Close()
	for _, path := range []string{"/socket/api", "/socket/gateway"} {
		w.openTab(browser, other.URL+path).shows("result", "error")
	}
}
