package uplink

import (
	"context"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A mesh is sites a, b and c, of two nodes each. Their uplinks have 100, 50 and 100 Mbit/s.
type mesh struct {
	t     *testing.T
	links map[cluster.Node]*Link

	mu   sync.Mutex
	dead map[cluster.Node]bool // a site's first node that is not schedules it
}

func newMesh(t *testing.T) *mesh {
	m := &mesh{t: t, links: map[cluster.Node]*Link{}, dead: map[cluster.Node]bool{}}
	for site, mbit := range map[cluster.Node]int64{"a": 100, "b": 50, "c": 100} {
		for _, self := range []cluster.Node{site + "/1", site + "/2"} {
			m.links[self] = New(Config{
				Self: self,
				Send: func(to cluster.Node, payload []byte) {
					if m.up(self) && m.up(to) {
						m.links[to].Receive(self, payload)
					}
				},
				Site: func() (cluster.Node, Policy) {
					policy := Policy{Rate: mbit * Mbit, CopyAhead: true}
					if m.up(site + "/1") {
						return site + "/1", policy
					}
					return site + "/2", policy
				},
			})
		}
	}
	var running sync.WaitGroup
	for _, l := range m.links {
		running.Go(func() { assert.NoError(t, l.Run(t.Context())) })
	}
	t.Cleanup(running.Wait)
	return m
}

func (m *mesh) up(node cluster.Node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.dead[node]
}

func (m *mesh) kill(node cluster.Node) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.dead[node] = true
}

func (m *mesh) move(from, to cluster.Node, bytes int64) (f *Flow, done func()) {
	f = m.links[from].Open(to)
	f.Want(Need{Class: Move, Bytes: bytes}, time.Now())
	done = sync.OnceFunc(f.Close)
	m.t.Cleanup(done)
	return f, done
}

func (m *mesh) await(f *Flow, ok func(Status) bool) {
	m.t.Helper()
	require.Eventually(m.t, func() bool { return ok(f.Status()) }, time.Minute, time.Millisecond)
}

func TestAFlowGetsTheLesserOfItsTwoUplinks(t *testing.T) {
	m := newMesh(t)
	for _, ends := range [][2]cluster.Node{{"a/2", "b/2"}, {"b/1", "c/1"}} {
		f, _ := m.move(ends[0], ends[1], 100*mib)
		m.await(f, func(s Status) bool { return s.Rate == goodput(50*Mbit) && s.Ceiling == s.Rate })
	}
}

func TestFlowsFromTwoSitesQueueAtTheirDestinationAndOutliveItsScheduler(t *testing.T) {
	m := newMesh(t)
	first, done := m.move("a/1", "b/2", 100*mib)
	second, _ := m.move("c/2", "b/2", 900*mib)
	m.await(first, func(s Status) bool { return s.Rate > 0 })
	m.await(second, func(s Status) bool { return s.Known && s.Rate == 0 && s.Place == 1 && s.Wait > 0 })
	m.kill("b/1")
	done()
	m.await(second, func(s Status) bool { return s.Rate > 0 && s.Place == 0 })
}

func TestAFlowNeedsAGrantOnlyBetweenSites(t *testing.T) {
	m := newMesh(t)
	m.kill("a/1")
	local, _ := m.move("a/1", "a/2", mib)
	remote, _ := m.move("a/1", "b/1", mib)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := local.Await(ctx)
	require.NoError(t, err)
	_, err = remote.Await(ctx)
	require.ErrorIs(t, err, context.Canceled)
}

func TestAGrantIsNotReplacedByAnOlderOneAndExpires(t *testing.T) {
	f := &Flow{changed: make(chan struct{})}
	f.granted("b/1", Grant{Down: true, Seq: 1, Rate: 100})
	f.granted("a/1", Grant{Seq: 2, Rate: 10})
	f.granted("a/1", Grant{Seq: 1, Rate: 20})
	require.EqualValues(t, 10, f.Status().Rate)
	f.granted("a/2", Grant{Seq: 1, Rate: 30})
	require.EqualValues(t, 30, f.Status().Rate, "a successor counts afresh")
	f.grants[0].at = clock.Now().Add(-2 * grantLife)
	require.Zero(t, f.Status())
}

func TestACutoverIsCountedInFullThoughItsStreamIsIdle(t *testing.T) {
	limit := func(class Class) int64 {
		f := &Flow{changed: make(chan struct{}), need: &Need{Class: class, Bytes: mib}}
		f.granted("a/1", Grant{Rate: 10 * mib, Capacity: 10 * mib})
		f.granted("b/1", Grant{Down: true, Rate: 10 * mib, Capacity: 10 * mib})
		f.pacer.marks = []mark{{at: time.Now().Add(-window), granted: true}}
		_, demands, _ := f.demands(1, false)
		return demands[0].Limit
	}
	require.Less(t, limit(Move), int64(mib))
	require.EqualValues(t, 10*mib, limit(Cutover))
}

func FuzzMessages(f *testing.F) {
	for _, msg := range []any{
		Grant{Rate: -1, Capacity: math.MinInt64},
		Demand{Seq: 1, Need: Need{Class: Move, Bytes: mib}, Limit: mib, Sample: &Sample{Queue: time.Second, Delivered: mib, Blocked: true}},
		Demand{Seq: 1, Need: Need{Bytes: math.MaxInt64}, Limit: math.MaxInt64},
		Demand{Seq: 1, Need: Need{Floor: -mib, Worth: math.NaN()}},
		Demand{Seq: 1, Limit: -mib},
	} {
		f.Add(messages.Append(nil, msg))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		l := New(Config{Self: "a/1", Site: func() (cluster.Node, Policy) { return "a/1", usual }})
		l.flows[0] = &Flow{changed: make(chan struct{})}
		l.Receive("b/1", payload)
		for _, s := range []schedule{l.up, l.down} {
			b := newBench(usual)
			b.schedule, b.now = s, clock.Now()
			b.after(0, demand(7, Ahead, 100*mib))
			b.requireSound(t)
		}
	})
}
