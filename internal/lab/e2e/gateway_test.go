//go:build long || external

package e2e

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A visitor is a client of one desktop's gateways.
type visitor struct {
	*gateway.Client
	d *desktop
}

// visit opens a client. What cfg leaves out is an admin's, at the desk.
func (d *desktop) visit(cfg gateway.Config) visitor {
	d.t.Helper()
	if cfg.Desktop = d.name; cfg.API == nil {
		cfg.API, cfg.Token = d.api, d.admin.Token
	}
	c, err := gateway.Open(d.soon(), cfg)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { c.Close() })
	return visitor{c, d}
}

func (v visitor) echo() net.Conn {
	v.d.t.Helper()
	conn, err := v.Dial(v.d.soon(), "echo")
	require.NoError(v.d.t, err)
	require.NoError(v.d.t, conn.SetDeadline(time.Now().Add(5*patience)))
	return conn
}

// chatter keeps two connections busy with bytes that never repeat, one with keystrokes and one with blocks, until the
// test ends. Then each must end cleanly, with nothing more to read. It returns a function that waits for both to progress.
func (v visitor) chatter() (flowing func()) {
	t := v.d.t
	ctx, stop := context.WithCancel(context.Background())
	var talkers sync.WaitGroup
	var exchanges [2]atomic.Int64
	var failed atomic.Bool
	for i, longest := range []int{16, 48 << 10} {
		conn, source := v.echo(), rand.NewChaCha8([32]byte{byte(i)})
		talkers.Go(func() {
			for pace := time.Tick(poll); ctx.Err() == nil; <-pace {
				p := make([]byte, 1+rand.New(source).IntN(longest))
				_, _ = source.Read(p) // never fails
				if !assert.NoError(t, echoed(conn, p)) {
					failed.Store(true)
					return
				}
				exchanges[i].Add(1)
			}
			assert.NoError(t, conn.(interface{ CloseWrite() error }).CloseWrite())
			rest, err := io.ReadAll(conn)
			assert.NoError(t, err)
			assert.Empty(t, rest)
		})
	}
	t.Cleanup(talkers.Wait)
	t.Cleanup(stop)
	return func() {
		t.Helper()
		keys, blocks := exchanges[0].Load(), exchanges[1].Load()
		require.Eventually(t, func() bool { return failed.Load() || exchanges[0].Load() > keys+1 && exchanges[1].Load() > blocks+1 }, patience, poll)
		require.False(t, failed.Load())
	}
}

// A rebinding socket can be given a new address without its user's knowledge, as a NAT does.
type rebinding struct {
	net.Conn
	current atomic.Pointer[net.Conn]
}

func (r *rebinding) socket() net.Conn                  { return *r.current.Load() }
func (r *rebinding) Write(p []byte) (int, error)       { return r.socket().Write(p) }
func (r *rebinding) SetReadDeadline(t time.Time) error { return r.socket().SetReadDeadline(t) }
func (r *rebinding) Close() error                      { return r.socket().Close() }

func (r *rebinding) Read(p []byte) (int, error) {
	for {
		socket := r.socket()
		if n, err := socket.Read(p); socket == r.socket() {
			return n, err
		}
	}
}

func (r *rebinding) rebind(t *testing.T) {
	fresh, err := net.Dial("udp", r.RemoteAddr().String())
	require.NoError(t, err)
	if (*r.current.Swap(&fresh)).Close() != nil { // its user had just done with it
		fresh.Close()
	}
}

func TestConnectionsThroughGateways(t *testing.T) {
	w := onLoopback(t)

	w.each("survive moves", func(w *world) {
		d := w.boot(newName(), light())
		v := d.visit(gateway.Config{Site: west})
		flowing := v.chatter()
		_, err := v.Dial(w.soon(), "web") // which borrows part of the disk
		require.NoError(w.t, err)
		hop := func(to string) {
			before, _ := v.Place()
			move(d, to)
			flowing()
			after, _ := v.Place()
			require.Equal(w.t, d.host().Site(), after.Site)
			require.Greater(w.t, after.Epoch, before.Epoch)
			if after.Site == west {
				w.eventually(func(c *assert.CollectT) { assert.Equal(c, d.host(), v.Gateway()) })
			}
		}
		for _, site := range []cluster.Site{south, west, north} {
			hop(string(site))
		}
		require.Equal(w.t, 3, d.judge().CutoversCompared)
		hop(string(w.others(d.host())[0]))
		require.Equal(w.t, 4, d.judge().CutoversCompared)
	})

	w.each("survive an attempt that is abandoned in the freeze", func(w *world) {
		d := w.boot(newName(), light())
		flowing := d.visit(gateway.Config{Site: south}).chatter()
		trap := d.trap("send Ready", nil, func(step) {
			d.await("resume at the source", func() bool { return len(d.starts) > 1 })
		})
		move(d, south)
		w.sprung(trap)
		flowing()
		require.Equal(w.t, north, d.runs()[1].node.Site())
		require.Equal(w.t, south, d.host().Site())
	})

	w.each("survive a change of gateway and of address", func(w *world) {
		var sockets sync.Map
		v := w.idle(newName()).visit(gateway.Config{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			socket, err := new(net.Dialer).DialContext(ctx, network, address)
			r := &rebinding{Conn: socket}
			r.current.Store(&socket)
			sockets.Store(address, r)
			return r, err
		}})
		flowing := v.chatter()
		require.Equal(w.t, []cluster.Site{north, south, west}, v.Sites())
		for _, site := range v.Sites() {
			roundTrip, err := v.Probe(w.soon(), site)
			require.NoError(w.t, err)
			require.Positive(w.t, roundTrip)
			require.NoError(w.t, v.Use(w.soon(), site))
			flowing()
			require.Equal(w.t, site, v.Gateway().Site())
			socket, _ := sockets.Load(w.nodes[v.Gateway()].APIListen)
			socket.(*rebinding).rebind(w.t)
			flowing()
		}
		require.ErrorContains(w.t, v.Use(w.soon(), "east"), `no site named "east"`)
		flowing()
	})

	w.each("survive a gateway that crashes or hangs", func(w *world) {
		v := w.idle(newName()).visit(gateway.Config{Site: south})
		flowing := v.chatter()
		for _, fault := range []nodeFault{w.KillDaemon, w.PauseDaemon} {
			victim := v.Gateway()
			heal := w.hit(fault, victim)
			flowing()
			require.NotEqual(w.t, victim, v.Gateway())
			heal()
			w.whole()
		}
	})

	w.each("survive a restart of the host's daemon", func(w *world) {
		d := w.boot(newName(), light())
		far, near := d.visit(gateway.Config{Site: south}).chatter(), d.visit(gateway.Config{Site: north}).chatter()
		near()
		w.hit(w.KillDaemon, d.host())()
		far()
		near()
		require.Zero(w.t, d.reboots())
	})

	w.each("fail plainly after a reboot", func(w *world) {
		d := w.boot(newName(), light())
		v := d.visit(gateway.Config{Site: south})
		for _, reboot := range []func(){
			func() { w.hit(w.Kill, d.host())() },
			func() { w.must("desktop", "stop", d.name); w.must("desktop", "start", d.name) },
		} {
			conn := v.echo()
			require.NoError(w.t, echoed(conn, []byte("before")))
			reboot()
			require.ErrorIs(w.t, echoed(conn, []byte("after")), gateway.ErrRebooted)
		}
		require.NoError(w.t, echoed(v.echo(), []byte("anew")))
	})

	w.each("are refused with a reason", func(w *world) {
		d := w.idle(newName()) // which has room for two clients and eight connections
		v := d.visit(gateway.Config{})
		_, err := v.Dial(w.soon(), "telnet")
		require.ErrorIs(w.t, err, gateway.ErrNoService)
		var conn net.Conn
		for range 8 {
			conn = v.echo()
		}
		_, err = v.Dial(w.soon(), "echo")
		require.ErrorIs(w.t, err, gateway.ErrFull)
		require.NoError(w.t, conn.Close())
		v.echo()
		_, err = gateway.Open(w.soon(), gateway.Config{Desktop: "nobody", API: w.api, Token: w.admin.Token})
		require.ErrorContains(w.t, err, "does not exist")
	})

	w.each("of a dead client make way", func(w *world) {
		d := w.idle(newName())
		var dead atomic.Bool
		var doomed []io.Closer
		trails := w.t.TempDir()
		for range 2 {
			v := d.visit(gateway.Config{Trails: trails, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
				socket, err := new(net.Dialer).DialContext(ctx, network, address)
				return mortal{socket, &dead}, err
			}})
			for range 4 {
				v.echo()
			}
			doomed = append(doomed, v)
		}
		v := d.visit(gateway.Config{Trails: trails})
		_, err := v.Dial(w.soon(), "echo")
		require.ErrorIs(w.t, err, gateway.ErrFull)
		dead.Store(true)
		defer dead.Store(false)
		for _, client := range doomed { // which lets go of its trail as a crash does, and whose farewell is lost
			require.NoError(w.t, client.Close())
		}
		w.eventually(func(c *assert.CollectT) {
			_, err := v.Dial(w.soon(), "echo")
			assert.NoError(c, err)
		})
	})

	w.each("end with their token", func(w *world) {
		d, other := w.boot(newName(), light()), w.idle(newName())
		assign := func(d *desktop, user string) {
			_, err := w.api.AssignDesktop(w.soon(), &apiv1.AssignDesktopRequest{Name: d.name, User: user, Nobody: user == "", KeepMemory: true})
			require.NoError(w.t, err)
		}
		assign(d, "carol")
		for _, c := range []struct {
			life time.Duration
			end  func()
			want error
		}{
			{time.Hour, func() { w.must("token", "revoke", "carol") }, pki.ErrRevoked},
			{5 * time.Second, func() {}, pki.ErrExpired},
			{time.Hour, func() { assign(d, "dave") }, gateway.ErrRevoked}, // of which only the host knows
		} {
			settings, _, err := w.api.NewUserToken(w.soon(), "carol", c.life)
			require.NoError(w.t, err)
			api := client.New(settings)
			defer api.Close()
			v := d.visit(gateway.Config{API: api, Token: settings.Token, Site: south})
			conn := v.echo()
			c.end()
			_, err = conn.Read(make([]byte, 1))
			require.ErrorIs(w.t, err, gateway.ErrRevoked)
			require.ErrorIs(w.t, v.Err(), c.want)

			// A gateway checks for itself, whatever the API has told a client.
			for _, name := range []string{d.name, other.name} {
				_, err = gateway.Open(w.soon(), gateway.Config{Desktop: name, API: w.api, Token: settings.Token})
				require.ErrorIs(w.t, err, gateway.ErrRevoked, name)
			}
		}
	})
}

// A mortal socket sends nothing once it is dead.
type mortal struct {
	net.Conn
	dead *atomic.Bool
}

func (m mortal) Write(p []byte) (int, error) {
	if m.dead.Load() {
		return len(p), nil
	}
	return m.Conn.Write(p)
}
