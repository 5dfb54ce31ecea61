package outbound

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
)

const (
	// A guest's daemon pings each of its holders so often, which also renews the lease there.
	// Silence is counted in pings, so that a node which was itself stopped blames nobody.
	pingEvery = 500 * time.Millisecond

	holderGoneAfter = 20
	guestGoneAfter  = 60

	// A node sends other sites at most so many bytes a second between one guest and one holder, and for all of them.
	pairRate, nodeRate = 20e6 / 8, 50e6 / 8
	burst              = 1 << 20

	// wireOverhead is what IP, UDP and package wan add to a message.
	wireOverhead = 84
)

// ExchangeConfig is what an Exchange needs. Its functions are called from many goroutines.
type ExchangeConfig struct {
	Self cluster.Node
	Dir  string // for holders' folders alone, and gone after a reboot
	Log  *slog.Logger

	// Epoch returns that of a guest which Config.Find has returned.
	Epoch func(Guest) cluster.Epoch

	// Start starts a desktop's holder, and returns once that listens at process.SocketName in the folder.
	Start func(dir, desktop string) error

	// Send passes a message to another node's Receive, or drops it. It does not wait.
	Send func(to cluster.Node, payload []byte)

	// Uplink is uplink.Link's Admit.
	Uplink func(desktop string, to cluster.Node, size int) (admitted bool, advice int64)
}

// An Exchange passes frames between supervisors and holders, at this node and at others. It repeats none, and
// the next daemon learns all that it knew from those processes. It works while Serve has it, and is safe for concurrent use.
type Exchange struct {
	cfg     ExchangeConfig
	limit   *rate.Limiter
	workers sync.WaitGroup
	adopted atomic.Bool // so a holder that it lacks is gone

	mu      sync.Mutex // guards the maps, and the fields of their values that say so
	holders map[guestnet.Key]*holder
	ties    map[tieKey]*tie
}

// NewExchange returns one that knows nobody.
func NewExchange(cfg ExchangeConfig) *Exchange {
	return &Exchange{cfg: cfg, limit: rate.NewLimiter(nodeRate, burst), holders: map[guestnet.Key]*holder{}, ties: map[tieKey]*tie{}}
}

// The first byte of a message says which way its frame goes.
const (
	toHolder = iota
	toGuest
)

// Receive acts on a message from another node's Exchange. It does not wait.
func (x *Exchange) Receive(from cluster.Node, payload []byte) {
	if f, err := guestnet.DecodeFrame(payload[min(1, len(payload)):]); err == nil {
		x.deliver(from, payload[0], f)
	}
}

func (x *Exchange) deliver(from cluster.Node, way byte, f guestnet.Frame) {
	if f.Node = from; way == toHolder {
		x.deliverToHolder(f)
	} else {
		x.deliverToGuest(f)
	}
}

// A sender is one end of a tunnel.
type sender struct {
	line   *guestnet.Line
	limit  *rate.Limiter
	remind rate.Sometimes // of pairRate
}

func newSender(line *guestnet.Line) *sender {
	return &sender{line, rate.NewLimiter(pairRate, burst), rate.Sometimes{Interval: 100 * time.Millisecond}}
}

// admit reports whether a frame may go to its node, and tells its sender any rate to keep to.
func (x *Exchange) admit(from *sender, desktop string, f guestnet.Frame) bool {
	if f.Kind != guestnet.Carry || f.Node.Site() == x.cfg.Self.Site() {
		return true
	}
	advise := func(rate int64) {
		from.line.Send(guestnet.Frame{Kind: guestnet.Advice, Key: f.Key, Number: uint64(min(rate, pairRate))})
	}
	now, size := time.Now(), len(f.Append(nil))+wireOverhead
	if !from.limit.AllowN(now, size) {
		from.remind.Do(func() { advise(pairRate) })
		return false
	}
	if !x.limit.AllowN(now, size) {
		return false
	}
	admitted, advice := x.cfg.Uplink(desktop, f.Node, size)
	if advice > 0 {
		advise(advice)
	}
	return admitted
}

// send passes a frame to its node. It must be called with no lock held.
func (x *Exchange) send(way byte, f guestnet.Frame) {
	to := f.Node
	if f.Node = ""; to == x.cfg.Self {
		x.deliver(to, way, f)
	} else if to != "" {
		x.cfg.Send(to, f.Append([]byte{way}))
	}
}

// Run calls Tick until ctx ends.
func (x *Exchange) Run(ctx context.Context) error {
	for clock.Sleep(ctx, pingEvery) == nil {
		x.Tick()
	}
	return nil
}

// Tick pings, and gives up on those who have been silent for too many ticks.
func (x *Exchange) Tick() {
	x.pingHolders()
	x.pruneHolders()
}
