package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/port"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const (
	entry, spare, source, heir cluster.Node = "north/1", "north/2", "south/1", "west/1"

	patience = 30 * time.Second
)

// A rig is three nodes, whose directory says that the desktop "alice" is at the source. The token "good" opens it.
type rig struct {
	*testing.T
	nodes    map[cluster.Node]*Gateway
	found    atomic.Value // a cluster.Node
	revoked  sync.Map     // the nodes that know the token to be revoked
	cutOff   sync.Map     // the nodes whose messages to others are lost
	crossed  atomic.Int64 // bytes between sites
	roster   atomic.Pointer[roster.View]
	advice   atomic.Int64
	searches atomic.Int64
	workers  sync.WaitGroup
}

func newRig(t *testing.T, more ...cluster.Node) *rig {
	r := &rig{T: t, nodes: map[cluster.Node]*Gateway{}}
	r.found.Store(source)
	r.roster.Store(new(roster.View))
	t.Cleanup(r.workers.Wait)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	for _, node := range append(more, entry, source, heir) {
		identity, err := authority.Issue(node)
		require.NoError(t, err)
		socket, err := Listen("127.0.0.1:0")
		require.NoError(t, err)
		r.nodes[node] = New(Config{
			Identity: identity, Socket: socket, Log: slog.New(slog.DiscardHandler),
			Send: func(to cluster.Node, payload []byte) {
				if _, lost := r.cutOff.Load(node); !lost {
					r.nodes[to].Receive(node, payload)
				}
			},
			Uplink: func(_ string, _ cluster.Node, size int) (bool, int64) {
				return r.crossed.Add(int64(size)) > 0, r.advice.Load()
			},
			Find: func(context.Context, string) (cluster.Node, error) {
				r.searches.Add(1)
				return r.found.Load().(cluster.Node), nil
			},
			Roster: r.roster.Load, Heard: func(time.Time, presence.Sign) {},
			Visited: func(string, pki.TokenID, cluster.Node) {},
			Identify: func(token string) (id pki.TokenID, err error) {
				if pki.IsUserToken(token) {
					return pki.IdentifyUserToken(token)
				} else if token != "good" {
					err = errors.New("not yours")
				}
				return id, err
			},
			Admit: func(_ context.Context, _ pki.TokenID, desktop string) (host cluster.Node, err error) {
				if desktop != "alice" {
					err = errors.New("not yours")
				}
				return host, err
			},
			Check: func(string, pki.TokenID, uint64) error {
				if _, known := r.revoked.Load(node); known {
					return pki.ErrRevoked
				}
				return nil
			},
		})
	}
	for _, g := range r.nodes {
		r.workers.Go(func() { assert.NoError(t, g.Run(t.Context())) })
	}
	return r
}

// A puppet is a guest whose inside is the test.
type puppet struct {
	guest.Guest
	*rig
	epoch           cluster.Epoch
	paused          atomic.Bool
	unleased        atomic.Int32 // for how many more packets
	inside, outside *port.Port
}

func (p *puppet) Config() guest.Config { return guest.Config{Desktop: "alice"} }
func (p *puppet) Epoch() cluster.Epoch { return p.epoch }
func (p *puppet) Paused() bool         { return p.paused.Load() }
func (p *puppet) Port() *port.Port     { return p.outside }

func (p *puppet) LeaseEnd() clock.Time {
	if p.unleased.Add(-1) >= 0 {
		return 0
	}
	return clock.Now().Add(time.Hour)
}

func (r *rig) guest(node cluster.Node, epoch cluster.Epoch) *puppet {
	inside, far, err := port.Pair()
	require.NoError(r, err)
	// As after a handover, the daemon's end is a descriptor of its own.
	fd, err := unix.Dup(int(far.Fd()))
	require.NoError(r, errors.Join(err, far.Close()))
	outside, err := port.Open(os.NewFile(uintptr(fd), "port"))
	require.NoError(r, err)
	p, g := &puppet{rig: r, epoch: epoch, inside: inside, outside: outside}, r.nodes[node]
	r.Cleanup(func() { inside.Close(); outside.Close() })
	r.workers.Go(func() { g.Carry(p) })
	require.Eventually(r, func() (carried bool) {
		g.host.edit(func() { carried = len(g.host.guests["alice"]) > 0 })
		return carried
	}, patience, time.Millisecond)
	return p
}

// expect checks the guest's next packet that is no label, and returns its route.
func (p *puppet) expect(packet string) []byte {
	p.Helper()
	defer time.AfterFunc(patience, func() { p.inside.Close() }).Stop()
	for {
		route, got, err := p.inside.Receive(new([port.BufferSize]byte))
		require.NoError(p, err)
		if _, isLabel := session.LabelOf(got); !isLabel {
			require.Equal(p, packet, string(got))
			return route
		}
	}
}

// A caller speaks to the entry's gateway, one datagram at a time.
type caller struct {
	*rig
	socket  net.Conn
	channel *access.Channel
}

func (r *rig) caller() *caller {
	socket, err := net.Dial("udp", r.nodes[entry].cfg.Socket.LocalAddr().String())
	require.NoError(r, err)
	require.NoError(r, socket.SetDeadline(time.Now().Add(patience)))
	r.Cleanup(func() { socket.Close() })
	return &caller{rig: r, socket: socket}
}

func (c *caller) write(datagram []byte) []byte {
	_, err := c.socket.Write(datagram)
	require.NoError(c, err)
	return datagram
}

func (c *caller) read() []byte {
	buffer := make([]byte, access.MaxDatagram)
	n, err := c.socket.Read(buffer)
	require.NoError(c, err)
	return buffer[:n]
}

func (c *caller) shake() (hello []byte) {
	key := c.nodes[entry].cfg.Identity.DatagramKey()
	greeting, err := access.Greet(key[:])
	require.NoError(c, err)
	c.write(greeting.Hello)
	c.channel, err = greeting.Finish(c.read())
	require.NoError(c, err)
	return greeting.Hello
}

func (c *caller) say(verb access.Verb, name, body string) []byte {
	return c.write(c.channel.Seal(access.Message{Verb: verb, Name: name, Body: []byte(body)}))
}

// hear returns the next message that is not Pending.
func (c *caller) hear() access.Message {
	for {
		m, err := c.channel.Open(c.read())
		if require.NoError(c, err); m.Verb != access.Pending {
			return m
		}
	}
}

func (r *rig) user() *caller {
	c := r.caller()
	c.shake()
	c.say(access.Login, "alice", "good")
	require.Equal(r, access.Granted, c.hear().Verb)
	return c
}
