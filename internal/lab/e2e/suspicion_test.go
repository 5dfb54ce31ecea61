//go:build long || external

package e2e

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestAnOnlySiteLetsNobodyInAfterASignOfARestoreUntilAnOperatorSaysWhichItWas(t *testing.T) {
	f, nodes := newFleet(t), []cluster.Node{"north/1", "north/2", "north/3"}
	f.add(nodes[1:]...)
	f.settled("north/3", 3)
	f.admin = f.through("north/1", f.admin)
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north", "--user", "alice")
	f.expect(0, "desktop", "stop", "alice")
	ana, alice, out := filepath.Join(f.dir, "ana.toml"), filepath.Join(f.dir, "alice.toml"), filepath.Join(f.dir, "out.toml")
	f.expect(0, "operator", "issue", "ana", "--role", "admin", "--out", ana)
	f.expect(0, "token", "issue", "alice", "--out", alice)
	ana = f.through("north/1", ana)
	suspends := func(whom string) {
		f.eventually(func(c *assert.CollectT) {
			assert.Contains(c, f.as(f.admin, "status").stdout, "so "+whom+" are suspended (run 'driftdesk site confirm north'")
		})
		require.NotZero(t, f.as(alice, "desktop", "show", "alice", "--retry-for", "0s").code)
	}

	f.stop(nodes...)
	for _, node := range nodes {
		require.NoError(t, filepath.WalkDir(f.machine(node).path("data/desktops"), func(path string, _ fs.DirEntry, _ error) error {
			return os.Chown(path, os.Getuid(), os.Getgid())
		}))
		require.NoError(t, os.RemoveAll(f.machine(node).path("run")))
		f.start(node)
	}
	suspends("its users' tokens")
	require.Contains(t, f.as(ana, "invite", "south/1").stderr, "site confirm")
	require.Equal(t, "tokens that work again at north: 1\n", f.as(ana, "site", "confirm", "north", "--not-restored").stdout)
	f.settled("north/1", 3)
	require.Zero(t, f.as(alice, "desktop", "show", "alice").code)

	restore := f.saves(".old", nodes...)
	f.expect(0, "operator", "revoke", "ana")
	f.expect(0, "token", "revoke", "alice")
	restore(nodes...)
	require.NotZero(t, f.as(ana, "operator", "issue", "eve", "--role", "admin", "--out", out, "--retry-for", "2s").code)
	suspends("its users' tokens and operators' credentials")
	for _, call := range [][]string{{"token", "issue", "alice", "--out", out}, {"desktop", "export", "alice", out}, {"site", "confirm", "north", "--not-restored"}} {
		require.Contains(t, f.as(ana, append(call, "--retry-for", "0s")...).stderr, "cannot rule out that a restore", call)
	}
	refusal := f.as(f.admin, "operator", "revoke", "ana", "--retry-for", "0s").stderr
	trust := filepath.Base(regexp.MustCompile(`/\S+/trust-\S+`).FindString(refusal))
	for _, node := range nodes {
		require.NoError(t, os.WriteFile(f.machine(node).path("run/"+trust), nil, 0o600), refusal)
	}
	f.expect(0, "operator", "revoke", "ana")
	f.expect(0, "site", "confirm", "north", "--restored")
	require.NoError(t, os.Remove(f.machine("north/1").path("run/"+trust)))
	f.expect(0, "token", "issue", "alice", "--out", out)
	require.Contains(t, f.as(alice, "desktop", "show", "alice").stderr, "revoked")
	require.Contains(t, f.as(ana, "image", "list").stderr, "revoked")
}
