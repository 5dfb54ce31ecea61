package replica

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A copy that has gone back must not stay listed (D8). Its own mark shows that, unless the mark has gone back with it.
// The peers show that, since they then have writes that the mark knows nothing of. If the mark is a copy, all must be heard.

const (
	askRepeat = 100 * time.Millisecond

	// askFor is how long a host's new daemon waits for a peer that is up to say where it stands, if it has its own mark.
	askFor = time.Second
)

// A reach is how far a replica has come in this incarnation.
type reach struct {
	held   store.Position
	opened cluster.Epoch
	issued store.Position // the last that its own writer gave out
}

const reachWords = 7

func (h reach) words() []uint64 {
	return []uint64{
		uint64(h.held.Term.Epoch), h.held.Term.Index, h.held.Seq, uint64(h.opened),
		uint64(h.issued.Term.Epoch), h.issued.Term.Index, h.issued.Seq,
	}
}

func reachOf(words []uint64) reach {
	position := func(w []uint64) store.Position {
		return store.Position{Term: store.Term{Epoch: cluster.Epoch(w[0]), Index: w[1]}, Seq: w[2]}
	}
	return reach{position(words), cluster.Epoch(words[3]), position(words[4:])}
}

// marker is the part of a replica that notices when it has gone back.
type marker struct {
	mark     *mark.Mark // nil until the store is open
	issued   store.Position
	behind   bool   // and the ledger has yet to unlist it
	disowned bool   // it is behind only in that it was Unmarked
	doubt    *doubt // until it first leads or follows
}

// A doubt is what an earlier daemon's mark says, until the peers have borne it out.
type doubt struct {
	last   store.Position // that the replica held or issued
	own    store.Term     // the last in which it wrote
	tenure Tenure

	unmarked bool // the mark was a copy, or had been removed, so it vouches for nothing

	began, asked clock.Time
	told         []cluster.Node
}

// A Tenure is the terms in which only this node can have written: from the ledger's own, in its epoch, until this daemon joined.
type Tenure struct {
	Term   store.Term
	Joined uint64
}

// refutedBy reports whether a peer's position is of a write that this node made, and has forgotten. Without a mark, any later one may be.
func (d *doubt) refutedBy(p store.Position) bool {
	t := d.tenure
	ours := p.Term == d.own || p.Term.Epoch == t.Term.Epoch && t.Term.Index <= p.Term.Index && p.Term.Index < t.Joined
	return (ours || d.unmarked) && p.Compare(d.last) > 0
}

// checkMark follows the first opening of the store.
func (r *Replica) checkMark() {
	m, words := mark.Open(r.cfg.Spills.FS, r.cfg.MarkPath, reachWords)
	r.mark = m
	at := r.Held()
	if words == nil {
		if r.cfg.Marked {
			r.doubt = &doubt{last: at, unmarked: true}
		}
		return
	}
	was := reachOf(words)
	last := slices.MaxFunc([]store.Position{was.held, was.issued}, store.Position.Compare)
	switch {
	case at.Compare(was.held) < 0 || r.stamp.Opened < was.opened:
		r.wentBack("its files are older than they were")
	case m.Copied():
		r.doubt = &doubt{last: at, unmarked: true}
	case at.Term.Compare(last.Term) <= 0: // or else a release that sets no marks has run since
		r.issued, r.doubt = was.issued, &doubt{last: last, own: was.issued.Term}
	}
}

// Unmarked reports whether nothing but the word of all its peers could show that the replica has not gone back.
func (r *Replica) Unmarked() bool { return r.doubt != nil && r.doubt.unmarked }

// Disown has an Unmarked replica unlisted, since only a host's can hear its peers.
func (r *Replica) Disown() {
	if r.Held() != (store.Position{}) {
		r.wentBack("its mark in run_dir has been copied, changed or removed, so nothing shows that it has not")
		return
	}
	r.cfg.Log.Info("this node has no copy of the disk yet, and is not counted until it has one") // as when it was placed here between two daemons
	r.distrust()
}

// Disowned reports whether the replica last had itself unlisted as Unmarked. A peer's later write may then have been unacknowledged.
func (r *Replica) Disowned() bool { return r.disowned }

// Awaited returns those of the given peers that have yet to say where they stand.
func (r *Replica) Awaited(peers []cluster.Node) []cluster.Node {
	return slices.DeleteFunc(peers, func(n cluster.Node) bool { return r.doubt == nil || slices.Contains(r.doubt.told, n) })
}

// setMark comes before anything is acknowledged, and before a write is sent.
func (r *Replica) setMark() {
	if !r.behind && !r.Unmarked() && r.closing == nil {
		r.mark.Set(reach{r.Held(), r.stamp.Opened, r.issued}.words()...)
	}
}

// wentBack has the replica unlisted. It is then as good as the old disk of a new incarnation, and catches up as that would.
func (r *Replica) wentBack(evidence string) {
	r.cfg.Log.Error("this node's copy of the disk has gone back, and is not used until it has caught up", "evidence", evidence)
	r.distrust()
}

func (r *Replica) distrust() {
	r.disowned = r.Unmarked()
	r.behind, r.doubt = true, nil
	r.unlist()
}

func (r *Replica) unlist() {
	r.cfg.Unlist(func(err error) {
		switch {
		case r.closing != nil:
		case err != nil:
			r.cfg.Loop.After(retryListing, r.unlist)
		default:
			r.behind = false
			r.setMark()
			r.cfg.Changed()
		}
	})
}

// Vouched reports whether the replica may lead as the host's. At first that waits for the given peers to say where they stand.
func (r *Replica) Vouched(t Tenure, peers []cluster.Node) bool {
	d, now := r.doubt, r.cfg.Loop.Now()
	if d == nil {
		return true
	}
	if d.tenure = t; d.began == 0 {
		d.began = now
	}
	if peers = r.Awaited(peers); len(peers) == 0 || !d.unmarked && now.Sub(d.began) >= askFor {
		return true
	}
	if d.asked == 0 {
		d.asked = now
		for _, node := range peers {
			r.cfg.Send(node, Ask{Session{Desktop: r.cfg.Desktop}})
		}
		r.cfg.Loop.After(askRepeat, func() { d.asked = 0; r.cfg.Changed() })
	}
	return false
}

func (r *Replica) told(by cluster.Node, p store.Position) {
	d := r.doubt
	if d == nil || d.began == 0 {
		return
	}
	if d.told = append(d.told, by); d.refutedBy(p) {
		r.wentBack(string(by) + " has later writes")
	}
	r.cfg.Changed()
}

// outrunBy reports whether a peer, which answers only now, has writes that this writer would undo. Its position is then false.
// One that is unlisted may have been put back to a history that a restore of the site has undone, and that had a term of this name too.
func (w *Writer) outrunBy(peer Peer, p store.Position) bool {
	if p.Term == w.role.Term {
		return peer.Listed && p.Compare(w.position) > 0
	}
	return w.doubt != nil && w.doubt.began != 0 && w.doubt.refutedBy(p)
}

// follows reports whether a store that has been opened again has all that was durable, but for what the changes replace.
func (c *commit) follows(s *store.Store) bool {
	if now := s.Stamp(); now.Position.Compare(c.stamp.Position) < 0 || now.Opened < c.stamp.Opened {
		return false
	}
	changed := map[page.Number]bool{}
	for _, ch := range c.changes {
		for _, b := range ch.blocks {
			changed[b.Number] = true
		}
	}
	for n := range hashtree.Diff(c.tree, s.Tree()) {
		if !changed[n] {
			return false
		}
	}
	return true
}
