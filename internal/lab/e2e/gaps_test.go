//go:build long || external

package e2e

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// answersForAdmin does at restored machines what their refusal of the admin's credential says.
func (f *fleet) answersForAdmin(nodes ...cluster.Node) {
	var trust string
	f.eventually(func(c *assert.CollectT) {
		refusal := f.as(f.through(nodes[0], f.admin), "invite", "north/9", "--retry-for", "0s").stderr
		trust = regexp.MustCompile(`trust-\S+`).FindString(refusal)
		assert.NotEmpty(c, trust, refusal)
	})
	for _, node := range nodes {
		require.NoError(f.t, os.WriteFile(f.machine(node).path("run/"+trust), nil, 0o600))
	}
}

// South has no desktop's folder, so only its data folder shows the restore.
func TestARestoreOfEverySiteRevivesNoTokenAndNoCredential(t *testing.T) {
	f, nodes := newFleet(t), []cluster.Node{"north/1", "north/2", "north/3", "south/1", "south/2", "south/3"}
	f.add(nodes[1:3]...)
	f.add(nodes[3:]...)
	f.settled("south/1", 6)
	f.admin = f.through("north/1", f.admin)
	f.expect(0, "site", "uplink", "north", "--copy-ahead=false")
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "north")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north", "--user", "alice")
	f.expect(0, "desktop", "stop", "alice")
	ana, alice, out := filepath.Join(f.dir, "ana.toml"), filepath.Join(f.dir, "alice.toml"), filepath.Join(f.dir, "out.toml")
	f.expect(0, "operator", "issue", "ana", "--role", "admin", "--out", ana)
	f.expect(0, "token", "issue", "alice", "--out", alice)

	restore := f.saves(".old", nodes...)
	f.eventually(func(c *assert.CollectT) { assert.Zero(c, f.as(alice, "desktop", "show", "alice").code) })
	f.expect(0, "operator", "revoke", "ana")
	f.expect(0, "token", "revoke", "alice")
	restore(nodes...)
	for _, node := range []cluster.Node{"north/1", "south/1"} {
		f.eventually(func(c *assert.CollectT) {
			assert.Regexp(c, "operators' credentials are suspended.*site confirm "+string(node.Site()), f.as(f.admin, "status", "--site", string(node.Site())).stdout)
		})
		require.Contains(t, f.as(f.through(node, ana), "operator", "issue", "eve", "--role", "admin", "--out", out, "--retry-for", "0s").stderr, "cannot rule out that a restore")
	}
	require.NotZero(t, f.as(alice, "desktop", "show", "alice", "--retry-for", "0s").code)

	f.answersForAdmin(nodes...)
	f.expect(0, "operator", "revoke", "ana")
	for said, end := "", time.Now().Add(patience); !strings.Contains(said, "waits for 'driftdesk site confirm'"); { // it is refused for another cause while north is slow to answer
		require.True(t, time.Now().Before(end), said)
		said = f.expect(refused, "desktop", "create", "second", "--image", "base", "--memory", "1MiB", "--site", "south", "--user", "alice")
	}
	f.expect(0, "site", "confirm", "south", "--restored")
	f.expect(0, "site", "confirm", "north", "--restored")
	require.Contains(t, f.as(alice, "desktop", "show", "alice").stderr, "revoked")
	require.Contains(t, f.as(ana, "image", "list").stderr, "revoked")
	f.eventually(func(c *assert.CollectT) { assert.NotContains(c, f.as(f.admin, "status").stdout, "suspended") })
}

func TestARestoredSiteThatHasNoDesktopAndHearsNoOtherObeysNoRevokedAdmin(t *testing.T) {
	f := newFleet(t)
	rest, alone := []cluster.Node{"north/1", "north/2", "north/3"}, []cluster.Node{"south/1", "south/2", "south/3"}
	f.add(rest[1:]...)
	f.add(alone...)
	f.settled("south/1", 6)
	ana := filepath.Join(f.dir, "ana.toml")
	f.expect(0, "operator", "issue", "ana", "--role", "admin", "--out", ana)
	ana, f.admin = f.through("south/1", ana), f.through("north/1", f.admin)
	f.eventually(func(c *assert.CollectT) { assert.Zero(c, f.as(ana, "image", "list").code) })
	f.stop(alone...) // their folders are now as snapshots from before the revocation
	f.expect(unreachable, "operator", "revoke", "ana")
	f.stop(rest...)
	for _, node := range alone {
		f.expect(0, "node", "restore", "--in-place", "--config", f.machine(node).path("node.toml"))
		f.start(node)
	}
	f.eventually(func(c *assert.CollectT) {
		assert.Contains(c, f.as(ana, "status", "--site", "south").stdout, "some new desktops' names must wait")
	})
	for _, call := range [][]string{{"image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "south"}, {"site", "recover", "south/1", "--not-restored", "--yes"}} {
		require.Contains(t, f.as(ana, append(call, "--retry-for", "0s")...).stderr, "cannot rule out that a restore", call)
	}
}
