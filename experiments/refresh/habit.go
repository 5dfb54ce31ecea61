package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A refresh is the pages of one round, and the highest level that it may have.
type refresh struct {
	todo pages
	most codec.Level
}

// A habit says what to copy ahead at a time of the recording.
type habit func(at time.Duration) []refresh

// habitOf returns the named one, for a desktop that will leave at the given time.
func habitOf(name string, s *standby, leaves time.Duration) (habit, error) {
	switch name {
	case "never":
		return func(time.Duration) []refresh { return nil }, nil
	case "last":
		s.noDiskSplices = true
		return lastRelease(s), nil
	case "idle", "crowded", "hinted":
		return product(s, policy.Prospect{Chance: 1, Leaves: epoch.Add(leaves), UsualStay: leaves, Announced: name == "hinted"}, name != "crowded"), nil
	}
	every, err := time.ParseDuration(name)
	if err != nil || every <= 0 {
		return nil, fmt.Errorf("%q is not never, last, idle, crowded, hinted or a time between refreshes", name)
	}
	return func(at time.Duration) []refresh {
		if at%every != 0 {
			return nil
		}
		return []refresh{{s.lacking(), codec.Dense}}
	}, nil
}

var epoch = time.Unix(1e9, 0)

// A watcher keeps the history of a desktop's pages, as a sender's scans do.
type watcher struct {
	*standby
	seen volumes
	heat [codec.Memory + 1]policy.Heat
}

func watch(s *standby) *watcher {
	w := &watcher{standby: s}
	for _, volume := range order {
		w.seen[volume] = slices.Clone(s.of.volumes[volume])
	}
	return w
}

func (w *watcher) scan(now time.Time) {
	for _, volume := range order {
		w.heat[volume].Pages = len(w.seen[volume])
		w.heat[volume].Note(now, 1, slices.Values(differing(w.of.volumes[volume], w.seen[volume])))
		copy(w.seen[volume], w.of.volumes[volume])
	}
}

// noteWhole adds to the history of pages that are about to be copied ahead.
func (w *watcher) noteWhole(todo pages) {
	for _, volume := range order {
		for _, p := range w.pack(volume, todo[volume]).pages {
			if source.GoesWhole(&p) {
				w.heat[volume].SentWhole(p.Number)
			}
		}
	}
}

// choose returns those of the pages that pass a test, and what they come to.
func (w *watcher) choose(from pages, test func(policy.Warmth) bool) (chosen pages, amount policy.Amount) {
	for _, volume := range order {
		chosen[volume] = slices.DeleteFunc(slices.Clone(from[volume]), func(n page.Number) bool { return !test(w.heat[volume].Of(n)) })
		amount.Pages, amount.Bytes = amount.Pages+len(chosen[volume]), amount.Bytes+w.price(volume, chosen[volume])
	}
	return chosen, amount
}

// lastRelease sends every page that is not hot, as commit 5ede9da does. That looks every 8 s, so it sends more than a recording's ticks can show.
func lastRelease(s *standby) habit {
	const refreshPart, refreshPages = 4096, 8192
	w := watch(s)
	return func(at time.Duration) []refresh {
		now := epoch.Add(at)
		w.scan(now)
		cold, amount := w.choose(s.lacking(), func(w policy.Warmth) bool { return !w.Hot(now) })
		if amount.Bytes < int64(len(s.held[codec.Memory]))*page.Size/refreshPart && amount.Pages < refreshPages {
			return nil
		}
		return []refresh{{cold, codec.Best}}
	}
}

// product follows the policy, on a link that has idle time or on one that gives a refresh only its turn.
func product(s *standby, prospect policy.Prospect, idle bool) habit {
	w, checkpoints := watch(s), policy.NewCheckpoints(epoch, true)
	r := policy.Refresh{Memory: int64(len(s.held[codec.Memory])) * page.Size}
	r.Look(epoch, prospect)
	return func(at time.Duration) (rounds []refresh) {
		now := epoch.Add(at)
		if now.Before(r.NextLook()) {
			return nil
		}
		w.scan(now)
		r.Look(now, prospect)
		lacking := s.lacking()
		var lack policy.Lack
		for tier := range policy.Fleeting {
			if idle || tier == 0 {
				_, lack[tier] = w.choose(lacking, func(w policy.Warmth) bool { return r.TierOfReused(w) == tier })
			}
		}
		var todo pages
		if bid, due := r.Bid(lack); due {
			todo, _ = w.choose(lacking, func(w policy.Warmth) bool { return r.TierOfReused(w) <= bid.Through })
			if rounds = []refresh{{todo, codec.Good}}; policy.HasTime(bid.Need.Bytes, min(prospect.Leaves.Sub(now), at), 1) {
				rounds[0].most = codec.Dense
			}
			w.noteWhole(todo)
			r.Sent(bid.Need.Bytes)
			r.Confirmed(now)
			r.Closed()
		}
		left := slices.DeleteFunc(lacking[codec.Disk], func(n page.Number) bool {
			_, sent := slices.BinarySearch(todo[codec.Disk], n)
			return sent
		})
		if idle && checkpoints.Due(now, len(left)) || len(left) <= checkpoints.Spare(now) {
			checkpoints.Made(now)
			rounds = append(rounds, refresh{pages{codec.Disk: left}, codec.Good})
		}
		return rounds
	}
}
