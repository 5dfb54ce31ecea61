//go:build external

package e2e

import (
	"cmp"
	"context"
	"crypto/sha256"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/smallguest"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

var (
	debianImage = flag.String("debian", "", "an `IMAGE` from deploy/build-debian-image.sh with redis-server and nginx-light, to run in place of the small guest")
	downloadKiB = flag.Int("download-kib-s", 256, "the `RATE` at which a file is downloaded from the guest while it moves")
	trafficFor  = flag.Duration("traffic-for", 30*time.Second, "how long the download from a guest is sized to last, and with -debian one run of redis-benchmark")
	pauseSource = flag.Bool("pause-source", false, "pause the source's whole node through every cutover of a guest's services, and not only the last")
	linksSeed   = flag.Uint64("links-seed", 1, "the `SEED` of the links' losses while a guest's services move")
)

// A server is a Linux guest at north that runs sshd, a web server and Redis. Its user sits at the desk.
type server struct {
	*desktop
	user       shell
	login, key string
	sshd       *connector
}

// bootServer gives an empty world a cluster, and returns once the guest's user can log in.
func (w *world) bootServer(options testbed.Options) *server {
	s := &server{login: "debian", key: filepath.Join(w.dir, "key")}
	image, memory := *debianImage, "512MiB"
	if image == "" {
		image, memory, s.login = filepath.Join(w.t.TempDir(), "small.raw"), "256MiB", "root"
		require.NoError(w.t, smallguest.Build(w.t.Context(), image, serverPrograms...))
	}
	w.raise(options)
	require.True(w.t, w.tool("ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", s.key))
	w.on("north/1").must("image", "import", image, "--name", "linux", "--site", string(north))
	w.must("desktop", "create", "anns", "--user", "ann", "--guest", "qemu", "--image", "linux", "--memory", memory, "--site", string(north), "--ssh-key", s.key+".pub")
	s.desktop = w.desktop("anns")
	s.user, _ = w.issue("ann", desk)
	s.sshd = s.forward(22)
	s.awaitBoot()
	return s
}

func (s *server) awaitBoot() {
	if *debianImage == "" {
		console := s.user.connect(s.name, "--follow=false", "--service", "console").open()
		defer console.Close()
		shell, err := smallguest.Login(console)
		require.NoError(s.t, err)
		output, err := shell.Run("serve")
		require.NoError(s.t, err, output)
		return
	}
	require.Eventually(s.t, func() bool {
		return finish(s.t, s.ssh(s.t.Context(), "cloud-init status --wait"), s.user.start).code == 0
	}, 10*patience, time.Second)
	// Debian's Redis listens only on the guest's loopback until it is told otherwise.
	s.run(`redis-cli config set protected-mode no bind '*' save ''; sudo chmod a+w /var/www/html`)
}

func (s *server) forward(port int) *connector {
	return s.user.connect(s.name, "--follow=false", "--port", fmt.Sprint(port))
}

func (c *connector) port() string {
	_, port, _ := net.SplitHostPort(c.address)
	return port
}

func (s *server) ssh(ctx context.Context, command string) *exec.Cmd {
	return exec.CommandContext(ctx, "ssh", "-F", "none", "-i", s.key, "-p", s.sshd.port(), "-l", s.login, "-o", "BatchMode=yes", "-o", "LogLevel=ERROR",
		"-o", "StrictHostKeyChecking=no", "-o", "UserKnownHostsFile=/dev/null", "-o", "IdentitiesOnly=yes", "-o", "IdentityAgent=none", "127.0.0.1", command)
}

// run returns what a command in the guest prints.
func (s *server) run(command string) string {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), 5*patience)
	defer cancel()
	o := finish(s.t, s.ssh(ctx, command), s.user.start)
	require.Zero(s.t, o.code, "%s: %s%s", command, o.stdout, o.stderr)
	return strings.TrimSpace(o.stdout)
}

// session joins a connection to a command in the guest.
func (s *server) session(command string) net.Conn {
	ours, theirs := net.Pipe()
	cmd := s.ssh(s.t.Context(), command)
	cmd.Stdin, cmd.Stdout, cmd.WaitDelay = theirs, theirs, poll
	require.NoError(s.t, s.user.start(cmd))
	require.NoError(s.t, ours.SetDeadline(time.Now().Add(10*patience)))
	s.t.Cleanup(func() {
		ours.Close()
		_ = cmd.Wait() // the test's end has killed it
	})
	return ours
}

// heldBack is more of a download than the buffers on its way hold, so the guest is still sending while that much is unread.
const heldBack = 8 << 20

// download fetches a file in one request, and returns its hash. Until hurry ends it reads at a steady rate, and leaves the heldBack.
func (s *server) download(hurry context.Context, conn net.Conn, path string, rate int64) (string, error) {
	client := http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil }}}
	response, err := client.Get("http://guest/" + path) //nolint:noctx // the connection has a deadline
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	sum := sha256.New()
	left := response.ContentLength
	for tick := time.Tick(time.Second / 16); hurry.Err() == nil && left > heldBack; <-tick {
		if _, err := io.CopyN(sum, response.Body, rate/16); err != nil {
			return "", err
		}
		left -= rate / 16
	}
	<-hurry.Done()
	s.t.Logf("%d KiB were downloaded during the moves, and %d were left", (response.ContentLength-left)>>10, left>>10)
	_, err = io.Copy(sum, response.Body)
	return fmt.Sprintf("%x", sum.Sum(nil)), err
}

// traffic is an ssh session, a download and redis-benchmark, which all go on until end is called. That checks their outcomes.
func (s *server) traffic(lasting time.Duration) (ssh net.Conn, end func()) {
	size := int(lasting.Seconds())**downloadKiB + heldBack>>10
	wanted, _, _ := strings.Cut(s.run(fmt.Sprintf("cd /var/www/html && dd if=/dev/urandom of=file bs=64k count=%d 2>/dev/null && sha256sum file", size/64)), " ")
	web, redis := s.forward(80).open(), s.forward(6379)
	require.NoError(s.t, web.SetDeadline(time.Now().Add(10*patience)))
	ssh = s.session("cat")
	s.works(ssh)

	ctx, hurry := context.WithCancel(s.t.Context())
	var clients errgroup.Group
	var got string
	var increments, runs int
	clients.Go(func() (err error) {
		got, err = s.download(ctx, web, "file", int64(*downloadKiB)<<10)
		return err
	})
	clients.Go(func() error {
		// Each of four connections makes a request every 80 ms. With the small guest a run is short, so that the test ends soon after its moves.
		each := 50 * 2
		if *debianImage != "" {
			each = 50 * int(lasting.Seconds())
		}
		for ; ctx.Err() == nil; increments, runs = increments+each, runs+1 {
			cmd := exec.CommandContext(s.t.Context(), "redis-benchmark", "-p", redis.port(), "-t", "incr", "-c", "4", "-n", fmt.Sprint(each), "--csv")
			var said strings.Builder
			cmd.Stdout, cmd.Stderr = &said, &said
			if err := cmp.Or(s.user.start(cmd), cmd.Wait()); err != nil || strings.Contains(strings.ToLower(said.String()), "error") {
				return fmt.Errorf("redis-benchmark ended with %v: %s", cmd.ProcessState, &said)
			}
		}
		return nil
	})
	return ssh, func() {
		hurry()
		require.NoError(s.t, clients.Wait())
		require.Equal(s.t, wanted, got)
		total := finish(s.t, exec.CommandContext(s.soon(), "redis-cli", "-p", redis.port(), "getdel", "counter:__rand_int__"), s.user.start)
		require.Equal(s.t, fmt.Sprintln(increments), total.stdout)
		require.NotContains(s.t, redis.said(), "failed")
		s.t.Logf("redis-benchmark made %d increments in %d runs", increments, runs)
	}
}

// beacon has the guest send to the outside without a break, and connect again whenever it must. It returns a function that waits until that is heard anew.
func (s *server) beacon() (goesOn func()) {
	var heard atomic.Int64
	s.listenAt(outside.Node(), openPort, func(conn net.Conn) { _, _ = io.Copy(counter{&heard}, conn) })
	loop := fmt.Sprintf(`sh -c 'while :; do (while echo beacon; do usleep 20000; done) | nc %v %d; done'`, outsideAddress, openPort)
	if *debianImage != "" {
		loop = fmt.Sprintf(`bash -c 'exec 3<> <(:); while :; do (while echo beacon; do read -t 0.02 -u 3; done >/dev/tcp/%v/%d); done'`, outsideAddress, openPort)
	}
	s.run("setsid " + loop + " </dev/null >/dev/null 2>&1 &")
	return func() {
		before := heard.Load()
		s.eventually(func(c *assert.CollectT) { assert.Greater(c, heard.Load(), before+50) })
	}
}

// moveFromPaused pauses the source's whole node as soon as it has released the desktop, and wakes it once the desktop has arrived.
func (s *server) moveFromPaused(to cluster.Site) *apiv1.Move {
	source := s.show().GetHost()
	var heal heal
	paused := make(chan struct{})
	s.trap("received Release", nil, func(step) {
		go func() { // without holding up the destination
			defer close(paused)
			heal = s.hit(s.Pause, cluster.Node(source))
		}()
	})
	id := request(s.desktop, to)
	s.sprung(paused)
	m := s.ends(id, arrived)
	s.wakesSilent(cluster.Node(source), heal)
	return m
}

func TestAGuestsOwnServicesLastThroughTwentyMoves(t *testing.T) {
	options := withOutside(farAndLossy())
	options.Seed = *linksSeed
	takeTurn(t)
	s := emptyWorld(t).bootServer(options)
	require.Equal(t, s.name, s.run("hostname"))
	closed := s.forward(81)
	s.cut(closed.open())
	closed.says("port 81: nothing in the guest listens")
	move(s.desktop, south) // so that both sites have the image and a standby

	heard := s.beacon()
	ssh, end := s.traffic(*trafficFor)
	var added waits
	for i := range 20 {
		to := []cluster.Site{north, south}[i%2]
		usual := requestWhile(t, []net.Conn{ssh}, time.Millisecond, lasting(300*time.Millisecond)).at(0)
		var m *apiv1.Move
		longest := requestWhile(t, []net.Conn{ssh}, time.Millisecond, func() {
			if *pauseSource || i == 19 {
				m = s.moveFromPaused(to)
			} else {
				m = move(s.desktop, to)
			}
			heard()
		}).at(1)
		freeze, took := m.GetFreeze().AsDuration(), m.GetEnded().AsTime().Sub(m.GetRequested().AsTime())
		added = append(added, longest-usual)
		t.Logf("to %s in %.1f s, with a freeze of %v: an echo usually takes %v, and the move added %v",
			to, took.Seconds(), freeze.Round(time.Millisecond), usual.Round(time.Millisecond), added[i].Round(time.Millisecond))
	}
	end()
	t.Log("added:", added)
	if *debianImage != "" { // whoever gives that has a machine that is fit to measure on
		assert.LessOrEqual(t, added.at(1), check.Limit)
	}
}
