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
	"github.com/driftdesk/driftdesk/internal/policy"
)

const mib = 1 << 20

func goodput(mbit int64) int64 { return policy.Uplink{Rate: mbit * policy.Mbit}.Goodput() }

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// A mesh is sites a to d, of two nodes each. Their uplinks have 100, 50, 100 and 20 Mbit/s, and d has 80 inwards.
type mesh struct {
	t     *testing.T
	links map[cluster.Node]*Link
	flows []*Flow

	mu   sync.Mutex
	dead map[cluster.Node]bool // a site's first node that is not schedules it
	afar cluster.Node          // that passes on what goes to site c
}

func newMesh(t *testing.T) *mesh {
	m := &mesh{t: t, links: map[cluster.Node]*Link{}, dead: map[cluster.Node]bool{}}
	for site, mbit := range map[cluster.Node]int64{"a": 100, "b": 50, "c": 100, "d": 20} {
		for _, self := range []cluster.Node{site + "/1", site + "/2"} {
			m.links[self] = New(Config{
				Self: self,
				Send: func(to cluster.Node, payload []byte) {
					if m.up(self) && m.up(to) {
						m.links[to].Receive(self, payload)
					}
				},
				Afar: func(to cluster.Node) cluster.Node {
					if to.Site() != "c" {
						return ""
					}
					m.mu.Lock()
					defer m.mu.Unlock()
					return m.afar
				},
				Site: func() (cluster.Node, policy.Uplink) {
					settings := policy.Uplink{Rate: mbit * policy.Mbit, CopyAhead: true}
					if site == "d" {
						settings.DownRate = 80 * policy.Mbit
					}
					if m.up(site + "/1") {
						return site + "/1", settings
					}
					return site + "/2", settings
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
	f.Want(policy.Need{Class: policy.MoveClass, Bytes: bytes}, time.Now())
	m.flows, done = append(m.flows, f), sync.OnceFunc(f.Close)
	m.t.Cleanup(done)
	return f, done
}

// await keeps making the flows forget that they have sent nothing, for which they would soon lose half of their rate.
func (m *mesh) await(f *Flow, ok func(policy.Status) bool) {
	m.t.Helper()
	require.Eventually(m.t, func() bool {
		for _, f := range m.flows {
			f.mu.Lock()
			f.pacer.Restart()
			f.mu.Unlock()
		}
		return ok(f.Status())
	}, time.Minute, time.Millisecond)
}

func TestAFlowGetsTheLesserOfItsTwoUplinks(t *testing.T) {
	m := newMesh(t)
	for _, ends := range [][2]cluster.Node{{"a/2", "b/2"}, {"b/1", "c/1"}} {
		f, done := m.move(ends[0], ends[1], 100*mib)
		m.await(f, func(s policy.Status) bool { return s.Rate == goodput(50) && s.Ceiling == s.Rate })
		done()
	}
}

func TestAFlowThroughAThirdSiteTakesItsTurnThere(t *testing.T) {
	m := newMesh(t)
	through := func(third cluster.Node) {
		m.mu.Lock()
		defer m.mu.Unlock()
		m.afar = third
	}
	own, done := m.move("d/2", "b/2", 10*mib)
	m.await(own, func(s policy.Status) bool { return s.Rate > 0 })
	through("d/2")
	f, _ := m.move("a/2", "c/2", 900*mib)
	m.await(f, func(s policy.Status) bool { return s.Known && s.Rate == 0 && s.Far })
	done()
	m.await(f, func(s policy.Status) bool { return s.Rate > goodput(19) && s.Rate <= goodput(20) }) // beside its own acknowledgements
	through("b/2")
	m.await(f, func(s policy.Status) bool { return s.Rate > goodput(49) && s.Rate <= goodput(50) })
	through("")
	m.await(f, func(s policy.Status) bool { return s.Rate == goodput(100) })
}

func TestEachDirectionOfALinkHasItsOwnRate(t *testing.T) {
	m := newMesh(t)
	in, done := m.move("a/2", "d/2", 100*mib)
	m.await(in, func(s policy.Status) bool { return s.Rate == goodput(80) })
	out, _ := m.move("d/2", "a/2", 100*mib)
	m.await(out, func(s policy.Status) bool { return s.Rate > goodput(19) && s.Rate < goodput(20) }) // beside the other's acknowledgements
	m.await(in, func(s policy.Status) bool { return s.Rate == goodput(80) })
	done()
	m.await(out, func(s policy.Status) bool { return s.Rate == goodput(20) })
	outwards, inwards, _ := m.links["d/1"].Load()
	require.Equal(t, []int64{goodput(20), goodput(80)}, []int64{outwards.Capacity, inwards.Capacity})
}

func TestFlowsFromTwoSitesQueueAtTheirDestinationAndOutliveItsScheduler(t *testing.T) {
	m := newMesh(t)
	first, done := m.move("a/1", "b/2", 100*mib)
	second, _ := m.move("c/2", "b/2", 900*mib)
	m.await(first, func(s policy.Status) bool { return s.Rate > 0 })
	m.await(second, func(s policy.Status) bool { return s.Known && s.Rate == 0 && s.Place == 1 && s.Wait > 0 })
	m.kill("b/1")
	done()
	m.await(second, func(s policy.Status) bool { return s.Rate > 0 && s.Place == 0 })
}

func TestANodeWithASlowPortSendsOneMoveAtATimeAndSlowly(t *testing.T) {
	m := newMesh(t)
	m.links["a/2"].SetSlowPort(true)
	var flows [2]*Flow
	for i := range flows {
		flows[i], _ = m.move("a/2", "c/1", 0)
		flows[i].Want(policy.Need{Class: policy.MoveClass, Bytes: mib << i, Session: true}, time.Now())
	}
	m.await(flows[1], func(s policy.Status) bool { return s.Known && s.Rate == 0 && flows[0].Status().Rate > 0 })
	require.Less(t, flows[0].Status().Capacity, goodput(5))
	m.links["a/2"].SetSlowPort(false)
	// While the first could fill the link, the second may rightly wait for it.
	flows[0].Want(policy.Need{Class: policy.MoveClass, Bytes: mib / 16, Session: true}, time.Now())
	m.await(flows[1], func(s policy.Status) bool {
		return s.Rate > 0 && s.Capacity == goodput(100) && flows[0].Status().Rate > 0
	})
}

func TestAMoveInsideASiteKeepsToWhatASlowPortHasToSpare(t *testing.T) {
	m := newMesh(t)
	flow, _ := m.move("a/1", "a/2", mib)
	m.links["a/1"].SetSlowPort(true)
	require.Less(t, flow.Status().Rate, goodput(5))
	m.links["a/1"].SetSlowPort(false)
	require.Equal(t, policy.Line{}.InsideSite(), flow.Status())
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

func TestUsersTrafficIsScheduledAtBothOfItsUplinksWhileItLasts(t *testing.T) {
	m := newMesh(t)
	counted := func() (int64, int64) {
		out, _, _ := m.links["a/1"].Load()
		_, in, _ := m.links["b/1"].Load()
		return out.Classes[policy.UserClass], in.Classes[policy.UserClass]
	}
	require.Eventually(t, func() bool {
		admitted, advice := m.links["a/2"].Admit("alice", "b/2", 8*mib)
		return !admitted && advice == goodput(50) && min(counted()) > 0
	}, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return max(counted()) == 0 }, time.Minute, time.Millisecond)
}

func FuzzMessages(f *testing.F) {
	for _, msg := range []any{
		policy.Grant{Rate: -1, Capacity: math.MinInt64, Quiet: math.MaxInt64},
		policy.Demand{Seq: 1, Need: policy.Need{Class: policy.MoveClass, Bytes: mib}, Limit: mib, Sample: &policy.Sample{Queue: time.Second, Delivered: mib, Blocked: true}},
		policy.Demand{Seq: 1, Need: policy.Need{Bytes: math.MaxInt64}, Limit: math.MaxInt64},
		policy.Demand{Seq: 1, Need: policy.Need{Floor: -mib, Worth: math.NaN()}},
		policy.Demand{Seq: 1, Limit: -mib},
	} {
		f.Add(encode(msg))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		usual := policy.Uplink{Rate: 100 * policy.Mbit, CopyAhead: true}
		l := New(Config{Self: "a/1", Site: func() (cluster.Node, policy.Uplink) { return "a/1", usual }})
		l.flows[0] = &Flow{changed: make(chan struct{})}
		l.Receive("b/1", payload)
		for _, s := range []*policy.Schedule{&l.up, &l.down} {
			s.Take(clock.Now(), policy.Demand{Flow: policy.FlowID{Node: "a/2"}, Seq: math.MaxUint64, Need: policy.Need{Class: policy.AheadClass, Bytes: mib}, Limit: mib})
			var offered int64
			for _, g := range s.Plan(clock.Now(), usual) {
				require.GreaterOrEqual(t, g.Rate, int64(0))
				require.LessOrEqual(t, g.Rate, usual.Goodput())
				offered += g.Rate
			}
			require.Positive(t, offered, "the link is idle")
		}
	})
}
