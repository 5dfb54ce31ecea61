// Package health lets a node notice that it is running badly: its disk is slow or full, its port
// loses or delays packets, or its daemon waits for a processor.
//
// Each node measures itself, and compares that with a few partners in its site. Only a node that is
// far worse than they are is at fault, so trouble that the whole site shares changes nobody's standing.
package health

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// Partners is the most nodes that one is compared with.
	Partners = 3

	tick = 250 * time.Millisecond

	// A disk that nothing casts doubt on is probed this often.
	probeEvery = ProbedWithin - tick

	// ProbedWithin is the longest from one probe of a sound disk to the next.
	ProbedWithin = ledger.DatedWithin

	// A disk that has been slow is probed with several syncs in a row, since one that allows few operations a second is quick when idle.
	burst = 4

	hungSync = time.Second

	lateTicks = 20 // of which the lateness is kept
)

// Ping asks a partner for a Pong.
type Ping struct {
	Sent   clock.Time
	Steady clock.Time `cbor:",omitempty"` // as Monitor.Steady
	Probe  bool       `cbor:",omitempty"` // the sender's disk is slow, so it needs a fresh reading of the partner's
}

// Pong answers it.
type Pong struct {
	Sent   clock.Time
	Vitals Vitals

	Answered clock.Time `cbor:",omitempty"` // by the partner's clock
	Steady   clock.Time `cbor:",omitempty"` // and as its Monitor.Steady
	Date     int64      `cbor:",omitempty"` // in milliseconds since 1970
}

// Config says what a Monitor works with. Its functions are called on the loop, except for Sync.
type Config struct {
	Loop loop.Loop
	Send func(to cluster.Node, msg any)

	// Partners returns up to Partners other nodes of the site that are well.
	Partners func() []cluster.Node

	// Sync writes a little to the node's disk, and syncs it.
	Sync func()

	// Waiting returns the longest that any write has now waited for the disk.
	Waiting func() time.Duration

	Space func() ledger.Space

	// Failing reports whether the disk returns errors.
	Failing func() bool

	// Leased returns for how long the node has held its lease without a lapse, which takes no datagrams.
	Leased func() time.Duration

	// Report is called at each tick with what ails the node, which is zero if nothing does.
	Report func(ledger.Ailment)
}

// A Monitor watches one node. Its methods are called on its loop.
type Monitor struct {
	cfg    Config
	due    clock.Time // the next tick
	steady clock.Time
	late   []time.Duration // of the last ticks
	paths  map[cluster.Node]*path
	vitals Vitals
	judge  judge
	zero   atomic.Pointer[time.Time] // the second latest of the paths'

	probed   clock.Time    // when the last sync of a probe began
	probing  bool          // it has not ended
	lastSync time.Duration // the longest of the last probe's
	asked    bool          // by a partner, for a probe
}

// Start starts a monitor, which runs for as long as its loop does.
func Start(cfg Config) *Monitor {
	m := &Monitor{cfg: cfg, steady: cfg.Loop.Now(), late: make([]time.Duration, lateTicks), paths: map[cluster.Node]*path{}}
	m.wait()
	return m
}

// Steady returns a clock that begins at the node's own, and then only counts ticks. So it never jumps, and never goes back in one boot.
func (m *Monitor) Steady() clock.Time { return m.steady }

func (m *Monitor) wait() {
	wait := loop.UntilPoll(m.cfg.Loop, tick)
	m.due = m.cfg.Loop.Now().Add(wait)
	m.cfg.Loop.After(wait, m.tick)
}

// Receive takes a Ping or a Pong.
func (m *Monitor) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Ping:
		m.asked = m.asked || msg.Probe
		m.cfg.Send(from, Pong{msg.Sent, m.vitals, m.cfg.Loop.Now(), m.steady, m.cfg.Loop.Wall().UnixMilli()})
	case Pong:
		if p := m.paths[from]; p != nil {
			p.answered(m.cfg.Loop.Now(), msg)
			p.zero = time.UnixMilli(msg.Date).Add(-m.cfg.Loop.Now().Sub(0))
		}
	}
}

// Doubt says that an attempt failed in which the node was a replica. If it is any worse than its partners, it is the likely cause.
func (m *Monitor) Doubt() { m.judge.doubted = m.cfg.Loop.Now().Add(doubtFor) }

// DisksAreOut reports whether half of the partners say that their disks hang or fail, or have fallen silent while another speaks.
// It needs no ledger, which is on those disks.
func (m *Monitor) DisksAreOut() bool {
	var heard, silent, out int
	for _, p := range m.paths {
		if p.current(m.cfg.Loop.Now()) {
			if heard++; p.vitals.Failing || p.vitals.Sync >= hungSync {
				out++
			}
		} else {
			silent++
		}
	}
	return heard > 0 && 2*(out+silent) >= heard+silent
}

// DiskHangs reports whether this node's probe has long had no answer.
func (m *Monitor) DiskHangs() bool {
	return m.probing && m.cfg.Loop.Now().Sub(m.probed) >= ProbedWithin
}

func (m *Monitor) tick() {
	m.steady = min(m.steady.Add(tick), m.cfg.Loop.Now())
	now := m.cfg.Loop.Now()
	m.late = append(m.late[1:], now.Sub(m.due))
	m.wait()

	partners, paths := m.cfg.Partners(), map[cluster.Node]*path{}
	var theirs []Vitals
	for _, node := range partners {
		if paths[node] = m.paths[node]; paths[node] == nil {
			paths[node] = new(path)
		}
		if p := paths[node]; p.current(now) {
			theirs = append(theirs, p.vitals)
		}
	}
	m.paths = paths
	m.measure(now)
	if m.deaf() { // its partners are well by the ledger's word, which is all that it has of them
		m.vitals.Loss, m.vitals.Gaps, theirs = 1, keptPings, []Vitals{{Sync: m.vitals.Sync, Late: m.vitals.Late, Space: m.vitals.Space}}
	}
	m.compareDates(now)
	m.cfg.Report(m.judge.weigh(now, m.vitals, theirs))

	slow := m.vitals.Sync > slowSync || m.judge.ailment.Cause == ledger.SlowDisk
	for _, node := range partners {
		m.paths[node].sent(now)
		m.cfg.Send(node, Ping{now, m.steady, slow})
	}
	switch {
	case m.probing:
	case slow:
		m.probe(burst, 0)
	case m.asked || now.Sub(m.probed) >= probeEvery || m.cfg.Waiting() > slowSync:
		m.probe(1, 0)
	}
}

// deaf reports whether the node is in touch with its site, and yet no ping is answered, as behind a firewall that drops UDP.
// With one partner, the fault might be that one's.
func (m *Monitor) deaf() bool {
	for _, p := range m.paths {
		if !p.silent() {
			return false
		}
	}
	return len(m.paths) > 1 && m.cfg.Leased() >= silentPings*tick
}

// measure takes the best of the paths for the port's reading. A bad port spoils all of its own node's, and only one of any other's.
func (m *Monitor) measure(now clock.Time) {
	m.vitals = Vitals{Sync: m.lastSync, Late: quantile(m.late, 0.7), Lately: quantile(m.late[lateTicks-ownTicks:], 0.7), Space: m.cfg.Space(), Failing: m.cfg.Failing()}
	if m.probing {
		m.vitals.Sync = max(m.lastSync, now.Sub(m.probed))
	}
	var losses []float64
	var gaps []int
	var trips []time.Duration
	for _, p := range m.paths {
		if p.current(now) {
			loss, runs := p.loss(now)
			losses, gaps, trips = append(losses, loss), append(gaps, runs), append(trips, p.roundTrip())
		}
	}
	if len(losses) > 0 {
		m.vitals.Loss, m.vitals.Gaps, m.vitals.RoundTrip = slices.Min(losses), slices.Min(gaps), slices.Min(trips)
	}
}

func (m *Monitor) probe(syncs int, longest time.Duration) {
	m.probing, m.asked, m.probed = true, false, m.cfg.Loop.Now()
	m.cfg.Loop.Go(m.cfg.Sync, func() {
		if longest = max(longest, m.cfg.Loop.Now().Sub(m.probed)); syncs > 1 && longest <= slowSync {
			m.probe(syncs-1, longest)
		} else {
			m.probing, m.lastSync = false, longest
		}
	})
}

// quantile returns the value that the given share of some are below, or zero for none.
func quantile[T time.Duration | float64](values []T, share float64) T {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[int(share*float64(len(values)))]
}
