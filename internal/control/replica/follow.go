package replica

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const maxBranches = 512 // in one Probe

// session is the peer's end of a Session.
type session struct {
	Session
	tree *hashtree.Tree // as the session found it; nil until earlier writes are synced, and once the copy has ended
	seq  uint64         // the last Append queued

	lacking clock.Time // when it first passed over a block for want of room, if it has
}

// admit is the fence (D1). A writer that passes it shuts out all earlier ones, this node's own included.
func (r *Replica) admit(from cluster.Member, term store.Term) bool {
	if term.Compare(r.fence) < 0 || r.cfg.Frozen() || !r.cfg.MayWrite(from, term) {
		return false
	}
	r.fence, r.doubt = term, nil
	r.Resign()
	return true
}

func (r *Replica) probe(from cluster.Member, p Probe) {
	if r.cfg.Frozen() {
		r.cfg.Send(from.Node, Busy{p.Session})
		return
	}
	if !r.admit(from, p.Term) || len(p.Branches) > maxBranches || r.rests() {
		return
	}
	if r.session == nil || p.compare(r.session.Session) > 0 {
		s := &session{Session: p.Session}
		r.session, r.whole = s, false
		r.flush(func() {
			s.tree = r.tree
			r.answer(from.Node, s, p)
		})
	} else if p.Session == r.session.Session && r.session.tree != nil {
		r.answer(from.Node, r.session, p)
	}
}

func (r *Replica) answer(to cluster.Node, s *session, p Probe) {
	if children, err := s.tree.Children(p.Branches); err == nil {
		r.cfg.Send(to, Probed{Session: s.Session, Step: p.Step, Root: s.tree.Root(), Children: children, Position: r.stamp.Position})
	}
}

func (r *Replica) follow(from cluster.Member, a Append) {
	if !r.admit(from, a.Term) {
		return
	}
	s := r.session
	switch {
	case s == nil || s.Session != a.Session || a.Seq > s.seq+1:
		r.cfg.Send(from.Node, Broken{a.Session})
	case a.Seq == s.seq+1:
		if a.Blocks = r.fitting(s, a.Blocks); a.Position != nil && s.lacking != 0 {
			r.fallBehind(from.Node)
			return
		}
		s.seq++
		if r.whole = a.Position != nil; r.whole {
			s.tree = nil
		}
		r.enqueue(change{blocks: a.Blocks, position: a.Position, branch: a.Branch, more: a.More, done: func() {
			r.cfg.Send(from.Node, Appended{a.Session, a.Seq})
		}})
	}
}
