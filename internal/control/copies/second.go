package copies

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const askSecondEvery = 50 * time.Millisecond

// second is a keeper's question whether a peer has kept a checkpoint.
type second struct {
	of       ledger.Checkpoint
	question AskKept
	askAt    clock.Time
	kept     bool
}

// Seconded reports whether another node of a standby has said that it keeps the disk of a checkpoint which this one does.
// Until then it asks them, so the caller calls it again.
func (f *Folders) Seconded(name, id string, c ledger.Checkpoint) bool {
	h := f.holdings[name]
	if h == nil || !h.standsBy(id) {
		return false
	}
	s := &h.checkpoints.second
	if s.question.ID != id || s.of.Root != c.Root || !s.of.At.Equal(c.At) {
		*s = second{of: c, question: AskKept{name, id, f.node.Rand.Uint64()}}
	}
	if !s.kept && f.node.Now() >= s.askAt {
		s.askAt = f.node.Now().Add(askSecondEvery)
		for _, node := range h.record.Copies() {
			if node != f.node.Self.Node {
				f.node.Send(node, Checkpoint{name, id, c}) // which it may have missed
				f.node.Send(node, s.question)
			}
		}
	}
	return s.kept
}

func (f *Folders) secondCame(from cluster.Node, answer Kept) {
	if h := f.holdings[answer.Desktop]; h != nil && from != f.node.Self.Node {
		s, m := &h.checkpoints.second, answer.manifest()
		s.kept = s.kept || answer.AskKept == s.question && m != nil && m.Checkpoint.Root == s.of.Root && m.Checkpoint.Epoch >= s.of.Epoch
	}
}
