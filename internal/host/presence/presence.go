// Package presence tells who is connected to the desktops that a node hosts, from the packets that reach them.
//
// A client sends a packet every second, and a farewell as it closes. One that falls silent may only be behind a cut link,
// so it counts as connected for a while. The ledger has the use under way, from which a new host or daemon starts.
package presence

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// ListenFor is how long a client may take to find a desktop's new host or daemon.
	ListenFor = 3 * time.Second

	// leastPatience outlasts a client's change of gateway, however fast a lab's days are.
	leastPatience = 10 * time.Second

	// maxVisits is several times as many sessions as a desktop has.
	maxVisits = 64

	// inherited stands for the session that the ledger tells of. No client has this number.
	inherited = 0
)

// A Sign is what one packet shows.
type Sign struct {
	Desktop  string
	Session  uint64
	Channel  uint64       // which carries one session at a time; zero if it is not known
	Site     cluster.Site // of the client's gateway
	Operator bool         // who holds the desktop where it is, but shows nothing of its user's habits
	Farewell bool
}

// A visit is the part of a session that has come through one site.
type visit struct {
	Sign
	from, heard time.Time
}

func (v visit) use() travel.Use { return travel.UseOf(v.Site, v.from, v.heard) }

type desk struct {
	epoch  cluster.Epoch
	user   string
	since  time.Time // when this daemon was first asked about that epoch
	visits []visit   // under way, in the order in which they began
	last   visit     // of the user's that have ended, until the ledger has it
}

// A Tracker is safe for concurrent use, and none of its methods waits.
type Tracker struct {
	gap, patience time.Duration
	changed       chan struct{}

	mu    sync.Mutex
	desks map[string]*desk
	news  map[string]bool
}

// NewTracker takes the longest break within one use, and for how long a client that has fallen silent counts as connected.
func NewTracker(gap, patience time.Duration) *Tracker {
	return &Tracker{gap: gap, patience: max(patience, leastPatience), changed: make(chan struct{}, 1), desks: map[string]*desk{}, news: map[string]bool{}}
}

func (t *Tracker) desk(name string) *desk {
	if t.desks[name] == nil {
		t.desks[name] = new(desk)
	}
	return t.desks[name]
}

// Hear takes a sign. It needs one a second from each session.
func (t *Tracker) Hear(now time.Time, s Sign) {
	t.mu.Lock()
	defer t.mu.Unlock()
	d, from := t.desk(s.Desktop), now
	for i, v := range slices.Backward(d.visits) {
		if v.Channel == s.Channel && s.Channel != 0 && v.Session != s.Session && !s.Farewell { // a reboot has ended that one
			d.end(i)
		}
	}
	i := slices.IndexFunc(d.visits, func(v visit) bool { return v.Session == s.Session || v.Session == inherited && !s.Operator })
	switch {
	case i >= 0 && d.visits[i].Sign == s:
		d.visits[i].heard = now
		return
	case i >= 0:
		if d.visits[i].Site == s.Site {
			from, d.visits[i].heard = d.visits[i].from, now
		}
		d.end(i)
	case s.Farewell:
		return
	case len(d.visits) == maxVisits:
		d.end(0)
	}
	if !s.Farewell {
		d.visits = append(d.visits, visit{s, from, now})
	}
	t.news[s.Desktop] = true
	chans.Signal(t.changed)
}

func (d *desk) end(i int) {
	if v := d.visits[i]; !v.Operator && !v.heard.Before(d.last.heard) {
		d.last = v
	}
	d.visits = slices.Delete(d.visits, i, i+1)
}

// Changed is signalled when there is News.
func (t *Tracker) Changed() <-chan struct{} { return t.changed }

// News returns the desktops at which somebody has come, left or changed site since the last call. Falling silent is no news.
func (t *Tracker) News() []string {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer clear(t.news)
	return slices.Collect(maps.Keys(t.news))
}

// Forget is for a desktop that the node does not host.
func (t *Tracker) Forget(name string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.desks, name)
}

// A State is what is known of one desktop.
type State struct {
	Connected bool // anybody is
	Unsure    bool // a client may have yet to find this daemon

	// Note, unless it is nil, is what the ledger has yet to be told.
	Note *ledger.NoteUse
}

// Of describes a desktop that the node hosts.
func (t *Tracker) Of(now time.Time, record *ledger.Desktop) State {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.desk(record.Name)
	if d.user != "" && d.user != record.User { // the next user inherits none of their habits
		for i := range d.visits {
			d.visits[i].Operator = true
		}
		d.last = visit{}
	}
	if d.user = record.User; d.epoch != record.Epoch {
		if d.epoch, d.since = record.Epoch, now; record.Seat.Use.Site != "" && d.seat().Site == "" && d.last.Site == "" {
			d.visits = append(d.visits, visit{Sign{Session: inherited, Site: record.Seat.Use.Site}, now, now})
		}
	}
	for i, v := range slices.Backward(d.visits) {
		if now.Sub(v.heard) > t.patience {
			d.end(i)
		}
	}
	return State{Connected: len(d.visits) > 0, Unsure: now.Sub(d.since) < ListenFor, Note: d.note(record, t.gap)}
}

// seat returns the latest of the user's visits that are under way, or the zero visit.
func (d *desk) seat() visit {
	for _, v := range slices.Backward(d.visits) {
		if !v.Operator {
			return v
		}
	}
	return visit{}
}

func (d *desk) note(record *ledger.Desktop, gap time.Duration) *ledger.NoteUse {
	seat, last := d.seat(), d.last.use()
	seat.Site, last.Site = whereabouts(record, seat.Site), whereabouts(record, last.Site)
	note := &ledger.NoteUse{Name: record.Name, Epoch: record.Epoch, Use: last, Gap: gap}
	recorded := slices.ContainsFunc(record.Uses, func(u travel.Use) bool { return u.Until >= last.Until })
	switch {
	case seat.Site != "" && seat.Site != record.Seat.Use.Site:
		note.Use, note.Open = travel.UseOf(seat.Site, seat.heard, seat.heard), true
	case seat.Site != "":
		return nil
	case record.Seat.Use.Site != "" && d.last.Site == "":
		note.Use = record.Seat.Use
	case record.Seat.Use.Site != "":
	case d.last.Site == "" || recorded:
		d.last = visit{}
		return nil
	}
	return note
}

// whereabouts returns where a user counts as being, who enters through a site. One that they have never wanted the desktop at
// may only lie on their way, or stand in for gateways that are down. It is not worth a standby, so they count as where they last were.
func whereabouts(record *ledger.Desktop, through cluster.Site) cluster.Site {
	last := cmp.Or(record.Commute.Home, record.Site)
	wanted := []cluster.Site{"", record.Site, record.Commute.Home, record.Commute.Work}
	for _, u := range record.Uses {
		last, wanted = u.Site, append(wanted, u.Site)
	}
	if slices.Contains(wanted, through) {
		return through
	}
	return last
}
