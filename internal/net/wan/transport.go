// Package wan carries authenticated, encrypted traffic between a cluster's nodes.
//
// Messages go by [Transport.Send] and [Transport.Burst]. Each arrives intact and at
// most once, or not at all, so the caller repeats it until it is answered. Streams
// go by [Transport.Dial] and [Transport.Handle]. A node takes TCP and UDP on one
// port, and keeps no key, connection or timer for a peer that it has not talked to.
// All of it goes through a third node while the direct way fails: see package detour.
// It goes in small packets while a path drops large ones.
package wan

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

const (
	// MaxPayload is the size of the largest message, except on the Control lane inside a site.
	MaxPayload = 8 << 20

	// maxLedger is the largest there, where one message may carry the site's whole ledger.
	maxLedger = 2<<30 - 1
)

// A Lane is a way for a message to travel.
type Lane uint8

const (
	// Datagram is UDP, with no handshake and no order. A message larger than a packet is split, with parity.
	Datagram Lane = iota
	// Relayed is Datagram, sent directly and also through nodes of two other sites, which cannot read it.
	Relayed
	// Control keeps messages in order, on a TLS connection of its own.
	Control
	// Bulk is Control on a second connection, so that large messages hold up no small ones.
	Bulk
)

// Config is what a Transport needs. Every field but Farewell is required.
type Config struct {
	Identity *pki.Identity
	Roster   *cluster.Roster
	Listen   string // host and port

	// Receive is given each message, and owns the payload. It is called from several goroutines.
	// Until it returns, the peer's ordered lane waits, or for a datagram all datagrams do.
	Receive func(from cluster.Node, payload []byte)

	// Farewell returns the datagram with which to answer one from a node that has been removed. Nothing else passes either way.
	Farewell func(to cluster.Node) []byte

	Log *slog.Logger
}

// A Transport is one node's end of its links to the others. Its methods are safe for concurrent use.
type Transport struct {
	config      Config
	self        cluster.Node
	tcp         *net.TCPListener
	udp         *net.UDPConn
	names       *resolve.Resolver    // resolve.System, but for tests
	strangers   *places.Pool[string] // by address
	unknown     chan netip.AddrPort  // see Strangers
	version     int                  // Version, but for tests
	silence     time.Duration        // see maxSilence
	stall       time.Duration        // see stallAfter
	began       time.Time
	wanNoted    atomic.Int64 // a clock.Time; see SoundWAN
	wanAnswered atomic.Int64 // likewise
	sounded     atomic.Int64 // likewise
	warnings    rate.Sometimes
	wanKnocks   *rate.Limiter

	ctx     context.Context // ends when Run stops
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu       sync.Mutex // guards the maps, and orders spawn against cancel
	peers    map[cluster.Node]*peer
	handlers map[string]handler // by purpose
}

// Listen binds the node's port. Only [Transport.Run] releases it.
func Listen(config Config) (*Transport, error) {
	tcp, udp, err := bind(config.Listen)
	if err != nil {
		return nil, err
	}
	t, err := newTransport(config, tcp, udp)
	if err != nil {
		return nil, errors.Join(err, tcp.Close(), udp.Close())
	}
	return t, nil
}

func newTransport(config Config, tcp *net.TCPListener, udp *net.UDPConn) (*Transport, error) {
	self := config.Identity.Node()
	if contact, ok := config.Roster.Contact(self); !ok || contact.DatagramKey != config.Identity.DatagramKey() {
		return nil, fmt.Errorf("the roster does not list %s with the datagram key of its identity", self)
	}
	t := &Transport{
		config: config, self: self, tcp: tcp, udp: udp, names: resolve.System, version: Version, silence: maxSilence, stall: stallAfter,
		began:     time.Now(),
		strangers: places.New[string](maxStrangers+1, maxStrangers),
		unknown:   make(chan netip.AddrPort, 1),
		warnings:  rate.Sometimes{First: 10, Interval: 10 * time.Second},
		wanKnocks: rate.NewLimiter(wanKnocksEachSecond, wanKnocksAtOnce),
		peers:     map[cluster.Node]*peer{},
		handlers:  map[string]handler{},
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	for lane, spec := range orderedLanes {
		t.handlers[spec.purpose] = func(p *peer, conn *Conn, serial uint64) { p.lanes[lane].read(conn, serial) }
	}
	t.handlers[tunnelPurpose], t.handlers[echoPurpose] = t.passOn, serveEcho
	for _, lack := range tune(tcp, udp) {
		config.Log.Error(lack.Harm, "remedy", lack.Remedy)
	}
	return t, nil
}

// Run receives until ctx ends, and then returns nil. By then every socket
// is closed, and no call to Receive or to a handler is in progress.
func (t *Transport) Run(ctx context.Context) error {
	readers, ctx := errgroup.WithContext(ctx)
	readers.Go(t.accept)
	readers.Go(t.readPackets)
	<-ctx.Done()

	t.mu.Lock()
	t.cancel()
	t.mu.Unlock()
	err := errors.Join(t.tcp.Close(), t.udp.Close(), readers.Wait())
	t.workers.Wait()
	return err
}

// Send queues a message for another node. It never blocks, and drops the message if the
// lane's queue is full or the node is out of reach. The message is payload and any more parts,
// joined, none of which the caller may change afterwards.
func (t *Transport) Send(to cluster.Node, lane Lane, payload []byte, more ...[]byte) {
	size := len(payload)
	for _, part := range more {
		size += len(part)
	}
	p, err := t.recipient(to, lane, size)
	switch {
	case err != nil:
		t.warn("dropped a message", "to", to, "error", err)
	case lane == Datagram:
		t.sendDatagram(p, nil, join(payload, more))
	case lane == Relayed:
		t.sendDatagram(p, t.relays(p), join(payload, more))
	default:
		p.lanes[lane].outbox.push(append([][]byte{binary.BigEndian.AppendUint32(nil, uint32(size)), payload}, more...)...)
	}
}

func join(payload []byte, more [][]byte) []byte {
	return append(slices.Clip(payload), slices.Concat(more...)...)
}

func (t *Transport) recipient(to cluster.Node, lane Lane, size int) (*peer, error) {
	if err := checkSize(int64(size), t.largest(to, lane)); err != nil {
		return nil, err
	}
	return t.peer(to)
}

// largest returns the size of the largest message to or from a node.
func (t *Transport) largest(node cluster.Node, lane Lane) int64 {
	if lane == Control && node.Site() == t.self.Site() {
		return maxLedger
	}
	return MaxPayload
}

var errSize = errors.New("over the limit")

func checkSize(size, largest int64) error {
	if size > largest {
		return fmt.Errorf("a message of %d bytes is %w of %d", size, errSize, largest)
	}
	return nil
}

// spawn runs f in a goroutine that Run waits for. Once Run is stopping it runs nothing, and reports false.
func (t *Transport) spawn(f func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ctx.Err() != nil {
		return false
	}
	t.workers.Go(f)
	return true
}

// warn logs at a bounded rate, since a stranger or a dead peer can cause warnings without end.
func (t *Transport) warn(message string, args ...any) {
	if t.ctx.Err() == nil {
		t.warnings.Do(func() { t.config.Log.Warn(message, args...) })
	}
}
