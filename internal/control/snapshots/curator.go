package snapshots

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	// restPeriods is how many of the schedule's pass between surveys while nothing happens.
	// A site must be silent for as many before its snapshots are copied to another.
	restPeriods = 6

	// firstRetry follows a survey that left something to do. Each wait after it is four times the last. Nodes that have done their part say so.
	firstRetry = 2 * time.Second

	// gather lets one survey serve several nodes that ask for it together.
	gather = 20 * time.Millisecond

	// neededFor is how long one call of Need holds.
	neededFor = 30 * time.Second
)

// A curator looks after one desktop's snapshots, wherever they are. It is the desktop's host, or the keeper of its orphaned standby.
// Two at once do no harm: each drops only what the other would, and a node obeys only the one that it last answered.
type curator struct {
	*Shelf
	Desktop
	alarm *loop.Alarm
	since time.Time
	seen  *ledger.Desktop // as last followed

	relapses uint64 // likewise, the Index of the ledger's Relapses

	catalog   *Catalog // the latest; nil before the first
	surveying bool
	surveyAt  clock.Time
	retries   int
	waiting   []func(*Catalog) // for the next survey
	searched  bool
	others    []cluster.Site // that have shown snapshots, or asked for a survey
	heard     map[cluster.Site]hearing
	needs     map[ID]clock.Time // until when

	slot     int64 // the schedule's last that has been seen to
	takes    int   // under way
	delay    delay
	rollback *rollback

	writerless clock.Time    // since when a rollback has waited for a writer
	fullIn     cluster.Epoch // of a rollback that has found this node full
	fullSince  clock.Time
}

// A hearing is what a site had when it last answered.
type hearing struct {
	at   clock.Time
	held []ID
}

// curator returns nil unless this node has that part for the name.
func (s *Shelf) curator(name string) *curator {
	rec, c := s.node.State().Desktop(name), s.curators[name]
	if c != nil && !c.over() {
		return c
	}
	if delete(s.curators, name); !s.curates(rec) {
		return nil
	}
	c = &curator{Shelf: s, Desktop: Desktop{name, rec.Spec.ID}, since: s.node.Loop.Wall(), seen: rec, relapses: s.node.State().Relapses.Index, heard: map[cluster.Site]hearing{}, needs: map[ID]clock.Time{}}
	c.alarm, s.curators[name] = loop.NewAlarm(s.node.Loop, c.step), c
	c.surveyAt = s.node.Now().Add(restPeriods * s.cfg.Schedule.period())
	c.slot, _ = s.cfg.Schedule.slot(c.ID, c.since)
	c.slot--
	c.alarm.In(firstRetry + s.spread())
	return c
}

func (s *Shelf) curates(rec *ledger.Desktop) bool {
	return s.node.Joined() != 0 && (rec.HostedBy(s.node.Self) || rec.KeptBy(s.node.Self) && s.node.State().Orphaned(rec))
}

func (c *curator) record() *ledger.Desktop { return c.node.State().Desktop(c.Name) }

func (c *curator) over() bool {
	return c.curators[c.Name] != c || c.record().Spec.ID != c.ID || !c.curates(c.record())
}

func (s *Shelf) hosted(name string) (*curator, error) {
	if c := s.curator(name); c != nil && c.record().Presence == ledger.Resident {
		return c, nil
	}
	return nil, fmt.Errorf("desktop %s is %w", name, ledger.ErrNotHere)
}

// List calls done with the snapshots of a desktop that this node hosts, as a survey that begins after the call finds them.
func (s *Shelf) List(name string, done func(*Catalog, error)) {
	if c, err := s.hosted(name); err != nil {
		done(nil, err)
	} else {
		c.list(func(found *Catalog) { done(found, nil) })
	}
}

// Need has a snapshot brought to the site of a desktop that this node hosts, ahead of other traffic. It is called again until that has happened.
func (s *Shelf) Need(name string, id ID) {
	if c, err := s.hosted(name); err == nil {
		c.needs[id] = s.node.Now().Add(neededFor)
	}
}

// inUse returns the snapshots that a rollback under way needs.
func inUse(rec *ledger.Desktop) []ID {
	if !rec.RollingBack() {
		return nil
	}
	return []ID{ID(rec.Rollback.To), ID(rec.Rollback.Undo)}
}

func (c *curator) list(done func(*Catalog)) {
	c.waiting = append(c.waiting, done)
	c.stir(0)
}

// stir asks for a survey within a time.
func (c *curator) stir(within time.Duration) {
	c.surveyAt, c.retries = min(c.surveyAt, c.node.Now().Add(within)), 0
	c.alarm.By(c.surveyAt)
}

func (c *curator) nudged(by cluster.Node) {
	c.meet(by.Site())
	c.stir(gather)
}

func (c *curator) meet(site cluster.Site) {
	if !slices.Contains(c.others, site) {
		c.others = append(c.others, site)
	}
}

func (c *curator) follow() {
	rec, was := c.record(), c.seen
	if c.seen = rec; rec.RollingBack() {
		c.alarm.In(0)
	}
	if c.searches() {
		c.stir(firstRetry + 4*c.spread())
	}
	relapsed := c.relapses != c.node.State().Relapses.Index
	c.relapses = c.node.State().Relapses.Index
	if moved := relapsed || rec.Offsite.Site != was.Offsite.Site || len(rec.Standbys) != len(was.Standbys) || rearranged(was, rec) || rec.Held != was.Held; moved && c.catalog != nil && len(c.catalog.Snapshots)+len(c.catalog.deleted) > 0 {
		c.stir(c.spread())
	}
}

// step does whatever is due.
func (c *curator) step() {
	if !c.surveying && (len(c.waiting) > 0 || !c.over() && c.node.Now() >= c.surveyAt) {
		c.beginSurvey()
	}
	if c.over() {
		return
	}
	if !c.surveying {
		c.alarm.By(c.surveyAt)
	}
	c.keepSchedule(false)
	c.rollBack()
}

// homes returns the sites that may have snapshots, those first that should be given new ones.
func (c *curator) homes() (homes []cluster.Site) {
	rec := c.record()
	for _, site := range slices.Concat([]cluster.Site{c.node.Site(), rec.Offsite.Site}, rec.Standbys, c.others) {
		if !slices.Contains(homes, site) && len(c.node.Roster.Nodes(site)) > 0 && !c.node.State().LostSites[site] {
			homes = append(homes, site)
		}
	}
	return homes
}

func (c *curator) beginSurvey() {
	waiting := c.waiting
	c.surveying, c.waiting, c.surveyAt = true, nil, c.node.Now().Add(restPeriods*c.cfg.Schedule.period())
	v := &survey{question: Ask{Desktop: c.Desktop, Curating: !c.over()}, spec: c.seen.Spec, done: func(found *Catalog) {
		if c.surveying, c.catalog = false, found; !c.over() {
			c.hear(found)
			c.act(found)
		}
		for _, done := range waiting {
			done(found)
		}
		c.step()
	}}
	if c.catalog != nil {
		v.known, v.excused = c.catalog.Snapshots, c.catalog.Silent
	} else if a := c.album(c.Desktop); a != nil {
		v.known = a.held
	}
	sites := c.homes()
	if c.searches() {
		sites, c.searched = c.node.Roster.Sites(), true
	}
	c.survey(v, sites)
}

// searches reports whether the next survey asks every site. A recovered desktop knows only of those that have a standby.
func (c *curator) searches() bool {
	rec := c.record()
	return !c.searched && rec.Presence == ledger.Resident && rec.Landed == rec.Revival.Epoch && rec.Landed != 0
}

func (c *curator) hear(found *Catalog) {
	heard := map[cluster.Site]hearing{}
	for _, h := range found.Holders {
		if len(h.held) > 0 {
			c.meet(h.Node.Site())
		}
		held := heard[h.Node.Site()].held
		heard[h.Node.Site()] = hearing{c.node.Now(), append(held, without(h.held, held)...)}
	}
	maps.Copy(c.heard, heard)
	for _, site := range found.Silent {
		if _, ok := c.heard[site]; !ok { // it may have any that an earlier curator took
			h := hearing{at: c.node.Now()}
			for _, snap := range found.Snapshots {
				h.held = append(h.held, snap.ID)
			}
			c.heard[site] = h
		}
	}
}

// act gives the orders that a survey calls for.
func (c *curator) act(found *Catalog) {
	rec, now, schedule := c.record(), c.node.Now(), c.cfg.Schedule
	maps.DeleteFunc(c.needs, func(_ ID, until clock.Time) bool { return now > until })
	p := &plan{Catalog: found, needed: slices.Concat(slices.AppendSeq(inUse(rec), maps.Keys(c.needs)), found.stranded()), homes: c.homes(), presumed: func(snap Snapshot) (sites int) {
		for _, site := range found.Silent {
			if h := c.heard[site]; now.Sub(h.at) < restPeriods*schedule.period() && slices.Contains(h.held, snap.ID) {
				sites++
			}
		}
		return sites
	}}
	if rec.Presence == ledger.Resident && !c.node.State().Unsettled(rec) {
		p.spentAmong = func(some []Snapshot) []ID { return schedule.Spent(c.ID, some, rec.Lineage) }
		p.spent = without(p.spentAmong(found.Snapshots), p.needed)
		for _, site := range without(found.keepers(), append(p.homes[:1:1], rec.Standbys...)) {
			port.ProposeOnce(c.node, ledger.SpreadDisk{Name: c.Name, Site: site}, nil) // which a recovery has left out, and an erasure must reach
		}
	} else { // its lineage may be about to fork, or it may be a stale twin
		p.homes = p.homes[:1]
	}
	if p.make(); c.node.Current() {
		for _, node := range slices.Sorted(maps.Keys(p.orders)) {
			p.orders[node].Desktop = c.Desktop
			c.node.Send(node, *p.orders[node])
		}
	}
	if p.wanting {
		c.surveyAt = min(c.surveyAt, now.Add(min(firstRetry<<min(2*c.retries, 20), max(schedule.period()/2, firstRetry))))
		c.retries++
	}
}
