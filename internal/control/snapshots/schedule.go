package snapshots

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

const (
	// MostNamed is how many named snapshots a desktop may have from its user, and how many from operators.
	MostNamed = 32

	// MostUndos is the same for those that rollbacks keep. None is dropped to make room, since each may be the only copy of some work.
	MostUndos = 32
)

// A Schedule says which snapshots are taken unasked, and for how long they are kept. The zero one takes none and thins none.
//
// It counts only periods that have a snapshot. So one goes only because later ones have come, and never for what a clock says.
type Schedule struct {
	Every, Day            time.Duration // on the clock
	Hourly, Daily, Weekly int
}

// A Tier is the longest-lived reason for which the schedule keeps a snapshot.
type Tier uint8

// The tiers, in the order in which a full disk gives them up.
const (
	Hourly Tier = iota + 1
	Daily
	Weekly
)

func (t Tier) String() string { return [...]string{"", "hourly", "daily", "weekly"}[t] }

// period paces the work that has no hurry.
func (s Schedule) period() time.Duration { return cmp.Or(s.Every, time.Hour) }

// slot numbers the period that a time is in, and says how much of that is left. Each desktop's periods begin at a time of their own.
func (s Schedule) slot(desktopID string, t time.Time) (slot int64, left time.Duration) {
	since := time.Duration(t.UnixNano()) + time.Duration(xxhash.Sum64String(desktopID)%uint64(s.period()))
	return int64(since / s.period()), s.period() - since%s.period()
}

// Tiers returns that of each scheduled snapshot which is kept: all those of the latest Hourly periods, and the last
// of each of Daily days and Weekly weeks before the newest one's. The snapshots are newest first.
//
// One that is kept among all of a desktop's is also kept among any part of them, so a curator need not hear from every node.
func (s Schedule) Tiers(desktopID string, all []Snapshot) map[ID]Tier {
	tiers := map[ID]Tier{}
	slots, days, weeks := map[int64]int{}, map[int64]int{}, map[int64]int{}
	place := func(seen map[int64]int, key int64) (index int, last bool) {
		if _, ok := seen[key]; ok {
			return seen[key], false
		}
		seen[key] = len(seen)
		return seen[key], true
	}
	for _, snap := range all {
		if snap.Kind != Scheduled {
			continue
		}
		slot, _ := s.slot(desktopID, snap.At)
		day := snap.At.UnixNano() / int64(cmp.Or(s.Day, 24*time.Hour))
		if place(slots, slot); len(slots) <= max(s.Hourly, 1) || s.Every == 0 {
			tiers[snap.ID] = Hourly
		}
		if i, last := place(days, day); last && i > 0 && i <= s.Daily {
			tiers[snap.ID] = Daily
		}
		if i, last := place(weeks, (day+3)/7); last && i > 0 && i <= s.Weekly { // day 0 was a Thursday
			tiers[snap.ID] = Weekly
		}
	}
	return tiers
}

// Spent returns the snapshots whose time is up. As for any copy, only an ancestor may go (R8): of the present disk, or of a stray that stays.
func (s Schedule) Spent(desktopID string, all []Snapshot, of ledger.Lineage) (spent []ID) {
	tiers, strays := s.Tiers(desktopID, all), map[lineage.ID]bool{}
	for _, snap := range all {
		switch {
		case snap.Kind != Scheduled:
		case snap.Stray(of) && !strays[snap.Branch]:
			strays[snap.Branch] = true
		case tiers[snap.ID] == 0:
			spent = append(spent, snap.ID)
		}
	}
	return spent
}

// sacrifices returns the snapshots that a node which is short of space may give up, in that order. The oldest is the last, since a guest can spoil only later ones.
//
// It cannot know what other nodes will keep, so these are only the schedule's, and never one that may have the latest work of its branch.
// The desktop's disk has that work if it has gone on from the snapshot, which only the site that runs it knows: elsewhere the lineage is nil.
func (s Schedule) sacrifices(desktopID string, all []Snapshot, of ledger.Lineage) (order []Snapshot) {
	tiers, followed := s.Tiers(desktopID, all), map[lineage.ID]bool{}
	for _, snap := range all {
		if snap.Kind != Scheduled {
			continue
		}
		if followed[snap.Branch] || len(of) > 0 && !snap.Stray(of) {
			order = append(order, snap)
		}
		followed[snap.Branch] = true
	}
	if slices.Reverse(order); len(order) > 0 {
		tiers[order[0].ID] = Weekly + 1
	}
	slices.SortStableFunc(order, func(a, b Snapshot) int { return cmp.Compare(tiers[a.ID], tiers[b.ID]) })
	return order
}
