package policy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// looked returns a refresh of a desktop that came at morning and leaves in so long, after hourly looks until then.
func looked(stayed, left time.Duration, p Prospect) *Refresh {
	r := &Refresh{Memory: 8 << 30}
	p.Leaves = morning.Add(stayed + left)
	for at := time.Duration(0); at <= stayed; at += time.Hour {
		r.Look(morning.Add(at), p)
	}
	r.Confirmed(morning.Add(stayed))
	return r
}

func lacking(mibs ...int64) (lack Lack) {
	for t, size := range mibs {
		lack[t] = Amount{Pages: int(size), Bytes: size * mib}
	}
	return lack
}

func worthOf(t *testing.T, r *Refresh, lack Lack) float64 {
	bid, due := r.Bid(lack)
	require.True(t, due)
	return bid.Need.Worth
}

var sure = Prospect{Chance: 1}

func TestTheCheapestDayGoesFirstAndNotTheSmallestRefresh(t *testing.T) {
	light, heavy := looked(4*time.Hour, 4*time.Hour, sure), looked(4*time.Hour, 4*time.Hour, sure)
	require.Greater(t, worthOf(t, light, lacking(150)), worthOf(t, heavy, lacking(600)))
	heavy.Sent(550 * mib)
	require.Greater(t, worthOf(t, light, lacking(150)), worthOf(t, heavy, lacking(50)))
	require.Greater(t, worthOf(t, looked(4*time.Hour, time.Hour, sure), lacking(150)), worthOf(t, looked(4*time.Hour, 60*time.Hour, sure), lacking(150)),
		"one that stays for the weekend can wait")
}

func TestAUserWhoWillProbablyComeGoesBeforeACheaperOneWhoWillNot(t *testing.T) {
	coming, staying := looked(4*time.Hour, 4*time.Hour, sure), looked(4*time.Hour, 4*time.Hour, Prospect{Chance: 1, Later: 0.8})
	require.Greater(t, worthOf(t, coming, lacking(600)), worthOf(t, staying, lacking(300)))
}

func TestAUserWhoIsAlwaysLateGetsATurn(t *testing.T) {
	light := worthOf(t, looked(4*time.Hour, 4*time.Hour, sure), lacking(200))
	worth := func(mibs int64, missed, turns int) float64 {
		return worthOf(t, looked(4*time.Hour, 4*time.Hour, Prospect{Chance: 1, Missed: missed, Turns: turns}), lacking(mibs))
	}
	require.Less(t, worth(230, 0, 0), light)
	require.Greater(t, worth(230, 2, 0), light, "users who cost about the same soon change places")
	require.Less(t, worth(460, 1, 0), light)
	require.Greater(t, worth(460, 2, 0), light, "a heavy user is not given up a third time")
	require.Less(t, worth(1000, turnAfter+1, 0), light)
	require.Greater(t, worth(1000, turnAfter+1, 2), light)
}

func TestAPageThatRecursWaitsUntilItsDesktopIsAboutToLeave(t *testing.T) {
	const stayed = 6 * time.Hour
	changedEvery := func(gap time.Duration) (w Warmth) {
		for at := time.Duration(0); at < stayed; at += gap {
			w = w.Changed(morning.Add(at), 1)
		}
		return w
	}
	once, hourly, always := changedEvery(day), changedEvery(time.Hour), changedEvery(time.Minute)
	early, late := looked(stayed, 6*time.Hour, sure), looked(stayed, 10*time.Minute, sure)
	require.Equal(t, []Tier{0, Fleeting, Fleeting}, []Tier{early.TierOf(once), early.TierOf(hourly), early.TierOf(always)})
	require.Equal(t, []Tier{0, 0, Fleeting}, []Tier{late.TierOf(once), late.TierOf(hourly), late.TierOf(always)})
}

func TestAPageThatHasBeenSentWholeIsNotSentAgainOnTheChanceThatItLasts(t *testing.T) {
	h, r := changedAt(time.Hour), looked(4*time.Hour, 4*time.Hour, sure)
	once := h.Of(1)
	h.SentWhole(1)
	h.SentWhole(2)
	h.Note(morning.Add(3*time.Hour), 1, slices.Values([]page.Number{1, 2}))
	require.Equal(t, Tier(0), r.TierOf(once.Changed(morning.Add(3*time.Hour), 1)), "small writes meet by chance")
	require.Equal(t, Fleeting-1, r.TierOf(h.Of(1)))
	require.Zero(t, h.Of(2).whole, "it was sent before it had ever changed")
}

func TestRefreshesAreLargerWhileADesktopHasLongToStay(t *testing.T) {
	for left, want := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: true, 8 * time.Hour: false} {
		_, due := looked(4*time.Hour, left, sure).Bid(lacking(5))
		require.Equal(t, want, due, left)
	}
	_, due := looked(4*time.Hour, 300*day, sure).Bid(lacking(50))
	require.True(t, due, "it may leave unexpectedly")
}

func TestDoubtfulPagesAndUnlikelySitesGetOnlySpareTime(t *testing.T) {
	bid := func(p Prospect, lack Lack) Bid {
		bid, due := looked(4*time.Hour, 4*time.Hour, p).Bid(lack)
		require.True(t, due)
		return bid
	}
	require.Equal(t, Tier(0), bid(sure, lacking(100, 100, 100)).Through)
	require.False(t, bid(sure, lacking(100, 100, 100)).Need.Spare)
	require.True(t, bid(sure, lacking(0, 0, 100)).Need.Spare)
	require.True(t, bid(Prospect{Chance: passingChance}, lacking(100)).Need.Spare)
}

func TestAStandbyThatLacksNothingIsOnlyConfirmed(t *testing.T) {
	r := looked(4*time.Hour, 4*time.Hour, sure)
	_, due := r.Bid(Lack{})
	require.False(t, due)
	r.Opened() // and the session breaks off
	r.Closed()
	_, due = r.Bid(Lack{})
	require.True(t, due)
	r.Confirmed(r.now)
	r.Look(r.NextLook(), sure)
	_, due = r.Bid(Lack{})
	require.True(t, due, "a minute has passed")
}

func TestOnlyPagesThatHaveHardlyChangedAreThin(t *testing.T) {
	link := usual.Goodput()
	require.True(t, Thin(Amount{Pages: 5000, Bytes: 5000 * 40}, link))
	require.False(t, Thin(Amount{Pages: 5000, Bytes: 5000 * 1000}, link))
	require.False(t, Thin(Amount{Pages: 5000, Bytes: 5000 * 40}, link/10), "a slower link is worth the work")
	require.False(t, Thin(Amount{}, link))
}

func TestARebootIsNotTakenForChurn(t *testing.T) {
	worth := func(hourly, rebooted int64) (worth float64) {
		r := &Refresh{Memory: 8 << 30}
		for hour := range int64(4) {
			r.Look(morning.Add(time.Duration(hour)*time.Hour), Prospect{Chance: 1, Leaves: morning.Add(12 * time.Hour)})
			worth = worthOf(t, r, lacking(100+hour*hourly+hour/3*rebooted))
		}
		return worth
	}
	require.Greater(t, worth(40, 1000), worth(200, 0))
}
