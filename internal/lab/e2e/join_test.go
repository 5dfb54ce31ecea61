//go:build long || external

package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A fleet is a cluster that is built as an operator builds one, with nothing but the command line.
type fleet struct {
	*world
	subnet   string // of loopback addresses, so that every machine can have the same ports
	machines map[cluster.Node]*machine
	admin    string // the client file
}

// Below the ports that the kernel hands out, and not those of a node that is installed here.
const fleetPort, fleetAPIPort = ":17400", ":17401"

type machine struct {
	home, host string
	daemon     *exec.Cmd
	ended      chan struct{}
}

func (m *machine) path(name string) string { return filepath.Join(m.home, name) }

func addressFlags(host string) []string {
	return []string{"--address", host + fleetPort, "--api", host + fleetAPIPort}
}

func (m *machine) flags() []string {
	return append(addressFlags(m.host), "--config", m.path("node.toml"), "--bind", m.host, "--data-dir", m.path("data"), "--run-dir", m.path("run"))
}

// newFleet has made a cluster, and started its first node.
func newFleet(t *testing.T) *fleet {
	takeTurn(t)
	w := emptyWorld(t)
	f := &fleet{w, fmt.Sprintf("127.%d.%d.", 1+rand.N(254), rand.N(256)), map[cluster.Node]*machine{}, filepath.Join(w.dir, "admin.toml")}
	f.expect(0, append([]string{"init", "north/1"}, f.machine("north/1").flags()...)...)
	f.start("north/1")
	return f
}

func (f *fleet) machine(node cluster.Node) *machine {
	if f.machines[node] == nil {
		n := fmt.Sprint(len(f.machines) + 1)
		f.machines[node] = &machine{home: filepath.Join(f.dir, n), host: f.subnet + n}
	}
	return f.machines[node]
}

func (f *fleet) as(client string, args ...string) outcome {
	return finish(f.t, driftdesk(f.soon(), client, args...), (*exec.Cmd).Start)
}

// expect returns the standard output of a command that succeeds, or the standard error of one that ends with another code.
func (f *fleet) expect(code int, args ...string) string {
	f.t.Helper()
	o := f.as(f.admin, args...)
	require.Equal(f.t, code, o.code, "driftdesk %q: %s%s", args, o.stdout, o.stderr)
	if code != 0 {
		return o.stderr
	}
	return o.stdout
}

func (f *fleet) joining(node cluster.Node, token string) []string {
	return append([]string{"join", token}, f.machine(node).flags()...)
}

func (f *fleet) add(nodes ...cluster.Node) {
	for _, node := range nodes {
		f.expect(0, f.joining(node, f.expect(0, "invite", string(node)))...)
		f.start(node)
	}
}

func (f *fleet) start(node cluster.Node) {
	m := f.machine(node)
	log, err := os.Create(m.path("log"))
	require.NoError(f.t, err)
	defer log.Close()
	daemon, ended := exec.Command("/proc/self/exe", "node", "--config", m.path("node.toml")), make(chan struct{})
	daemon.Stderr, m.daemon, m.ended = log, daemon, ended
	require.NoError(f.t, daemon.Start())
	go func() {
		_ = daemon.Wait() // the log tells
		close(ended)
	}()
	f.t.Cleanup(func() {
		_ = daemon.Process.Kill() // it may have ended
		<-ended
		if text := string(f.read(m.path("log"))); !assert.NotContains(f.t, text, "DATA RACE") || f.t.Failed() {
			f.t.Logf("the log of %s ends with:\n%s", node, text[max(len(text)-1500, 0):])
		}
	})
}

func (f *fleet) stop(nodes ...cluster.Node) {
	for _, node := range nodes {
		require.NoError(f.t, f.machine(node).daemon.Process.Signal(syscall.SIGTERM))
		f.awaitExit(node)
	}
}

// awaitExit returns the daemon's log.
func (f *fleet) awaitExit(node cluster.Node) string {
	select {
	case <-f.machine(node).ended:
	case <-f.soon().Done():
		require.FailNow(f.t, "the daemon is still running", node)
	}
	return string(f.read(f.machine(node).path("log")))
}

// through returns a copy of a client file that lists only one node.
func (f *fleet) through(node cluster.Node, client string) string {
	_, rest, _ := strings.Cut(string(f.read(client)), "\n")
	return f.write(fmt.Sprint("client-", rand.Uint64()), fmt.Appendf(nil, "api = ['%s']\n%s", f.machine(node).host+fleetAPIPort, rest))
}

// expel repeats the command while daemons that have just been started have yet to hear of it.
func (f *fleet) expel(node cluster.Node) {
	f.t.Helper()
	f.eventually(func(c *assert.CollectT) {
		o := f.as(f.admin, "roster", "expel", string(node), "--yes")
		assert.Contains(f.t, []int{0, unreachable}, o.code, o.stderr)
		require.Zero(c, o.code, o.stderr)
	})
}

// settled waits until a node finds the cluster with no alarm, and with so many nodes, all up.
func (f *fleet) settled(at cluster.Node, count int) {
	f.t.Helper()
	client := f.through(at, f.admin)
	f.eventually(func(c *assert.CollectT) {
		o := f.as(client, "status")
		require.Zero(c, o.code, o.stderr)
		require.NotContains(c, o.stdout, "ALARM")
		require.Equal(c, count, strings.Count(o.stdout, " up "), o.stdout)
	})
}

func TestAClusterGrowsFromOneNodeToTwoSites(t *testing.T) {
	f := newFleet(t)
	require.Contains(t, f.expect(0, "status"), "site north is still forming: it has 1 of the 3 nodes")
	require.Contains(t, f.expect(refused, "desktop", "list"), "still forming")
	f.add("north/2", "north/3")
	f.settled("north/3", 3)

	f.expect(0, "image", "import", f.write("base.raw", baseImage(baseKey)), "--name", "base")
	names := []string{"alice", "bob", "carol", "dave", "erin", "frank"}
	create := func(code int, name string, site cluster.Site) {
		f.expect(code, "desktop", "create", name, "--image", "base", "--memory", "1MiB", "--workload", "off", "--site", string(site))
	}
	for _, name := range names {
		create(0, name, north)
		defer f.as(f.admin, "desktop", "delete", name) // since it would outlive its daemon
	}

	f.add("south/1", "south/2")
	require.Contains(t, f.expect(0, "status", "--site", "south"), "it has 2 of the 3 nodes")
	f.expect(refused, "move", "alice", "south")
	f.add("south/3", "north/0")
	f.settled("south/1", 7)
	f.expect(0, "move", "alice", "south")
	f.expect(0, "move", "bob", "north/0")

	// Some of the names now have the new site for their registrar.
	f.expect(0, "image", "import", filepath.Join(f.dir, "base.raw"), "--name", "base", "--site", "south")
	for _, name := range names {
		create(refused, name, south)
	}
}

func TestASiteFormsAfterMistakesWithItsFounders(t *testing.T) {
	f := newFleet(t)
	f.expect(0, append(f.joining("north/2", f.expect(0, "invite", "north/2")), addressFlags(f.subnet+"200")...)...)
	f.start("north/2")
	readdress := func(to cluster.Node) []string {
		return append([]string{"roster", "readdress", "north/2"}, addressFlags(f.machine(to).host)...)
	}
	f.add("north/3")
	require.Contains(t, f.expect(refused, readdress("north/3")...), "north/3 has it")
	f.expect(0, readdress("north/2")...)
	f.settled("north/2", 3)

	// A founder that never starts is replaced.
	f.expect(0, f.joining("south/1", f.expect(0, "invite", "south/1"))...)
	f.add("south/2", "south/3")
	f.expel("south/1")
	f.add("south/4")
	f.expect(0, "site", "recover", "south", "--yes", "--any-plan")
	f.settled("south/4", 6)
}

func TestAJoinTokenWorksOnceAndOnlyForItsCluster(t *testing.T) {
	f := newFleet(t)
	brief, token := f.expect(0, "invite", "north/3", "--for", "1s"), f.expect(0, "invite", "north/2")
	require.Contains(t, f.expect(2, f.joining("north/2", token[:40])...), "cut short")
	f.expect(0, f.joining("north/2", token)...)
	require.Contains(t, f.expect(failed, f.joining("north/2", token)...), "this machine has been a node")
	require.Contains(t, f.expect(refused, f.joining("second", token)...), "it works only once")
	require.Contains(t, f.expect(refused, "invite", "north/2"), "is taken")
	require.Contains(t, f.expect(refused, "invite", "north"), "SITE/NAME")

	invitation, err := pki.ParseInvitation(strings.TrimSpace(brief))
	require.NoError(t, err)
	<-time.After(time.Until(invitation.Expires))
	require.Contains(t, f.expect(refused, f.joining("second", brief)...), "it expired")

	settings, err := config.LoadClient(f.admin)
	require.NoError(t, err)
	settings.Token = strings.TrimSpace(f.expect(0, "invite", "north/3"))
	later := client.New(settings)
	defer later.Close()
	_, err = later.JoinCluster(f.soon(), &apiv1.JoinClusterRequest{DatagramKey: make([]byte, 32), Protocol: wan.Version - 2})
	require.ErrorContains(t, err, "speaks protocol version")
	_, err = later.JoinCluster(f.soon(), &apiv1.JoinClusterRequest{DatagramKey: make([]byte, 32), Protocol: wan.Version + 2})
	require.ErrorContains(t, err, "a release at a time")

	other, err := pki.NewAuthority()
	require.NoError(t, err)
	invitation.Expires = time.Now().Add(time.Hour)
	require.Contains(t, f.expect(refused, f.joining("second", other.Invite("north/1", invitation))...), "another cluster")
	require.NoFileExists(t, f.machine("second").path("node.toml"))

	f.expect(0, f.joining("second", f.expect(0, "invite", "north/3"))...)
	require.NoDirExists(t, f.machine("second").path("authority"))
}

func TestASiteThatWasAwayLocksOutARemovedNodeAndARevokedOperator(t *testing.T) {
	f := newFleet(t)
	away := []cluster.Node{"south/1", "south/2", "south/3"}
	f.add("north/2", "north/3", "north/4")
	f.add(away...)
	f.settled("south/1", 7)
	ana := filepath.Join(f.dir, "ana.toml")
	f.admin = f.through("north/3", f.admin) // which is no signer
	f.expect(0, "operator", "issue", "ana", "--role", "viewer", "--out", ana)
	require.Zero(t, f.as(ana, "status").code)
	require.Contains(t, f.as(ana, "invite", "north/9").stderr, "needs the role admin, and ana has the role viewer")
	require.Contains(t, f.expect(refused, "roster", "expel", "north/1", "--yes"), "driftdesk key restore")

	f.stop(away...)
	f.stop("north/2") // a voter
	require.Contains(t, f.expect(unreachable, "roster", "expel", "north/2", "--yes"), "signed, but there was no answer from south:")
	require.Contains(t, f.expect(unreachable, "operator", "revoke", "ana"), "signed, but there was no answer from south:")
	require.Regexp(t, `ana +viewer +revoked`, f.expect(0, "operator", "list"))
	require.Contains(t, f.expect(refused, "invite", "north/2"), "never used again")
	f.eventually(func(c *assert.CollectT) {
		require.Equal(c, 3, strings.Count(f.as(f.admin, "status", "--site", "north").stdout, " yes "), "three voters")
	})

	// The news reaches south without the signer, and the removed node can hear of it only from there.
	f.stop("north/1", "north/3")
	for _, node := range away {
		f.start(node)
	}
	for _, node := range away {
		admin, revoked := f.through(node, f.admin), f.through(node, ana)
		f.eventually(func(c *assert.CollectT) {
			require.Regexp(c, `north/2 +removed`, f.as(admin, "roster", "list").stdout)
			require.Contains(c, f.as(revoked, "roster", "list").stderr, "has been revoked")
		})
	}
	f.stop("north/4")
	f.start("north/2")
	require.Contains(t, f.awaitExit("north/2"), "an operator has removed this node")
	settings := f.machine("north/2").path("node.toml")
	f.expect(refused, "node", "--config", settings) // so systemd does not start it again
	require.Contains(t, f.as(f.admin, "doctor", "--config", settings).stdout, "north/2, which has been removed")
}

func TestTheKeyIsRestoredElsewhereAndRenewsACertificate(t *testing.T) {
	f := newFleet(t)
	f.add("north/2", "north/3")
	first, second := f.machine("north/1"), f.machine("north/2")
	backup, passphrase := filepath.Join(f.dir, "key.age"), f.write("passphrase", []byte("a long enough passphrase\r\n"))
	require.Contains(t, f.expect(failed, "key", "backup", "--config", second.path("node.toml"), "--out", backup), "does not hold the cluster's key")
	f.expect(0, "key", "backup", "--config", first.path("node.toml"), "--out", backup, "--passphrase-file", passphrase)

	f.settled("north/1", 3)
	f.stop("north/1", "north/2", "north/3")
	authority, err := pki.LoadAuthority(first.path("authority"))
	require.NoError(t, err)
	for node, age := range map[cluster.Node]time.Duration{"north/2": pki.NodeLifetime / 3 * 2, "north/3": 2 * pki.NodeLifetime} {
		keys, err := pki.OpenKeys(f.machine(node).path("identity"))
		require.NoError(t, err)
		old, err := authority.Certify(node, keys.TLSKey(), time.Now().Add(-age))
		require.NoError(t, err)
		require.NoError(t, keys.Install(authority.Trust(), old))
	}

	f.start("north/2")
	f.admin = f.through("north/2", f.admin)
	require.Regexp(t, "the certificate of north/2 ends on .*, and no signer has renewed it", f.expect(0, "status"))
	require.Contains(t, f.expect(unreachable, "invite", "north/4", "--retry-for", "0"), "out of reach at north/1")
	f.expect(0, "key", "restore", backup, "--config", second.path("node.toml"), "--passphrase-file", passphrase)
	f.admin = filepath.Join(f.dir, "ana.toml")
	f.expect(0, "key", "admin", "ana", "--config", second.path("node.toml"), "--out", f.admin)
	require.Contains(t, f.expect(unreachable, "operator", "revoke", "admin"), "signed, but there was no answer from north:")

	f.start("north/3")
	f.expel("north/1")
	f.settled("north/2", 2)
	f.add("north/4")
	f.eventually(func(c *assert.CollectT) {
		require.Zero(c, f.as(f.through("north/3", f.admin), "roster", "list").code)
	})
	f.settled("north/3", 3)
}

// awaitRemoval waits for a daemon to exit because its node has been removed.
func (w *world) awaitRemoval(node cluster.Node) {
	w.t.Helper()
	w.eventually(func(c *assert.CollectT) {
		w.mu.Lock()
		defer w.mu.Unlock()
		require.Contains(c, w.exits, node)
		delete(w.exits, node)
	})
	require.Contains(w.t, w.log(node), "an operator has removed this node")
}

func TestARunningNodeThatIsExpelledLosesItsDesktopAndItsGateway(t *testing.T) {
	w := onLoopback(t)
	d := w.idle("alice")
	host := cluster.Node(d.show().GetHost())
	w.must("roster", "expel", string(host), "--yes")
	w.awaitRemoval(host)
	w.eventually(func(c *assert.CollectT) {
		now := d.show()
		require.Equal(c, apiv1.DesktopState_DESKTOP_STATE_RUNNING, now.GetState())
		require.NotEqualValues(c, host, now.GetHost())
	})
	list, err := w.api.ListGateways(w.soon(), &apiv1.ListGatewaysRequest{Name: "alice"})
	require.NoError(t, err)
	require.Len(t, list.GetGateways(), len(w.Nodes(""))-1)
}

func TestRevokingAnOperatorCutsTheirConnections(t *testing.T) {
	w := onLoopback(t)
	d := w.idle("alice")
	ana, _, err := w.api.NewCredential(w.soon(), "ana", pki.Admin, time.Hour)
	require.NoError(t, err)
	api := client.New(ana)
	defer api.Close()
	var conn net.Conn
	w.eventually(func(c *assert.CollectT) { // once the news has reached a gateway and the host
		visitor, err := gateway.Open(w.soon(), gateway.Config{Desktop: d.name, API: api, Token: ana.Token})
		require.NoError(c, err)
		t.Cleanup(func() { visitor.Close() })
		conn, err = visitor.Dial(w.soon(), "echo")
		require.NoError(c, err)
	})
	require.NoError(t, conn.SetDeadline(time.Now().Add(patience)))
	require.NoError(t, echoed(conn, []byte("hello")))
	disk, err := api.OpenDisk(w.soon())
	require.NoError(t, err)
	require.NoError(t, disk.Send(&apiv1.OpenDiskRequest{Name: d.name}))
	_, err = disk.Receive()
	require.NoError(t, err)

	w.must("operator", "revoke", "ana")
	_, err = conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, pki.ErrRevoked)
	for err = nil; err == nil; {
		_, err = disk.Receive()
	}
	require.NotEqual(t, connect.CodeDeadlineExceeded, connect.CodeOf(err))
	_, err = api.Status(w.soon(), new(apiv1.StatusRequest))
	require.ErrorContains(t, err, "of operator ana")
}

func TestAnOpenDiskAndAJoinTokenEndWithTheirCredential(t *testing.T) {
	w := onLoopback(t)
	d := w.idle("alice")
	ana, credential, err := w.api.NewCredential(w.soon(), "ana", pki.Admin, 10*time.Second)
	require.NoError(t, err)
	api := client.New(ana)
	defer api.Close()
	disk, err := api.OpenDisk(w.soon())
	require.NoError(t, err)
	require.NoError(t, disk.Send(&apiv1.OpenDiskRequest{Name: d.name}))
	_, err = disk.Receive()
	require.NoError(t, err)
	invited, err := api.InviteNode(w.soon(), &apiv1.InviteNodeRequest{Node: "north/9", Life: durationpb.New(time.Hour)})
	require.NoError(t, err)
	require.Equal(t, credential.GetExpires().AsTime(), invited.GetExpires().AsTime())

	late := time.AfterFunc(patience, func() { _, _ = disk.CloseRequest(), disk.CloseResponse() })
	for err == nil {
		_, err = disk.Receive()
	}
	require.True(t, late.Stop(), "the disk stayed open")
	require.NotEqual(t, connect.CodeDeadlineExceeded, connect.CodeOf(err))
	require.True(t, time.Now().After(credential.GetExpires().AsTime()))
}
