package site

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Read asks a replica for its position, once the failover of Epoch has fenced it (D3).
type Read struct {
	Desktop    string
	Epoch      cluster.Epoch
	Unlistings uint64
}

// Reading answers it.
type Reading struct {
	Read
	Position   store.Position
	Branch     uint64     `cbor:",omitempty"`
	Provenance Provenance `cbor:",omitzero"`

	// At and Steady are by its sender's clocks, and Heard is what that knows of the other replicas' (D9).
	At     clock.Time    `cbor:",omitempty"`
	Steady clock.Time    `cbor:",omitempty"`
	Heard  []ClockSample `cbor:",omitempty"`
}

// A failover is the leader's reading of a desktop's replicas in one epoch.
type failover struct {
	read        Read
	began       clock.Time
	positions   map[cluster.Member]store.Position
	provenances map[cluster.Node]Provenance
	strays      map[cluster.Node]bool // whose terms are not of the ledger's history

	// A reading counts only if its clock has passed what each reader had heard as it first answered. One that is repeated has, unless its node has been put back.
	heard, readAt chimes

	listeners []cluster.Node // for which it waits, and so reads the replicas again
}

// readOf returns what a failover asks, or an inbound attempt whose quorum of NOs is of unlisted replicas.
func readOf(rec *ledger.Desktop) Read {
	if rec.Attempt.Inbound() {
		return Read{rec.Name, rec.Attempt.Epoch, rec.Unlistings}
	}
	return Read{rec.Name, rec.Epoch, rec.Unlistings}
}

// replicasRead returns whom it asks.
func replicasRead(rec *ledger.Desktop) []cluster.Member {
	if rec.Attempt.Inbound() {
		return rec.Attempt.Replicas
	} else if rec.Provisional != nil && !rec.Recovering() {
		return rec.Provisional
	}
	return rec.Replicas
}

func (r Read) current(rec *ledger.Desktop) bool {
	return (rec.Recovering() || rec.Attempt.Inbound() || rec.Provisional != nil) && readOf(rec) == r
}

func (a *Agent) read(from cluster.Node, r Read) {
	d := a.desktops[r.Desktop]
	if d == nil || !r.current(d.record) || d.held.Replica() == nil || !d.held.Replica().Idle() || d.held.ID() != d.record.Spec.ID {
		return
	}
	if replicas := replicasRead(d.record); slices.Contains(replicas, a.cfg.Self) || count(replicas, a.ledger.Live) >= len(replicas)-1 || a.logbook.Recall() {
		stamp := d.held.Replica().Stamp()
		a.Send(from, Reading{r, stamp.Position, stamp.Branch, d.provenance(), a.now(), a.chime().Steady, a.chimesOf(replicas)})
	}
}

func (e *task) poll() {
	e.readReplicas()
	e.assign()
	e.alarm.In(port.Repeat)
}

// readReplicas asks those that have yet to answer, or may have more to say.
func (e *task) readReplicas() {
	f := &e.failover
	if f.read != readOf(e.record) {
		*f = failover{read: readOf(e.record), began: e.agent.now(), positions: map[cluster.Member]store.Position{}, provenances: map[cluster.Node]Provenance{}, strays: map[cluster.Node]bool{}, heard: chimes{}, readAt: chimes{}}
	}
	for _, r := range replicasRead(e.record) {
		m := e.agent.ledger.Member(r.Node)
		if _, answered := f.positions[m]; (!answered || len(f.listeners) > 0) && e.agent.ledger.Live(m) {
			e.agent.Send(r.Node, f.read)
		}
	}
}

func (a *Agent) readingCame(from cluster.Member, r Reading) {
	if e := a.tasks[r.Desktop]; e != nil && e.failover.read == r.Read && r.current(e.record) {
		e.failover.note(from, r)
		e.failover.strays[from.Node] = e.agent.ledger.Disowns(e.record, r.Position.Term, r.Branch)
		if e.record.Recovering() {
			e.assign()
		}
	}
}

func (f *failover) note(from cluster.Member, r Reading) {
	if f.readAt[from.Node].Member != from {
		for _, c := range r.Heard {
			f.heard.add(c)
		}
	}
	f.readAt.add(ClockSample{from, r.At, r.Steady})
	f.positions[from], f.provenances[from.Node] = r.Position, r.Provenance
	maps.DeleteFunc(f.positions, func(m cluster.Member, _ store.Position) bool { return f.heard.outrun(f.readAt[m.Node]) })
}

// assign gives the desktop to the replica with the newest disk of a quorum, so that no log has to be fetched.
// Among equals that is its heir.
func (e *task) assign() {
	rec, f := e.record, &e.failover
	var answered []cluster.Member
	awaited := false
	for _, r := range rec.Replicas {
		m := e.agent.ledger.Member(r.Node)
		if _, ok := f.positions[m]; e.agent.ledger.Live(m) && ok {
			answered = append(answered, m)
		} else if e.agent.ledger.Live(m) {
			awaited = true
		}
	}
	if len(answered) == 0 || awaited && e.agent.now().Sub(f.began) < 3*port.Repeat {
		return
	}
	heard := ledger.NodesOf(answered)
	others := slices.DeleteFunc(slices.Clone(answered), func(m cluster.Member) bool { // one whose disk is out would only resign again, for as long as it was ahead
		return slices.Contains(rec.Shunned, m.Node) || e.agent.ledger.Nodes[m.Node].Ailment.Urgent
	})
	if len(others) > 0 && handoff.Quorum(rec.Replicas, others) {
		answered = others
	}
	answered = f.withoutStrays(rec, answered)
	e.discountStray(answered)
	room := func(m cluster.Member) int64 {
		if m.Node == rec.Heir {
			return math.MaxInt64
		}
		return e.agent.ledger.Free(m.Node)
	}
	salvage := func(m cluster.Member) int { // an empty replica takes what it can from its node's damaged one
		if f.positions[m] == (store.Position{}) && slices.Contains(e.agent.ledger.KeepingAside(rec.Name, rec.Spec.ID), m.Node) {
			return 1
		}
		return 0
	}
	rank := func(a, b cluster.Member) int {
		return cmp.Or(f.positions[a].Compare(f.positions[b]), cmp.Compare(salvage(a), salvage(b)), cmp.Compare(room(a), room(b)))
	}
	newest, best := slices.MaxFunc(answered, rank), slices.MaxFunc(e.withoutMixtures(answered), rank)
	quorum := handoff.Quorum(rec.Replicas, e.withLost(answered, rec.Replicas)) || e.assured(ledger.NodesOf(answered))
	whole := quorum && f.positions[best].Compare(rec.Floor) >= 0 && !e.needsLeave()
	if f.listeners = nil; whole {
		f.listeners = e.awaitedListeners()
	}
	provisional := len(f.listeners) > 0 && e.agent.ledger.MayBeStale(rec) && count(rec.Replicas, e.unheard)+count(rec.Replicas, e.restored) < 2
	if provisional { // so that the desktop has a host to take orders
		f.listeners = nil
	}
	if await := (ledger.AwaitListeners{Name: e.name, Epoch: rec.Epoch, Nodes: f.listeners}); !slices.Equal(await.Nodes, rec.AwaitedListeners()) {
		e.propose(await)
	} else if whole && len(f.listeners) == 0 || e.agent.ledger.MaySalvage(rec, heard) {
		if term := f.positions[newest].Term; f.strays[newest.Node] && term.Epoch >= rec.Epoch && rec.Attempt == nil { // lost entries have used this epoch
			e.propose(ledger.Outdated{Name: e.name, ID: rec.Spec.ID, Term: term})
			return
		}
		unsure := len(heard) < len(rec.Replicas)-1 || f.positions[best].Compare(rec.Floor) < 0 || e.mixtureOf(best) != ledger.Unmixed
		e.propose(ledger.Assign{Name: e.name, Epoch: rec.Epoch, Host: best, Unlistings: rec.Unlistings, Unsure: unsure, Certainty: e.certainty(),
			Spoiled: slices.ContainsFunc(rec.Replicas, e.readSpoiled), Copied: e.copies() > 1, From: f.positions[best], Provisional: provisional, Mixture: e.mixtureOf(best)})
	}
}

// withoutStrays drops the unlisted replicas that are ahead of a quorum of listed ones. That has every acknowledged write,
// and such a disk may have been put back to a history that a restore of its site has undone.
func (f *failover) withoutStrays(rec *ledger.Desktop, answered []cluster.Member) []cluster.Member {
	listed := slices.DeleteFunc(slices.Clone(answered), func(m cluster.Member) bool { return !slices.Contains(rec.Replicas, m) })
	if len(listed) < ledger.Replication-1 {
		return answered
	}
	newest := f.positions[slices.MaxFunc(listed, func(a, b cluster.Member) int { return f.positions[a].Compare(f.positions[b]) })]
	return slices.DeleteFunc(slices.Clone(answered), func(m cluster.Member) bool { return f.positions[m].Compare(newest) > 0 })
}

// discountStray takes a replica whose term is not of the ledger's history for an empty one, if all the others are sound (D10).
// A term that had a write acknowledged is on two replicas. So if two are strays, or one may have been wiped or is restored, it is the ledger that is old.
func (e *task) discountStray(answered []cluster.Member) {
	rec, f := e.record, &e.failover
	sound := slices.DeleteFunc(slices.Clone(answered), func(m cluster.Member) bool {
		return f.strays[m.Node] || e.restored(e.asListed(m)) || f.positions[m] == store.Position{}
	})
	if len(sound) < ledger.Replication-1 || !slices.ContainsFunc(sound, func(m cluster.Member) bool { return f.positions[m].Compare(rec.Floor) >= 0 }) {
		return
	}
	for _, m := range answered {
		if f.strays[m.Node] {
			f.positions[m] = store.Position{}
		}
	}
}
