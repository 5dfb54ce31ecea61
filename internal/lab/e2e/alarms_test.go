//go:build long || external

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestAnyNodeTellsOfANeighboursCertificateBeforeAndAfterItsEnd(t *testing.T) {
	f := newFleet(t)
	f.add("north/2", "north/3")
	f.settled("north/1", 3)
	f.stop("north/1", "north/2", "north/3")
	key := f.machine("north/1").path("authority")
	authority, err := pki.LoadAuthority(key)
	require.NoError(t, err)
	for node, age := range map[cluster.Node]time.Duration{"north/2": pki.NodeLifetime / 3 * 2, "north/3": 2 * pki.NodeLifetime} {
		keys, err := pki.OpenKeys(f.machine(node).path("identity"))
		require.NoError(t, err)
		old, err := authority.Certify(node, keys.TLSKey(), time.Now().Add(-age))
		require.NoError(t, err)
		require.NoError(t, keys.Install(authority.Trust(), old))
	}
	require.NoError(t, os.RemoveAll(key))
	for _, node := range []cluster.Node{"north/1", "north/2", "north/3"} {
		f.start(node)
	}
	f.eventually(func(c *assert.CollectT) {
		said := f.as(f.through("north/1", f.admin), "status").stdout
		assert.Contains(c, said, "the certificate of north/2 ends on")
		assert.Contains(c, said, "the certificate of north/3 ended on")
		assert.Contains(c, said, "certificate-overdue")
	})
}

func TestTheCopiesOfASilentSitesDesktopsAreListed(t *testing.T) {
	w := onLoopback(t)
	move(w.idle("alice"), south)
	w.idle("bob")
	w.hit(w.KillDaemon, w.Nodes(south)...)
	w.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, `alice .* south +north +20.* south does not answer`, w.on(desk).run("offsite", "list").stdout)
	})
	require.Regexp(t, `"code": +"site-silent"`, w.on(desk).run("status", "--json").stdout)
}
