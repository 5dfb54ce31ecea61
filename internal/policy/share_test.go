package policy

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

// crowd returns the demands of users, numbered from 100.
func crowd(rates ...int64) (demands []Demand) {
	for i, rate := range rates {
		d := demand(100+uint64(i), UserClass, 0)
		d.Floor = rate
		demands = append(demands, d)
	}
	return demands
}

func TestMovesGetExactlyWhatUsersLeave(t *testing.T) {
	b := newBench(usual)
	users := crowd(Mbit, 2*Mbit, 20*Mbit)
	b.after(0, append(users, demand(0, MoveClass, 100*mib), demand(1, AheadClass, 100*mib))...)
	require.Equal(t, b.whole()-23*Mbit, b.rate(0))
	require.Zero(t, b.granted[0].Place)
	require.Zero(t, b.rate(1))
	require.Greater(t, b.rate(102), int64(40*Mbit), "so that it can grow")
	users[2].Done = true
	b.after(0, users[2])
	require.Equal(t, b.whole()-3*Mbit, b.rate(0))
}

func TestTooManyUsersShareHalfOfTheLinkEqually(t *testing.T) {
	b := newBench(usual)
	users := crowd(Mbit, 60*Mbit, 900*Mbit)
	b.after(0, append(users, demand(1, AheadClass, 100*mib))...)
	require.Equal(t, (b.whole()-Mbit)/2, b.rate(102), "copying ahead has no claim")
	require.Zero(t, b.rate(1))

	move := demand(0, MoveClass, 100*mib)
	move.Limit = 0 // its other end is as crowded, and has yet to make room
	b.after(0, move)
	require.Equal(t, b.whole()/2, b.rate(0))
	require.Equal(t, (b.whole()/2-Mbit)/2, b.rate(101))
	require.Equal(t, b.rate(101), b.rate(102))
}

func TestUsersMakeWayForACutoverAndForADesktopThatWritesFast(t *testing.T) {
	for class, floor := range map[Class]int64{CutoverClass: 0, MoveClass: goodput(usual.Rate) / 2} {
		b, first := newBench(usual), demand(0, class, 100*mib)
		first.Floor = floor
		b.after(0, append(crowd(900*Mbit), first)...)
		require.Equal(t, b.whole()/usersPart, b.rate(100))
		require.Equal(t, b.whole()-b.rate(100), b.rate(0))
	}
}

func TestALightUserHasRoomToGrowInACutover(t *testing.T) {
	b := newBench(usual)
	b.after(0, append(crowd(leastMetered), demand(0, CutoverClass, 100*mib))...)
	require.Equal(t, b.whole()-leastMetered, b.rate(0))
	require.Equal(t, b.whole()/usersPart, b.rate(100))
}

func TestAMeterHoldsBulkToItsGrantAndLetsKeystrokesPass(t *testing.T) {
	const granted, offered, packet = 100_000, 400_000, 1000
	m := Meter{rate: offered}
	var passed float64
	for now := clock.Time(0); now < clock.Time(20*time.Second); now = now.Add(time.Second * packet / offered) {
		if m.Admit(now, Status{Known: true, Rate: granted}, packet) {
			passed += float64(goodput(packet))
		}
		if now%clock.Time(100*time.Millisecond) == 0 {
			require.True(t, m.Admit(now, Status{Known: true, Rate: granted}, 150))
			passed += float64(goodput(150))
		}
	}
	require.InDelta(t, 20*granted+offered*leeway.Seconds(), passed, 2*packet)
	require.True(t, m.Admit(math.MaxInt64, Status{}, packet), "with no schedule, users go first")
}

func TestAUserWhoIsHeldDownAsksForMore(t *testing.T) {
	m := Meter{rate: 100_000}
	require.Equal(t, m.rate, m.Need().Floor)
	require.EqualValues(t, 200_000, m.Advise(0, 200_000))
	require.Zero(t, m.Advise(1, 201_000), "it is no news")
	require.Equal(t, m.rate, m.Need().Floor)
	require.EqualValues(t, 110_000, m.Advise(2, 110_000))
	require.Greater(t, m.Need().Floor, m.advice)
}
