package site

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	expireEvery = time.Second

	// maxErasing keeps a node that returns to thousands of erasures from starving its desktops' writes.
	maxErasing = 8
)

// The messages by which a deletion reaches the sites that may hold a standby. Any node answers for its site.
type (
	// Purge asks a site to erase what it holds of a desktop.
	Purge struct{ ledger.Sighting }

	// Purged says that all its nodes have.
	Purged struct{ ledger.Sighting }
)

// The reaper ends deleted desktops when their time is up, and sees their copies erased.
// Every node minds its own clock and its own disk, and the leader asks the other sites.
type reaper struct {
	*Agent
	expiring, erasing *loop.Alarm
	votes             int               // in flight
	busy              int               // with this node's copies
	chores            map[string]*chore // by the erasure's key
	counts            map[string]watchedCount

	// twins holds, by name, the latest deletion that came while the desktop was certainly here.
	twins map[string]ledger.Sighting
}

// A watchedCount has not changed since a time on this node's clock.
type watchedCount struct {
	ledger.Count
	since clock.Time
}

// A chore is this node's work on one erasure.
type chore struct {
	of         ledger.Erasure // as it last grew
	since, due clock.Time
	turn       int // chooses the node that a message to a site goes to
	busy       bool
	warned     bool
}

func newReaper(a *Agent) *reaper {
	s := &reaper{Agent: a, chores: map[string]*chore{}, twins: map[string]ledger.Sighting{}}
	s.expiring, s.erasing = loop.NewAlarm(a.cfg.Loop, s.expire), loop.NewAlarm(a.cfg.Loop, s.work)
	return s
}

// follow sets the alarms for as long as there is anything to wait for.
func (s *reaper) follow() {
	if s.joined != 0 && s.ledger.Restorable() > 0 {
		s.expiring.In(expireEvery)
	}
	if s.joined != 0 && len(s.ledger.Erasures)+len(s.chores) > 0 {
		s.erasing.In(taskRepeat)
	}
}

func (s *reaper) expire() {
	defer s.follow()
	if s.votes > 0 || !s.Current() {
		return
	}
	s.countDown()
	for _, name := range s.ledger.Unattested(s.cfg.Self.Node, s.cfg.Loop.Wall()) {
		s.votes++
		s.Propose(ledger.Attest{Name: name}, func(error) { s.votes-- })
	}
}

// countDown tells the ledger how much time has passed. Every node watches, so that a change of leader loses none.
func (s *reaper) countDown() {
	_, leading := s.member.Leading()
	watched := map[string]watchedCount{}
	for _, name := range s.ledger.Counting() {
		w, count := s.counts[name], s.ledger.Desktop(name).Deletion.Count
		if w.Count != count {
			w = watchedCount{count, s.now()}
		}
		if watched[name] = w; leading && count.Due(s.now().Sub(w.since)) {
			s.votes++
			s.Propose(ledger.CountDown{Name: name, Seen: count, Passed: s.now().Sub(w.since)}, func(error) { s.votes-- })
		}
	}
	s.counts = watched
}

func (s *reaper) work() {
	defer s.follow()
	_, leading := s.member.Leading()
	maps.DeleteFunc(s.chores, func(key string, c *chore) bool {
		_, waiting := s.ledger.Erasures[key]
		return !waiting && !c.busy
	})
	if !s.Current() {
		return
	}
	for _, e := range s.ledger.ErasuresOf(func(e ledger.Erasure) bool { return s.owes(e) || leading && len(e.Sites) > 0 }) {
		c := s.chores[e.Key()]
		if c == nil {
			c = &chore{turn: s.cfg.Rand.IntN(1 << 16)}
			s.chores[e.Key()] = c
		}
		if c.of.Index != e.Index || c.of.Epoch != e.Epoch {
			c.of, c.since, c.due = e, s.now(), 0
		}
		if s.now() < c.due || s.owes(e) && s.busy == maxErasing {
			continue
		}
		c.due, c.turn = s.now().Add(backOff(s.now().Sub(c.since))), c.turn+1
		if s.owes(e) && !c.busy {
			s.erase(e, c)
		}
		for _, site := range e.Sites {
			if leading && !s.ledger.Desktop(e.Name).Held {
				s.sendSite(site, c.turn, Purge{e.Sighting})
			}
		}
	}
}

func (s *reaper) owes(e ledger.Erasure) bool { return slices.Contains(e.Nodes, s.cfg.Self.Node) }

// erase makes sure that this node has nothing of a desktop, and tells the ledger.
// The replica has mostly gone by then, but only this waits for that to be durable.
func (s *reaper) erase(e ledger.Erasure, c *chore) {
	rec, d, dir := s.ledger.Desktop(e.Name), s.desktops[e.Name], s.Dir(e.Name, e.ID)
	wanted := rec.Spec.ID == e.ID && slices.Contains(rec.Copies(), s.cfg.Self.Node)
	if !wanted && (!s.swept || s.removing[dir] || d != nil && d.replica != nil && d.replicaID == e.ID || s.asides.holdsUp(e)) {
		return
	}
	c.busy, s.busy = true, s.busy+1
	finish := func(error) { c.busy, s.busy = false, s.busy-1 }
	confirm := func() { s.Propose(ledger.Erased{Name: e.Name, ID: e.ID, Index: e.Index}, finish) }
	if wanted { // again, since a restore
		confirm()
		return
	}
	if s.asides.holds(e) {
		e.Layer = page.Absent // which that copy needs, whether or not it has a label to say so
	}
	var err error
	s.removing[dir] = true
	s.cfg.Loop.Go(func() {
		if err = s.removeFolder(dir); err == nil {
			err = s.cfg.Erase(e)
		}
	}, func() {
		delete(s.removing, dir)
		if s.desktop(e.Name).reconcile(); err == nil {
			confirm()
			return
		}
		if finish(err); !c.warned && s.now().Sub(c.since) > taskAtMost {
			c.warned = true
			s.cfg.Log.Warn("cannot erase a deleted desktop's copy yet, and will keep trying", "desktop", e.Name, "error", err)
		}
	})
}

func (s *reaper) purge(from cluster.Node, p Purge) {
	rec := s.ledger.Desktop(p.Name)
	if rec.Presence == ledger.Resident && rec.Spec.ID == p.ID && p.Epoch > rec.Epoch {
		s.purgeResident(rec, p)
	} else if s.twins[p.Name] == p.Sighting && rec.Site != p.Site && rec.Epoch < p.Epoch {
		return // the standby is the real desktop's
	} else if !s.ledger.Heeded(p.Sighting) {
		proposeOnce(s.Agent, ledger.Purge(p), nil)
	} else if e, _ := s.ledger.Erasure(p.Name, p.ID); p.Deleted && s.ledger.MustEraseAside(p.Name, p.ID) {
		proposeOnce(s.Agent, ledger.EraseAside{Name: p.Name, ID: p.ID}, nil)
	} else if len(e.Nodes) == 0 {
		s.Send(from, Purged(p))
	}
}

// purgeResident takes news that another site has deleted a desktop which this one owns. Either that was a stale twin,
// or an open attempt has moved it. In that case the verdict may never come, and it must not resume here (S4).
func (s *reaper) purgeResident(rec *ledger.Desktop, p Purge) {
	a := rec.Attempt
	var own *Departure
	if d := s.desktops[p.Name]; d != nil && rec.HostedBy(s.cfg.Self) {
		own = d.departure
	}
	switch {
	case !s.Current():
	case a == nil || a.Inbound() || own != nil && own.source != nil && !own.source.Released():
		s.twins[p.Name] = p.Sighting
	case s.twins[p.Name] == p.Sighting || !a.Precedes(p.Sighting) || !s.InDoubt(p.Name, handoff.SettleAfter):
	case rec.Host == s.cfg.Self || !s.ledger.Live(rec.Host) || rec.Revoked: // otherwise it is for the host to say, whose turn will come
		proposeOnce(s.Agent, ledger.Close{Name: p.Name, Epoch: a.Epoch, Moved: true}, nil)
	}
}

func (s *reaper) purged(from cluster.Node, p Purged) {
	if e, _ := s.ledger.Erasure(p.Name, p.ID); slices.Contains(e.Sites, from.Site()) {
		proposeOnce(s.Agent, ledger.Purged{Sighting: p.Sighting, By: from.Site()}, nil)
	}
}
