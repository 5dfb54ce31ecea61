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
	ann, bob := w.newSignIn("ann"), w.newSignIn("bob")
	browser, address := startTrustingChromium(t), options.Page.Address

	require.Equal(t, address, ann.link, "browsers keep addresses")
	b := w.openTab(browser, address+"/#token="+ann.code) // as release 6 sent them
	b.reads("sign-in-trouble", "A link no longer signs you in")
	b.giveCode(address + "/#token=" + ann.code)
	b.reads("sign-in-trouble", "That is a link")
	evaluate[bool](t, b, "(window.written = [], navigator.clipboard.writeText = async text => { written.push(text) }, true)")
	b.giveCode(ann.code)
	b.reads("desktops", `^anns\s+Running at north\s+Open[^b]*$`)
	b.yields("`${location}${document.cookie} ${code.value} ${JSON.stringify(written)} ${Object.keys(localStorage)}`", address+`/  [""] `) // the token is left nowhere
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
	away := b

	b = w.signedIn(browser, bob)
	b.reads("desktops", `^bobs\s+Running`)
	away.push("#remember-later")
	const stored = "JSON.stringify([{ ...localStorage }, { ...sessionStorage }])"
	require.NotContains(t, evaluate[string](t, away, stored), ann.code)
	away.do(chromedp.Navigate("about:blank"))
	b.do(chromedp.Navigate(address))
	b.reads("desktops", `^bobs\s+Running`)
	b.yields("document.getElementById('remember-later').checked", "false")
	b.push("#desktops a")
	b.reads("notice", "has no screen")
	bobsTab := b

	b = w.openTab(browser, address)
	b.reads("desktops", `^anns\s`) // since she ticked the box, and he did not
	evaluate[bool](t, b, "(navigator.clipboard.writeText = async text => { window.name = `wrote '${text}'` }, true)")
	b.push("#home [data-do=signOut]")
	b.reads("sign-in", "Paste the sign-in code")
	b.yields("window.name", "wrote ''")
	b.screenshot("sign-in")
	bobsTab.reads("sign-in", "Paste the sign-in code")
	bobsTab.close()
	away.do(chromedp.Navigate(address))
	away.reads("sign-in", "Paste the sign-in code") // though it was not there to hear her sign out
	away.giveCode(ann.code)
	away.reads("desktops", `^anns\s`)
	w.must("token", "revoke", "ann")
	away.reads("desktops", `no longer opens it\s+Reload this page to see what you have.\s+\w+: at south$`) // with no button
	away.close()
	b.giveCode(ann.code)
	b.reads("sign-in-trouble", "does not open any desktop")
	require.NoError(t, os.WriteFile(bob.file, []byte("\uFEFF"+strings.ReplaceAll(string(w.read(bob.file)), "\n", "\r\n")), 0o600))
	b.do(chromedp.SetUploadFiles("#file", []string{bob.file}))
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

func TestThePageStaysSignedOut(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(withPage(t))
	w.importBase(north)
	w.give("ann", "anns", north)
	ann, browser := w.newSignIn("ann"), startTrustingChromium(t)
	store := w.openTab(browser, ann.link+"/page/icon.svg") // shares the page's storage, and runs none of it
	opens := func(id, pattern string) tab {
		b := w.openTab(browser, ann.link)
		b.reads(id, pattern)
		return b
	}

	t.Log("Release 6 has remembered Ann. She signs out, and a power cut undoes the last changes to localStorage.")
	store.yields(fmt.Sprintf("(localStorage.token = %q, true)", ann.code), "true")
	b := opens("desktops", `^anns\s`)
	store.yields("Object.keys(localStorage)", "sealed token")
	onDisk := evaluate[string](t, store, "JSON.stringify({ ...localStorage, token: %q })", ann.code)
	b.push("#home [data-do=signOut]")
	b.reads("sign-in", "Paste the sign-in code")
	b.close()
	store.yields("Object.keys(localStorage)", "signed out")
	store.yields("(localStorage.clear(), Object.assign(localStorage, "+onDisk+"), true)", "true")
	b = opens("sign-in", "Paste the sign-in code")

	t.Log("She signs out in a tab of release 6.")
	b.giveCode(ann.code)
	b.reads("desktops", `^anns\s`)
	b.push("#remember-later")
	b.close()
	opens("desktops", `^anns\s`).close()
	store.yields("(localStorage.removeItem('token'), localStorage['signed out'] = 'again')", "again")
	opens("sign-in", "Paste the sign-in code")
}

func TestThePageSendsNoOrderThatWasCancelledWhileItWaited(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(withPage(t))
	w.importBase(north)
	w.give("ann", "anns", north)
	b := w.signedIn(startTrustingChromium(t), w.newSignIn("ann", "--for", "30m"))
	b.reads("desktops", "Running at north")
	evaluate[bool](t, b, `(post => { // the page's requests wait, as for a network that is down
		window.asked = [], window.online = new Promise(resolve => { window.reconnect = resolve })
		Worker.prototype.postMessage = function (...request) {
			asked.push(request[0].method)
			online.then(() => post.apply(this, request))
		}
		return true
	})(Worker.prototype.postMessage)`)
	for _, order := range []string{"restart", "book"} {
		b.push("#desktops ." + order)
		b.push("#" + order + "-dialog .primary")
		b.push("#" + order + "-dialog [type=reset]")
	}
	b.yields("(reconnect(), true)", "true")

	b.push("#desktops .book")
	b.yields("(place.value = 'south', place.dispatchEvent(new Event('change')), day.selectedIndex = 5, day.dispatchEvent(new Event('change')), place.value)", "south")
	b.push("#book-dialog .primary")
	b.reads("desktops", ": at south")
	b.yields("asked.filter(method => method !== 'GetDesktop')", "Book")

	b.push("#desktops a")
	b.reads("ending", "^Your sign-in ends on")
}
