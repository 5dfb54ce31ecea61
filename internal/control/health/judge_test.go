package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

var (
	well = Vitals{Sync: time.Millisecond, Late: time.Millisecond, RoundTrip: time.Millisecond, Space: ledger.Space{Size: 1 << 40, Free: 1 << 39}}
	slow = with(func(v *Vitals) { v.Sync = time.Second })
)

func with(change func(*Vitals)) Vitals {
	v := well
	change(&v)
	return v
}

type bench struct {
	judge
	now clock.Time
}

// hold gives the same readings for a time, and returns the last judgement.
func (b *bench) hold(length time.Duration, mine Vitals, partners ...Vitals) (a ledger.Ailment) {
	for range length / tick {
		b.now = b.now.Add(tick)
		a = b.weigh(b.now, mine, partners)
	}
	return a
}

func TestANodeThatStandsOutNamesTheCause(t *testing.T) {
	for cause, v := range map[ledger.Cause]Vitals{
		ledger.SlowDisk: slow,
		ledger.Lossy:    with(func(v *Vitals) { v.Loss, v.Gaps = 0.3, 8 }),
		ledger.Delayed:  with(func(v *Vitals) { v.RoundTrip = 150 * time.Millisecond }),
		ledger.FullDisk: with(func(v *Vitals) { v.Space.Free = 1 << 20 }),
		ledger.Starved:  with(func(v *Vitals) { v.Late, v.Sync, v.RoundTrip = time.Second, time.Second, time.Second }),
	} {
		var b bench
		require.Zero(t, b.hold(3*tick, v, well, well), "a moment of %s", cause)
		a := b.hold(tick, v, well, well)
		require.Equal(t, cause, a.Cause)
		require.False(t, a.Shared)
		require.Equal(t, cause == ledger.FullDisk, b.hold(tick, v, well, well).Lasting)
		require.True(t, b.hold(lastingAfter, v, well, well).Lasting)
		require.Zero(t, b.hold(leastProbation, well, well, well))
	}
}

func TestABusyMomentIsNoAilment(t *testing.T) {
	var b bench
	busy := with(func(v *Vitals) { v.Late, v.RoundTrip = 45*time.Millisecond, 85*time.Millisecond })
	require.Zero(t, b.hold(time.Minute, busy, well, well))
	busy.Late, busy.RoundTrip = 10*time.Millisecond, 160*time.Millisecond
	require.Equal(t, ledger.Delayed, b.hold(2*time.Second, busy, well, well).Cause, "but it hides no slow port")
}

func TestAPortThatIsBothSlowAndLossyCountsAsSlow(t *testing.T) {
	var b bench
	lossy := with(func(v *Vitals) { v.Loss, v.Gaps = 0.3, 8 })
	require.Equal(t, ledger.Lossy, b.hold(2*time.Second, lossy, well, well).Cause)
	lossy.RoundTrip = 150 * time.Millisecond
	require.Equal(t, ledger.Delayed, b.hold(2*time.Second, lossy, well, well).Cause)
	require.True(t, b.hold(lastingAfter, lossy, well, well).Lasting)
}

func TestWhatPartnersShareIsNeverLasting(t *testing.T) {
	for name, partners := range map[string][]Vitals{"all": {slow, slow, slow}, "most": {slow, well, slow}, "half": {well, slow}, "none answers": nil} {
		var b bench
		require.Zero(t, b.hold(5*time.Second, slow, partners...), name)
		a := b.hold(time.Hour, slow, partners...)
		require.True(t, a.Shared, name)
		require.False(t, a.Lasting, name)
	}
}

func TestANodeThatRelapsesWaitsLongerEachTime(t *testing.T) {
	var b bench
	for _, probation := range []time.Duration{3, 6, 12, 24, 48, 48} {
		b.hold(2*time.Second, slow, well)
		require.NotZero(t, b.hold(probation*time.Second-tick, well, well))
		require.Zero(t, b.hold(tick, well, well))
	}
	b.hold(2*relapseWithin, well, well)
	b.hold(2*time.Second, slow, well)
	require.Zero(t, b.hold(leastProbation, well, well))
}

func TestAnOutageIsOneGap(t *testing.T) {
	loss := func(lost func(i int) bool) []any {
		var p path
		var now clock.Time
		for i := range 2 * keptPings {
			now = now.Add(tick)
			if p.sent(now); !lost(i) {
				p.answered(now.Add(time.Millisecond), Pong{Sent: now})
			}
		}
		share, gaps := p.loss(now.Add(lostAfter))
		return []any{share, gaps}
	}
	require.Equal(t, []any{0.5, 1}, loss(func(i int) bool { return i >= 50 && i < 70 }))
	require.Equal(t, []any{0.25, 10}, loss(func(i int) bool { return i%4 == 0 }))
}

func TestANodeThatWaitsForItsCoresIsNotBlamedForItsDisk(t *testing.T) {
	cause := func(mine Vitals) (cause ledger.Cause) {
		var j judge
		for i := range 2 * ownTicks {
			cause = j.weigh(clock.Time(time.Hour).Add(time.Duration(i)*tick), mine, []Vitals{{}, {}}).Cause
		}
		return cause
	}
	const ms = time.Millisecond
	require.Empty(t, cause(Vitals{Sync: 172 * ms, Late: 60 * ms}))
	require.Empty(t, cause(Vitals{Sync: 172 * ms, Lately: 60 * ms}))
	require.Equal(t, ledger.SlowDisk, cause(Vitals{Sync: 172 * ms, Late: 5 * ms}))
	require.Equal(t, ledger.SlowDisk, cause(Vitals{Sync: 2000 * ms, Late: 60 * ms}))
}
