//go:build external

package e2e

import (
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/user/signin"
)

func TestSingleSignOn(t *testing.T) {
	if !apart(t) {
		return
	}
	const recheck = 6 * time.Second
	w := onLoopback(t)
	w.give("Ann@example.com", "anns", north)
	w.give("bob@example.com", "bobs", north)
	require.Contains(t, w.fails(refused, "sso", "set", issuer, "--client-id", "driftdesk"), "connection refused")
	p := w.startProvider(nil, "--users", "staff", "--helpdesk", "desk", "--admins", "it", "--recheck", recheck.String())
	p.enrol("ann", "staff")
	p.enrol("bob", "staff")
	p.enrol("hal", "desk")
	p.enrol("eve", "guests")
	w.must("sso", "file", "--out", filepath.Join(w.dir, "all.toml"))
	settings, err := config.LoadClient(filepath.Join(w.dir, "all.toml"))
	require.NoError(t, err)

	// as turns to a person's laptop.
	as := func(login string) shell {
		require.NoError(t, os.Setenv("XDG_CACHE_HOME", filepath.Join(w.dir, "cache-"+login))) //nolint:usetesting // the process has only this test
		return shell{w, desk, settings}
	}
	// signIn runs a command that asks for a sign-in, and gives that in a browser.
	browser := startChromium(t, chromedp.IgnoreCertErrors)
	signIn := func(login, outcome string, args ...string) (said func() string, wait func() int) {
		t.Helper()
		said, wait = w.background(as(login).command(t.Context(), args...))
		b := w.openTab(browser, w.awaitText(said, `https://\S+\n`))
		p.answer(b, login)
		b.has("body", outcome)
		b.forget()
		return said, wait
	}
	login := func(name string) {
		t.Helper()
		_, wait := signIn(name, "You are signed in", "login")
		require.Zero(t, wait())
	}

	require.Contains(t, as("ann").fails(refused, "desktop", "show", "anns"), "run 'driftdesk login'")
	_, wait := signIn("eve", "in none of the groups", "login")
	require.Equal(t, refused, wait())

	t.Log("connect asks a user to sign in, and their connection lasts through a move")
	annSaid, annEnds := signIn("ann", "You are signed in", "connect", "anns", "--listen", "127.0.0.1:0", "--service", "echo", "--follow=false")
	anns, err := net.Dial("tcp", w.awaitText(annSaid, `(?m)^127\S+\n`))
	require.NoError(t, err)
	defer anns.Close()
	require.NoError(t, anns.SetDeadline(time.Now().Add(5*patience)))
	w.works(anns)
	as("ann").must("move", "anns", "south")
	w.works(anns)
	for _, name := range []string{"bobs", "none"} {
		require.Equal(t, "driftdesk: ann@example.com has no desktop named "+name+"\n", as("ann").fails(refused, "connect", name, "--listen", "127.0.0.1:0"))
	}
	require.Contains(t, as("ann").fails(refused, "desktop", "list"), "for operators")

	t.Log("a group gives an operator's role, in commands and in the console")
	halSaid, _ := signIn("hal", "You are signed in", "console")
	w.openConsole(browser, w.awaitText(halSaid, `http://\S+#code=\S+\n`)).has("body", "north.*south.*west")
	as("hal").must("desktop", "pin", "bobs")
	require.Contains(t, as("hal").must("events", "--action", "desktop.pin"), "hal@example.com")
	require.Contains(t, as("hal").fails(refused, "desktop", "delete", "bobs"), "needs the role admin")

	t.Log("revoking ends a sign-in at once, and the person may sign in again")
	login("bob")
	bob := as("bob").connect("bobs", "--follow=false")
	w.must("token", "revoke", "bob@example.com")
	bob.quits("revoked: run 'driftdesk login'")
	require.Contains(t, as("bob").fails(refused, "connect", "bobs", "--listen", "127.0.0.1:0"), "revoked")
	require.Contains(t, w.must("operator", "revoke", "hal@example.com"), "sign-ins")
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, as("hal").run("status").stderr, "revoked") })
	time.Sleep(time.Second) // an ID token's date is in whole seconds
	login("bob")
	login("hal")

	t.Log("those who are at work go on while the provider is away, even if their host restarts")
	down := p.put("down", nil)
	w.alarm(south, "cannot reach the sign-in provider")
	time.Sleep(recheck)
	w.restart(cluster.Node((&desktop{world: w, name: "anns"}).show().GetHost()))
	w.works(anns)
	as("hal").must("desktop", "list")
	as("bob").connect("bobs", "--follow=false").dial()
	require.NoError(t, os.Remove(down))
	time.Sleep(recheck)
	w.works(anns)

	t.Log("someone who is removed loses access in time, also with a client that does not give up")
	as("ann")
	var kept signin.State
	require.NoError(t, json.Unmarshal(w.read(client.CachePath(settings.Authority, "sign-in")), &kept))
	stubborn := shell{w, desk, config.Client{API: settings.API, Authority: settings.Authority, Token: kept.Token}}
	conn := stubborn.connect("anns", "--follow=false").dial()
	p.enrol("ann")
	p.enrol("hal", "staff")
	time.Sleep(recheck + 2*time.Second)
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Second)))
	require.ErrorIs(t, echoed(conn, []byte("late")), os.ErrDeadlineExceeded)
	require.Contains(t, stubborn.fails(unreachable, "move", "anns", "north", "--retry-for", "0s"), "has not confirmed the sign-in")
	require.Equal(t, refused, annEnds())
	require.Contains(t, annSaid(), "you are not signed in: the provider says")
	require.Contains(t, as("hal").fails(refused, "desktop", "list"), "for operators")
	as("bob").must("desktop", "show", "bobs")
}
