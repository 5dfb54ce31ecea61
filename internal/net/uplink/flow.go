package uplink

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	lanRate = 1 << 30

	// demandGap is the least time between two demands, however fast the need changes.
	demandGap = 10 * time.Millisecond
)

// A Flow is one stream's place in the schedules of its two uplinks. It is safe for concurrent use.
type Flow struct {
	link    *Link
	id      FlowID
	local   bool
	news    chan struct{} // the schedulers should hear from it now
	closed  chan struct{}
	running sync.WaitGroup

	mu      sync.Mutex
	to      cluster.Node
	need    *Need // nil until there is one
	since   time.Time
	told    Need
	grants  [2]heldGrant  // up, then down
	changed chan struct{} // closed and replaced when they change
	pacer   pacer
}

type heldGrant struct {
	Grant
	from cluster.Node
	at   clock.Time
}

// Status is a flow's standing.
type Status struct {
	Known    bool  // both schedulers have answered
	Rate     int64 // granted now, in bytes a second
	Capacity int64 // of the slower uplink, as it is now thought to be
	Ceiling  int64 // and as its operator has it
	Place    int   // how many moves are ahead
	Wait     time.Duration
	Bytes    int64 // that the flow still has to send
}

// Redirect says which node of the other site will pass demands on to its scheduler.
func (f *Flow) Redirect(to cluster.Node) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.to = to
	chans.Signal(f.news)
}

// Want says what the flow has to send, counting from now, and since when it has been waiting to.
func (f *Flow) Want(need Need, since time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.need == nil || need.Class != f.told.Class || need.Bytes > 2*f.told.Bytes || 2*need.Bytes < f.told.Bytes && f.status().Rate == 0 {
		chans.Signal(f.news)
	}
	f.need, f.since = &need, since
}

// Revise corrects the bytes that the flow has to send.
func (f *Flow) Revise(by int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.need != nil {
		f.need.Bytes = max(f.need.Bytes+by, 0)
	}
}

// Promote moves the flow's need to another class.
func (f *Flow) Promote(class Class, since time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.need != nil && f.need.Class != class {
		f.need.Class, f.since = class, since
		chans.Signal(f.news)
	}
}

// Status returns the flow's standing.
func (f *Flow) Status() Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.status()
}

func (f *Flow) status() Status {
	if f.local {
		return Status{Known: true, Rate: lanRate, Capacity: lanRate, Ceiling: lanRate}
	}
	up, down := f.grants[0], f.grants[1]
	if clock.Now().Sub(min(up.at, down.at)) > grantLife {
		return Status{}
	}
	return Status{
		Known: true, Rate: min(up.Rate, down.Rate), Capacity: min(up.Capacity, down.Capacity), Ceiling: min(up.Ceiling, down.Ceiling),
		Place: max(up.Place, down.Place), Wait: max(up.Wait, down.Wait), Bytes: f.told.Bytes,
	}
}

// Changed returns a channel that is closed when the next grant comes.
func (f *Flow) Changed() <-chan struct{} {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.changed
}

// Await returns once the flow may send.
func (f *Flow) Await(ctx context.Context) (Status, error) {
	for {
		changed := f.Changed()
		if status := f.Status(); status.Rate > 0 {
			return status, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return Status{}, context.Cause(ctx)
		}
	}
}

// Close gives up the flow's place.
func (f *Flow) Close() {
	close(f.closed)
	f.running.Wait()
	f.link.mu.Lock()
	defer f.link.mu.Unlock()
	delete(f.link.flows, f.id.Number)
}

func side(down bool) int {
	if down {
		return 1
	}
	return 0
}

func (f *Flow) granted(from cluster.Node, g Grant) {
	f.mu.Lock()
	defer f.mu.Unlock()
	held := &f.grants[side(g.Down)]
	if from == held.from && g.Seq <= held.Seq && clock.Now().Sub(held.at) < grantLife {
		return
	}
	if was := held.Rate; max(was, g.Rate) > min(was, g.Rate)*5/4 {
		chans.Signal(f.news) // the other end can share out the difference
	}
	*held = heldGrant{g, from, clock.Now()}
	close(f.changed)
	f.changed = make(chan struct{})
}

func (f *Flow) run() {
	var seq uint64
	tell := func(done bool) time.Duration {
		seq++
		to, demands, next := f.demands(seq, done)
		for _, d := range demands {
			if d.Down {
				f.link.send(to, d)
			} else {
				f.link.send(f.id.Node, d)
			}
		}
		return next
	}
	defer tell(true)
	for {
		next := time.After(tell(false))
		select {
		case <-time.After(demandGap):
		case <-f.closed:
			return
		}
		select {
		case <-f.news:
		case <-next:
		case <-f.closed:
			return
		}
	}
}

// demands returns what to tell the two schedulers, and how long until they should be told again.
func (f *Flow) demands(seq uint64, done bool) (to cluster.Node, _ []Demand, next time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.need == nil {
		return f.to, nil, waitingRepeat
	}
	status := f.status()
	f.told = *f.need
	sample, usable := f.pacer.sample(status)
	if f.told.Class < Move { // it sends datagrams, so its idle stream says nothing of what it uses
		usable = math.MaxInt64
	}
	d := Demand{Flow: f.id, Seq: seq, Done: done, Need: f.told, Waited: max(time.Since(f.since), 0), Sent: f.pacer.sent, Sample: sample}
	demands := []Demand{d, d}
	demands[0].Peer, demands[1].Peer, demands[1].Down = f.to.Site(), f.id.Node.Site(), true
	for i := range demands {
		if demands[i].Limit = math.MaxInt64; f.grants[1-i].at != 0 {
			demands[i].Limit = f.grants[1-i].Rate
			if clock.Now().Sub(f.grants[1-i].at) > grantLife {
				demands[i].Limit = 0
			}
		}
		demands[i].Limit = min(demands[i].Limit, usable)
	}
	switch {
	case status.Known && f.told.Class == Users:
		next = waitingRepeat // each reading of its meter is news
	case status.Rate > 0 && f.told.Bytes > 0 && duration(f.told.Bytes, status.Rate) < activeRepeat+lookahead:
		next = 2 * demandGap
	case !status.Known || f.grants[0].Rate > 0 || f.grants[1].Rate > 0:
		next = activeRepeat
	default:
		next = waitingRepeat
	}
	if stale := clock.Now().Sub(f.grants[1].at) > waitingRepeat+activeRepeat*4; !stale && f.grants[1].from != "" {
		return f.grants[1].from, demands, next // straight to the scheduler, while it answers
	}
	return f.to, demands, next
}
