package holder

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
)

func isReset(t *testing.T, conn net.Conn) {
	t.Helper()
	_, err := io.ReadAll(conn)
	require.ErrorContains(t, err, "reset")
}

func (w *world) serverIsReset() {
	w.t.Helper()
	await(w.t, "the server's connection ends", func() bool { return len(w.ended) > 0 })
	require.ErrorIs(w.t, <-w.ended, syscall.ECONNRESET)
}

func TestAnOutwardConnectionOutlivesAMove(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.node("a/1"), w.node("b/1"), w.node("c/1")
	w.lossy.Store(true)
	d := a.boot("anns")
	conn, tour := d.dial(), []*node{b, c, a, c, b}
	const leg = 64 << 10
	sent, got := make([]byte, len(tour)*leg), make([]byte, len(tour)*leg)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	go func() { _, _ = conn.Write(sent) }()
	for i, to := range tour {
		d.move(to)
		_, err := io.ReadFull(conn, got[i*leg:][:leg])
		require.NoError(t, err)
	}
	require.True(t, bytes.Equal(sent, got))
	require.Greater(t, w.metered.Load(), int64(leg))
}

func TestAFlowKeepsItsAddressAndNeedsOnlyItsHolderAndItsHost(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.node("a/1"), w.node("b/1"), w.node("c/1")
	d, fragments := a.boot("anns"), strings.Repeat("x", 4000)
	flow := d.dialUDP()
	answer := exchange(t, flow, fragments)
	d.move(b)
	require.Equal(t, answer, exchange(t, flow, fragments))
	d.move(c)
	b.stop()
	require.Equal(t, answer, exchange(t, flow, fragments))

	conn := d.dial()
	await(t, "a new flow leaves from the new node", func() bool {
		flows := c.exchange.Load().FlowsOf("anns")
		return len(flows) == 2 && flows[0].Node == a.name && flows[1].Node == c.name && c.exchange.Load().Holding() == 1
	})
	d.move(a)
	require.NoError(t, conn.Close())
	await(t, "a holder ends with its last flow", func() bool {
		folders, _ := filepath.Glob(filepath.Join(c.dir, "holders", "*"))
		return len(folders) == 0
	})
	require.NoError(t, <-w.ended)
	c.stop()
	require.Equal(t, answer, exchange(t, flow, fragments))
}

// away returns a desktop at b that has a connection at a.
func away(t *testing.T) (a, b *node, _ *desktop, _ net.Conn) {
	w := newWorld(t)
	a, b = w.node("a/1"), w.node("b/1")
	d := a.boot("anns")
	conn := d.dial()
	d.move(b)
	require.Equal(t, "!", exchange(t, conn, "!"))
	return a, b, d, conn
}

func TestAFlowOutlivesEitherDaemonButNotANewRuleAtEither(t *testing.T) {
	a, b, _, conn := away(t)
	a.stop()
	a.start(far.Port())
	require.Equal(t, "a", exchange(t, conn, "a"))
	b.stop()
	b.start(far.Port())
	require.Equal(t, "b", exchange(t, conn, "b"))
	a.stop()
	a.start(far.Port() + 1)
	isReset(t, conn)
	a.serverIsReset()

	a, b, _, conn = away(t)
	b.stop()
	b.start(far.Port() + 1)
	isReset(t, conn)
	a.serverIsReset()
}

func TestAFlowEndsOnceItsHoldersDaemonIsGivenARuleThatForbidsIt(t *testing.T) {
	a, _, _, conn := away(t)
	a.allow(far.Port())
	require.Equal(t, "a", exchange(t, conn, "a"))
	a.allow(far.Port() + 1)
	isReset(t, conn)
	a.serverIsReset()
}

func TestAFlowEndsOnceItsGuestsSiteForbidsIt(t *testing.T) {
	for _, how := range []string{"before the move", "after it", "beside an older daemon"} {
		t.Run(how, func(t *testing.T) {
			w := newWorld(t)
			a, b := w.node("a/1"), w.node("b/1")
			w.noCuts.Store(how == "beside an older daemon")
			d := a.boot("anns")
			conn := d.dial()
			exchange(t, d.dialUDP(), "?")
			if how != "before the move" {
				d.move(b)
				require.Equal(t, "a", exchange(t, conn, "a"))
			}
			if b.allow(far.Port() + 1); how == "before the move" {
				d.move(b)
			}
			await(t, "the holder has no socket left", func() bool {
				if w.noCuts.Load() {
					b.exchange.Load().Tick()
				}
				return len(w.ended) > 0 && a.exchange.Load().Holding() == 0
			})
			w.serverIsReset()
			isReset(t, conn)
		})
	}
}

func TestASiteCutsNoFlowThatItAllowsNorOneOfALaterEpoch(t *testing.T) {
	w := newWorld(t)
	a, b, c := w.node("a/1"), w.node("b/1"), w.node("c/1")
	d, other := a.boot("anns"), farAddress
	kept := d.dial()
	other.Port++
	a.allow(0)
	cut, err := gonet.DialTCP(d.inside.Stack, other, ipv4.ProtocolNumber)
	require.NoError(t, err)
	require.NoError(t, cut.SetDeadline(time.Now().Add(patience)))
	d.move(b)
	isReset(t, cut)
	require.Equal(t, "b", exchange(t, kept, "b"))

	d.fork(c)
	require.Equal(t, "c", exchange(t, kept, "c"))
	before := w.cuts.Load()
	b.allow(other.Port)
	await(t, "the stale copy's node has asked", func() bool { return w.cuts.Load() > before })
	require.Equal(t, "c", exchange(t, kept, "c"))
}

func TestAHolderThatDiesResetsASilentConnection(t *testing.T) {
	for name, die := range map[string]func(*node){"alone": func(n *node) { n.crash() }, "with its node": func(n *node) { n.stop(); n.crash() }} {
		t.Run(name, func(t *testing.T) {
			a, b, _, conn := away(t)
			await(t, "the host lists it", func() bool { return len(b.exchange.Load().FlowsOf("anns")) == 1 })
			die(a)
			await(t, "the host gives up", func() bool { b.exchange.Load().Tick(); return len(b.exchange.Load().FlowsOf("anns")) == 0 })
			isReset(t, conn)
		})
	}
}

func TestAGuestThatDiesHasItsServersReset(t *testing.T) {
	a, _, d, _ := away(t)
	d.end()
	a.serverIsReset()

	a, b, _, _ := away(t)
	b.stop()
	await(t, "its holder gives up", func() bool { a.exchange.Load().Tick(); return len(a.ended) > 0 })
	a.serverIsReset()
}

func TestAnEarlierEpochCanNeitherSendOnAFlowNorEndIt(t *testing.T) {
	a, b, d, conn := away(t)
	flow := d.dialUDP()
	answer := exchange(t, flow, "true")
	stale := d.fork(a)
	require.Equal(t, answer, exchange(t, flow, "true"))
	require.Equal(t, "?", exchange(t, conn, "?"))

	d.do(func() { // the stale copy's stream must run past the true one's, or it would only be taken for a repeat
		present := d.stay
		d.stay = stale
		for range 4 {
			_, err := io.WriteString(flow, "lies")
			require.NoError(t, err)
		}
		d.serveCard()
		d.lan.Step()
		d.stay = present
	})
	require.Equal(t, answer, exchange(t, flow, "true"))
	stale.end()
	await(t, "its daemon has let go", func() bool { return len(b.exchange.Load().FlowsOf("anns")) == 0 })
	require.Equal(t, answer, exchange(t, flow, "true"))
	require.Equal(t, "?", exchange(t, conn, "?"))
}

func TestAGuestThatKnowsAnothersHolderCannotReachIt(t *testing.T) {
	_, b, d, conn := away(t)
	other := b.boot("bobs")
	d.do(func() { other.do(func() { other.arrive(b, d.state, d.epoch+1) }) })
	other.dial() // behind its frames for that holder
	require.Equal(t, "?", exchange(t, conn, "?"))
}

func TestAConnectionIsResetIfItsHostGoesBackToTheLastRelease(t *testing.T) {
	_, b, _, conn := away(t)
	b.stop()
	b.older = true
	b.start(far.Port())
	isReset(t, conn)
}
