package replica

import (
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A peer whose disk has reached its floor falls behind, if the others can do without it, and so keeps the room to compact.
// It passes over the blocks that have data, and takes those that free some. Its position stays, as in any copy that is cut short (D2).

// A session that could not end in step is followed by a rest, of restTimes its own length within these limits.
const restTimes, minRest, maxRest = 10, 2 * time.Second, 5 * time.Minute

func (r *Replica) sparing() bool { return r.cfg.Room.Short() && r.cfg.Spared() }

// fitting returns those of a session's next blocks that there is room for.
func (r *Replica) fitting(s *session, blocks []store.Block) []store.Block {
	hasData := func(b store.Block) bool { return len(b.Data) > 0 }
	if !r.sparing() || !slices.ContainsFunc(blocks, hasData) {
		return blocks
	}
	if s.lacking == 0 {
		s.lacking = r.cfg.Loop.Now()
	}
	return slices.DeleteFunc(slices.Clone(blocks), hasData)
}

// fallBehind breaks a session that has passed over blocks, before it can take a position.
func (r *Replica) fallBehind(writer cluster.Node) {
	now := r.cfg.Loop.Now()
	r.cfg.Send(writer, Broken{r.session.Session})
	r.restUntil = now.Add(min(max(restTimes*now.Sub(r.session.lacking), minRest), maxRest))
}

// rests reports whether the replica begins no session for now.
func (r *Replica) rests() bool {
	return r.cfg.Loop.Now() < r.restUntil && r.sparing()
}
