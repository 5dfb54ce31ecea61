package copies

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	expireEvery = time.Second

	// maxErasing keeps a node that returns to thousands of erasures from starving its desktops' writes.
	maxErasing = 8
)

var errDoubted = errors.New("its folder is in doubt, and a sweep has yet to set it aside")

// The messages by which a deletion reaches the sites that may hold a standby. Any node answers for its site.
type (
	// Purge asks a site to erase what it holds of a desktop.
	// A deletion can be undone, so it brings what tells a checkpoint that is later than the desktop's disk (R8).
	Purge struct {
		ledger.Sighting
		Descent     ledger.Descent     `cbor:",omitzero"`
		Resumptions ledger.Resumptions `cbor:",omitempty"`
		Offsite     bool               `cbor:",omitempty"` // the site has its off-site copy
	}

	// Purged says that all its nodes have.
	Purged struct{ ledger.Sighting }
)

// The reaper ends deleted desktops when their time is up, and sees their copies erased.
// Every node minds its own clock and its own disk, and the leader asks the other sites.
type reaper struct {
	node              *port.Node
	folders           *Folders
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
	busy       bool
	warned     bool
}

func newReaper(f *Folders) *reaper {
	s := &reaper{node: f.node, folders: f, chores: map[string]*chore{}, twins: map[string]ledger.Sighting{}}
	s.expiring, s.erasing = loop.NewAlarm(f.node.Loop, s.expire), loop.NewAlarm(f.node.Loop, s.work)
	return s
}

// follow sets the alarms for as long as there is anything to wait for.
func (s *reaper) follow() {
	if s.node.Joined() != 0 && s.node.State().Restorable() > 0 {
		s.expiring.In(expireEvery)
	}
	if s.node.Joined() != 0 && len(s.node.State().Erasures)+len(s.chores) > 0 {
		s.erasing.In(port.Repeat)
		s.folders.cfg.Outbox.PostSoon("erasures", s.purges)
	}
}

func (s *reaper) expire() {
	defer s.follow()
	if s.votes > 0 || !s.node.Current() {
		return
	}
	for _, c := range s.node.State().Reprieves() {
		s.votes++
		s.node.Propose(c, func(error) { s.votes-- })
	}
	s.countDown()
	for _, name := range s.node.State().Unattested(s.node.Self.Node, s.node.Loop.Wall()) {
		s.votes++
		s.node.Propose(ledger.Attest{Name: name}, func(error) { s.votes-- })
	}
}

// countDown tells the ledger how much time has passed. Every node watches, so that a change of leader loses none.
func (s *reaper) countDown() {
	leading := s.node.Leading()
	watched := map[string]watchedCount{}
	for _, name := range s.node.State().Counting() {
		w, count := s.counts[name], s.node.State().Desktop(name).Deletion.Count
		if w.Count != count {
			w = watchedCount{count, s.node.Now()}
		}
		if watched[name] = w; leading && count.Due(s.node.Now().Sub(w.since)) {
			s.votes++
			s.node.Propose(ledger.CountDown{Name: name, Seen: count, Passed: s.node.Now().Sub(w.since)}, func(error) { s.votes-- })
		}
	}
	s.counts = watched
}

func (s *reaper) work() {
	defer s.follow()
	maps.DeleteFunc(s.chores, func(key string, c *chore) bool {
		_, waiting := s.node.State().Erasures[key]
		return !waiting && !c.busy
	})
	if !s.node.Current() {
		return
	}
	for _, e := range s.node.State().ErasuresOf(s.owes) {
		c := s.chores[e.Key()]
		if c == nil {
			c = &chore{}
			s.chores[e.Key()] = c
		}
		if c.of.Index != e.Index || c.of.Epoch != e.Epoch {
			c.of, c.since, c.due = e, s.node.Now(), 0
		}
		if s.node.Now() < c.due || s.busy == maxErasing {
			continue
		}
		if c.due = s.node.Now().Add(port.BackOff(s.node.Now().Sub(c.since))); !c.busy {
			s.erase(e, c)
		}
	}
}

// purges returns the deletions that other sites have yet to confirm.
func (s *reaper) purges() (letters []outbox.Letter) {
	type deletion struct {
		key   string
		epoch cluster.Epoch
	}
	state := s.node.State()
	for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return len(e.Sites) > 0 && !state.Unsettled(state.Desktop(e.Name)) }) {
		purge, rec := Purge{Sighting: e.Sighting}, state.Desktop(e.Name)
		if rec.Spec.ID == e.ID {
			purge.Descent, purge.Resumptions = rec.Descent(), rec.Resumptions
		}
		for _, site := range e.Sites {
			purge.Offsite = !e.Deleted && rec.Spec.ID == e.ID && (rec.Offsite.Site == site || rec.Offsite.Unconfirmed == site)
			letters = append(letters, outbox.Letter{To: site, About: deletion{e.Key(), e.Epoch}, Message: purge})
		}
	}
	return letters
}

func (s *reaper) owes(e ledger.Erasure) bool { return slices.Contains(e.Nodes, s.node.Self.Node) }

// erase makes sure that this node has nothing of a desktop, and tells the ledger.
// The replica has mostly gone by then, but only this waits for that to be durable.
func (s *reaper) erase(e ledger.Erasure, c *chore) {
	rec, h, dir := s.node.State().Desktop(e.Name), s.folders.holdings[e.Name], s.folders.Dir(e.Name, e.ID)
	wanted := rec.Spec.ID == e.ID && slices.Contains(rec.Copies(), s.node.Self.Node)
	if !wanted && (!s.folders.swept || s.folders.removing[dir] || h != nil && h.replica != nil && h.replicaID == e.ID || s.folders.asides.holdsUp(e) || s.folders.port.HasSnapshots(e.Name, e.ID)) {
		return
	}
	c.busy, s.busy = true, s.busy+1
	finish := func(error) { c.busy, s.busy = false, s.busy-1 }
	confirm := func() { s.node.Propose(ledger.Erased{Name: e.Name, ID: e.ID, Index: e.Index}, finish) }
	if wanted && rec.DiskOnly {
		s.eraseMemory(e, confirm, finish)
		return
	} else if wanted { // again, since a restore
		confirm()
		return
	}
	if s.folders.asides.holds(e) {
		e.Layer = page.Absent // which that copy needs, whether or not it has a label to say so
	}
	var err error
	doubt := s.node.State().Doubts(s.node.Self.Node, e.Name, e.ID)
	s.folders.removing[dir] = true
	s.node.Loop.Go(func() {
		if left, _ := s.folders.cfg.FS.List(dir); doubt != "" && len(left) > 0 || s.folders.holdsLater(rec, dir) {
			err = errDoubted
		} else if err = s.folders.removeFolder(dir); err == nil {
			err = s.folders.cfg.Erase(e)
		}
	}, func() {
		delete(s.folders.removing, dir)
		if s.folders.port.Reconcile(e.Name); err == nil {
			confirm()
			return
		}
		if finish(err); !c.warned && s.node.Now().Sub(c.since) > port.RepeatAtMost {
			c.warned = true
			s.node.Log.Warn("cannot erase a deleted desktop's copy yet, and will keep trying", "desktop", e.Name, "error", err)
		}
	})
}

// eraseMemory is erase for an off-site copy, whose disk and layers stay.
func (s *reaper) eraseMemory(e ledger.Erasure, erased func(), failed func(error)) {
	var err error
	e.Layer = page.Absent
	s.node.Loop.Go(func() { err = s.folders.cfg.Erase(e) }, func() {
		if err == nil {
			erased()
		} else {
			failed(err)
		}
	})
}

func (s *reaper) purge(from cluster.Node, p Purge) {
	rec := s.node.State().Desktop(p.Name)
	if rec.Presence == ledger.Resident && rec.Spec.ID == p.ID && p.Epoch > rec.Epoch {
		s.purgeResident(rec, p)
	} else if s.twins[p.Name] == p.Sighting && rec.Site != p.Site && rec.Epoch < p.Epoch {
		return // the standby is the real desktop's
	} else if !s.node.State().Heeded(p.Sighting) {
		switch {
		case s.folders.trace(ledger.Trace{Name: p.Name, ID: p.ID, Descent: p.Descent, Resumptions: p.Resumptions}, func() { s.purge(from, p) }):
		case p.Offsite && s.node.State().Version >= ledger.Version6:
			port.ProposeOnce(s.node, ledger.PurgeMemory{Sighting: p.Sighting}, nil)
		default:
			port.ProposeOnce(s.node, ledger.Purge{Sighting: p.Sighting}, nil)
		}
	} else if e, _ := s.node.State().Erasure(p.Name, p.ID); p.Deleted && s.node.State().MustEraseAside(p.Name, p.ID) {
		port.ProposeOnce(s.node, ledger.EraseAside{Name: p.Name, ID: p.ID}, nil)
	} else if len(e.Nodes) == 0 {
		s.node.Send(from, Purged{p.Sighting})
	}
}

// purgeResident takes news that another site has deleted a desktop which this one owns. Either that was a stale twin,
// or an open attempt has moved it. In that case the verdict may never come, and it must not resume here (S4).
func (s *reaper) purgeResident(rec *ledger.Desktop, p Purge) {
	a := rec.Attempt
	switch {
	case !s.node.Current():
	case a == nil || a.Inbound() || s.folders.port.Unreleased(p.Name):
		s.twins[p.Name] = p.Sighting
	case s.twins[p.Name] == p.Sighting || !a.Precedes(p.Sighting) || !s.folders.port.InDoubt(p.Name, handoff.SettleAfter):
	case rec.Host == s.node.Self || !s.node.State().Live(rec.Host) || rec.Revoked: // otherwise it is for the host to say, whose turn will come
		port.ProposeOnce(s.node, ledger.Close{Name: p.Name, Epoch: a.Epoch, Moved: true}, nil)
	}
}

func (s *reaper) purged(from cluster.Node, p Purged) {
	if e, _ := s.node.State().Erasure(p.Name, p.ID); slices.Contains(e.Sites, from.Site()) {
		port.ProposeOnce(s.node, ledger.Purged{Sighting: p.Sighting, By: from.Site()}, nil)
	}
}
