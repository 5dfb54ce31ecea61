package check

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

const (
	// leastRun tells a desktop that runs from a paused process that is woken as its last delta lands.
	leastRun = 150 * time.Millisecond

	// leastOverlap is two looks, for which that can also make a run seem to begin early.
	leastOverlap = 50 * time.Millisecond
)

func (t *trial) oneOwner() {
	for _, d := range t.Doubles {
		t.violate(history.OneOwner, d.At, "it was allowed to run on both of %v", d.Nodes)
	}
	var last history.Run // of those so far, the one that ends last
	for _, run := range t.Runs {
		if both := last.Sure.Common(run.Sure); both.Length() > leastOverlap {
			t.violate(history.OneOwner, both.From, "it worked on %s and on %s for %v", last.Node, run.Node, both.Length())
		}
		if run.To > last.To {
			last = run
		}
	}
}

// epochs holds the processes' epochs, and those that the cluster shows, to their order in time.
func (t *trial) epochs() {
	for _, s := range t.Stops {
		if s.Came != "" && (s.Epoch < s.WasEpoch || s.Epoch == s.WasEpoch && s.NewProcess) {
			t.violate(history.Epochs, s.From, "it ran in epoch %d, and then after a stop of %v", s.WasEpoch, s)
		}
	}
	sightings := slices.Clone(t.Sightings)
	for _, c := range t.Commands {
		if d := c.Shown; d != nil {
			sightings = append(sightings, d.Sighting(t.Name, c.Span))
		}
	}
	slices.SortFunc(sightings, func(a, b history.Sighting) int { return cmp.Compare(a.From, b.From) })
	byEnd := slices.SortedFunc(slices.Values(sightings), func(a, b history.Sighting) int { return cmp.Compare(a.To, b.To) })
	highest, hosts := uint64(0), map[uint64]string{}
	for _, s := range sightings {
		for ; len(byEnd) > 0 && byEnd[0].To < s.From; byEnd = byEnd[1:] {
			highest = max(highest, byEnd[0].Epoch)
		}
		if s.Epoch < highest && !t.shownInDoubt(s) {
			t.violate(history.Epochs, s.From, "it was shown as %s on %s in epoch %d, after epoch %d%s", s.State, s.Host, s.Epoch, highest, t.describe(s.Span))
		}
		if s.State == history.Running {
			if hosts[s.Epoch] = cmp.Or(hosts[s.Epoch], s.Host); hosts[s.Epoch] != s.Host {
				t.violate(history.Epochs, s.From, "it was shown running on %s and on %s in epoch %d", hosts[s.Epoch], s.Host, s.Epoch)
			}
		}
	}
}

// memory wants each new process to have its predecessor's memory, but for the hot pages, or else a fault to have cost it that.
func (t *trial) memory() {
	for _, s := range t.Stops {
		switch {
		case s.Rebooted():
			if t.Counts["reboots"]++; !slices.ContainsFunc(t.Faults, func(f history.Fault) bool { return t.explainsReboot(f, s) }) {
				t.violate(history.Memory, s.From, "it rebooted with no crash or long silence of its host: %v%s", s, t.describe(s.Span))
			}
		case s.NewProcess:
			if t.Counts["memories compared"]++; !t.keptMemory(s) {
				t.violate(history.Memory, s.From, "it differs in %d of %d pages, with %d now zeros, after a stop of %v", s.Changed, s.Filled, s.Zeroed, s)
			}
		}
	}
}

// keptMemory allows for what the new process has changed by the time of the comparison.
// A virtual machine changes most of its few pages while it boots, and few of them once it checks itself.
func (t *trial) keptMemory(s history.Stop) bool {
	before := history.Span{From: s.From - time.Second, To: s.From}
	switch {
	case t.Role != history.Linux:
		return s.Changed <= history.HotPages+1
	case slices.ContainsFunc(t.Lines, func(l history.Line) bool { return before.Holds(l.At) && strings.HasPrefix(l.Text, "checked") }):
		return s.Changed <= s.Filled/10
	}
	return s.Zeroed <= s.Filled/2
}

// orders wants a delayed order to undo none that overtook it.
func (t *trial) orders() {
	for _, o := range t.Orders {
		if o.Heard {
			t.Counts["delayed orders answered"]++
			t.Counts["delayed orders answered, "+strings.Fields(o.Delayed)[0]]++
		}
		if o.Before != o.After {
			t.violate(history.Orders, o.To, "after %q it was %s, and once the delayed %q had arrived it was %s", o.Later, o.Before, o.Delayed, o.After)
		}
	}
}
