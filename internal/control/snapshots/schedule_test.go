package snapshots

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

var (
	usual  = Schedule{Every: time.Hour, Day: 24 * time.Hour, Hourly: 24, Daily: 7, Weekly: 4}
	monday = time.Date(2027, time.January, 4, 0, 30, 0, 0, time.UTC)
)

// A past is thinned as each snapshot is added. It is newest first.
type past struct {
	all     []Snapshot
	taken   int64
	lineage ledger.Lineage
}

func (p *past) add(s Snapshot) {
	p.taken++
	s.ID, s.Serial, s.Branch, s.Position = ID(p.taken), p.taken, p.lineage.Tip(), store.Position{Seq: uint64(p.taken)}
	p.all = slices.Insert(p.all, 0, s)
	spent := usual.Spent("d", p.all, p.lineage)
	p.all = slices.DeleteFunc(p.all, func(s Snapshot) bool { return slices.Contains(spent, s.ID) })
}

func (p *past) hours(from time.Time, count int) (next time.Time) {
	for i := range count {
		p.add(Snapshot{Kind: Scheduled, At: from.Add(time.Duration(i) * time.Hour)})
	}
	return from.Add(time.Duration(count) * time.Hour)
}

func (p *past) has(id ID) bool {
	return slices.ContainsFunc(p.all, func(s Snapshot) bool { return s.ID == id })
}

func TestTheScheduleKeepsHoursAndTheEndsOfDaysAndWeeks(t *testing.T) {
	var p past
	p.hours(monday, (6*7+2)*24+12) // to noon on Wednesday 17 February
	kept := map[Tier][]string{}
	for tiers, i := usual.Tiers("d", p.all), 0; i < len(p.all); i++ {
		kept[tiers[p.all[i].ID]] = append(kept[tiers[p.all[i].ID]], p.all[i].At.Format("Jan 2 15"))
	}
	assert.Equal(t, []string{"Feb 14 23", "Feb 7 23", "Jan 31 23", "Jan 24 23"}, kept[Weekly])
	assert.Equal(t, []string{"Feb 16 23", "Feb 15 23", "Feb 13 23", "Feb 12 23", "Feb 11 23", "Feb 10 23"}, kept[Daily])
	assert.Len(t, kept[Hourly], 23)
	assert.Len(t, p.all, 33)
}

func TestNoPartOfTheSnapshotsSpendsOneThatAllWouldKeep(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var all []Snapshot
		for i := range 80 { // by clocks that jump about
			all = append(all, Snapshot{ID: ID(i + 1), Kind: Kind(1 + r.IntN(3)), At: monday.Add(time.Duration(r.IntN(1+r.IntN(2000))) * time.Hour)})
		}
		few := Schedule{Every: time.Hour, Day: 24 * time.Hour, Hourly: 3, Daily: 2, Weekly: 2}
		part := slices.DeleteFunc(slices.Clone(all), func(Snapshot) bool { return r.IntN(3) == 0 })
		require.Empty(t, without(few.Spent("d", part, nil), few.Spent("d", all, nil)))
	}
}

func TestAClockThatIsAYearOutCostsOnlyOneOfEachTier(t *testing.T) {
	for _, years := range []int{-1, 1} {
		var p past
		now := p.hours(monday, 40*24)
		before := slices.Clone(p.all)
		p.hours(now.AddDate(years, 0, 0), 1)
		p.hours(now.Add(time.Hour), 1)
		assert.True(t, p.has(ID(p.taken)) && p.has(ID(p.taken-1)))
		assert.LessOrEqual(t, len(slices.DeleteFunc(before, func(s Snapshot) bool { return p.has(s.ID) })), 2+3)
	}
}

func TestAUsersSnapshotsCrowdOutNoOthers(t *testing.T) {
	var p past
	now := p.hours(monday, 10*24)
	p.add(Snapshot{Kind: Undo, At: now})
	p.add(Snapshot{Kind: Named, At: now})
	others := slices.Clone(p.all)
	for range 50 {
		p.add(Snapshot{Kind: Undo, At: now, By: ledger.Actor{User: true}})
	}
	p.add(Snapshot{Kind: Named, At: now, By: ledger.Actor{User: true}})
	require.Equal(t, others, p.all[50+1:])

	var order []string
	tiers := usual.Tiers("d", p.all)
	for _, s := range usual.sacrifices("d", p.all, nil) {
		require.Equal(t, Scheduled, s.Kind)
		order = append(order, tiers[s.ID].String()+map[ID]string{others[len(others)-1].ID: ", the oldest"}[s.ID])
	}
	assert.Equal(t, []string{"hourly", "daily", "weekly", "daily, the oldest"}, slices.Compact(order))
}

func TestAShortageSparesTheLatestWorkOfEachBranchUnlessTheDiskHasIt(t *testing.T) {
	p := past{lineage: ledger.Lineage{}.Fork(7, store.Position{})}
	now := p.hours(monday, 10)
	p.lineage = p.lineage.Fork(9, store.Position{Seq: 6})
	p.hours(now, 5)
	spared := func(of ledger.Lineage) (ids []ID) {
		for _, s := range without(p.all, usual.sacrifices("d", p.all, of)) {
			ids = append(ids, s.ID)
		}
		return ids
	}
	assert.Equal(t, []ID{10}, spared(p.lineage))
	assert.Equal(t, []ID{15, 10}, spared(nil), "the desktop's site may be lost")
}

func TestAStrayStaysOnceItsBranchIsForgotten(t *testing.T) {
	p := past{lineage: ledger.Lineage{}.Fork(7, store.Position{})}
	now := p.hours(monday, 10)
	p.lineage = p.lineage.Fork(9, store.Position{Seq: 6})
	for i := range lineage.ID(lineage.Kept + 1) {
		now = p.hours(now, 48)
		p.lineage = p.lineage.Fork(10+i, store.Position{Seq: uint64(p.taken)})
	}
	p.hours(now, 48)
	assert.True(t, p.has(10))
}

func TestTheLastSnapshotThatARecoveryUndidIsNeverSpent(t *testing.T) {
	p := past{lineage: ledger.Lineage{}.Fork(7, store.Position{})}
	now := p.hours(monday, 10)
	p.lineage = p.lineage.Fork(9, store.Position{Seq: 6})
	p.hours(now, 60*24)
	for id := range ID(10) {
		assert.Equal(t, id == 9, p.has(id+1), id+1)
	}
}

func TestNoScheduleThinsNothing(t *testing.T) {
	var p past
	p.hours(monday, 60*24)
	assert.Empty(t, Schedule{}.Spent("d", p.all, nil))
}

func TestARollbackIsRefusedRatherThanDropAnUndo(t *testing.T) {
	var p past
	sam := &ledger.Desktop{Name: "d"}
	sam.User = "sam"
	undo := Snapshot{Kind: Undo, At: monday, User: "sam", By: ledger.Actor{User: true}}
	for range MostUndos {
		require.NoError(t, (&Catalog{Snapshots: p.all}).errIfNoUndo(sam, true))
		p.add(undo)
	}
	p.hours(monday, 60*24)
	require.True(t, p.has(1), "only the first has the user's latest work")
	full := &Catalog{Snapshots: p.all}
	require.ErrorIs(t, full.errIfNoUndo(sam, true), ErrTooManyUndos)
	require.NoError(t, full.errIfNoUndo(sam, false), "a user's rollbacks hold up no operator's")
	sam.Generation = ledger.PerPerson
	require.NoError(t, full.errIfNoUndo(sam, true), "nor a namesake's")
}
