//go:build external

package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
)

const (
	noUDP   = "meta l4proto udp drop"
	nothing = `iifname != "lo" drop`
)

// firewall replaces the one rule for what reaches the laptop.
func (w *world) firewall(rule string) {
	rules := "flush ruleset; table inet cafe { chain in { type filter hook input priority 0; " + rule + "; }; }"
	require.NoError(w.t, w.links().Do(laptop.Node(), exec.Command("nft", rules).Run))
}

// startProxy returns the address of an HTTP proxy on the laptop's loopback, whose connections come from the desk.
// Each tunnel takes as long to open as slow says.
func (w *world) startProxy(slow *atomic.Int64) string {
	proxy := &httptest.Server{Config: &http.Server{Handler: http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodConnect || r.Header.Get("Proxy-Authorization") != "Basic YW5uOnNlc2FtZQ==" {
			out.WriteHeader(http.StatusProxyAuthRequired)
			return
		}
		_ = clock.Sleep(r.Context(), time.Duration(slow.Load())) // the dial then fails too
		far, err := w.links().Dial(r.Context(), desk, "tcp", r.Host)
		if err != nil {
			out.WriteHeader(http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, _, err := http.NewResponseController(out).Hijack()
		if assert.NoError(w.t, err) {
			_, _ = io.WriteString(near, "HTTP/1.1 200 OK\r\n\r\n") // the copies meet any error
			go func() { _, _ = io.Copy(near, far); near.Close() }()
			_, _ = io.Copy(far, near)
		}
	})}}
	require.NoError(w.t, w.links().Do(laptop.Node(), func() (err error) {
		proxy.Listener, err = net.Listen("tcp", "127.0.0.1:0")
		return err
	}))
	proxy.Start()
	w.t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

func TestConnectNeedsNoUDP(t *testing.T) {
	options := shaped(100)
	options.Roamers = []network.Roamer{laptop}
	w := newWorld(t, options)
	const byTCP, byUDP = `the gateway is \S+ \(by TCP, since UDP gets no answer\)`, `the gateway is \S+\n`
	d, user := w.commuter()

	w.firewall(noUDP)
	c := user.connect("anns")
	conn := c.dial()
	c.says(byTCP)
	w.firewall("accept")
	c.says(byTCP + ".*" + byUDP)
	w.works(conn)
	w.firewall(noUDP)
	require.NoError(t, echoed(conn, baseImage(baseKey)[:1<<20]))
	c.says(byTCP + ".*" + byUDP + ".*" + byTCP)

	w.must("desktop", "pin", "anns")
	w.standAt(60)
	c.says("the gateway is south")
	gateway := regexp.MustCompile(`(?s).*the gateway is (south/\d)`).FindStringSubmatch(c.said())[1]
	heal := w.hit(w.Kill, cluster.Node(gateway))
	w.works(conn)
	heal()
	w.must("desktop", "unpin", "anns")
	c.says("the move to south is done")
	w.works(conn)
	require.Equal(t, []string{"south arrived"}, d.journey())

	w.firewall(nothing)
	var slow atomic.Int64
	proxy := w.startProxy(&slow)
	w.env = []string{"NO_PROXY=", "HTTPS_PROXY=http://ann:sesame@" + proxy}
	c = user.connect("anns", "--follow=false", "--interval", "1s")
	conn = c.dial()
	w.must("move", "anns", "west")
	w.works(conn)
	slow.Store(int64(2500 * time.Millisecond))
	w.works(user.connect("anns", "--follow=false").dial())
	w.firewall("accept")
	c.says(byTCP + ".*" + byUDP)
	w.works(conn)
}

func TestAnOfficeThatIsCutOffSignsInTogether(t *testing.T) {
	w := newWorld(t, shaped(100))
	var office []*client.Client
	for i := range 8 {
		name := fmt.Sprint("user", i)
		w.give(name, name, north)
		user, _ := w.issue(name, desk)
		settings := user.through("north/1").client
		office = append(office, client.New(settings, client.WithPatience(0), client.WithDialer(func(ctx context.Context, protocol, address string) (net.Conn, error) {
			return w.links().Dial(ctx, "north/2", protocol, address)
		})))
		defer office[i].Close()
	}
	defer w.isolate(north)()
	var signingIn sync.WaitGroup
	for _, user := range office {
		signingIn.Go(func() {
			own, err := user.ListOwnDesktops(w.soon(), new(apiv1.ListOwnDesktopsRequest))
			assert.NoError(t, err)
			assert.Len(t, own.GetDesktops(), 1)
		})
	}
	signingIn.Wait()
}
