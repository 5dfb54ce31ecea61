// Package send is the source's end of moves and of copying ahead. It observes the desktop and
// the link, asks package policy what to do, and does it.
//
// The Mover has a sender for each desktop and destination. A sender makes one transfer after
// another, and each transfer has a place in the uplinks' schedules and at most one session.
package send

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// sizingWork is about what it takes to size a move whose desktop has been scanned before.
const sizingWork = 10 * time.Millisecond

// mostLooks is how many desktops are scanned for copying ahead at once. A first scan hashes the whole memory, and can use every
// spare core. The second place keeps a large memory from holding up the others.
const mostLooks = 2

// sessionWork is about what the smallest move costs all the nodes that take part in it.
const sessionWork = 250 * time.Millisecond

// A node whose bulk work has less than this share puts off copying ahead while it sends moves, or has lately taken one in.
// It does so for at most mostPutOff at a time.
const rushedBelow, arrivalsWithin, mostPutOff = 2, 5 * time.Second, 30 * time.Second

const inquiriesEachSecond, inquiriesAtOnce = 0.5, 4

// A Mover carries out the moves of the desktops that its node hosts, and copies them ahead to where they are likely to go.
type Mover struct {
	cfg     move.Config
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	streams *session.Streams
	encoder *encoder
	early   chan struct{} // held by the moves that have opened a session before their turn
	sizing  *pace.Gate    // before a move that has no session looks at its desktop
	looking *pace.Gate    // and before a copy ahead does, so that no move waits behind those
	opening *pace.Gate    // before a move opens its session

	looks    *semaphore.Weighted // of mostLooks
	sessions atomic.Int64        // open, or being opened

	// inquiries bounds the moves that go ahead of the queue to learn what their receivers hold. Each keeps
	// its session afterwards. Any others queue as first visits, and try again when they are next sized.
	inquiries *rate.Limiter

	hashes fullHashes

	reviewing   chan struct{}
	firstCopies *rate.Limiter
	offsite     offsiteNotes
	neighbours  neighbours

	mu       sync.Mutex
	desktops map[string]*desktop
	origins  map[string]origin
	sleepers successions
	hosted   map[string]bool // also those that have nowhere to go, whose users come and go all the same
	noting   map[string]bool // see propose

	lastArrival time.Time
}

// An origin is where a desktop has just come from, and the standby that it left there.
type origin struct {
	epoch cluster.Epoch
	node  cluster.Node
	trees protocol.Trees

	keepers []cluster.Node // as that node knew them
}

// A desktop is the sending side of one, for one epoch.
type desktop struct {
	source  *source.Source
	cover   *cover
	keepers keepers
	ctx     context.Context
	cancel  context.CancelFunc
	working sync.WaitGroup // those who use the source

	senders map[target]*sender // guarded by Mover.mu
}

// NewMover returns a mover that has nothing to do.
func NewMover(cfg move.Config, streams *session.Streams) *Mover {
	ctx, stop := context.WithCancel(context.Background())
	m := &Mover{
		reviewing: make(chan struct{}, 1), firstCopies: rate.NewLimiter(firstCopiesEachSecond, 1), offsite: offsiteNotes{news: make(chan struct{}, 1)},
		cfg: cfg, ctx: ctx, stop: stop, streams: streams, encoder: newEncoder(), early: make(chan struct{}, policy.EarlySessions),
		sizing: pace.NewSteadyGate(sizingWork), looking: pace.NewSteadyGate(sizingWork), opening: pace.NewGate(sessionWork),
		looks:     semaphore.NewWeighted(mostLooks),
		inquiries: rate.NewLimiter(inquiriesEachSecond, inquiriesAtOnce),
		desktops:  map[string]*desktop{}, origins: map[string]origin{}, sleepers: successions{}, hosted: map[string]bool{}, noting: map[string]bool{},
	}
	m.running.Go(m.recordCopies)
	return m
}

// Run works out again, now and then, where each desktop is likely to go. That changes with the time of day, as hints run out, and as users come and go.
func (m *Mover) Run(ctx context.Context) error {
	for reviews := time.Tick(max(m.cfg.Scale.Clock(policy.ReviewEvery), policy.ShortestLook)); ; {
		var names []string
		select {
		case <-reviews:
			m.ReviewAll()
		case <-m.reviewing:
			m.mu.Lock()
			names = slices.Collect(maps.Keys(m.hosted))
			m.mu.Unlock()
		case <-m.cfg.Presence.Changed():
			m.mu.Lock()
			names = slices.DeleteFunc(m.cfg.Presence.News(), func(name string) bool { return !m.hosted[name] })
			m.mu.Unlock()
		case <-ctx.Done():
			return nil
		}
		for _, name := range names {
			m.revisit(name)
		}
	}
}

// ReviewAll has Run do that now, as when a site has joined or left. It does not block.
func (m *Mover) ReviewAll() { chans.Signal(m.reviewing) }

// Close ends all transfers. Their requests stay in the ledger.
func (m *Mover) Close() {
	m.mu.Lock()
	m.stop()
	m.mu.Unlock()
	m.running.Wait()
}

// Arrived notes what the site that a desktop has just come from was left holding, and which nodes it knew to keep other copies.
func (m *Mover) Arrived(name string, epoch cluster.Epoch, from cluster.Node, left protocol.Trees, keepers []cluster.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.origins[name], m.lastArrival = origin{epoch, from, left, keepers}, time.Now()
}

// rushed reports whether the node is short of cores or disk while desktops are moving to it or from it.
// Moves then leave the link idle, and copies ahead that filled it would take their cores.
func (m *Mover) rushed() bool {
	m.mu.Lock()
	receiving := time.Since(m.lastArrival) < arrivalsWithin
	m.mu.Unlock()
	return pace.Share() < rushedBelow && (receiving || m.Moving())
}

func (m *Mover) hosts(record *ledger.Desktop) bool {
	return record.HostedBy(m.cfg.Site.Agent.Self()) && record.Started
}

// Changed follows the ledger. It is called on the agent's loop.
func (m *Mover) Changed(record *ledger.Desktop) {
	var goals map[target]goal
	var note ledger.Command
	hosted := m.hosts(record)
	if hosted {
		goals, note = m.review(record)
	} else {
		m.cfg.Presence.Forget(record.Name)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.hosted[record.Name] = true; !hosted {
		delete(m.hosted, record.Name)
	}
	if note != nil {
		m.propose(record.Name, note)
	}
	d, from := m.desktops[record.Name], m.origins[record.Name]
	delete(m.origins, record.Name)
	if d != nil {
		m.reportEnded(d, record)
	}
	var ended map[target]*sender
	if d != nil && (!hosted || record.Epoch != d.source.Record.Epoch) {
		d.cancel()
		delete(m.desktops, record.Name)
		d, ended = nil, d.senders
	}
	former := m.sleepers.follow(record, m.cfg.Site.Agent.Self(), ended)
	state := m.cfg.Site.Agent.State()
	covered := hosted && state.Version >= ledger.Version6
	if d == nil && len(goals) == 0 && !covered || m.ctx.Err() != nil {
		return
	}
	if d = m.desktop(record); from.epoch == record.Epoch && from.node != "" {
		d.keepers.note(from.keepers...)
		d.keepers.note(from.node)
	}
	if covered {
		d.cover.aim(state, record, goals)
	}
	for to, s := range d.senders {
		// While a move is pending the others only rest, since it may yet be cancelled.
		if g, wanted := goals[to]; wanted || record.Pending() != nil && !to.diskOnly {
			s.aim(g)
		} else {
			s.cancel()
			delete(d.senders, to)
		}
	}
	for to, g := range goals {
		if d.senders[to] == nil {
			var left origin
			if from.epoch == record.Epoch && to.site == from.node.Site() && to.node == "" {
				left = from
			}
			s := newSender(m, d, to, g, left)
			d.senders[to], s.predecessor = s, former[to]
			d.working.Go(s.run)
		}
	}
}

// desktop returns the sending side of one that this node hosts, which it makes if there is none. The caller holds mu.
func (m *Mover) desktop(record *ledger.Desktop) *desktop {
	if d := m.desktops[record.Name]; d != nil {
		return d
	}
	ctx, cancel := context.WithCancel(m.ctx)
	d := &desktop{source: source.New(ctx, m.cfg, record), cover: newCover(m, record), ctx: ctx, cancel: cancel, senders: map[target]*sender{}}
	m.desktops[record.Name] = d
	m.running.Go(func() { m.closeWhenDone(d) })
	return d
}

func (m *Mover) closeWhenDone(d *desktop) {
	<-d.ctx.Done()
	m.mu.Lock()   // no work starts after this
	m.mu.Unlock() //nolint:staticcheck // see above
	d.working.Wait()
	d.source.Close()
}

// Read lends use the open source of a desktop that this node hosts. Its context ends if the desktop leaves.
func (m *Mover) Read(ctx context.Context, name string, use func(context.Context, *source.Source) error) error {
	var d *desktop
	m.cfg.Site.Do(func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if record := m.cfg.Site.Agent.State().Desktop(name); m.hosts(record) && m.ctx.Err() == nil {
			d = m.desktop(record)
			d.working.Add(1)
		}
	})
	if d == nil {
		return fmt.Errorf("desktop %s is not running on %s", name, m.cfg.Self)
	}
	defer d.working.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.ctx, cancel)()
	if err := d.source.Open(ctx); err != nil {
		return err
	}
	return use(ctx, d.source)
}

// Moving reports whether this node is carrying out any move.
func (m *Mover) Moving() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, d := range m.desktops {
		for _, s := range d.senders {
			if s.aimed().move != "" {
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
	if d := m.desktops[name]; d != nil {
		for _, s := range d.senders {
			if g := s.aimed(); g.move != "" {
				return s.tracker.describe(g.held), true
			}
		}
	}
	return Progress{}, false
}

// A Lag is how far a standby was behind its desktop at one time.
type Lag struct {
	Bytes int64 // before encoding
	At    time.Time

	// Roots are those of the standby that it was measured against. One is Absent for a volume that is not sent.
	Roots [protocol.Volumes]page.Hash
}

// FlowTo returns the number of the latest flow that has copied the desktop ahead to the site, or zero.
func (m *Mover) FlowTo(name string, site cluster.Site) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if d := m.desktops[name]; d != nil && d.senders[target{site: site}] != nil {
		return d.senders[target{site: site}].flow.Load()
	}
	return 0
}

// Lags returns the sites to which this node copies the desktop. A lag is zero until it has been measured.
func (m *Mover) Lags(name string) map[cluster.Site]Lag {
	m.mu.Lock()
	defer m.mu.Unlock()
	lags := map[cluster.Site]Lag{}
	if d := m.desktops[name]; d != nil {
		for to, s := range d.senders {
			if !to.diskOnly {
				lags[to.site] = *s.lag.Load()
			}
		}
	}
	return lags
}
