//go:build external

package e2e

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/ssh"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

var flowMoves = flag.Int("flow-moves", 0, "take the own flows of a guest of -debian, which needs no extra package, through `N` moves")

const (
	sshPort, httpsPort, callPort = 22, 443, 5004

	beat = 20 * time.Millisecond
)

// A pulse notes when something comes back from the guest.
type pulse struct {
	mu       sync.Mutex
	last     time.Time
	longest  time.Duration
	opened   atomic.Int32
	returned int
}

func (p *pulse) Write(b []byte) (int, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.longest, p.last, p.returned = max(p.longest, time.Since(p.last)), time.Now(), p.returned+len(b)
	return len(b), nil
}

// gap waits for a second's beats, and returns the longest silence since the last call.
func (p *pulse) gap(t *testing.T) time.Duration {
	count := func() int { p.mu.Lock(); defer p.mu.Unlock(); return p.returned }
	before := count()
	require.Eventually(t, func() bool { return count() > before+int(time.Second/beat) }, patience, beat)
	p.mu.Lock()
	defer p.mu.Unlock()
	defer func() { p.longest = 0 }()
	return p.longest.Round(time.Millisecond)
}

// send writes a byte for each beat.
func (p *pulse) send(w io.Writer) {
	p.opened.Add(1)
	for range time.Tick(beat) {
		if _, err := w.Write([]byte{'.'}); err != nil {
			return
		}
	}
}

func (w *world) serveSSH() *pulse {
	_, key, _ := ed25519.GenerateKey(nil)
	signer, err := ssh.NewSignerFromKey(key)
	require.NoError(w.t, err)
	p, settings := new(pulse), &ssh.ServerConfig{NoClientAuth: true}
	settings.AddHostKey(signer)
	w.listenAt(outside.Node(), sshPort, func(conn net.Conn) {
		_, channels, requests, err := ssh.NewServerConn(conn, settings)
		if err != nil {
			return
		}
		go ssh.DiscardRequests(requests)
		for offered := range channels {
			if session, requests, err := offered.Accept(); err == nil {
				go p.send(session)
				go func() { _, _ = io.Copy(p, session) }()
				for request := range requests {
					_ = request.Reply(true, nil)
				}
			}
		}
	})
	return p
}

// serveCall sends a datagram for each beat to whoever has last sent one.
func (w *world) serveCall() *pulse {
	var socket *net.UDPConn
	require.NoError(w.t, w.links().Do(outside.Node(), func() (err error) {
		socket, err = net.ListenUDP("udp4", &net.UDPAddr{Port: callPort})
		return err
	}))
	w.t.Cleanup(func() { socket.Close() })
	p, peer := new(pulse), new(atomic.Value)
	go func() {
		for _, from, err := socket.ReadFromUDPAddrPort(make([]byte, 1)); err == nil; _, from, err = socket.ReadFromUDPAddrPort(make([]byte, 1)) {
			if _, _ = p.Write([]byte{0}); peer.Swap(from) != from {
				p.opened.Add(1)
			}
		}
	}()
	go func() {
		for ticks := time.Tick(beat); w.t.Context().Err() == nil; <-ticks {
			if to, ok := peer.Load().(netip.AddrPort); ok {
				_, _ = socket.WriteToUDPAddrPort(make([]byte, 160), to)
			}
		}
	}()
	return p
}

// serveDownload sends 200 KiB of random bytes a second until ctx ends, and then gives their hash.
func (w *world) serveDownload(ctx context.Context) (certificate []byte, sums chan string) {
	sums = make(chan string, *flowMoves+3)
	web := &httptest.Server{Config: &http.Server{Handler: http.HandlerFunc(func(answer http.ResponseWriter, q *http.Request) {
		sum := sha256.New()
		for ticks := time.Tick(beat); ctx.Err() == nil && q.Context().Err() == nil; <-ticks {
			_, _ = io.CopyN(io.MultiWriter(answer, sum), rand.Reader, 4<<10)
		}
		sums <- fmt.Sprintf("%x", sum.Sum(nil))
	})}}
	require.NoError(w.t, w.links().Do(outside.Node(), func() (err error) {
		web.Listener, err = net.Listen("tcp4", fmt.Sprint(":", httpsPort))
		return err
	}))
	web.StartTLS()
	w.t.Cleanup(func() { web.CloseClientConnections(); web.Close() })
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: web.Certificate().Raw}), sums
}

// The guest's programs connect again if they must, so that a release which breaks their flows has the same load.
const flowsScript = `echo '%s' >ca.pem; far=%s; mkfifo echo
cat >call.py <<E
import socket
s = socket.socket(type=socket.SOCK_DGRAM); s.connect(("$far", 5004)); s.settimeout(3)
while True:
    try: s.send(s.recv(999))
    except OSError: s.send(b"hello")
E
cat >sum.py <<E
import hashlib, os, time
sum, last, gaps = hashlib.sha256(), None, open("/dev/shm/gaps", "a", 1)
while data := os.read(0, 65536):
    now = time.monotonic()
    if last and now - last > 0.1: print(int((now - last) * 1000), file=gaps)
    sum.update(data); last = now
print(sum.hexdigest())
E
exec </dev/null >log 2>&1
python3 call.py &
while :; do ssh -T -o StrictHostKeyChecking=no $far echo <>echo >echo; done &
(set -o pipefail; until curl -sSN --cacert ca.pem --resolve example.com:443:$far https://example.com/ | python3 sum.py >sum; do :; done; touch whole) &`

func TestMeasureADebianGuestsOwnFlowsThroughMoves(t *testing.T) {
	if *flowMoves == 0 {
		t.Skip("needs -debian and -flow-moves")
	}
	const detour = 80 * time.Millisecond
	options := withOutside(shaped(100))
	options.GuestAllow = []config.Target{{Range: netip.PrefixFrom(outsideAddress, 32)}}
	for i := range options.Sites {
		options.Sites[i].Link.Delay, options.Sites[i].Link.LossPercent = detour/4, 0.5 // of two links on each way
	}
	takeTurn(t)
	s := emptyWorld(t).bootServer(options)
	downloading, finish := context.WithCancel(t.Context())
	defer finish()
	session, call, holder := s.serveSSH(), s.serveCall(), cluster.Node(s.show().GetHost())
	certificate, sums := s.serveDownload(downloading)
	asker := s.session("while read; do (echo 0; cat /dev/shm/gaps) | sort -n | tail -1; : >/dev/shm/gaps; done")
	require.NoError(t, asker.SetDeadline(time.Time{}))
	s.run(fmt.Sprintf(flowsScript, certificate, outsideAddress))
	gaps := func() []time.Duration {
		all := []time.Duration{session.gap(t), call.gap(t), 0}
		fmt.Fprintln(asker)
		_, err := fmt.Fscanln(asker, &all[2])
		require.NoError(t, err)
		all[2] *= time.Millisecond
		return all
	}
	gaps()

	var freezes []time.Duration
	for i := range *flowMoves {
		m := move(s.desktop, []cluster.Site{south, west, north}[i%3])
		freezes = append(freezes, m.GetFreeze().AsDuration().Round(time.Millisecond))
		after := gaps()
		t.Logf("to %s: %d pauses, freeze %v, last delta %d; gaps of ssh, UDP and HTTPS %v", s.show().GetHost(), m.GetAttempts(), freezes[i], m.GetLastDeltaBytes(), after)
		assert.LessOrEqual(t, slices.Max(after), 500*time.Millisecond+detour)
		if i == *flowMoves/2 {
			for _, node := range []cluster.Node{holder, cluster.Node(s.show().GetHost())} {
				s.restart(node)
				after := gaps()
				t.Logf("restart of %s: gaps %v", node, after)
				assert.LessOrEqual(t, slices.Max(after), 500*time.Millisecond+detour)
			}
		}
	}
	t.Log("freezes:", slices.Sorted(slices.Values(freezes)))
	assert.EqualValues(t, 1, session.opened.Load(), "ssh sessions")
	assert.EqualValues(t, 1, call.opened.Load(), "the call's addresses")
	require.Empty(t, sums, "downloads that were cut")
	finish()
	require.Equal(t, <-sums, s.run("until [ -e whole ]; do sleep 1; done; cat sum"))
}
