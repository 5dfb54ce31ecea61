package day

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/lab/calendar"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// shards is how many parts a stepped world's desktops are in, and its schedulers too. It is fixed, so that results do not depend on the cores.
const shards = 24

// A stepper plays a large world on many cores. Demands that take no time would tie all sites together, so it holds them until the end of a step.
// Each step has two halves, whose parts run side by side: the desks plan, and then the shards take their grants and play their desktops' events.
// Between steps nothing runs, and anything may be changed.
type stepper struct {
	step   time.Duration
	world  *world // which has the time, and no desktops
	shards [shards]*shard
	desks  [shards]*desk
	crew   crew
}

// A desk plans for some directions.
type desk struct {
	directions []*direction
	busy       []*direction // that it has planned in this step
	planned    []policy.Grant
	grants     [shards][]policy.Grant // for each shard
}

// A letter is a flow's demand, or with none asks only for a plan.
type letter struct {
	to      *direction
	seat    policy.Seat
	demand  policy.Demand
	urgency urgency
}

// bytesAPerson is about the heap that a run comes to, for each of its people.
const bytesAPerson = 64 << 10

// useHugePages has the heap's next bytes lie on huge pages. A step reads desktops all over it, so that saves a fifth of the time.
// Go has no setting for this, but the advice stays with a range that it uses again.
func useHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // a refusal costs only time
	runtime.GC()
}

func newStepper(w *world, t *calendar.Timeline, step time.Duration) *stepper {
	s := &stepper{step: step, world: w}
	for i := range shards {
		s.shards[i], s.desks[i] = newShard(w, i, step), &desk{}
	}
	w.shard = s.shards[0] // for the plans that it asks for
	s.seat(t)
	return s
}

// seat gives each direction a desk, the busiest first and each to the desk that has least.
func (s *stepper) seat(t *calendar.Timeline) {
	var directions []*direction
	for _, name := range slices.Sorted(maps.Keys(s.world.sites)) {
		directions = append(directions, &s.world.sites[name].up, &s.world.sites[name].down)
	}
	work := map[*direction]int{}
	for _, p := range t.People {
		if home, office := s.world.sites[p.Home], s.world.sites[p.Habit.Office]; office != nil && !p.FirstVisit {
			const atHome, atOffice = 4, 1 // a desktop spends most of its week at home
			work[&home.up], work[&office.down] = work[&home.up]+atHome, work[&office.down]+atHome
			work[&office.up], work[&home.down] = work[&office.up]+atOffice, work[&home.down]+atOffice
		}
	}
	slices.SortStableFunc(directions, func(a, b *direction) int { return cmp.Compare(work[b], work[a]) })
	var load [shards]int
	for _, d := range directions {
		d.desk = slices.Index(load[:], slices.Min(load[:]))
		load[d.desk] += work[d] + 1
		s.desks[d.desk].directions = append(s.desks[d.desk].directions, d)
	}
}

func (s *stepper) worlds() (all []*world) {
	for _, shard := range s.shards {
		all = append(all, shard.world)
	}
	return all
}

// take plays one step.
func (s *stepper) take() {
	s.crew.run(s.plan)
	s.crew.run(s.play)
}

// plan has one desk take its letters, and plan what is due.
func (s *stepper) plan(index int) {
	desk, now := s.desks[index], s.world.now
	for _, shard := range s.shards {
		letters := shard.letters[index]
		for i := range letters {
			l := &letters[i]
			if l.demand.Seq != 0 {
				l.to.schedule.TakeAt(l.seat, now, &l.demand)
			}
			if l.urgency == planNow {
				l.to.due = now
			} else if l.urgency == planSoon && l.to.due == 0 {
				l.to.due = now.Add(planWithin)
			}
		}
	}
	empty(&desk.grants)
	for _, d := range desk.directions {
		if d.due == 0 || d.due > now {
			continue
		}
		d.due, desk.planned = 0, d.plan(desk.planned[:0], now)
		desk.busy = append(desk.busy, d)
		for _, g := range desk.planned {
			desk.grants[g.Flow.Number%shards] = append(desk.grants[g.Flow.Number%shards], g)
		}
	}
}

// play has one shard take its grants, and play the step.
func (s *stepper) play(index int) {
	shard := s.shards[index]
	empty(&shard.letters)
	if desk := s.desks[index]; len(desk.busy) > 0 { // no desk is planning now
		for _, d := range desk.busy {
			d.acknowledge()
		}
		desk.busy = desk.busy[:0]
	}
	for _, desk := range s.desks {
		for i := range desk.grants[index] {
			shard.receive(&desk.grants[index][i])
		}
	}
	shard.play()
}

// empty writes only to the lists that have something, since other cores have the rest in their caches.
func empty[T any](lists *[shards][]T) {
	for i := range lists {
		if len(lists[i]) > 0 {
			lists[i] = lists[i][:0]
		}
	}
}
