//go:build long || external

package e2e

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

func TestARevocationNamesTheSitesThatHaveNotHeard(t *testing.T) {
	w := onLoopback(t)
	settings, _, err := w.api.NewCredential(w.soon(), "ana", pki.Admin, time.Hour)
	require.NoError(t, err)
	ana := w.on(desk) // which is no signer, and hears that her credential has ended long before the answer comes
	ana.client.Token = settings.Token
	heal := w.hit(w.KillDaemon, "south/1", "south/2", "north/1")
	require.Regexp(t, "signed, but there was no answer from south:", ana.fails(unreachable, "operator", "revoke", "ana"))
	require.NotContains(t, w.on(desk).run("events").stdout, "operator.retired", "south may know of a loss that she has signed")

	heal()
	w.eventually(func(c *assert.CollectT) { require.Zero(c, w.on(desk).run("operator", "revoke", "ana").code) })
	w.on("north/1").must("roster", "expel", "north/1", "--yes")
	w.awaitRemoval("north/1")
	w.eventually(func(c *assert.CollectT) { require.Contains(c, w.on(desk).run("events").stdout, "operator.retired") })
}

func TestAGatewayRefusesNoAdminWhoseCredentialItHasYetToHearOf(t *testing.T) {
	w := onLoopback(t)
	d := w.idle("alice")
	authority, err := pki.LoadAuthority(w.nodes["west/3"].Authority)
	require.NoError(t, err)
	settings := w.admin
	settings.Token, err = authority.Token(pki.Operator{Name: "ana", Role: pki.Admin, Expires: time.Now().Add(time.Hour)}) // as a signer that is cut off gives it
	require.NoError(t, err)
	api := client.New(settings)
	defer api.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err = gateway.Open(ctx, gateway.Config{Desktop: d.name, API: api, Token: settings.Token, Site: north})
	require.Error(t, err)
	require.NotErrorIs(t, err, gateway.ErrRevoked)
}

func TestAnExpulsionDoesNotWaitForLostNodes(t *testing.T) {
	w := onLoopback(t)
	for _, node := range w.Nodes(south)[1:] {
		_, err := w.Kill(node) // for good
		require.NoError(t, err)
	}
	w.eventually(func(c *assert.CollectT) {
		w.on("south/1").run("site", "recover", "south/1", "--yes", "--any-plan")
		assert.Regexp(c, "(?s)south/2 was declared lost.*south/3 was declared lost", w.on("south/1").run("status").stdout)
	})
	w.eventually(func(c *assert.CollectT) {
		o := w.on("north/1").run("roster", "expel", "south/3", "--yes")
		assert.Zero(c, o.code, o.stderr)
	})
}
