// Package outbox tells other sites what this one owes them, until they confirm it.
//
// What is owed is in the ledger, beside the fact that it is about, and a confirmation is a command that strikes it out. So no
// restart and no change of leader loses a letter. An Outbox keeps only when each was last sent, and to which of its site's nodes.
package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A Letter is a message for any node of a site. It may arrive any number of times, and in any order with others.
type Letter struct {
	To      cluster.Site
	Message any

	// About tells the letter from the subject's others to that site, and from earlier ones. It must be comparable.
	// A letter that is new by it is sent at once, however long the site has been silent.
	About any

	// Every, unless it is zero, is the time between repeats, for a message that is much work to receive. Others go by port.BackOff.
	Every time.Duration
}

// An Outbox is used on its node's loop.
type Outbox struct {
	node     *port.Node
	sends    func() bool
	subjects map[string]*subject
}

// A subject is one source of letters.
type subject struct {
	owed  func() []Letter
	alarm *loop.Alarm
	sent  map[address]delivery
}

type address struct {
	to    cluster.Site
	about any
}

type delivery struct {
	since, due clock.Time
	turn       int // chooses the node
}

// New returns the outbox for what is in the ledger. Every node follows that, and only the leader sends.
func New(node *port.Node) *Outbox { return &Outbox{node, node.Leading, map[string]*subject{}} }

// NewOwn returns one for what only this node knows, and so sends itself.
func NewOwn(node *port.Node) *Outbox {
	return &Outbox{node, func() bool { return true }, map[string]*subject{}}
}

// Post sends the letters that owed returns, and repeats each for as long as owed returns it.
// The subject is forgotten once there are none, so call Post whenever there may be a new one.
func (o *Outbox) Post(name string, owed func() []Letter) {
	if o.subjects[name] != nil || len(owed()) > 0 {
		o.subject(name, owed)
		o.look(name)
	}
}

// PostSoon is Post within port.Repeat, for a subject whose letters are too many to list after each entry of the ledger.
func (o *Outbox) PostSoon(name string, owed func() []Letter) {
	o.subject(name, owed).alarm.In(port.Repeat)
}

// Elected takes up the letters of a node that has just become the leader.
func (o *Outbox) Elected() {
	for _, name := range slices.Sorted(maps.Keys(o.subjects)) {
		o.look(name)
	}
}

func (o *Outbox) subject(name string, owed func() []Letter) *subject {
	s := o.subjects[name]
	if s == nil {
		s = &subject{alarm: loop.NewAlarm(o.node.Loop, func() { o.look(name) })}
		o.subjects[name] = s
	}
	s.owed = owed
	return s
}

// look sends those of a subject's letters that are due.
func (o *Outbox) look(name string) {
	s := o.subjects[name]
	if s == nil {
		return
	}
	letters, before, now := s.owed(), s.sent, o.node.Now()
	if len(letters) == 0 {
		delete(o.subjects, name)
		return
	}
	if s.sent = nil; o.node.Joined() == 0 || !o.sends() {
		return
	}
	s.sent = make(map[address]delivery, len(letters))
	for _, l := range letters {
		d, known := before[address{l.To, l.About}]
		if !known {
			d = delivery{since: now, turn: o.node.Rand.IntN(1 << 16)}
		}
		if d.due <= now {
			d.due, d.turn = now.Add(cmp.Or(l.Every, port.BackOff(now.Sub(d.since)))), d.turn+1
			o.node.SendSite(l.To, d.turn, l.Message)
		}
		s.sent[address{l.To, l.About}] = d
		s.alarm.By(max(d.due, now.Add(port.Repeat))) // so letters that fall due at odd times are listed no more often than that
	}
}
