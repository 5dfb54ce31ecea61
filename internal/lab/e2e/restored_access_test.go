//go:build long || external

package e2e

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A listing stands for a client that has listed the gateways, and need not ask again.
type listing struct {
	apiv1.DriftdeskServiceClient
	gateways *apiv1.ListGatewaysResponse
}

func (l listing) ListGateways(context.Context, *apiv1.ListGatewaysRequest) (*apiv1.ListGatewaysResponse, error) {
	return l.gateways, nil
}

// keepsGateways returns what enters a desktop at north by the gateways that are listed now.
func (f *fleet) keepsGateways(file, desktop string) (enter func() error) {
	settings, err := config.LoadClient(file)
	require.NoError(f.t, err)
	api := client.New(settings, client.WithPatience(patience))
	defer api.Close()
	listed, err := api.ListGateways(f.soon(), &apiv1.ListGatewaysRequest{Name: desktop})
	require.NoError(f.t, err)
	return func() error {
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second) // a gateway that cannot decide does not answer
		defer cancel()
		c, err := gateway.Open(ctx, gateway.Config{Desktop: desktop, API: listing{gateways: listed}, Token: settings.Token, Site: north})
		if err == nil {
			c.Close()
		}
		return err
	}
}

func TestASiteThatIsRestoredWithItsKeysOpensNothingToThoseWhoWereRevoked(t *testing.T) {
	f := newFleet(t)
	restored, others := []cluster.Node{"north/1", "north/2", "north/3"}, []cluster.Node{"south/1", "south/2", "south/3"}
	f.add(restored[1:]...)
	f.add(others...)
	f.settled("south/1", 6)
	f.admin = f.through("north/1", f.admin)
	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base", "--site", "north")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "north", "--user", "alice")
	defer f.as(f.admin, "desktop", "delete", "alice") // since it would outlive its daemon
	ana, alice, out := filepath.Join(f.dir, "ana.toml"), filepath.Join(f.dir, "alice.toml"), filepath.Join(f.dir, "out.toml")
	f.expect(0, "operator", "issue", "ana", "--role", "admin", "--out", ana)
	f.expect(0, "token", "issue", "alice", "--out", alice)
	invitation := strings.TrimSpace(f.as(ana, "invite", "north/4").stdout)
	ana, alice = f.through("north/1", ana), f.through("north/1", alice)
	whileStopped := func(change func(home string)) {
		f.stop(restored...)
		for _, node := range restored {
			change(f.machine(node).home)
			f.start(node)
		}
	}
	whileStopped(func(home string) { require.NoError(t, exec.Command("cp", "-a", home, home+".old").Run()) })
	require.Zero(t, f.as(alice, "desktop", "show", "alice").code)
	enter := f.keepsGateways(ana, "alice")
	f.eventually(func(c *assert.CollectT) { assert.NoError(c, enter()) })
	f.expect(0, "operator", "revoke", "ana")
	f.expect(0, "token", "revoke", "alice")

	f.stop(others...)
	whileStopped(func(home string) {
		require.NoError(t, os.RemoveAll(home))
		require.NoError(t, os.Rename(home+".old", home))
	})
	f.eventually(func(c *assert.CollectT) {
		assert.Regexp(c, "users are kept out of these .*: alice", f.as(f.admin, "status", "--site", "north").stdout)
	})
	require.Equal(t, unreachable, f.as(alice, "desktop", "show", "alice", "--retry-for", "0s").code)
	for _, call := range [][]string{
		{"token", "issue", "alice", "--out", out}, {"operator", "issue", "eve", "--role", "admin", "--out", out}, {"invite", "north/9"},
		{"desktop", "assign", "alice", "--user", "ana"}, {"desktop", "export", "alice", out},
		{"desktop", "pin", "alice"}, {"desktop", "delete", "alice"}, {"site", "declare-lost", "south", "--yes", "--any-plan"}, {"site", "recover", "north/1", "--yes", "--any-plan"},
	} {
		require.Contains(t, f.as(ana, append(call, "--retry-for", "0s")...).stderr, "cannot rule out that a restore", call)
	}
	require.ErrorIs(t, enter(), gateway.ErrNoGateway)
	require.Contains(t, f.as(f.admin, f.joining("north/4", invitation)...).stderr, "cannot rule out that a restore")

	refusal := f.as(f.admin, "site", "declare-lost", "south", "--retry-for", "0s").stderr
	require.NoError(t, os.WriteFile(regexp.MustCompile(`/\S+/trust-\S+`).FindString(refusal), nil, 0o600), refusal)
	f.expect(0, "site", "declare-lost", "south")
	require.Contains(t, f.as(ana, "site", "declare-lost", "south", "--retry-for", "0s").stderr, "cannot rule out that a restore")

	for _, node := range others {
		f.start(node)
	}
	f.eventually(func(c *assert.CollectT) {
		assert.Contains(c, f.as(ana, "token", "issue", "alice", "--out", out).stderr, "revoked")
		assert.Contains(c, f.as(alice, "desktop", "show", "alice").stderr, "revoked")
	})
	f.expect(0, "token", "issue", "alice", "--out", out)
}

func TestASiteThatHearsNoOtherObeysNoRevokedAdmin(t *testing.T) {
	f := newFleet(t)
	rest, alone := []cluster.Node{"north/1", "north/2", "north/3"}, []cluster.Node{"south/1", "south/2", "south/3"}
	f.add(rest[1:]...)
	f.add(alone...)
	f.settled("south/1", 6)
	ana := filepath.Join(f.dir, "ana.toml")
	f.expect(0, "operator", "issue", "ana", "--role", "admin", "--out", ana)
	ana, f.admin = f.through("south/1", ana), f.through("north/1", f.admin)
	f.eventually(func(c *assert.CollectT) { assert.Zero(c, f.as(ana, "image", "list").code) })
	helpdesk, raw, out := filepath.Join(f.dir, "hal.toml"), f.write("base.raw", baseImage(baseKey)), filepath.Join(f.dir, "out.toml")
	f.expect(0, "operator", "issue", "hal", "--role", "helpdesk", "--out", helpdesk)
	f.expect(0, "image", "import", raw, "--name", "base", "--site", "south")
	f.expect(0, "desktop", "create", "alice", "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", "south", "--user", "alice")
	f.expect(0, "token", "issue", "alice", "--out", filepath.Join(f.dir, "alice.toml"))
	local := f.through("south/1", f.admin)
	defer f.as(local, "desktop", "delete", "alice") // since it would outlive its daemon
	f.stop(alone...)
	f.expect(unreachable, "operator", "revoke", "ana")
	f.stop(rest...)
	for _, node := range alone { // as if the cut had lasted
		cfg, err := config.Load(f.machine(node).path("node.toml"))
		require.NoError(t, err)
		file, contacts := filepath.Join(cfg.Identity, roster.ContactsFile), roster.Contacts{}
		stored, err := os.ReadFile(file)
		require.NoError(t, cmp.Or(err, json.Unmarshal(stored, &contacts)))
		contacts.Sites = map[cluster.Site]time.Time{north: time.Now().Add(-roster.RecentFor)}
		stored, err = json.Marshal(contacts)
		require.NoError(t, cmp.Or(err, os.WriteFile(file, stored, 0o600)))
		f.start(node)
	}
	for _, verb := range []string{"stop", "start"} {
		done := f.as(f.through("south/1", helpdesk), "desktop", verb, "alice", "--retry-for", patience.String())
		require.Zero(t, done.code, done.stderr)
	}
	for _, call := range [][]string{
		{"image", "import", raw, "--name", "other", "--site", "south"}, {"desktop", "export", "alice", out}, {"token", "issue", "alice", "--out", out},
		{"desktop", "delete", "alice", "--here-only"}, {"site", "declare-lost", "north", "--yes", "--any-plan"}, {"user", "remove", "alice"},
	} {
		require.Contains(t, f.as(ana, append(call, "--retry-for", "0s")...).stderr, "cannot rule out that this credential has been revoked", call)
	}

	refusal := f.as(local, "desktop", "export", "alice", out, "--retry-for", "0s").stderr
	trust := "run/" + regexp.MustCompile(`trust-\S+`).FindString(refusal)
	for _, node := range alone {
		require.NoError(t, os.WriteFile(f.machine(node).path(trust), nil, 0o600), refusal)
	}
	exported := f.as(local, "desktop", "export", "alice", out)
	require.Zero(t, exported.code, exported.stderr)

	settings, err := config.LoadClient(local)
	require.NoError(t, err)
	api := client.New(settings, client.WithPatience(patience))
	defer api.Close()
	disk, err := api.OpenDisk(f.soon())
	require.NoError(t, err)
	require.NoError(t, disk.Send(&apiv1.OpenDiskRequest{Name: "alice"}))
	_, err = disk.Receive()
	require.NoError(t, err)
	require.NoError(t, os.Remove(f.machine("south/1").path(trust)))
	for err == nil {
		_, err = disk.Receive()
	}
	require.NotEqual(t, connect.CodeDeadlineExceeded, connect.CodeOf(err), "a disk stays open with nobody to answer for its credential")

	f.stop("south/2") // as a restore would
	f.start("south/2")
	f.eventually(func(c *assert.CollectT) { assert.NoFileExists(c, f.machine("south/2").path(trust)) })

	for _, node := range rest {
		f.start(node)
	}
	f.eventually(func(c *assert.CollectT) { assert.Contains(c, f.as(ana, "image", "list").stderr, "revoked") })
	f.eventually(func(c *assert.CollectT) {
		assert.Zero(c, f.as(local, "token", "issue", "alice", "--out", filepath.Join(t.TempDir(), "new.toml")).code, "alice was removed")
	})
}
