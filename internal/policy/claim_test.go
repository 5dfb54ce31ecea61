package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const start = clock.Time(time.Hour)

func TestAGrantIsNotReplacedByAnOlderOneAndExpires(t *testing.T) {
	var c Claim
	c.Granted(start, "b/1", Grant{Down: true, Seq: 1, Rate: 100})
	c.Granted(start, "a/1", Grant{Seq: 2, Rate: 10})
	c.Granted(start, "a/1", Grant{Seq: 1, Rate: 20})
	require.EqualValues(t, 10, c.Status(start).Rate)
	c.Granted(start, "a/2", Grant{Seq: 1, Rate: 30})
	require.EqualValues(t, 30, c.Status(start).Rate, "a successor counts afresh")
	require.Zero(t, c.Status(start.Add(2*grantLife)))
}

func TestACutoverIsCountedInFullThoughItsStreamIsIdle(t *testing.T) {
	limit := func(class Class) int64 {
		var c Claim
		var p Pacer
		c.Want(start, Need{Class: class, Bytes: mib}, start)
		c.Granted(start, "a/1", Grant{Rate: 10 * mib, Capacity: 10 * mib})
		c.Granted(start, "b/1", Grant{Down: true, Rate: 10 * mib, Capacity: 10 * mib})
		p.Usage(start, c.Status(start), Path{})
		now := start.Add(usageWindow)
		up, _, _ := c.Tell(now, p.Usage(now, c.Status(now), Path{}), false)
		return up.Limit
	}
	require.Less(t, limit(MoveClass), int64(mib))
	require.EqualValues(t, 10*mib, limit(CutoverClass))
}

func TestAFlowGoesRoundASchedulerThatStopsAnswering(t *testing.T) {
	var c Claim
	c.Redirect("b/2")
	c.Want(start, Need{Class: MoveClass, Bytes: mib}, start)
	c.Granted(start, "a/1", Grant{Quiet: longestQuiet})
	c.Granted(start, "b/1", Grant{Down: true, Quiet: longestQuiet})
	_, _, via := c.Tell(start.Add(time.Second), Unhindered, false)
	require.EqualValues(t, "b/1", via)
	again := c.Due(start.Add(time.Second))
	require.Equal(t, start.Add(time.Second+waitingRepeat), again)
	_, _, via = c.Tell(again, Unhindered, false)
	require.EqualValues(t, "b/2", via)
}

// A route is some claims between two sites, and the schedules of their uplinks. Messages take no time.
type route struct {
	now      clock.Time
	up, down Schedule
	claims   []*Claim
	demands  []int            // by claim
	lose     func(Grant) bool // may be nil
}

func newRoute(needs ...Need) *route {
	r := &route{now: start, demands: make([]int, len(needs))}
	for i, need := range needs {
		c := &Claim{ID: FlowID{"a/1", uint64(i)}}
		c.Redirect("b/1")
		c.Want(start, need, start)
		r.claims = append(r.claims, c)
	}
	return r
}

func (r *route) run(d time.Duration) {
	for end := r.now.Add(d); r.now < end; r.now = r.now.Add(demandGap) {
		for i, c := range r.claims {
			if c != nil && c.Due(r.now) <= r.now {
				up, down, _ := c.Tell(r.now, Unhindered, false)
				r.up.Take(r.now, up)
				r.down.Take(r.now, down)
				r.demands[i]++
			}
		}
		for _, g := range append(r.up.Plan(r.now, usual), r.down.Plan(r.now, usual)...) {
			if c := r.claims[g.Flow.Number]; c != nil && (r.lose == nil || !r.lose(g)) {
				c.Granted(r.now, "a/1", g)
			}
		}
	}
}

func TestAWaitingFlowIsNearlySilentAndYetTakesItsTurnAtOnce(t *testing.T) {
	r := newRoute(Need{Class: MoveClass, Bytes: 1 << 32}, Need{Class: AheadClass, Bytes: 1 << 30, Worth: 1})
	r.run(time.Second)
	before := r.demands[1]
	for range 120 {
		r.run(time.Second / 2)
		require.True(t, r.claims[1].Status(r.now).Known)
	}
	require.LessOrEqual(t, r.demands[1]-before, 8)

	lost := 0
	r.claims[0], r.lose = nil, func(g Grant) bool { // the first flow dies, and the news of that is lost at first
		if g.Rate > 0 {
			lost++
		}
		return g.Rate > 0 && lost <= 2
	}
	r.run(time.Second)
	require.Equal(t, usual.Goodput(), r.claims[1].Status(r.now).Rate)
}

func TestANodeSendsOnlySoManyTransfersAtOnce(t *testing.T) {
	needs := make([]Need, 100)
	for i := range needs {
		needs[i] = Need{Class: MoveClass, Bytes: 1000, Session: true}
	}
	needs[99] = Need{Class: MoveClass, Bytes: 100 * mib} // a layer that the others may be waiting for
	r := newRoute(needs...)
	r.run(time.Second)
	for i, c := range r.claims {
		require.Equal(t, i < mostSessions || i == 99, c.Status(r.now).Rate > 0, "flow %d", i)
	}
}
