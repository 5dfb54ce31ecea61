//go:build external

package e2e

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func TestThePageSignsInAtTheProvider(t *testing.T) {
	page := pageApart(t)
	if page == nil {
		return
	}
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, Page: page})
	w.give("ann@example.com", "anns", north)
	w.give("bob@example.com", "bobs", north)
	p := w.startProvider([]string{page.Address + "/"}, "--users", "staff", "--recheck", "6s")
	p.enrol("ann", "staff")
	p.enrol("eve", "guests")
	browser := startChromium(t, chromedp.IgnoreCertErrors)
	signIn := func(login string) tab {
		b := w.openTab(browser, page.Address)
		b.reads("sign-in", "Sign in with your")
		b.push("#provider")
		p.answer(b, login)
		return b
	}

	b := signIn("eve")
	b.reads("sign-in-trouble", "in none of the groups")
	b.forget()

	b = signIn("ann")
	b.reads("desktops", `^anns\s+Running at north\s+Open[^b]*$`)
	require.Equal(t, page.Address+"/ 0", b.evaluate("`${location} ${localStorage.length}`"))

	down := p.put("down", nil)
	w.give("ann@example.com", "later", south)
	b.do(chromedp.Reload())
	b.reads("desktops", `(?s)^anns.*later`)
	b.push("#desktops a")
	b.reads("notice", "has no screen") // which only the desktop itself can say
	require.NoError(t, os.Remove(down))

	p.enrol("ann")
	b.reads("sign-in-trouble", "You are not signed in")
}

// pageApart is apart for a test that needs the users' page, whose build needs the network.
func pageApart(t *testing.T) *config.Page {
	const variable = "DRIFTDESK_TEST_PAGE"
	page := new(config.Page)
	if json.Unmarshal([]byte(os.Getenv(variable)), page) != nil {
		page = buildPage(t, "IP:127.0.0.1")
	}
	text, err := json.Marshal(page)
	require.NoError(t, err)
	if !apart(t, variable+"="+string(text)) {
		return nil
	}
	return page
}
