//go:build external

package e2e

import (
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestThePageTakesFastTypingThroughMovesAndAGatewaysCrash(t *testing.T) {
	g, open := sitDown(t)
	guest := g.login()
	_, err := guest.Run("({ stty raw; dd bs=1 of=/tmp/typed; } </dev/tty1 &); until [ -e /tmp/typed ]; do sleep 0.1; done")
	require.NoError(t, err)
	b := open()
	more, stop := b.keepTyping()
	for _, to := range []cluster.Site{south, west} {
		more()
		move(g.desktop, to)
		b.reads("status", "^At "+string(to))
	}
	gateway := func(t require.TestingT) cluster.Node {
		return cluster.Node(evaluate[string](t, b, "document.getElementById('status').title.split(' ').pop()"))
	}
	crashed := gateway(t)
	if crashed.Site() == west {
		move(g.desktop, south)
	}
	heal := g.hit(g.Kill, crashed)
	g.eventually(func(c *assert.CollectT) { assert.NotEqual(c, crashed, gateway(c)) })
	heal()
	typed := stop()
	t.Logf("typed %d characters", len(typed))
	g.eventually(func(c *assert.CollectT) {
		arrived, err := guest.Run("cat /tmp/typed")
		assert.NoError(c, err)
		assert.Equal(c, strings.TrimSpace(typed), strings.TrimSpace(arrived))
	})
}

func TestThePageSizesTheScreenAndSharesTheClipboard(t *testing.T) {
	g, open := sitDown(t)
	guest := g.login()
	b := open()
	evaluate[bool](t, b, "(window.written = [], navigator.clipboard.writeText = async text => { written.push(text) }, true)")
	agent := g.playAgent(guest)
	agent.hears(agentWords(520, 992)) // the window, less its bar

	agent.says(agentGrab, agentWords(1))
	agent.says(agentClipboard, agentWords(1)+"out <語>")
	b.yields("JSON.stringify(written)", `["out <語>"]`)

	// The page is told of a text that is too long as of an empty one, and empties this machine's clipboard, whose text would pass for a later one.
	const long = 200 << 10
	evaluate[bool](t, b, "(window.news = [], new MutationObserver(() => news.push(document.getElementById('news').textContent)).observe(document.getElementById('news'), { childList: true }), true)")
	agent.says(agentGrab, agentWords(1))
	agent.saysMuch(agentClipboard, agentWords(1), long)
	b.yields("news.some(text => text.startsWith('Only up to 96 KB'))", "true")
	b.yields("JSON.stringify(written)", `["out <語>",""]`)

	// A paste that comes before the news of a cut leaves that alone. The new size follows it, and so shows that it has been dealt with.
	const paste = `(clipboardData => {
		const canvas = document.querySelector('#screen canvas')
		clipboardData.setData('text/plain', %q)
		canvas.dispatchEvent(new KeyboardEvent('keydown', { key: 'v', code: 'KeyV', ctrlKey: true }))
		return keys.dispatchEvent(new ClipboardEvent('paste', { clipboardData }))
	})(new DataTransfer())`
	agent.says(agentGrab, agentWords(1))
	evaluate[bool](t, b, paste, "older")
	b.do(chromedp.EmulateViewport(1000, 600))
	agent.hears(agentWords(560, 992))
	agent.says(agentClipboard, agentWords(1)+"cut")
	b.yields("written.at(-1)", "cut")
	agent.says(agentRelease, "")
	b.yields("written.at(-1)", "")
	evaluate[bool](t, b, paste, "later")
	agent.hears(agentWords(1, agentGrab))
	agent.says(agentRequest, agentWords(1))
	agent.hears("later")
	agent.says(agentClipboard, agentWords(0))

	b.push("[data-do=clipboard]")
	b.fill("clipboard", "in 語")
	b.screenshot("clipboard")
	b.push("#clipboard-dialog .primary")
	b.yields("written.at(-1)", "in 語")
	b.do(chromedp.EmulateViewport(1000, 640))
	agent.hears(agentWords(600, 992))
	agent.says(agentRequest, agentWords(1))
	agent.hears("in 語")

	b.yields(`(canvas => {
		let up
		canvas.addEventListener('keyup', event => { up = event.code }, { once: true })
		canvas.dispatchEvent(new KeyboardEvent('keydown', { key: 'Dead', code: 'Equal' }))
		return up
	})(document.querySelector('#screen canvas'))`, "Equal")
	b.yields("(more.focus(), more.click(), menu.matches(':popover-open'))", "true")
	b.do(chromedp.KeyEvent(kb.Escape))
	b.yields("document.activeElement.tagName", "CANVAS")

	b.push("#visit [data-do=signOut]")
	agent.hears(agentWords(1, agentRelease)) // long before a silent viewer would be given up
}

func TestThePageSaysWhyADesktopIsStillAndRestartsIt(t *testing.T) {
	g, open := sitDown(t)
	g.login()
	b := open()
	b.screenshot("at-work")

	hung := g.qemusOn(g.host())
	require.Len(t, hung, 1)
	require.NoError(t, syscall.Kill(hung[0].pid, syscall.SIGSTOP))
	b.reads("notice", "^Not answering at north")
	b.yields("document.getElementById('status').dataset.tone", "warn")
	b.screenshot("hung")
	g.console.says("does not answer")
	b.push("[data-do=restart]")
	b.push("#restart-dialog .primary")
	g.console.says("rebooted")
	b.reads("status", "^At north")

	_, _ = g.login().Run("(sleep 0.2; poweroff -f) & true") // whose answer may be lost
	b.reads("notice", "^Shut down at")
	b.screenshot("off")
	b.push("#start")
	b.reads("status", "^At north")

	b.push("#visit header a")
	for _, crashed := range g.qemusOn(g.host()) {
		require.NoError(t, syscall.Kill(crashed.pid, syscall.SIGKILL))
	}
	b.reads("desktops", `Running at north(?s:.*)A fault restarted it on`)
	b.push("#desktops a")
	b.reads("status", "^At north")

	g.must("token", "revoke", "ann")
	g.console.quits("revoked")
	b.reads("sign-in-trouble", "does not open any desktop")
}

func TestThePageTellsAUserWhoIsKeptOutWhy(t *testing.T) {
	const why = "^Its site has been cut off for too long"
	g, open := sitDown(t, func(o *testbed.Options) { o.SiteLease = 5 * time.Second })
	g.login()
	b := open()
	viewer := g.user.connect(g.name, "--follow=false", "--service", "vnc")
	newVNC(viewer.open())

	wake := g.hit(g.Pause, slices.Concat(g.Nodes(south), g.Nodes(west))...)
	b.reads("notice", why)
	viewer.says("lets no user in until it has heard from the other sites")
	b.screenshot("kept-out")
	wake()
	b.reads("status", "^At north")
}

func TestThePageWakesASleeperAndKeepsItAwake(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(withPage(t))
	w.importBase(north)
	anns := w.give("ann", "anns", north)
	w.must("desktop", "set", "anns", "--sleep-after", "1h")
	w.must("desktop", "sleep", "anns")
	b := w.signedIn(startTrustingChromium(t), w.newSignIn("ann"))
	b.reads("desktops", `(?s)Asleep at north.*Stay awake tonight`)
	b.screenshot("asleep")
	b.push("#desktops .awake")
	b.reads("desktops", `(?s)Running at north.*It stays awake until.*Let it sleep`)
	require.WithinDuration(t, time.Now().Add(16*time.Hour), anns.show().GetAwakeUntil().AsTime(), time.Hour)
	b.screenshot("awake")
	b.push("#desktops .awake")
	b.reads("desktops", "Stay awake tonight")
	require.Nil(t, anns.show().GetAwakeUntil())

	w.must("desktop", "sleep", "anns")
	b.reads("desktops", "Asleep at north")
	b.push("#desktops a")
	b.reads("notice", "has no screen") // which only the desktop itself can say
	// The guest can answer before its node has noted that it runs.
	w.eventually(func(c *assert.CollectT) {
		assert.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, anns.show().GetState())
	})
}
