package policy

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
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
