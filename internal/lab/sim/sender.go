package sim

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	roundRepeat = 120 * time.Millisecond
	deltaRepeat = 20 * time.Millisecond
	stillPoll   = 2 * time.Millisecond
	roundTries  = 5 // before the keeper is looked for again
)

// A transferMessage belongs to the model of the bulk transfer. Each carries a whole disk, since disks are tiny.
type transferMessage interface {
	arrive(at *daemon, from cluster.Node)
}

type (
	// offer asks a site for a keeper.
	offer ledger.Keep

	// keeper answers it.
	keeper struct {
		name string
		node cluster.Node
		term store.Term
	}

	// round is a round of pre-copy or, with an epoch, the last delta.
	round struct {
		name   string
		epoch  cluster.Epoch
		term   store.Term
		memory uint64
		save   page.Hash // of a sleeper that is leaving its site
		root   page.Hash
		disk   []store.Block
	}

	// converged answers a round of pre-copy.
	converged struct{ name string }
)

// A sender carries out the pending moves of a desktop that its daemon hosts.
type sender struct {
	*daemon
	name      string
	move      string
	keeper    keeper
	tries     int
	departure *site.Departure
}

// follow starts the part of the transfer that a record asks of this daemon.
func (d *daemon) follow(rec *ledger.Desktop) {
	if rec.HostedBy(d.self) && rec.Pending() != nil && d.senders[rec.Name] == nil {
		s := &sender{daemon: d, name: rec.Name}
		d.senders[rec.Name] = s
		d.After(0, s.copy)
	}
	if rec.Presence == ledger.Away && rec.Host.Node == d.name {
		d.receiver(rec.Name)
	}
}

func (s *sender) record() *ledger.Desktop { return s.agent.State().Desktop(s.name) }

func (s *sender) copy() {
	rec := s.record()
	move := rec.Pending()
	if s.departure == nil && (move == nil || !rec.HostedBy(s.self)) {
		delete(s.senders, s.name)
		return
	}
	s.After(roundRepeat, s.copy)
	if s.departure != nil || !rec.Started || rec.Held && move.To != s.site {
		return
	}
	if s.tries++; s.move != move.ID || s.tries > roundTries {
		s.move, s.keeper, s.tries = move.ID, keeper{}, 0
	}
	if move.To == s.site {
		s.keeper.node = move.ToNode
	}
	if s.keeper.node == "" {
		s.offer(rec, move)
	} else if r, ok := s.round(); ok {
		s.send(s.keeper.node, r)
	}
}

// offer tells the ledger of a site before anything is sent there.
func (s *sender) offer(rec *ledger.Desktop, move *ledger.Move) {
	send := func(err error) {
		if err == nil && s.record().Epoch == rec.Epoch {
			s.send(pick(s.w, s.w.roster.Nodes(move.To)...), offer{Sighting: rec.Sighting(), Spec: rec.Spec, On: move.ToNode})
		}
	}
	if move.To == s.site || slices.Contains(rec.Standbys, move.To) {
		send(nil)
	} else {
		s.agent.Spread(s.name, move.To, send)
	}
}

func (s *sender) round() (round, bool) {
	r := s.agent.Replica(s.name)
	if r == nil {
		return round{}, false
	}
	disk, err := read(r)
	m := round{name: s.name, term: s.keeper.term, disk: disk}
	if rec := s.record(); rec.Asleep() && s.keeper.node.Site() != s.site && err == nil {
		m.save, err = rec.Save.Memory, s.find(saves.KeyOf(rec), s.agent.State().SaveSources(rec))
	}
	return m, err == nil
}

func (k keeper) arrive(at *daemon, _ cluster.Node) {
	if s := at.senders[k.name]; s != nil && s.departure == nil {
		s.keeper = k
	}
}

func (c converged) arrive(at *daemon, from cluster.Node) {
	if s := at.senders[c.name]; s != nil && s.departure == nil && s.keeper.node == from {
		if move := s.record().Pending(); move != nil && move.ID == s.move && move.To == from.Site() {
			s.depart()
		}
	}
}

func (s *sender) depart() {
	c := &cutover{sender: s, to: s.keeper.node}
	over := func() { c.over = true }
	s.departure, _ = s.agent.Depart(s.name, s.move, c.to, site.DepartureEvents{ // if it is refused, the next round tries again
		Prepared: func(epoch cluster.Epoch, _ []cluster.Member) {
			c.epoch = epoch
			s.After(s.w.between(0, 30*time.Millisecond), c.pause)
		},
		Released: over, Abandoned: over,
		Ended: func(err error) {
			s.w.logf(s.node, "attempt %d of %s ends: %v", c.epoch, s.name, err)
			c.over, s.departure, s.tries = true, nil, roundTries
		},
	})
}

// A cutover is the sender's part in one attempt.
type cutover struct {
	*sender
	to    cluster.Node
	epoch cluster.Epoch
	over  bool
}

func (c *cutover) pause() {
	if c.over {
		return
	}
	c.departure.Pause(handoff.Terms{Patient: c.w.patient}, func(paused bool) {
		if paused {
			c.After(0, c.drain)
		}
	})
}

func (c *cutover) drain() {
	p, _ := c.agent.Hosting(c.name).Machine.(*process)
	switch {
	case c.over:
	case p != nil && !p.still():
		c.After(stillPoll, c.drain)
	default:
		c.departure.Drain(func(tree *hashtree.Tree, err error) {
			if last, ok := c.round(); ok && err == nil {
				if last.epoch, last.root = c.epoch, tree.Root(); p != nil {
					last.memory = p.memory
				}
				c.ship(last)
			}
		})
	}
}

// ship sends the last delta, and checks the memory meanwhile.
func (c *cutover) ship(last round) {
	if c.w.check == nil || last.memory == 0 {
		c.repeat(last)
		c.departure.Vouch()
		return
	}
	takes, missed := c.w.check()
	if missed {
		last.memory = c.w.next()
	}
	c.repeat(last)
	c.After(takes, func() {
		switch {
		case c.over:
		case missed:
			c.departure.Abandon("the tracker missed a write")
		default:
			c.departure.Vouch()
		}
	})
}

func (c *cutover) repeat(last round) {
	if !c.over {
		c.send(c.to, last)
		c.After(deltaRepeat, func() { c.repeat(last) })
	}
}

// stays keeps a desktop from going ahead of a user who is at it.
func (d *daemon) stays(rec *ledger.Desktop) error {
	if desktop := d.w.named(rec.Name); desktop != nil && desktop.attended {
		return ledger.ErrInUse
	}
	return nil
}
