//go:build external

package e2e

import (
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestTheConsoleSaysWhyADesktopDoesNotRun(t *testing.T) {
	w := newWorld(t, testbed.Options{Sites: threeSites(), Loopback: true, FailoverAfter: 10 * time.Minute})
	b := w.openConsole(startChromium(t), w.relay(w.on(desk).command(t.Context(), "console"))())
	d := w.idle("alice")
	host := cluster.Node(d.show().GetHost())
	guests := w.guestsAt(host)
	require.Len(t, guests, 1)

	const why = "its process does not answer"
	b.visit("#desktop?name=alice")
	testbed.StopProcesses(guests[0])
	b.shows("trouble", "It is not running: "+why+".")
	b.has("main", "desktop stop alice --force")
	b.screenshot("hung")
	w.alarm(north, why+".*alice")
	require.Regexp(t, `state +held \(`+why, w.must("desktop", "show", "alice"))
	require.Regexp(t, `alice +held .*`+why, w.must("desktop", "list"))
	require.Regexp(t, `desktop.held +alice +`+why, w.must("events"))
	b.visit("#desktops?filter=troubled")
	b.has("#results tbody", `alice.*held.*`+why)
	b.screenshot("hung-list")
	require.NoError(t, syscall.Kill(guests[0], syscall.SIGCONT))
	b.has("#results", "No desktop matches")
	require.Regexp(t, `desktop.running +alice`, w.must("events"))
	require.Empty(t, d.show().GetStalls())

	b.visit("#desktop?name=alice")
	heal := w.hit(w.KillDaemon, host)
	b.has("#trouble", "its host "+string(host)+` is down. Unless that returns, .* in about (9|10) min`)
	b.screenshot("host-down")
	require.Contains(t, w.must("desktop", "show", "alice"), "it boots on another node at about")
	heal()
	b.has("#trouble", "^$")

	t.Log("Desktops that have left a site are not out of reach with it.")
	w.idle("bob")
	w.idle("carol")
	move(w.desktop("bob"), south)
	move(w.desktop("carol"), south)
	b.visit("#overview")
	b.shows("total", "3") // or else the 2 below could be from before carol was made
	w.must("desktop", "delete", "carol")
	b.shows("total", "2")
	move(d, west) // which leaves a checkpoint there on its way back
	b.has("a.site[data-key=north] title", ", 0 desktops,")
	move(d, north)
	b.has("a.site[data-key=north] title", ", 1 desktop,") // so that this is the last that it hears
	defer w.hit(w.KillDaemon, w.Nodes(north)...)()
	b.has("#alarms", "north is unreachable")
	b.has("#alarms", `its desktops run on.*could boot 1 desktop of the 1 that it had, from copies that are .* old.*site-silent`)
	b.screenshot("silent-site")
	b.press("#unreachable", kb.Enter)
	b.has("#results .name", "^alice$")
	b.has("#rumoured", "and 1 at others")
	b.visit("#desktops?site=north")
	b.has("#results .name", "^alice$")
}
