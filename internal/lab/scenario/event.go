package scenario

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// An Event is a fault or a patch, at a true time of a calendar's day.
type Event struct {
	Fault // with no Role, Stage or Every; of a patch, only Kind and At
	Day   int

	Rollout *Rollout // of a patch
}

// A Rollout has each desktop of some groups write a patch, and then reboot.
type Rollout struct {
	Groups         []*Group
	Days           int           // from the event's, of which each desktop draws one
	Over           time.Duration // from the event's time of day, likewise
	MiB            float64
	PrivatePercent float64 // of it is each desktop's own, and the rest is the same for all

	// If Published, the operator publishes the common part Notice before the event's day begins.
	Published bool
	Notice    time.Duration
}

func (p *parser) readEvent(t *table) *Event {
	c := p.Calendar
	e := &Event{Day: t.count("day", 0, 0, int(longestCalendar/Day))}
	e.At = t.durationWithin("at", 0, 0, 2*Day)
	e.Kind = readEventKind(t, Patch)
	if !slices.Contains(nodeKinds, Kind(t.text("kind", ""))) && e.Kind.OnNode() {
		t.known = t.keys() // which keys belong is unknown, and must not hide the error about the kind
		return e
	}

	begins := c.Since(e.Day, e.At)
	var ends time.Duration
	if e.Kind == Patch {
		e.Rollout = p.readRollout(t)
		ends = c.Since(e.Day+e.Rollout.Days-1, e.At+e.Rollout.Over)
	} else {
		p.readFailure(t, &e.Fault)
		ends = begins + e.For
	}
	if begins >= c.Length || ends < 0 {
		t.fail("day", "the event lies outside the calendar, which runs from %v on day 0 to %v on day %d",
			c.Begins, c.Length-c.Since(c.LastDay(), 0), c.LastDay())
	}
	return e
}

func (p *parser) readPhaseEvent(t *table) *Fault {
	f := &Fault{Kind: readEventKind(t), At: t.duration("at", 0, 0)}
	p.readFailure(t, f)
	return f
}

func readEventKind(t *table, more ...Kind) Kind {
	if kind := Kind(t.text("kind", "")); kind.Between() {
		t.fail("kind", "%s needs a move, which an event does not wait for; isolate-site cuts a site off", kind)
	} else if kind == "" {
		t.fail("kind", "an event needs one, such as %q", SlowLink)
	}
	return oneOf(t, "kind", slices.Concat(nodeKinds, []Kind{IsolateSite, SlowLink, PowerCut}, more)...)
}

func (p *parser) readFailure(t *table, f *Fault) {
	f.For = t.durationWithin("for", 5*time.Second, 0, longestCalendar)
	f.Mbit, f.Sync = t.number("mbit", 10, 0.001, maxMbit), t.millis("sync_ms", 300)
	target := t.text("target", "")
	if f.Sites, f.Nodes = p.target(target); f.Nodes == nil {
		t.fail("target", "must be any, or a site or a node (SITE/1) of this scenario, not %q", target)
	}
}

func (p *parser) readRollout(t *table) *Rollout {
	r := &Rollout{
		Days:           t.count("days", 1, 1, int(longestCalendar/Day)),
		Over:           t.durationWithin("over", 0, 0, longestCalendar),
		MiB:            t.number("mib", 2048, 0, workload.MaxSizeMiB),
		PrivatePercent: t.number("private_percent", 20, 0, 100),
	}
	if r.Published = t.text("published", "never") != "never"; r.Published {
		r.Notice = t.durationWithin("published", 0, 0, longestCalendar)
	}
	for _, item := range t.list("target") {
		name, _ := item.(string)
		switch g := p.groups[name]; {
		case g == nil:
			t.fail("target", "there is no group named %#v", item)
		case slices.Contains(r.Groups, g):
			t.fail("target", "names %s twice", name)
		case g.profile != nil && r.MiB > g.profile.least.DiskMiB:
			t.fail("mib", "%v is more than the disk_mib of group %s", r.MiB, name)
		default:
			r.Groups = append(r.Groups, g)
		}
	}
	if len(r.Groups) == 0 {
		t.fail("target", "must name the groups that are patched")
	}
	return r
}
