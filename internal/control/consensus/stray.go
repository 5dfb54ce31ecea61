package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/lineage"
)

// A site that is restored uses its terms and indexes again, so a node that is put back to a later backup may seem to have the newest log.
// What two logs of one history have committed never diverges. Where it does, a census leaves one of them out (L5).

// A replayed log's ancestry is kept until the log is replaced.
type replayed struct {
	of       *raft.MemoryStorage
	ancestry lineage.Log
}

// ancestry is that of the entries which this member knows to be committed.
func (m *Member) ancestry() lineage.Log {
	if m.raft != nil {
		return m.cfg.Machine.Ancestry()
	}
	if m.replayed.of != m.log.memory {
		log, scratch := m.log.export(), m.cfg.Scratch()
		_ = log.replay(scratch, log.hard.GetCommit()) // which fails again, and is reported, if this log is the one to follow
		m.replayed = replayed{m.log.memory, scratch.Ancestry()}
	}
	return m.replayed.ancestry
}

// partedLongAgo reports whether a log that ends before the other's lineage begins cannot be of its past all the same.
// That would be of a version whose branches are forgotten, have no later term, and not have branched at a later date.
func (s *Standing) partedLongAgo(other *Standing) bool {
	own, theirs := s.Ancestry, other.Ancestry
	if len(theirs.Lineage) == 0 || theirs.Lineage.Judge(own.Lineage.Tip(), own.At) != lineage.Unknown {
		return false
	}
	term, index := s.log.last()
	theirTerm, _ := other.log.last()
	return own.Lasting || term > theirTerm && lineage.Index(index) < theirs.At || own.Branched.After(theirs.Branched)
}

// strays returns the nodes of the census, this one included, whose logs diverge from that of a voter which more voters bear out.
// Between equals the later branch wins. A voter that has stayed on outweighs both, since Raft never replaces what it has committed.
// Forced logs diverge too, but have rules of their own.
func (m *Member) strays() map[cluster.Node]bool {
	all := map[cluster.Node]*Standing{m.cfg.Self: {Ancestry: m.ancestry(), log: m.log.export()}}
	for _, node := range m.cfg.Nodes {
		if s := m.census.answers[node]; s != nil {
			all[node] = s
		}
	}
	diverge := func(a, b *Standing) bool {
		return forkOf(a.log.hard.GetTerm()) == forkOf(b.log.hard.GetTerm()) && (a.Ancestry.Diverges(b.Ancestry.Copy) || a.partedLongAgo(b) || b.partedLongAgo(a))
	}
	var voters []*Standing
	ids := map[*Standing]uint64{}
	for node, s := range all {
		if ids[s] = raftID(node); slices.Contains(s.log.voters(), raftID(node)) {
			voters = append(voters, s)
		}
	}
	dissent := func(s *Standing) int {
		return len(slices.DeleteFunc(slices.Clone(voters), func(v *Standing) bool { return !diverge(s, v) }))
	}
	binds := func(s, other *Standing) int {
		if s.Running && slices.Contains(s.log.voters(), ids[s]) && slices.Contains(other.log.voters(), ids[s]) {
			return 1
		}
		return 0
	}
	strays := map[cluster.Node]bool{}
	for node, s := range all {
		strays[node] = slices.ContainsFunc(voters, func(v *Standing) bool {
			return diverge(s, v) && cmp.Or(binds(v, s)-binds(s, v), cmp.Compare(dissent(s), dissent(v)), v.Ancestry.Branched.Compare(s.Ancestry.Branched)) > 0
		})
	}
	return strays
}
