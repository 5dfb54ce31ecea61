//go:build external

package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestASiteThatWasCutOffLocksOutOneOfItsOwnNodes(t *testing.T) {
	const outcast, witness cluster.Node = "north/2", "north/1"
	w := newWorld(t, shaped(100))
	settings, _, err := w.api.NewCredential(w.soon(), "ana", pki.Viewer, time.Hour)
	require.NoError(t, err)
	inside, ana := w.on(witness), w.on(witness)
	ana.client.Token = settings.Token

	reconnect := w.isolate(north)
	require.Contains(t, w.fails(unreachable, "roster", "expel", string(outcast), "--yes"), "signed, but there was no answer from north:")
	require.Contains(t, w.fails(unreachable, "operator", "revoke", "ana"), "signed, but there was no answer from north:")
	require.Regexp(t, "north/2 +member", ana.must("roster", "list"))
	require.Contains(t, inside.fails(unreachable, "invite", "north/4", "--retry-for", "0"), "this needs the cluster's key")

	reconnect()
	w.awaitRemoval(outcast)
	w.eventually(func(c *assert.CollectT) {
		require.Contains(c, ana.run("roster", "list").stderr, "has been revoked")
		require.Regexp(c, "north/2 +removed", inside.run("roster", "list").stdout)
	})
}
