package policy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoundsThatGrowAreRefusedBeforeAnyLoadIsAskedFor(t *testing.T) {
	o := outlookOf(32*mib, 40*time.Millisecond)
	o.Loaded, o.Early = false, true
	_, took, err := rounds(o, 1.3)
	require.ErrorContains(t, err, "does not converge")
	require.Less(t, took, time.Minute)
}

func TestADryRunCountsTheDisksWrites(t *testing.T) {
	refusal := func(blocksEachSecond int) error {
		p := Prediction{Rate: linkRate, Pages: 8192, Bytes: 32 * mib, DiskSpreads: []Spread{{time.Second, blocksEachSecond}}, DiskCost: 4096}
		_, _, _, err := p.Run()
		return err
	}
	require.NoError(t, refusal(500))
	require.ErrorContains(t, refusal(3300), "would not converge")
}

func TestAMoveWhoseScansStayTooSlowIsRefusedForThat(t *testing.T) {
	var m Move
	next := func(after, scan time.Duration) error {
		o := outlookOf(0, time.Millisecond)
		o.At, o.Scan = morning.Add(after), scan
		m.Observe(o)
		_, err := m.Next(o.At, true, true)
		return err
	}
	require.NoError(t, next(0, time.Second))
	require.NoError(t, next(patience/2, time.Millisecond))
	require.NoError(t, next(patience, time.Second), "one quick scan starts the count again")
	require.ErrorContains(t, next(2*patience, time.Second), "one scan of its memory takes 1s")
}

func TestTransfersThatLeaveTheReceiverLackingAsMuchEnd(t *testing.T) {
	breaks := func(keeps int) (n int, shunned bool) {
		var r Retries
		for giveUp := false; !giveUp && n < 200; n++ {
			r.Lacks(10000 - n*keeps)
			_, giveUp = r.Move(morning.Add(time.Duration(n)*time.Second), Broken, int64(n+1)*mib)
			shunned = shunned || r.Shuns()
		}
		return n, shunned
	}
	n, shunned := breaks(0)
	require.Less(t, n, 70)
	require.True(t, shunned)
	n, shunned = breaks(49)
	require.Equal(t, 200, n)
	require.False(t, shunned)
}

func TestAFlowThatCannotSendHoldsNothing(t *testing.T) {
	told := func(c *Claim, after time.Duration) Demand {
		up, _, _ := c.Tell(start.Add(after), Unhindered, false)
		return up
	}
	fresh, doubted := new(Claim), &Claim{Doubted: true}
	for _, c := range []*Claim{fresh, doubted} {
		c.Want(start, Need{Class: MoveClass, Bytes: mib, Session: true}, start)
	}
	require.Positive(t, told(fresh, 0).Limit)
	require.Zero(t, told(fresh, time.Second).Limit, "the other scheduler has never answered")
	require.Zero(t, told(doubted, 0).Limit)

	fresh.Stall(true)
	require.Equal(t, Need{Class: MoveClass}, told(fresh, time.Second).Need, "its receiver fetches a layer")
	fresh.Stall(false)
	require.True(t, told(fresh, time.Second).Session)
}

func TestRoundsThatWaitedForTheLinkAreNotHopeless(t *testing.T) {
	var f forecast
	o := outlookOf(64*mib, 40*time.Millisecond)
	for range 20 {
		f.observe(o)
		require.NoError(t, f.hopeless())
		o.At, o.Queued = o.At.Add(30*time.Second), o.Queued+24*time.Second
	}
}
