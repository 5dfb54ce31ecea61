//go:build external

package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/lab/prebuilt"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// pageFiles returns a folder with the users' page, as the package has it.
func pageFiles(t *testing.T) string {
	archive, folder := filepath.Join(t.TempDir(), "page.tar"), t.TempDir()
	require.NoError(t, prebuilt.Write(archive, "page.tar", func(path string) error {
		built := t.TempDir()
		runIn(t, repository, "packaging/build-page.sh", built)
		runIn(t, built, "tar", "-cf", path, ".")
		return nil
	}))
	runIn(t, folder, "tar", "-xf", archive)
	return folder
}

// withPage returns three sites on loopback that serve the users' page, under a certificate that is its own authority.
func withPage(t *testing.T) testbed.Options {
	dir := t.TempDir()
	p := &config.Page{Certificate: filepath.Join(dir, "cert.pem"), Key: filepath.Join(dir, "key.pem"), Files: pageFiles(t)}
	runIn(t, dir, "openssl", "req", "-x509", "-newkey", "rsa", "-noenc", "-subj", "/CN=page", "-addext", "subjectAltName=IP:127.0.0.1", "-out", p.Certificate, "-keyout", p.Key)
	return testbed.Options{Sites: threeSites(), Loopback: true, Page: p}
}

func startTrustingChromium(t *testing.T) context.Context {
	return startChromium(t, chromedp.IgnoreCertErrors)
}

// A signIn is what a user is sent: a file, or the link and the code in it.
type signIn struct{ file, link, code string }

func (w *world) newSignIn(user string, flags ...string) signIn {
	path := filepath.Join(w.t.TempDir(), "client.toml")
	w.must(append([]string{"token", "issue", user, "--out", path}, flags...)...)
	settings, err := config.LoadClient(path)
	require.NoError(w.t, err)
	return signIn{path, regexp.MustCompile(`https://[^'"]+`).FindString(string(w.read(path))), settings.Token}
}

// signedIn opens the link in a new tab, and gives the code.
func (w *world) signedIn(browser context.Context, s signIn) tab {
	b := w.openTab(browser, s.link)
	b.giveCode(s.code)
	return b
}

func (b tab) giveCode(code string) {
	b.t.Helper()
	b.reads("sign-in", "Paste the sign-in code")
	b.fill("code", code)
	b.push("#sign-in .primary")
}

// sitDown boots the small guest, and has its user open it. It is pinned, since on loopback only noise tells the sites apart.
func sitDown(t *testing.T, change ...func(*testbed.Options)) (*linux, func() tab) {
	takeTurn(t)
	options := withPage(t)
	for _, change := range change {
		change(&options)
	}
	g := emptyWorld(t).bootLinux(options)
	g.must("desktop", "pin", g.name)
	anns := g.newSignIn("ann")
	browser := startTrustingChromium(t)
	return g, func() tab {
		b := g.signedIn(browser, anns)
		b.reads("desktops", `^anns\s+Running at north`)
		b.push("#desktops a")
		b.reads("status", "^At north")
		return b
	}
}

// reads waits until the text of an element that is in view matches. The page may be loading meanwhile.
func (b tab) reads(id, pattern string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) {
		assert.Regexp(t, pattern, b.text(t, id), "the page says: %s", evaluate[string](t, b, "document.body.innerText"))
	})
}

// yields waits until a script has the value, as text.
func (b tab) yields(script, want string) {
	b.t.Helper()
	b.eventually(func(t *assert.CollectT) { assert.Equal(t, want, evaluate[string](t, b, "String(%s)", script)) })
}

func (b tab) push(selector string) {
	b.t.Helper()
	evaluate[bool](b.t, b, "(document.querySelector(%q).click(), true)", selector)
}

func (b tab) fill(id, value string) {
	b.t.Helper()
	b.yields(fmt.Sprintf("document.getElementById(%q).value = %q", id, value), value)
}
