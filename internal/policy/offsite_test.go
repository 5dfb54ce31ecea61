package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const fourHours = time.Duration(OffsiteGoal)

var copiedAt = time.Date(2027, 1, 4, 9, 0, 0, 0, time.UTC)

func TestACrowdsFirstCopiesAreSpreadOverMinutes(t *testing.T) {
	perMinute := map[int]int{}
	for i := range 8000 {
		o := NewOffsite(fmt.Sprint("desk-", i), fourHours, copiedAt)
		perMinute[int(o.NextLook(copiedAt).Sub(copiedAt).Minutes())]++
	}
	require.Len(t, perMinute, 8)
	for minute := 2; minute < 10; minute++ {
		require.InDelta(t, 1000, perMinute[minute], 150)
	}
}

func TestACopyBidsMoreAsItAges(t *testing.T) {
	o := NewOffsite("ann", fourHours, copiedAt)
	o.Made(copiedAt)
	_, due := o.Need(copiedAt.Add(10*time.Minute), 1<<20)
	require.False(t, due)
	now := o.NextLook(copiedAt)
	_, due = o.Need(now, 0)
	require.False(t, due, "a disk that has not changed is confirmed later")
	last, due := o.Need(now, 1<<20)
	require.True(t, due && last.Spare)
	now = copiedAt.Add(3*time.Hour - time.Second)
	last, _ = o.Need(now, 1<<20)
	require.True(t, last.Spare, "it takes nothing from commuters while it has time")
	for range 4 {
		now = o.NextLook(now)
		need, due := o.Need(now, 1<<20)
		require.True(t, due && need.Outbids(last) && !need.Spare)
		last = need
	}
	require.Less(t, o.Due(false).Sub(copiedAt), fourHours/4)
	o.Tried(now)
	_, due = o.Need(now, 1<<20)
	require.False(t, due, "a disk that outruns the link does not keep it")
}

func TestWhichCopiesMissTheGoal(t *testing.T) {
	o := NewOffsite("ann", fourHours, copiedAt)
	require.False(t, o.Misses(copiedAt.Add(29*time.Minute)))
	require.True(t, o.Misses(copiedAt.Add(31*time.Minute)))
	o.Made(copiedAt)
	require.False(t, o.Misses(copiedAt.Add(fourHours)))
	require.True(t, o.Misses(copiedAt.Add(fourHours+time.Second)))
}

func otherSites(n int) (sites []OffsiteCandidate) {
	for i := range n {
		sites = append(sites, OffsiteCandidate{Site: cluster.Site(fmt.Sprint("site-", i))})
	}
	return sites
}

func TestASiteSpreadsItsCopiesEvenlyOverAFewOthers(t *testing.T) {
	for _, n := range []int{1, 2, 4, 30} {
		sites, taken := otherSites(n), map[cluster.Site]int{}
		for i := range 1200 {
			taken[new(OffsiteChoice).Pick(copiedAt, fmt.Sprint("desk-", i), "home", sites)]++
		}
		require.Len(t, taken, min(n, offsiteSpread))
		for _, count := range taken {
			require.InEpsilon(t, 1200/len(taken), count, 0.2)
		}
	}
	require.Empty(t, new(OffsiteChoice).Pick(copiedAt, "ann", "home", nil))
}

func TestACopyStaysWhereItIsUnlessAStandbyIsLikely(t *testing.T) {
	sites := otherSites(9)
	var c OffsiteChoice
	sites[7].Holds, sites[2].Chance = true, 0.3
	require.Equal(t, sites[7].Site, c.Pick(copiedAt, "ann", "home", sites))
	sites[2].Chance = 1
	require.Equal(t, sites[2].Site, c.Pick(copiedAt, "ann", "home", sites))
}

func TestEverySiteIsAskedBeforeOneThatHasRefused(t *testing.T) {
	sites, asked := otherSites(9), map[cluster.Site]bool{}
	var c OffsiteChoice
	for range sites {
		asked[c.Pick(copiedAt, "ann", "home", sites)] = true
		c.Failed(copiedAt, fourHours, Declined)
	}
	require.Len(t, asked, len(sites))
	require.NotEmpty(t, c.Pick(copiedAt, "ann", "home", sites))
}

func TestASiteThatIsCutOffGoesBackToTheCopyThatItHas(t *testing.T) {
	sites, now := otherSites(3), copiedAt
	sites[0].Holds = true
	var c OffsiteChoice
	for c.Pick(now, "ann", "home", sites) == sites[0].Site {
		now = now.Add(time.Minute)
		c.Failed(now, fourHours, Broken)
	}
	require.InDelta(t, 60, now.Sub(copiedAt).Minutes(), 2)
	for range offsiteTries {
		require.NotEqual(t, sites[0].Site, c.Pick(now, "ann", "home", sites))
		c.Failed(now, fourHours, Broken)
	}
	require.Equal(t, sites[0].Site, c.Pick(now, "ann", "home", sites))
}

func TestACopyLeavesAStandbyOnlyIfItsLinkIsSwamped(t *testing.T) {
	sites, o := otherSites(3), NewOffsite("ann", fourHours, copiedAt)
	sites[0].Holds, sites[0].Chance = true, 1
	o.Made(copiedAt)
	var c OffsiteChoice
	c.Pick(copiedAt, "ann", "home", sites)
	later, swamped := copiedAt.Add(2*time.Hour), Status{Far: true, Wait: 5 * time.Hour}
	require.False(t, c.Waited(copiedAt.Add(time.Hour), &o, swamped), "it may be a bad hour")
	require.False(t, c.Waited(later, &o, Status{Far: true, Wait: time.Hour}))
	require.False(t, c.Waited(later, &o, Status{Wait: swamped.Wait}), "any other site is behind the same link")
	require.False(t, c.Waited(later, &o, Status{Far: true, Wait: swamped.Wait, Capacity: 30 * Mbit, Ceiling: 100 * Mbit}), "it is only a brown-out")
	require.True(t, c.Waited(later, &o, swamped))
	other := c.Pick(later, "ann", "home", sites)
	require.NotEqual(t, sites[0].Site, other)
	require.Equal(t, other, c.Pick(later.Add(24*time.Hour), "ann", "home", sites))
}

func TestACopyWithNoStandbyBidsWithinTheHour(t *testing.T) {
	o := NewOffsite("ann", fourHours, copiedAt)
	o.Made(copiedAt)
	for _, chance := range []float64{0, 1} {
		var c OffsiteChoice
		c.Pick(copiedAt, "ann", "home", []OffsiteCandidate{{Site: "work", Chance: chance}})
		o.Alone = c.Alone()
		need, _ := o.Need(copiedAt.Add(50*time.Minute), 1<<20)
		require.Equal(t, chance > 0, need.Spare)
	}
}

func TestAStandbysCopyGivesWayForHoursBehindALongQueue(t *testing.T) {
	worth := func(queue, age time.Duration) float64 {
		o := Offsite{Goal: fourHours, AsOf: copiedAt}
		new(OffsiteChoice).Waited(copiedAt.Add(time.Hour), &o, Status{Wait: queue})
		need, _ := o.Need(copiedAt.Add(age), worthUnit)
		return need.Worth
	}
	require.InDelta(t, offsiteMostTrips, worth(30*time.Minute, fourHours), 1e-9)
	require.Less(t, worth(2*time.Hour, fourHours), 2*offsiteTrips)
	require.InDelta(t, offsiteMostTrips, worth(2*time.Hour, 14*time.Hour), 1e-9)
}

func TestACopyBehindALongQueueLetsLateMovesGoFirst(t *testing.T) {
	o := Offsite{Goal: fourHours, AsOf: copiedAt}
	require.Equal(t, copiedAt.Add(30*time.Minute), o.BesideMove(copiedAt))
	new(OffsiteChoice).Waited(copiedAt, &o, Status{Wait: 2 * time.Hour})
	require.Equal(t, copiedAt.Add(fourHours), o.BesideMove(copiedAt))
}
