package calendar

import (
	"cmp"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// An Event is one of the calendar's, with its target drawn.
type Event struct {
	*scenario.Event
	Index int // in Timeline.Events

	// The rest is for a fault. It is in force from From until Until.
	From, Until time.Duration
	HitSites    []cluster.Site // whose links or nodes it hits
	HitNodes    []cluster.Node // one for a node's fault, all of its sites' for a power cut, and none for a link's
}

// drawEvents takes them in order of time, so that one fault's end comes before another's beginning at the same instant.
func (t *Timeline) drawEvents() {
	for i, e := range t.Calendar.Events {
		t.Events = append(t.Events, &Event{Event: e, Index: i})
	}
	begins := func(e *Event) time.Duration { return t.Calendar.Since(e.Day, e.At) }
	for _, e := range slices.SortedStableFunc(slices.Values(t.Events), func(a, b *Event) int { return cmp.Compare(begins(a), begins(b)) }) {
		switch {
		case e.Rollout == nil:
			e.From, e.Until = t.LabTime(max(begins(e), 0)), t.LabTime(begins(e)+e.For)
			t.aim(e)
			t.add(begins(e), Step{Action: Fail, Day: e.Day, Event: e})
			t.add(begins(e)+e.For, Step{Action: Recover, Day: e.Day, Event: e})
		case e.Rollout.Published:
			t.add(t.Calendar.Since(e.Day, -e.Rollout.Notice), Step{Action: Publish, Day: e.Day, Event: e})
		}
	}
}

// aim draws a fault's target. A node's fault spares the nodes that an earlier fault still holds, if it has others to choose from.
func (t *Timeline) aim(e *Event) {
	among := slices.DeleteFunc(slices.Clone(e.Nodes), func(n cluster.Node) bool {
		return slices.ContainsFunc(t.Events, func(other *Event) bool { return other.Until > e.From && slices.Contains(other.HitNodes, n) })
	})
	if len(among) == 0 {
		among = e.Nodes
	}
	e.Hit(t.Scenario, among[t.Rand("event", e.Kind, e.Day, e.At, e.Sites).IntN(len(among))])
}

// Hit sets what the fault hits, given the one of its Nodes that has been drawn.
func (e *Event) Hit(s *scenario.Scenario, node cluster.Node) {
	if e.HitSites = e.Sites; e.Kind.OnNode() || len(e.Sites) == 0 {
		e.HitSites = []cluster.Site{node.Site()}
	}
	switch {
	case e.Kind.OnNode():
		e.HitNodes = []cluster.Node{node}
	case e.Kind == scenario.PowerCut:
		e.HitNodes = s.Nodes(e.HitSites)
	}
}

// drawPatches gives each regular of a patch's groups its time. A patch before the calendar's beginning is taken as done.
func (t *Timeline) drawPatches() {
	for _, e := range t.Events {
		for _, p := range t.People {
			if e.Rollout == nil || !slices.Contains(e.Rollout.Groups, p.Group) {
				continue
			}
			rng := t.Rand("patch", e.Day, e.At, p.Name)
			day := e.Day + rng.IntN(e.Rollout.Days)
			if at := t.Calendar.Since(day, scenario.Span{e.At, e.At + e.Rollout.Over}.At(rng.Float64())); at >= 0 {
				t.add(at, Step{Action: Patch, Day: day, Person: p, Event: e})
			}
		}
	}
}

// A Window is the hours in which a desktop will be patched and restarted. The operator knows its day, and not its moment.
type Window struct {
	Person      *Person
	From, Until time.Duration
}

// Windows returns what nodes may be told of a patch's reboots, once it is published.
func (t *Timeline) Windows(e *Event) (windows []Window) {
	for _, s := range t.Steps {
		if s.Action == Patch && s.Event == e {
			from := t.Midnight(s.Day) + t.LabTime(e.At)
			windows = append(windows, Window{s.Person, from, from + t.LabTime(e.Rollout.Over)})
		}
	}
	return windows
}
