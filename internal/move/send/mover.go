// Package send is the source's end of moves and of copying ahead.
package send

import (
	"context"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A Mover carries out the moves of the desktops that its node hosts, and copies them ahead to where they are likely to go.
type Mover struct {
	move.Config
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup
	streams  *streams
	governor codec.Governor
	encoders chan struct{} // held by the levels whose tables take tens of megabytes

	mu       sync.Mutex
	outposts map[string]*outpost
	origins  map[string]origin
}

// An origin is where a desktop has just come from, and the standby that it left there.
type origin struct {
	epoch cluster.Epoch
	node  cluster.Node
	trees protocol.Trees
}

// An outpost is the sending side of one desktop, for one epoch.
type outpost struct {
	*Mover
	*source
	ctx     context.Context
	cancel  context.CancelFunc
	working sync.WaitGroup

	couriers map[target]*courier // guarded by Mover.mu
}

// A target is a site, or one of its nodes.
type target struct {
	site cluster.Site
	node cluster.Node
}

// NewMover returns a mover that has nothing to do.
func NewMover(cfg move.Config) *Mover {
	ctx, stop := context.WithCancel(context.Background())
	return &Mover{Config: cfg, ctx: ctx, stop: stop, streams: newStreams(cfg), encoders: make(chan struct{}, encodeAhead),
		outposts: map[string]*outpost{}, origins: map[string]origin{}}
}

// Close ends all transfers. Their requests stay in the ledger.
func (m *Mover) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.running.Wait()
	m.streams.close()
}

// Arrived notes what the site that a desktop has just come from was left holding.
func (m *Mover) Arrived(name string, epoch cluster.Epoch, from cluster.Node, left protocol.Trees) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.origins[name] = origin{epoch, from, left}
}

// Changed follows the ledger. It is called on the agent's loop.
func (m *Mover) Changed(record *ledger.Desktop) {
	var goals map[target]goal
	hosted := record.HostedBy(m.Site.Agent.Self()) && record.Started
	if hosted {
		goals = goalsOf(record)
		hold(goals, m.Site.Agent.State(), record)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	o, from := m.outposts[record.Name], m.origins[record.Name]
	delete(m.origins, record.Name)
	if o != nil && (!hosted || record.Epoch != o.record.Epoch) {
		o.close()
		o = nil
	}
	if o == nil && (len(goals) == 0 || m.ctx.Err() != nil) {
		return
	}
	o = m.outpost(record)
	for to, c := range o.couriers {
		c.aim(goals[to])
	}
	for to, g := range goals {
		if o.couriers[to] == nil && o.ctx.Err() == nil {
			c := newCourier(o, to, g)
			if from.epoch == record.Epoch && to == (target{site: from.node.Site()}) {
				c.keeper, c.theirs.trees = from.node, from.trees
			}
			o.couriers[to] = c
			o.working.Go(c.run)
		}
	}
}

// outpost returns the outpost of a desktop that this node hosts, which it makes if there is none. The caller holds mu.
func (m *Mover) outpost(record *ledger.Desktop) *outpost {
	if o := m.outposts[record.Name]; o != nil {
		return o
	}
	o := &outpost{Mover: m, source: &source{cfg: m.Config, record: record}, couriers: map[target]*courier{}}
	o.ctx, o.cancel = context.WithCancel(m.ctx)
	m.outposts[record.Name] = o
	m.running.Go(func() {
		<-o.ctx.Done()
		m.mu.Lock()   // no courier starts after this
		m.mu.Unlock() //nolint:staticcheck // see above
		o.working.Wait()
		o.source.close()
	})
	return o
}

func (o *outpost) close() {
	o.cancel()
	delete(o.outposts, o.record.Name)
}

// goalsOf returns where a desktop should be copied. While it is being moved, that is nowhere else.
func goalsOf(record *ledger.Desktop) map[target]goal {
	if m := record.Pending(); m != nil {
		return map[target]goal{{m.To, m.ToNode}: {move: m.ID, since: m.Requested, worth: ledger.Coming, first: true}}
	}
	goals := map[target]goal{}
	for i, p := range record.Prospects(time.Now()) {
		goals[target{site: p.Site}] = goal{worth: p.Worth, first: i == 0}
	}
	return goals
}

// Moving reports whether this node is carrying out any move.
func (m *Mover) Moving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, o := range m.outposts {
		for _, c := range o.couriers {
			if c.aimed().move != "" {
				return true
			}
		}
	}
	return false
}

// Progress returns the state of the desktop's move, if this node is carrying one out.
func (m *Mover) Progress(name string) (Progress, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if o := m.outposts[name]; o != nil {
		for _, c := range o.couriers {
			if p := c.describe(); p.MoveID != "" {
				return p, true
			}
		}
	}
	return Progress{}, false
}

// onLink returns how long bytes take at a rate.
func onLink(bytes, rate int64) time.Duration {
	return time.Duration(float64(bytes) / float64(max(rate, 1)) * float64(time.Second))
}
