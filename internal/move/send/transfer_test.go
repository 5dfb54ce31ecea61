package send

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/move/session"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// newTransfer returns one from a/1 to b/1 that has no session. Neither site lets anything be copied ahead.
func newTransfer(t *testing.T) *transfer {
	links := map[cluster.Node]*uplink.Link{}
	for _, self := range []cluster.Node{"a/1", "b/1"} {
		links[self] = uplink.New(uplink.Config{
			Self: self,
			Send: func(to cluster.Node, payload []byte) { links[to].Receive(self, payload) },
			Site: func() (cluster.Node, policy.Uplink) {
				return self, policy.Uplink{Rate: 100 * policy.Mbit, OnTime: time.Hour}
			},
		})
	}
	var running sync.WaitGroup
	for _, l := range links {
		running.Go(func() { assert.NoError(t, l.Run(t.Context())) })
	}
	t.Cleanup(running.Wait)
	flow := links["a/1"].Open("b/1")
	t.Cleanup(flow.Close)
	return &transfer{sender: &sender{route: new(session.Route), cover: &cover{schedule: policy.Offsite{Goal: time.Hour}}}, flow: flow}
}

func TestSchedulersAreTimedFromTheFirstDemandHoweverLongSizingTook(t *testing.T) {
	tr := newTransfer(t)
	time.Sleep(session.DialWithin)
	tr.want(policy.Need{Class: policy.MoveClass, Bytes: 1 << 20})
	require.NoError(t, tr.queue(t.Context(), granted))
}

func TestAWaitForTheLinkBringsAMoveNoNearerToFailing(t *testing.T) {
	const waited, giveUpAfter = 300 * time.Millisecond, 10 * time.Minute
	tr, broke := newTransfer(t), time.Now()
	retries := &tr.sender.retries
	retries.Move(broke, policy.Broken, 0)

	tr.want(policy.Need{Class: policy.AheadClass, Bytes: 1 << 20})
	require.NoError(t, tr.queue(t.Context(), func(s policy.Status) bool { return s.Known }))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	end := sync.OnceFunc(func() { time.AfterFunc(waited, cancel) })
	require.ErrorIs(t, tr.queue(ctx, func(s policy.Status) bool { end(); return granted(s) }), context.Canceled)

	_, giveUp := retries.Move(broke.Add(giveUpAfter+time.Millisecond), policy.Broken, 0)
	require.False(t, giveUp)
	_, giveUp = retries.Move(broke.Add(2*giveUpAfter), policy.Broken, 0)
	require.True(t, giveUp)
}

func TestAMoveThatWaitsForItsReceiverForecastsNoArrival(t *testing.T) {
	tr := newTransfer(t)
	tr.want(policy.Need{Class: policy.MoveClass, Bytes: 1 << 30})
	_, err := tr.flow.Await(t.Context())
	require.NoError(t, err)
	tracker := &tr.sender.tracker
	tracker.broke("b/1 cannot write to its disk")
	tracker.follow(tr.flow)
	require.Zero(t, tracker.describe("").Arrival)
	require.True(t, tracker.describe("").Stuck)
	tracker.copying(nil, 1, 0)
	require.False(t, tracker.describe("").Stuck)
	require.Empty(t, tracker.describe("").Reason)
}

// Rounds that gain nothing count towards a refusal unless the move is waiting for a load.
func TestThePolicyHearsThatNoLoadHasBeenAskedFor(t *testing.T) {
	tr := newTransfer(t)
	tr.session, tr.sender.source = new(session.Session), new(source.Source)
	m := &migration{transfer: tr}
	require.True(t, m.outlook(policy.Path{}).Early)
	tr.loading = true
	require.False(t, m.outlook(policy.Path{}).Early)
}

func TestAWaitForASilentSchedulerIsNoWaitForTheLink(t *testing.T) {
	link := uplink.New(uplink.Config{Self: "a/1", Send: func(cluster.Node, []byte) {}, Site: func() (cluster.Node, policy.Uplink) { return "a/2", policy.Uplink{} }})
	flow := link.Open("b/1")
	defer flow.Close()
	var tracker tracker
	tracker.reset(goal{since: time.Now()})
	tracker.broke("no answer from b/1")
	tracker.follow(flow)
	require.Eventually(t, func() bool { return tracker.describe("").Time.Held > 20*time.Millisecond }, 10*time.Second, time.Millisecond)
	require.Zero(t, tracker.describe("").Time.Queued)
	tracker.copying(nil, 1, 0)
	require.Greater(t, tracker.describe("").Time.Held, 10*time.Millisecond, "the wait stays one once the move has a session again")
}
