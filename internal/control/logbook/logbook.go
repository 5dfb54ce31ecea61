// Package logbook shows that a node's disk has gone back, even to a snapshot, which leaves no trace in its files (D11 of docs/dev/ownership.md).
//
// Every second a node syncs an entry with the time by its clock, and then tells its listeners: the rest of its site, and nodes of its witnesses while too few of those keep up.
// They keep what they hear in their own logbooks. A disk that lacks an entry of which another node has heard has lost what it had synced.
// A power cut never does that, and no two nodes' clocks are compared.
package logbook

import (
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

const (
	enterEvery = time.Second

	// InTouchWithin outlasts the syncs by which a listener keeps an entry, and says so.
	InTouchWithin = 5 * enterEvery / 2

	// RecallWithin is how long a failover waits for silent listeners. Its boot waits as long for the last host's lease.
	RecallWithin     = 2 * time.Second
	recallAgainAfter = time.Minute

	// farNodes is how many listeners another site has.
	farNodes = 3

	// A logbook has so many incarnations of each node. It must forget its own long after the others have.
	keptOwn, keptOthers = 64, 8
)

// An Entry says that a node's disk has synced its logbook at a time by that node's clock.
type Entry struct {
	Member cluster.Member
	At     clock.Time

	// Filled, in a node's own entry, is the latest index of the ledger at which none of its replicas was empty, as a new desktop's are.
	Filled uint64 `cbor:",omitempty"`

	// WentBack, in another node's entry, means that a daemon of that incarnation began on a disk which lacked an entry. Its own entries then hide that.
	WentBack bool `cbor:",omitempty"`

	// After, in another node's entry, is where that node's logbook ended as the incarnation began.
	After End `cbor:",omitzero"`

	Takeover Takeover `cbor:",omitzero"`
}

// Entries have the last of each incarnation, in the order in which those were first heard of.
type Entries []Entry

// Of returns an incarnation's last, or zero.
func (es Entries) Of(m cluster.Member) Entry {
	if i := es.index(m); i >= 0 {
		return es[i]
	}
	return Entry{}
}

func (es Entries) index(m cluster.Member) int {
	return slices.IndexFunc(es, func(e Entry) bool { return e.Member == m })
}

func (es Entries) only(keep func(cluster.Member) bool) Entries {
	return slices.DeleteFunc(slices.Clone(es), func(e Entry) bool { return !keep(e.Member) })
}

func (es Entries) ofNode(node cluster.Node) Entries {
	return es.only(func(m cluster.Member) bool { return m.Node == node })
}

// add forgets the node's oldest incarnation if it would have more than so many.
func (es *Entries) add(e Entry, kept int) {
	if i := es.index(e.Member); i >= 0 {
		was := (*es)[i]
		if e.At < was.At || len(e.Takeover.From) == 0 {
			e.Takeover = was.Takeover
		}
		(*es)[i] = Entry{e.Member, max(was.At, e.At), max(was.Filled, e.Filled), was.WentBack || e.WentBack, was.After, e.Takeover}
		return
	}
	if known := es.ofNode(e.Member.Node); len(known) >= kept {
		*es = es.only(func(m cluster.Member) bool { return m != known[0].Member })
	}
	*es = append(*es, e)
}

// A Message is any of the types below.
type Message interface{ logbook() }

type (
	// Entered tells a listener of the sender's last entry, and of the listener's own that was synced with it.
	Entered struct {
		At     clock.Time
		Copied Entry `cbor:",omitzero"`

		// The sender's daemon found no entry of its incarnation after Found, and made none before Began.
		Found, Began clock.Time `cbor:",omitempty"`

		// These are as in an Entry.
		After    End      `cbor:",omitzero"`
		Takeover Takeover `cbor:",omitzero"`
	}

	// Recall asks a listener what it has heard from the sender's node.
	Recall struct{}

	// Recalled answers it.
	Recalled struct{ Entries Entries }
)

func (Entered) logbook()  {}
func (Recall) logbook()   {}
func (Recalled) logbook() {}

// A Host is what a Book needs of its node.
type Host struct {
	// Steady is the clock of its entries, which goes back only with the machine's memory, and which no hypervisor sets forward (D9).
	Steady func() clock.Time

	// Filled reports whether each of its replicas has synced a position.
	Filled func() bool

	// Reminded is given a time of this incarnation that a listener has heard of.
	Reminded func(clock.Time)
}

// A Book is a node's logbook. Its methods are called on the node's loop.
type Book struct {
	node    *port.Node
	host    Host
	files   *files
	entries Entries // this node's and the others'
	writing bool

	found  clock.Time                  // the last entry of this incarnation that was on the disk
	began  clock.Time                  // zero until the daemon has joined
	copied map[cluster.Node]clock.Time // the last entry of this node's that each of its site has synced

	formers formers

	recalling, asked clock.Time               // when the listeners were first and last asked
	recalled         map[cluster.Node]Entries // their answers
}

// Open reads the logbook in a data folder. One that cannot be read is empty. It blocks.
func Open(node *port.Node, fs vfs.FS, dir string, host Host) *Book {
	files, entries := openFiles(fs, dir)
	return &Book{node: node, host: host, files: files, entries: entries, found: entries.Of(node.Self).At, copied: map[cluster.Node]clock.Time{}, recalled: map[cluster.Node]Entries{}}
}

// Follow is called after each change to the ledger, once the daemon has joined it and knows all its replicas.
func (b *Book) Follow() {
	if b.began == 0 {
		b.began, b.formers = b.host.Steady(), b.listedFormers(b.files.formers)
		b.enter()
	}
}

// near returns the listeners in the node's own site.
func (b *Book) near() []cluster.Node {
	return slices.DeleteFunc(slices.Clone(b.node.Roster.Nodes(b.node.Site())), func(n cluster.Node) bool {
		return n == b.node.Self.Node || b.node.State().LockedOut(n)
	})
}

// far returns those at other sites.
func (b *Book) far() (listeners []cluster.Node) {
	for _, site := range b.node.State().Onlookers() {
		listeners = append(listeners, b.listenersAt(site)...)
	}
	return listeners
}

func (b *Book) listenersAt(site cluster.Site) []cluster.Node {
	nodes := b.node.Roster.Nodes(site)
	return nodes[:min(farNodes, len(nodes))]
}

func (b *Book) enter() {
	b.node.Loop.After(enterEvery, b.enter)
	if b.writing || b.node.Joined() == 0 {
		return
	}
	entry := Entry{Member: b.node.Self, At: b.host.Steady(), Takeover: b.takeover()}
	if b.host.Filled() {
		entry.Filled = b.node.State().Index
	}
	b.entries.add(entry, keptOwn)
	entries := slices.Clone(b.entries)
	var err error
	b.writing, b.files.formers = true, maps.Clone(b.formers)
	b.node.Loop.Go(func() { err = b.files.write(entries) }, func() {
		if b.writing = false; err == nil { // a disk that fails is reported by those who need it
			b.tell(entries)
		}
	})
}

// tell follows a sync. One node that keeps up is too few, since its disk may go back along with this one's.
func (b *Book) tell(synced Entries) {
	own, keepingUp := synced.Of(b.node.Self), 0
	msg := Entered{At: own.At, Found: b.found, Began: b.began, After: synced.before(b.node.Self), Takeover: own.Takeover}
	for _, node := range b.near() {
		receipt, copied := msg, synced.Of(b.node.State().Member(node))
		receipt.Copied = Entry{Member: copied.Member, At: copied.At}
		b.node.Send(node, receipt)
		if own.At.Sub(max(b.copied[node], b.began)) < InTouchWithin {
			keepingUp++
		}
	}
	if keepingUp < 2 {
		for _, node := range b.far() {
			b.node.Send(node, msg)
		}
	}
}

// Receive takes a message from any node, also before the daemon has joined.
func (b *Book) Receive(from cluster.Member, msg Message) {
	switch msg := msg.(type) {
	case Entered:
		heard := b.entries.Of(from).At
		if heard.Sub(msg.At) > enterEvery { // it has been put back with its memory, or the message was overtaken
			b.Receive(from, Recall{})
		}
		if b.entries.add(Entry{Member: from, At: msg.At, WentBack: msg.Found < heard && heard < msg.Began, After: msg.After, Takeover: msg.Takeover}, keptOthers); msg.Copied.Member == b.node.Self {
			b.copied[from.Node] = msg.Copied.At
		}
	case Recall:
		b.node.Send(from.Node, Recalled{b.entries.ofNode(from.Node)})
	case Recalled:
		if b.recalled[from.Node] = msg.Entries; b.began != 0 {
			b.host.Reminded(msg.Entries.Of(b.node.Self).At)
		}
	}
}

// Recall asks the listeners that have yet to say what they know of this node, and reports whether an Account need wait for them no longer.
func (b *Book) Recall() (done bool) {
	awaited := slices.DeleteFunc(slices.Concat(b.near(), b.far()), b.answered)
	if b.began == 0 || len(awaited) == 0 {
		return true
	}
	now := b.node.Now()
	if b.recalling == 0 || now.Sub(b.recalling) > recallAgainAfter {
		b.recalling = now
	}
	if now.Sub(b.asked) >= port.Repeat/2 {
		b.asked = now
		for _, node := range awaited {
			b.node.Send(node, Recall{})
		}
	}
	return now.Sub(b.recalling) >= RecallWithin
}

// WentBack reports whether a listener that has answered Recall shows that the disk has lost entries of this incarnation.
func (b *Book) WentBack() bool {
	for _, entries := range b.recalled {
		if e := entries.Of(b.node.Self); e.WentBack || b.found < e.At && e.At < b.began {
			return true
		}
	}
	return false
}

// An Account is what one of a desktop's replicas knows of their disks, in the incarnations that were listed.
type Account struct {
	Entries Entries `cbor:",omitempty"` // as its own logbook has them

	// Recalled is the last entry of its own that a listener which is no replica has heard of.
	Recalled clock.Time `cbor:",omitempty"`
	WentBack bool       `cbor:",omitempty"` // as its listeners have it

	// Silent are the listeners, other than replicas, that have yet to answer. Most of another site's speak for the rest.
	Silent   []cluster.Node `cbor:",omitempty"`
	Answered bool           `cbor:",omitempty"` // as many other sites have as would end a hold (W3)

	Skipped bool `cbor:",omitempty"` // a listener knows a later incarnation, which the disk lacks altogether
}

// Account returns this node's, for the listed replicas.
func (b *Book) Account(replicas []cluster.Member) Account {
	a := Account{Entries: b.entries.only(func(m cluster.Member) bool { return slices.Contains(replicas, m) })}
	a.WentBack = slices.Contains(replicas, b.node.Self) && b.WentBack()
	nodes := ledger.NodesOf(replicas)
	for listener, entries := range b.recalled {
		i := slices.Index(nodes, b.node.Self.Node)
		a.Skipped = a.Skipped || i >= 0 && (b.entries.skip(entries, replicas[i], b.node.Self) || b.superseded(entries, replicas[i]))
		if i >= 0 && !slices.Contains(nodes, listener) {
			a.Recalled = max(a.Recalled, entries.Of(replicas[i]).At)
			a.WentBack = a.WentBack || entries.Of(replicas[i]).WentBack
		}
	}
	if b.began != 0 {
		a.Silent, a.Answered = b.silent(nodes)
	}
	return a
}

// silent returns those fields of an Account.
func (b *Book) silent(replicas []cluster.Node) (listeners []cluster.Node, answered bool) {
	listeners = slices.DeleteFunc(b.near(), func(n cluster.Node) bool { return slices.Contains(replicas, n) || b.answered(n) })
	w, missed := b.node.State().Witnessing, 0
	for _, site := range b.node.State().Onlookers() {
		if nodes := b.listenersAt(site); !most(nodes, b.answered) {
			if listeners = append(listeners, nodes...); len(w.Witnesses) == 0 || slices.Contains(w.Witnesses, site) {
				missed++
			}
		}
	}
	return listeners, missed <= w.Spared()
}

func (b *Book) answered(listener cluster.Node) bool {
	_, ok := b.recalled[listener]
	return ok
}

func most(nodes []cluster.Node, pass func(cluster.Node) bool) bool {
	return len(nodes) > 2*len(slices.DeleteFunc(slices.Clone(nodes), pass))
}
