package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

const (
	ceiling = 12e6
	buffer  = 100 * time.Millisecond
)

// A path is a link with one queue, on which one flow sends all that it is granted.
// The flow is blocked once the queue is full, and its samples arrive one adjustment late.
type path struct {
	capacity
	free   float64 // bytes a second that other tenants leave
	jitter time.Duration
	random *rand.Rand

	now    clock.Time
	queued float64 // bytes
	sample *Sample
}

func newPath(free float64) *path {
	return &path{free: free, random: rand.New(rand.NewPCG(1, 2)), now: clock.Time(time.Hour)}
}

// run returns the part of the free rate that the flow got, and the mean queue.
func (p *path) run(length time.Duration) (used float64, queue time.Duration) {
	steps, step := length/AdjustEvery, AdjustEvery.Seconds()
	for range steps {
		p.now = p.now.Add(AdjustEvery)
		rate := p.update(p.now, ceiling, []*entry{{Demand: Demand{Sample: p.sample}, heard: p.now}})
		offered, room := p.queued+float64(rate)*step, p.free*buffer.Seconds()
		carried := min(offered, p.free*step)
		p.queued = min(offered-carried, room)
		delay := OnLink(int64(p.queued), int64(p.free))
		p.sample = &Sample{Queue: delay + time.Duration(p.random.Float64()*float64(p.jitter)), Delivered: int64(carried / step), Blocked: p.queued == room}
		used, queue = used+carried/step/p.free/float64(steps), queue+delay/steps
	}
	return used, queue
}

func TestALinkOfOnesOwnIsFilledWithNoQueue(t *testing.T) {
	used, queue := newPath(ceiling).run(time.Minute)
	require.InDelta(t, 1, used, 0.001)
	require.Zero(t, queue)
}

func TestOtherTenantsShareIsFoundAndTheQueueStaysShort(t *testing.T) {
	for _, share := range []float64{0.95, 0.85, 0.75, 0.7, 0.6, 0.5, 0.3, 0.1} {
		p := newPath(share * ceiling)
		p.run(5 * time.Second)
		used, queue := p.run(time.Minute)
		require.Greater(t, used, 0.85, "with %v of the link free", share)
		require.Less(t, queue, buffer/2, "with %v of the link free", share)
	}
}

func TestJitterIsNotTakenForAFullLink(t *testing.T) {
	for jitter, least := range map[time.Duration]float64{targetQueue: 0.99, 2 * targetQueue: 0.8, time.Second: 0.5} {
		p := newPath(ceiling)
		p.jitter = jitter
		used, _ := p.run(time.Minute)
		require.Greater(t, used, least, "with a jitter of %v", jitter)
	}
}

func TestASuddenSlowDownIsFollowedAndSoIsTheRecovery(t *testing.T) {
	p := newPath(ceiling)
	p.run(time.Second)
	p.free = ceiling / 10
	p.run(3 * time.Second)
	require.InEpsilon(t, p.free, p.found, 0.5)
	p.free = ceiling
	p.run(10 * time.Second)
	used, _ := p.run(time.Second)
	require.Greater(t, used, 0.95)
}

func TestWhatWasFoundIsForgottenWhileTheLinkIsIdle(t *testing.T) {
	p := newPath(ceiling / 10)
	p.run(3 * time.Second)
	require.EqualValues(t, ceiling, p.update(p.now.Add(forgetOver), ceiling, nil))
}

func TestAQueueAtOneFlowsOtherEndCostsTheLinkNothing(t *testing.T) {
	var c capacity
	for now := clock.Time(time.Hour); now < clock.Time(time.Hour+time.Minute); now = now.Add(AdjustEvery) {
		flows := []*entry{
			{Demand: Demand{Sample: &Sample{Queue: time.Second, Delivered: mib, Blocked: true}}, heard: now},
			{Demand: Demand{Sample: &Sample{Delivered: mib}}, heard: now},
		}
		require.EqualValues(t, ceiling, c.update(now, ceiling, flows))
	}
}

// slowFlows has eight flows from two sites share a rate, where their other ends allow them another. It returns what the link is found to have after a second.
// The first from each site began behind the queue, and so sees none.
func slowFlows(rate, allowed int64, queues map[cluster.Site]time.Duration) int64 {
	const small = 3 * mib
	var c capacity
	pacers := make([]Pacer, 8)
	for since := time.Duration(0); since < time.Second; since += AdjustEvery {
		now := clock.Time(time.Hour + since)
		var flows []*entry
		for i := range pacers {
			peer := []cluster.Site{"a", "b"}[i%2]
			path := Path{Delivered: carried(rate/8, since), RTT: buffer + queues[peer], MinRTT: buffer, Unsent: 4 * leastChunk}
			if i < 2 {
				path.MinRTT = path.RTT
			}
			flows = append(flows, &entry{Demand: Demand{Need: Need{Class: AheadClass, Bytes: mib}, Peer: peer, Sample: pacers[i].Usage(now, Status{Rate: small / 8}, path).Sample, Limit: allowed / 8}, grant: Grant{Rate: small / 8}, heard: now})
		}
		c.update(now, small, flows)
	}
	return c.found
}

func TestALinkThatLeavesEveryFlowSlowIsStillMeasured(t *testing.T) {
	both := map[cluster.Site]time.Duration{"a": buffer / 2, "b": buffer / 2}
	require.InEpsilon(t, mib, slowFlows(mib, 3*mib, both), 0.2)
	require.EqualValues(t, 3*mib, slowFlows(mib, mib, both), "they are held to that by a link that is known to be slower")
	require.EqualValues(t, 3*mib, slowFlows(3*mib, 3*mib, both), "it carries all that it should")
	require.EqualValues(t, 3*mib, slowFlows(mib, 3*mib, map[cluster.Site]time.Duration{"a": buffer / 2}), "the queue is at one far end")
	require.EqualValues(t, 3*mib, slowFlows(mib, 3*mib, map[cluster.Site]time.Duration{"a": delayedAcks, "b": delayedAcks}))
}

func TestAQueueThatEverySlowFlowSeesLowersTheRateOfAFullLink(t *testing.T) {
	found := slowFlows(3*mib, 3*mib, map[cluster.Site]time.Duration{"a": buffer / 2, "b": buffer / 2})
	openbug.Shows(t, "narrow-link-overrun", func(t openbug.T) { require.Less(t, found, int64(3*mib)) })
}
