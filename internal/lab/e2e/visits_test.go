//go:build long || external

package e2e

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// newAdmin returns a shell with a credential of its own.
func (w *world) newAdmin(name string) shell {
	settings, _, err := w.api.NewCredential(w.soon(), name, pki.Admin, time.Hour)
	require.NoError(w.t, err)
	admin := w.on(desk)
	admin.client.Token = settings.Token
	return admin
}

func TestEveryWayIntoADesktopLeavesAnEvent(t *testing.T) {
	w := onLoopback(t)
	w.give("pat", "pats", north)
	user, _ := w.issue("pat", desk)
	user.connect("pats", "--follow=false").dial()
	ada := w.newAdmin("ada")
	visit := ada.connect("pats")
	visit.dial()
	visit.dial()
	ada.must("desktop", "export", "pats", w.dir+"/pats.raw")
	ada.must("token", "issue", "pat", "--out", w.dir+"/pat.toml")
	w.eventually(func(c *assert.CollectT) {
		events := w.on(desk).run("events", "--subject", "pats", "--by", "ada").stdout
		for _, action := range []string{"session.open", "disk.export", "token.issue"} {
			assert.Contains(c, events, action)
		}
	})
	require.Equal(t, strings.Count(w.must("events", "--by", "ada"), "session.open"), strings.Count(w.must("events"), "session.open"), "the user's own leaves none")
}

func TestASiteThatIsCutOffTakesRevocationsByItself(t *testing.T) {
	w := onLoopback(t)
	w.give("pat", "pats", south)
	user, _ := w.issue("pat", desk)
	mallory, here := w.newAdmin("mallory").through("south/2"), w.on(desk).through("south/1")
	visit, own := mallory.connect("pats"), user.through("south/1").connect("pats", "--follow=false")
	visit.dial()
	own.dial()
	w.eventually(func(c *assert.CollectT) { assert.Contains(c, here.run("operator", "list").stdout, "mallory") })
	revive := w.hit(w.KillDaemon, slices.Concat(w.Nodes(north), w.Nodes(west))...)

	require.Regexp(t, "no answer from north, west: .*'driftdesk token revoke pat'", here.fails(unreachable, "token", "revoke", "pat"))
	own.quits("revoked")
	require.Contains(t, here.must("operator", "revoke", "mallory", "--site", "south"), "at south, and at no other site")
	visit.quits("revoked")
	require.Contains(t, mallory.fails(refused, "desktop", "show", "pats"), "revoked at site south")

	const alarm = "revoked only at this site"
	revive()
	w.alarm(south, alarm)
	w.eventually(func(c *assert.CollectT) { assert.Zero(c, w.on(desk).run("operator", "revoke", "mallory").code) })
	w.eventually(func(c *assert.CollectT) { assert.NotContains(c, here.run("status", "--site", "south").stdout, alarm) })
}
