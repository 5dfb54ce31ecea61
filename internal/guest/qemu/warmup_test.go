package qemu

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

func TestAWarmUpEndsWithTheTranslating(t *testing.T) {
	type poll struct {
		blocks int
		work   time.Duration
	}
	cold, calm, starved := poll{500, warmUpPoll}, poll{1, warmUpPoll}, poll{}
	for name, c := range map[string]struct {
		polls []poll // the last repeats
		want  time.Duration
	}{
		"a guest that has its code":    {[]poll{cold, cold, cold, calm}, 3 * warmUpPoll},
		"one that waits for a core":    {[]poll{cold, starved, starved, starved, cold, calm}, 5 * warmUpPoll},
		"one that never has all of it": {[]poll{cold}, warmUpPoll + mostWarmUpWork},
	} {
		var w warmUp
		var sum poll
		var at clock.Time
		for i := 0; at == 0; i++ {
			p := c.polls[min(i, len(c.polls)-1)]
			sum = poll{sum.blocks + p.blocks, sum.work + p.work}
			at = w.note(clock.Time(time.Duration(i+1)*warmUpPoll), sum.blocks, map[int]thread{1: {worked: sum.work, runnable: true}})
		}
		require.Equal(t, c.want, time.Duration(at), name)
	}
}

func TestAWarmUpIsForecastByTheWaitForCores(t *testing.T) {
	const ms = time.Millisecond
	before := map[int]thread{1: {worked: 500 * ms, waited: 900 * ms}}
	require.Equal(t, usualWarmUp, forecastWarmUp(nil, nil), "the kernel does not say")
	require.Equal(t, usualWarmUp, forecastWarmUp(before, map[int]thread{1: {worked: 700 * ms, waited: 900 * ms}}), "slow work is no wait")
	crowded := map[int]thread{1: {worked: 510 * ms, waited: 940 * ms}, 2: {worked: 10 * ms, waited: 20 * ms}}
	require.Equal(t, 4*usualWarmUp, forecastWarmUp(before, crowded))
}

func TestUnderKVMAWarmUpEndsWithThePageFaults(t *testing.T) {
	w := warmUp{kvm: true}
	var at clock.Time
	for i, faults := range []int{0, 3000, 6000, 8000, 8050, 8100} {
		require.Zero(t, at)
		now := time.Duration(i+1) * warmUpPoll
		at = w.note(clock.Time(now), 0, map[int]thread{1: {worked: now, faults: faults}})
	}
	require.Equal(t, 4*warmUpPoll, time.Duration(at))
}

func TestAGuestThatWaitsForACoreIsGivenLongerToStart(t *testing.T) {
	const s = time.Second
	waited := func(d time.Duration) map[int]thread { return map[int]thread{1: {waited: d / 2}, 2: {waited: d}} }
	require.False(t, hadTimeToStart(29*s, nil))
	require.True(t, hadTimeToStart(31*s, nil))
	require.True(t, hadTimeToStart(31*s, waited(15*s)), "two guests on a core")
	require.False(t, hadTimeToStart(56*s, waited(49*s)), "eight, as after a power cut")
	require.True(t, hadTimeToStart(128*s, waited(112*s)))
}
