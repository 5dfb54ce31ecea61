package ledger

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

const (
	// format is the first byte of every entry and snapshot.
	format = 1

	maxBatch = 256

	// A batch that has not been applied is offered again after repeatAfter, and then ever less often. Every copy that
	// reaches the log costs every node, and a ledger that is merely slow has lost none.
	repeatAfter  = 250 * time.Millisecond
	repeatAtMost = time.Second
)

// ErrUncertain means that a command was applied or refused while this node was not following the log.
var ErrUncertain = errors.New("the ledger's answer was missed")

// A batch is one entry of the log. A daemon's first batch joins the site, and each later one is
// applied only straight after the one before. So a daemon may repeat a batch until it sees it
// applied, and nothing that a daemon proposed takes effect once another has taken its place.
type batch struct {
	By       cluster.Member
	Daemon   uint64
	Number   uint64
	Now      time.Time
	Commands [][]byte
	Orders   map[int]Event  `cbor:",omitempty"` // by the place of their commands
	Desktops map[int]string `cbor:",omitempty"` // the IDs of those that orders are for, likewise
	Seen     map[int]*Seen  `cbor:",omitempty"` // of orders' subjects, likewise
	Needs    map[int]int    `cbor:",omitempty"` // the versions of novel commands, likewise

	// In batch 0: the entry with which the daemon before joined, this one's release and the version that it speaks, the node's memory, and the sites in its roster.
	After   uint64         `cbor:",omitempty"`
	Release string         `cbor:",omitempty"`
	Version int            `cbor:",omitempty"`
	Memory  int64          `cbor:",omitempty"`
	Sites   []cluster.Site `cbor:",omitempty"`

	// Also in batch 0: its node has restarted, and so has every other that it has heard from (N4).
	Cold bool `cbor:",omitempty"`

	// Also in batch 0: it is not Cold, but most voters have restarted together (N4).
	Partial bool `cbor:",omitempty"`

	// Also in batch 0: most voters have started on disks that were restored (N11).
	Restored bool `cbor:",omitempty"`

	// Announced means that this node's folder has been marked by 'node restore'.
	Announced bool `cbor:",omitempty"`

	// Also in batch 0: about when the node stopped running desktops in its last incarnation, if it knows.
	Stopped time.Time `cbor:",omitzero"`
}

// Config says what a Ledger works with.
type Config struct {
	Self    cluster.Member
	Daemon  uint64 // random
	Release string
	Memory  int64
	Sites   []cluster.Site
	Stopped time.Time // as in a batch
	Loop    loop.Loop

	// Alike, unless it is nil, reports whether all of the site's founders are known to speak this daemon's version.
	Alike func() bool

	// Restored and Announced, unless they are nil, are as in a batch.
	Restored, Announced func() bool

	// Submit offers an entry to the log, which may lose it.
	Submit func([]byte)

	// Changed is called after each entry or snapshot, with the names whose records or claims it changed.
	Changed func(names []string)
}

// A Ledger is one daemon's copy of the state, and its way to change it.
type Ledger struct {
	*State
	cfg    Config
	alarm  *loop.Alarm
	queue  []proposal // the first inFlight of them are in the entry
	entry  []byte     // repeated until applied
	number uint64     // the entry's batch

	inFlight int
	offered  clock.Time    // when the entry first was
	repeat   time.Duration // the wait after the entry is next offered
}

type proposal struct {
	command Command
	done    func(error)
	made    clock.Time
}

// A backdated command says how long ago something began. The ledger counts that from its batch's date, so its wait for a batch is added.
type backdated interface {
	after(wait time.Duration) Command
}

// New returns an empty ledger.
func New(cfg Config) *Ledger {
	l := &Ledger{State: NewState(cfg.Self.Node.Site()), cfg: cfg}
	l.alarm = loop.NewAlarm(cfg.Loop, l.Resubmit)
	return l
}

// Joined returns the index of the entry with which this daemon joined, or zero before it has.
func (l *Ledger) Joined() uint64 {
	if n := l.Nodes[l.cfg.Self.Node]; n.Daemon == l.cfg.Daemon {
		return n.Joined
	}
	return 0
}

// Join makes this daemon its node's, if it is not yet. The state should be current.
// It is given the other nodes that it has heard from, each in its present incarnation, and the index after which entries may have been lost, or zero.
func (l *Ledger) Join(unbacked uint64, met ...cluster.Member) {
	if l.Joined() == 0 {
		cold := !slices.ContainsFunc(append(met, l.cfg.Self), func(m cluster.Member) bool { return l.Member(m.Node) == m })
		partial := !cold && unbacked != 0 && l.Version >= Version5 && l.Lineage.BranchAt(lineage.Index(unbacked)) == l.Lineage.Tip() // or another join has begun the review
		l.submit(batch{After: l.Nodes[l.cfg.Self.Node].Joined, Release: l.cfg.Release, Version: l.speaks, Memory: l.cfg.Memory, Sites: l.cfg.Sites, Cold: cold && !l.founding(), Partial: partial, Restored: l.cfg.Restored != nil && l.cfg.Restored(), Announced: l.cfg.Announced != nil && l.cfg.Announced(), Stopped: l.cfg.Stopped})
	}
}

// Propose applies c once, after this daemon's earlier commands, however long that takes.
// Then, after Changed, it calls done unless that is nil.
func (l *Ledger) Propose(c Command, done func(error)) {
	l.queue = append(l.queue, proposal{c, done, l.cfg.Loop.Now()})
	if l.entry == nil {
		l.alarm.In(0)
	}
}

// Waiting returns how long the batch in flight has waited to be applied, or zero if there is none.
func (l *Ledger) Waiting() time.Duration {
	if l.entry == nil {
		return 0
	}
	return l.cfg.Loop.Now().Sub(l.offered)
}

// Resubmit offers the log the batch in flight again, or else the next.
func (l *Ledger) Resubmit() {
	switch {
	case l.entry != nil:
		l.cfg.Submit(l.entry)
		l.alarm.In(l.repeat)
		l.repeat = min(2*l.repeat, repeatAtMost)
	case len(l.queue) > 0 && l.Joined() != 0:
		b := batch{Number: l.number + 1, Orders: map[int]Event{}, Desktops: map[int]string{}, Seen: map[int]*Seen{}, Needs: map[int]int{}}
		for i, p := range l.queue[:min(len(l.queue), maxBatch)] {
			if o, ok := p.command.(Order); ok {
				if p.command, b.Orders[i] = o.Command, o.Event; o.DesktopID != "" {
					b.Desktops[i] = o.DesktopID
				}
				if o.Seen != nil {
					b.Seen[i] = o.Seen
				}
			}
			if c, ok := p.command.(backdated); ok {
				p.command = c.after(l.cfg.Loop.Now().Sub(p.made))
			}
			if version := l.needs(p.command); version != 0 {
				b.Needs[i] = version
			}
			b.Commands = append(b.Commands, commands.Append(nil, p.command))
		}
		l.submit(b)
	}
}

func (l *Ledger) submit(b batch) {
	b.By, b.Daemon, b.Now = l.cfg.Self, l.cfg.Daemon, l.cfg.Loop.Wall()
	l.entry, l.number, l.inFlight = wire.Append([]byte{format}, b), b.Number, len(b.Commands)
	if b.Number == 0 && l.founding() {
		l.entry[0] = foundingFormat
	}
	l.repeat, l.offered = repeatAfter, l.cfg.Loop.Now()
	l.Resubmit()
}

// Apply applies a committed entry. After an error the daemon cannot follow the log.
func (l *Ledger) Apply(index, term uint64, entry []byte) error {
	changed, results, err := l.apply(index, term, entry)
	if err == nil {
		l.advance(changed, results)
	}
	return err
}

func (s *State) apply(index, term uint64, entry []byte) (changed []string, results []error, err error) {
	var b batch
	founding := len(entry) > 0 && entry[0] == foundingFormat
	if founding {
		entry = append([]byte{format}, entry[1:]...)
	}
	if err := decode(entry, func(body []byte) error { return wire.Decode(body, &b) }); err != nil {
		return nil, nil, fmt.Errorf("ledger entry %d: %w", index, err)
	}
	s.Index, s.justIssued = index, nil
	t := &txn{State: s, by: b.By, daemon: b.Daemon, term: term, now: b.Now}
	switch n := s.Nodes[b.By.Node]; {
	case n.Health == Lost:
	case b.Number == 0 && b.After == n.Joined && b.Daemon != n.Daemon:
		if unasked := t.addSites(b.Sites); b.Partial || b.Cold && t.Version >= GuardedSince {
			t.reviewRestarted(b.Partial)
		} else {
			t.reviewWith(unasked)
		}
		t.join(b)
		t.note(Event{Action: "node.started", Subject: string(b.By.Node), Detail: b.Release})
		recordsGaps := t.Version >= Version6
		if t.raise(founding); b.Cold || b.Partial {
			t.restarted()
		}
		if b.Restored && !recordsGaps && t.Version >= Version6 { // the backup is from before the upgrade
			t.reviewRestarted(false)
			t.noteRestore()
		} else if b.Restored && recordsGaps && (b.Cold || b.Partial) {
			t.noteRestore()
		}
		if b.Announced {
			t.noteAnnounced()
		}
	case b.Daemon == n.Daemon && b.Number == n.Batch+1:
		n.Batch, n.Unheard = n.Batch+1, false
		s.Nodes[b.By.Node] = n
		for i, data := range b.Commands {
			if err := s.admits(b.Needs[i]); err != nil {
				results = append(results, err)
				continue
			}
			if err := s.followable(); err != nil {
				return nil, nil, err
			}
			c, err := commands.Decode(data)
			if err != nil {
				return nil, nil, fmt.Errorf("ledger entry %d: %w", index, err)
			}
			if e, ok := b.Orders[i]; ok {
				c = Order{c.(Command), e, b.Desktops[i], b.Seen[i]}
			}
			results = append(results, c.(Command).apply(t))
		}
	}
	t.followEvidence()
	t.relieveAll()
	t.issueSerial()
	slices.Sort(t.changed)
	return slices.Compact(t.changed), results, s.followable()
}

// advance reports a change of state, and answers the batch in flight if that has been applied.
func (l *Ledger) advance(changed []string, results []error) {
	var answered []proposal
	if l.entry != nil && l.Joined() != 0 && l.Nodes[l.cfg.Self.Node].Batch == l.number {
		answered, l.queue, l.entry = l.queue[:l.inFlight], l.queue[l.inFlight:], nil
		l.alarm.In(0)
	}
	defer clear(answered) // or the queue's array would keep all that they refer to
	l.cfg.Changed(changed)
	for i, p := range answered {
		switch {
		case p.done == nil:
		case i < len(results):
			p.done(results[i])
		default:
			p.done(ErrUncertain)
		}
	}
}

func decode(data []byte, body func([]byte) error) error {
	if len(data) == 0 || data[0] != format {
		return fmt.Errorf("not in format %d, the only one that this release reads", format)
	}
	return body(data[1:])
}
