package send

import (
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// notesTogether is for how long a host gathers its notes of copies into one entry.
const notesTogether = time.Second

// A cover is a desktop's off-site copy, as its host sees to it. It gives one of the desktop's senders that duty.
type cover struct {
	mover *Mover
	name  string
	epoch cluster.Epoch

	mu       sync.Mutex
	schedule policy.Offsite
	choice   policy.OffsiteChoice
	site     cluster.Site   // that was picked
	holder   cluster.Site   // of the copy, which the ledger may have yet to hear
	recorded ledger.Offsite // as last seen there
	declined []cluster.Site // will keep no standby, and may yet keep the disk alone
}

func newCover(m *Mover, record *ledger.Desktop) *cover {
	return &cover{mover: m, name: record.Name, epoch: record.Epoch, schedule: policy.NewOffsite(record.Name, 0, time.Now())}
}

// aim adds the copy to one of a desktop's goals, or else as a goal of its own. It is called on the agent's loop.
func (c *cover) aim(state *ledger.State, record *ledger.Desktop, goals map[target]goal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, others := time.Now(), slices.DeleteFunc(slices.Clone(c.mover.cfg.Roster.Sites()), func(site cluster.Site) bool { return !state.IsOther(site) })
	c.schedule.Goal, c.schedule.HandedOver = c.mover.cfg.Scale.OffsiteGoal(c.mover.cfg.Site.Agent.OffsiteGoal()), record.HandedOver.Before
	if c.follow(now, record.Offsite); c.holder != "" && !slices.Contains(others, c.holder) {
		c.note(ledger.Offsite{At: now})
	} else if c.holder == "" && record.Offsite.At.IsZero() { // it is from before the upgrade, and no alarm counts without a time
		c.note(ledger.Offsite{At: c.schedule.AsOf})
	}
	move := record.Pending()
	if move == nil || !slices.Contains(others, c.site) { // a move hides the desktop's prospects
		candidates := make([]policy.OffsiteCandidate, len(others))
		for i, site := range others {
			candidates[i] = policy.OffsiteCandidate{Site: site, Holds: site == c.holder, Had: slices.Contains(record.Standbys, site)}
			if !slices.Contains(c.declined, site) {
				candidates[i].Chance = goals[target{site: site}].prospect.Chance
			}
		}
		c.site = c.choice.Pick(now, c.name, state.Site, candidates)
		c.schedule.Alone = c.choice.Alone()
	}
	if c.site == "" {
		return
	}
	to := target{site: c.site}
	g, refreshed := goals[to]
	if !refreshed || move != nil || slices.Contains(c.declined, c.site) {
		to.diskOnly, g = true, goal{worth: ledger.OffsiteWorth}
		if state.ErrIfNoCopies(record) != nil || record.Attempt != nil {
			g.worth = 0
		}
	}
	g.duty = duty{goal: c.schedule.Goal, first: c.holder == "", untried: !slices.Contains(record.Standbys, c.site) && len(others) > 1}
	g.duty.handedOver = record.HandedOver.Before
	if move != nil {
		g.duty.after = c.schedule.BesideMove(move.Requested)
	}
	goals[to] = g
}

// follow takes what the ledger has, if that is news.
func (c *cover) follow(now time.Time, recorded ledger.Offsite) {
	if recorded == c.recorded {
		return
	}
	if recorded.Site == "" && recorded.Unconfirmed == "" && c.holder != "" && c.holder == c.recorded.Site { // it was evicted, and would be again
		c.choice.PassOver(now, c.schedule.Goal, c.holder)
	}
	c.recorded = recorded
	c.adopt(recorded)
}

func (c *cover) adopt(o ledger.Offsite) {
	if now := time.Now(); o.At.After(now) { // by a clock that was ahead
		o.At = now
	}
	c.schedule.Made(o.At)
	c.holder, c.schedule.None = o.Site, o.Site == ""
}

func (c *cover) note(o ledger.Offsite) {
	c.adopt(o)
	c.mover.offsite.add(ledger.OffsiteNote{Name: c.name, Epoch: c.epoch, Offsite: o})
}

// plan returns the schedule as it stands.
func (c *cover) plan() *policy.Offsite {
	c.mu.Lock()
	defer c.mu.Unlock()
	return new(c.schedule)
}

// awaits reports whether a checkpoint at the site should go on record.
func (c *cover) awaits(site cluster.Site, moment time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return site != c.holder || c.schedule.Noteworthy(c.schedule.AsOf, moment)
}

// made says that the site has made a checkpoint durable.
func (c *cover) made(site cluster.Site, moment time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.choice.Served()
	c.note(ledger.Offsite{Site: site, At: moment})
}

// tried says that a renewal has had the link in vain.
func (c *cover) tried() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.schedule.Tried(time.Now())
}

// welcomed says that a site has taken a session, and whether it had nothing of the disk.
func (c *cover) welcomed(to target, bare bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !to.diskOnly {
		c.declined = slices.DeleteFunc(c.declined, func(site cluster.Site) bool { return site == to.site })
	}
	if bare && to.site == c.holder {
		c.note(ledger.Offsite{At: time.Now()})
	}
}

// failed says how the transfer that had the duty broke off, and has the site picked again. A copy that the site keeps all the same only grows old.
func (c *cover) failed(to target, failure policy.Failure, kept bool) {
	defer c.mover.revisit(c.name)
	c.mu.Lock()
	defer c.mu.Unlock()
	switch now := time.Now(); {
	case to.site != c.site:
	case failure == policy.Declined && !to.diskOnly:
		c.declined = append(c.declined, to.site)
	default:
		if c.choice.Failed(now, c.schedule.Goal, failure); failure == policy.Declined && to.site == c.holder && !kept {
			c.note(ledger.Offsite{At: now})
		}
	}
}

// waited says how a bid stood that has got nothing, and has the site picked again if its link is too full.
func (c *cover) waited(to target, status policy.Status) {
	c.mu.Lock()
	again := to.site == c.site && c.choice.Waited(time.Now(), &c.schedule, status)
	c.mu.Unlock()
	if again {
		c.mover.revisit(c.name)
	}
}

// offsiteNotes are what a host has yet to tell the ledger of its desktops' copies.
type offsiteNotes struct {
	news chan struct{}

	mu    sync.Mutex
	notes []ledger.OffsiteNote
}

func (n *offsiteNotes) add(note ledger.OffsiteNote) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.notes = append(n.notes, note)
	chans.Signal(n.news)
}

// recordCopies passes the notes on, until the mover is closed.
func (m *Mover) recordCopies() {
	for n := &m.offsite; m.ctx.Err() == nil; _ = clock.Sleep(m.ctx, notesTogether) {
		select {
		case <-n.news:
		case <-m.ctx.Done():
			return
		}
		n.mu.Lock()
		notes := n.notes
		n.notes = nil
		n.mu.Unlock()
		if len(notes) == 0 {
			continue
		}
		if err := m.cfg.Site.Apply(m.ctx, ledger.NoteOffsite{Notes: notes}); err != nil {
			m.cfg.Log.Debug("the ledger did not take the ages of off-site copies", "error", err)
		}
	}
}
