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

// sacrifices returns the snapshots in the order in which a node that is short of space gives them up.
// A user's go first, so that they crowd out none of the schedule's. The oldest of those is its last, since a guest can spoil only later ones.
func (s Schedule) sacrifices(desktopID string, all []Snapshot, of ledger.Lineage) []Snapshot {
	tiers, order := s.Tiers(desktopID, all), slices.Clone(all)
	slices.Reverse(order)
	if oldest := slices.IndexFunc(order, func(snap Snapshot) bool { return snap.Kind == Scheduled }); oldest >= 0 {
		tiers[order[oldest].ID] = Weekly + 1
	}
	rank := func(snap Snapshot) int {
		switch {
		case snap.By.User:
			return -1
		case snap.Kind == Scheduled && !snap.Stray(of):
			return int(tiers[snap.ID])
		}
		return int(Weekly + 2)
	}
	slices.SortStableFunc(order, func(a, b Snapshot) int { return cmp.Compare(rank(a), rank(b)) })
	return order
}
