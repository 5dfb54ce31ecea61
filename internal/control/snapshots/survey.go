package snapshots

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A survey asks each node so many times, and so far apart, before it does without an answer.
// It tries longer while a whole site has fallen silent, since that may have the only copies.
const (
	askTries, siteTries = 4, 8
	askEvery            = 300 * time.Millisecond
)

// A Standing says what a node can do for a desktop's snapshots.
type Standing uint8

// Only a node that is Keeping or Cramped counts as a place where a snapshot is safe. The numbers are part of the protocol.
const (
	Bystander Standing = iota // it has no replica
	Leaving                   // it is being removed from the cluster
	Cramped                   // it has a replica, and no room for more snapshots
	Keeping
)

func (s Standing) counts() bool { return s >= Cramped }

type (
	// Ask asks a node which snapshots of a desktop it has. With no ID, it is about whichever desktop of the name the node has any of.
	Ask struct {
		Desktop
		Round    uint64
		Known    []ID `cbor:",omitempty"` // which need no description
		Curating bool `cbor:",omitempty"`
		Doubted  []ID `cbor:",omitempty"` // which other nodes have shown, and may have been deleted long ago
	}

	// Holds answers it.
	Holds struct {
		Round    uint64
		Standing Standing     `cbor:",omitempty"`
		Seeded   bool         `cbor:",omitempty"` // its replica has had a whole disk, so that a snapshot costs only its differences
		Known    []bool       `cbor:",omitempty"` // which of them it has
		Others   []Snapshot   `cbor:",omitempty"`
		Suspect  []ID         `cbor:",omitempty"` // which may be damaged
		Deleted  []ID         `cbor:",omitempty"` // the latest, and any that are Known or Doubted
		Bytes    int64        `cbor:",omitempty"` // that they take beside the replica
		Spec     *ledger.Spec `cbor:",omitempty"` // if the question had no ID
		Thinned  int64        `cbor:",omitempty"` // it has no room for those up to this Serial
		Tally    *Tally       `cbor:",omitempty"` // of the deletions that it has stored; nil before protocol version 7
		Doubted  int          `cbor:",omitempty"` // how many the question had
		Drained  bool         `cbor:",omitempty"` // its site takes no desktop
		Closing  bool         `cbor:",omitempty"` // and waits only for what it alone has
	}

	// Nudge asks a desktop's curator for a survey.
	Nudge struct{ Desktop }
)

func (s *Shelf) standingOf(d Desktop) Standing {
	switch {
	case !s.wanted(d) && s.node.State().Removing(s.node.Self.Node):
		return Leaving
	case !s.wanted(d) || s.node.State().Version < ledger.Version6:
		return Bystander
	case s.space.cramped():
		return Cramped
	}
	return Keeping
}

func (s *Shelf) answer(to cluster.Node, q Ask) {
	rec, a := s.node.State().Desktop(q.Name), s.album(q.Desktop)
	if albums := s.albums[q.Name]; q.ID == "" && len(albums) > 0 {
		a = cmp.Or(s.album(Desktop{q.Name, rec.Spec.ID}), albums[0])
	}
	h := Holds{Round: q.Round, Standing: s.standingOf(q.Desktop), Thinned: s.space.thinned[q.Desktop], Tally: new(Tally), Doubted: len(q.Doubted), Closing: s.closing}
	h.Drained = s.node.State().Draining(ledger.WholeSite)
	_, h.Seeded = s.cfg.Folders.Checkpoint(q.Name, q.ID)
	h.Seeded = h.Seeded || rec.Presence == ledger.Resident
	switch {
	case q.Curating && !s.node.Current(), a != nil && a.archive == nil:
		return
	case a == nil || a.ending:
		s.node.Send(to, h)
		return
	case q.Curating:
		a.contact = contact{asker: to, round: q.Round, standing: h.Standing, record: rec, nudgeAt: s.node.Now().Add(a.patience())}
	case q.ID == "":
		h.Standing, h.Spec = s.standingOf(a.Desktop), new(a.note.Spec)
	}
	h.Known, h.Suspect, h.Deleted, h.Bytes = make([]bool, len(q.Known)), a.suspect, a.tellDeleted(slices.Concat(q.Known, q.Doubted)), a.contents.Blocks+a.contents.Maps
	*h.Tally = a.stored
	for _, snap := range a.held {
		if i := slices.Index(q.Known, snap.ID); i >= 0 {
			h.Known[i] = true
		} else {
			h.Others = append(h.Others, snap)
		}
	}
	s.node.Send(to, h)
}

// A Holder is a node as a survey found it.
type Holder struct {
	Node     cluster.Node
	Standing Standing
	Bytes    int64
	Suspect  []ID

	seeded  bool
	thinned int64
	held    []ID
	deleted []ID
	tally   *Tally
	drained bool
	closing bool
}

func (h Holder) holds(id ID) bool { return slices.Contains(h.held, id) }

func (h Holder) sound(id ID) bool { return h.holds(id) && !slices.Contains(h.Suspect, id) }

// A Catalog is what a survey found. It is never changed.
type Catalog struct {
	Spec      ledger.Spec
	Snapshots []Snapshot     // newest first, without those that are known to be deleted
	Holders   []Holder       // every node that answered, by name
	Silent    []cluster.Site // of which none did

	round   uint64
	deleted []ID
	retaken []retake
}

// Find returns the snapshot with an ID.
func (c *Catalog) Find(id ID) (Snapshot, bool) {
	if i := slices.IndexFunc(c.Snapshots, func(s Snapshot) bool { return s.ID == id }); i >= 0 {
		return c.Snapshots[i], true
	}
	return Snapshot{}, false
}

// Deleted reports whether a snapshot is known to have been deleted.
func (c *Catalog) Deleted(id ID) bool {
	return slices.ContainsFunc(c.deleted, func(other ID) bool { return requestOf(other) == requestOf(id) })
}

// Takers returns the sites that could be given a snapshot.
func (c *Catalog) Takers() []cluster.Site {
	return SitesOf(c.nodes(func(h Holder) bool { return h.Standing == Keeping && h.seeded }))
}

func (c *Catalog) keepers() []cluster.Site {
	return SitesOf(c.nodes(func(h Holder) bool { return len(h.held) > 0 }))
}

// Nodes returns those that have a snapshot, the damaged ones last.
func (c *Catalog) Nodes(id ID) []cluster.Node {
	return slices.Concat(c.nodes(func(h Holder) bool { return h.sound(id) }), c.nodes(func(h Holder) bool { return h.holds(id) && !h.sound(id) }))
}

// Sound returns the nodes of a site that have a snapshot, and no damage that they know of.
func (c *Catalog) Sound(id ID, at cluster.Site) []cluster.Node {
	return c.nodes(func(h Holder) bool { return h.sound(id) && h.Node.Site() == at })
}

func (c *Catalog) nodes(match func(Holder) bool) (nodes []cluster.Node) {
	for _, h := range c.Holders {
		if match(h) {
			nodes = append(nodes, h.Node)
		}
	}
	return nodes
}

// SitesOf returns the sites of some nodes, sorted.
func SitesOf(nodes []cluster.Node) (sites []cluster.Site) {
	for _, n := range nodes {
		sites = append(sites, n.Site())
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

type survey struct {
	*Shelf
	question Ask
	known    []Snapshot
	spec     ledger.Spec
	awaited  []cluster.Node
	unheard  []cluster.Node // that it has stopped waiting for
	excused  []cluster.Site // whose silence is no news
	answers  map[cluster.Node]Holds
	tries    int
	done     func(*Catalog)
}

// Search asks every node of the cluster for a name's snapshots. It is for a desktop whose host cannot be had.
func (s *Shelf) Search(name string, done func(*Catalog)) {
	s.survey(&survey{question: Ask{Desktop: Desktop{Name: name}}, done: done}, s.node.Roster.Sites())
}

// Keepers asks every node of the cluster, and calls done with the sites that have snapshots of a desktop, and those that did not say.
func (s *Shelf) Keepers(d Desktop, done func(keepers, silent []cluster.Site)) {
	s.survey(&survey{question: Ask{Desktop: d}, done: func(found *Catalog) { done(found.keepers(), found.Silent) }}, s.node.Roster.Sites())
}

func (s *Shelf) survey(v *survey, sites []cluster.Site) {
	v.Shelf, v.answers, v.question.Round = s, map[cluster.Node]Holds{}, s.node.Rand.Uint64()|1
	for _, snap := range v.known {
		v.question.Known = append(v.question.Known, snap.ID)
	}
	state := s.node.State()
	for _, site := range sites {
		for _, node := range s.node.Roster.Nodes(site) {
			if health := state.Nodes[node].Health; !state.LockedOut(node) && (site != state.Site || health == ledger.Up || health == ledger.Sick) {
				v.awaited = append(v.awaited, node)
			}
		}
	}
	s.surveys[v.question.Round] = v
	v.ask()
}

func (v *survey) ask() {
	if v.tries++; v.surveys[v.question.Round] != v {
		return
	} else if v.tries > v.patience() {
		v.end()
		return
	}
	for _, node := range v.awaited {
		v.node.Send(node, v.question)
	}
	v.node.Loop.After(askEvery, v.ask)
}

// patience returns how many tries the nodes that have yet to answer are worth.
func (v *survey) patience() int {
	found := slices.ContainsFunc(slices.Collect(maps.Values(v.answers)), func(h Holds) bool { return h.Spec != nil })
	switch {
	case found: // by a search, which nearly always has a silent site
	case len(without(v.silent(), v.excused)) > 0:
		return siteTries
	case len(without(v.missing(), v.silent())) == 0:
		return 1
	}
	return askTries
}

func (v *survey) heard(from cluster.Node, h Holds) {
	if h.Doubted != len(v.question.Doubted) { // it answers the first question
		return
	}
	v.answers[from] = h
	if v.awaited = slices.DeleteFunc(v.awaited, func(n cluster.Node) bool { return n == from }); len(v.awaited) == 0 {
		v.end()
	}
}

// doubt asks again those nodes that have not told all their deletions, if others have shown snapshots that they were not asked about. It reports whether it has.
func (v *survey) doubt() bool {
	if len(v.question.Doubted) > 0 {
		return false
	}
	var again []cluster.Node
	nodes := slices.Sorted(maps.Keys(v.answers))
	shown := func(by cluster.Node) (ids []ID) {
		for _, snap := range v.answers[by].Others {
			ids = append(ids, snap.ID)
		}
		return ids
	}
	for _, node := range nodes {
		if h := v.answers[node]; h.Tally != nil && h.Tally.Count > toldDeleted {
			for _, other := range nodes {
				if doubted := without(shown(other), slices.Concat(shown(node), h.Deleted)); len(doubted) > 0 {
					v.question.Doubted, again = append(v.question.Doubted, without(doubted, v.question.Doubted)...), append(again, node)
				}
			}
		}
	}
	if len(again) == 0 {
		return false
	}
	next := *v // whose turns begin afresh
	next.unheard, next.awaited, next.tries = v.awaited, slices.Compact(again), 0
	v.surveys[v.question.Round] = &next
	next.ask()
	return true
}

func (v *survey) end() {
	if v.doubt() {
		return
	}
	delete(v.surveys, v.question.Round)
	v.awaited = append(v.awaited, v.unheard...)
	nodes := slices.Sorted(maps.Keys(v.answers))
	if v.question.ID == "" {
		nodes = v.chooseDesktop(nodes)
	}
	c, found := &Catalog{Spec: v.spec, round: v.question.Round}, map[ID]Snapshot{}
	for _, node := range nodes {
		answer := v.answers[node]
		h := Holder{Node: node, Standing: answer.Standing, Bytes: answer.Bytes, Suspect: answer.Suspect, seeded: answer.Seeded, thinned: answer.Thinned, deleted: answer.Deleted, tally: answer.Tally, drained: answer.Drained, closing: answer.Closing}
		held := slices.Clone(answer.Others)
		for i, snap := range v.known {
			if i < len(answer.Known) && answer.Known[i] {
				held = append(held, snap)
			}
		}
		for _, snap := range held {
			found[snap.ID], h.held = snap, append(h.held, snap.ID)
		}
		c.Holders, c.deleted = append(c.Holders, h), append(c.deleted, without(h.deleted, c.deleted)...)
	}
	c.settleTakes(found, inUse(v.node.State().Desktop(v.question.Name)))
	c.Silent = v.silent()
	v.done(c)
}

// older reports whether a node runs the release before. It gives no answer, and its site has no snapshots.
// It is asked all the same, since it may have been upgraded.
func (s *Shelf) older(n cluster.Node) bool {
	return s.cfg.Speaks != nil && s.cfg.Speaks(n) == ledger.Version6-1
}

// speaksBelow reports whether a node was last heard to speak an earlier protocol version.
func (s *Shelf) speaksBelow(n cluster.Node, version int) bool {
	return s.cfg.Speaks != nil && n != "" && s.cfg.Speaks(n) != 0 && s.cfg.Speaks(n) < version
}

// missing returns the sites of the nodes that owe an answer.
func (v *survey) missing() []cluster.Site {
	return SitesOf(slices.DeleteFunc(slices.Clone(v.awaited), v.older))
}

func (v *survey) silent() []cluster.Site {
	return slices.DeleteFunc(without(v.missing(), SitesOf(slices.Collect(maps.Keys(v.answers)))), func(site cluster.Site) bool {
		return slices.ContainsFunc(v.node.Roster.Nodes(site), v.older)
	})
}

// chooseDesktop takes, of those that have had the name, the one with the latest snapshot. It returns the nodes that have answered for that.
func (v *survey) chooseDesktop(nodes []cluster.Node) []cluster.Node {
	var latest int64
	for _, node := range nodes {
		if h := v.answers[node]; h.Spec != nil && len(h.Others) > 0 && h.Others[0].Serial > latest {
			latest, v.spec = h.Others[0].Serial, *h.Spec
		}
	}
	return slices.DeleteFunc(nodes, func(n cluster.Node) bool { return v.answers[n].Spec == nil || v.answers[n].Spec.ID != v.spec.ID })
}

func without[T comparable](all, some []T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return slices.Contains(some, v) })
}
