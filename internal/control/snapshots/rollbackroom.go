package snapshots

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// A rollback writes each block again that differs and has data, while the undo keeps what that replaces.

// ErrDoesNotFit refuses a rollback whose writes two replicas lack the room for.
var ErrDoesNotFit = errors.New("cannot be rolled back for lack of disk space")

// A difference is what makes a disk into a snapshot.
type difference struct {
	data  []page.Number
	holes []page.Number // which take no room
}

func (d difference) bytes() int64 { return int64(len(d.data)) * page.Size }

// differ is called off the loop. A disk that has grown since keeps its size.
func differ(disk *hashtree.Tree, snap *archive.Reader) (d difference) {
	wanted := archive.Resized(snap.Tree(), disk.Pages())
	for n := range hashtree.Diff(disk, wanted) {
		if h := wanted.Get(n); h == page.Absent || h == page.Zero {
			d.holes = append(d.holes, n)
		} else {
			d.data = append(d.data, n)
		}
	}
	return d
}

// CheckRoom calls done with why a desktop that this node hosts cannot be rolled back to a snapshot that this node has, if it cannot.
// A user's rollback must leave the margin free, and an operator's the floor.
func (s *Shelf) CheckRoom(name string, id ID, byUser bool, done func(error)) {
	c, err := s.hosted(name)
	own := s.cfg.Folders.Replica(name)
	if err != nil || own == nil || c.record().RollingBack() { // whose disk has to be made whole, one way or another
		done(err)
		return
	}
	disk := own.Tree().Clone()
	s.Read(c.Desktop, id, func(reader *archive.Reader, err error) {
		if err != nil { // the rollback has it replaced, and looks again before it writes
			done(nil)
			return
		}
		var d difference
		s.node.Loop.Go(func() {
			d = differ(disk, reader)
			reader.Close()
		}, func() { done(c.errIfUnfitting(d.bytes(), byUser)) })
	})
}

func (c *curator) errIfUnfitting(bytes int64, byUser bool) error {
	if bytes == 0 {
		return nil
	}
	all := bytes
	for _, other := range c.curators {
		if other != c && other.rollback != nil {
			all += other.rollback.left.bytes()
		}
	}
	roomy := slices.DeleteFunc(ledger.NodesOf(c.record().Replicas), func(n cluster.Node) bool {
		free := space{Space: c.spaceOf(n)}
		keep := free.Floor()
		if byUser {
			keep = free.margin()
		}
		return free.Size > 0 && free.Free-all < keep
	})
	if len(roomy) < 2 || byUser && !slices.Contains(roomy, c.node.Self.Node) {
		return fmt.Errorf("desktop %s %w: that would write %s on each of its replicas' nodes", c.Name, ErrDoesNotFit, humanize.IBytes(uint64(bytes)))
	}
	return nil
}

// A spending is what this node's rollbacks have written to a node since its free space was last measured.
type spending struct {
	measured ledger.Space
	bytes    int64
	since    clock.Time
}

// measuredWithin is how long a figure that has not changed may be out of date.
const measuredWithin = 3 * time.Second

func (s *Shelf) measured(n cluster.Node) ledger.Space {
	if n == s.node.Self.Node {
		return s.space.Space
	}
	return s.node.State().Nodes[n].Space
}

func (s *Shelf) spending(n cluster.Node) spending {
	if spent := s.spent[n]; spent.measured == s.measured(n) && s.node.Now().Sub(spent.since) < measuredWithin {
		return spent
	}
	return spending{measured: s.measured(n), since: s.node.Now()}
}

// spaceOf returns a node's space, less that. A rollback can write more between two measurements than the floor has.
func (s *Shelf) spaceOf(n cluster.Node) ledger.Space {
	spent := s.spending(n)
	return ledger.Space{Size: spent.measured.Size, Free: spent.measured.Free - spent.bytes}
}

func (r *rollback) spend(bytes int64) {
	for _, m := range r.record().Replicas {
		spent := r.spending(m.Node)
		spent.bytes += bytes
		r.spent[m.Node] = spent
	}
}

// roomAt reports whether a node takes another write. Going back may use half the floor, since it frees what the rollback wrote.
func (r *rollback) roomAt(n cluster.Node) bool {
	free := r.spaceOf(n)
	return free.Size == 0 || !free.Short() || r.retreating && free.Free >= free.Floor()/2
}

// hasRoom reports whether this node and a peer do.
func (r *rollback) hasRoom() bool {
	self := r.node.Self.Node
	return r.roomAt(self) && slices.ContainsFunc(r.record().Replicas, func(m cluster.Member) bool { return m.Node != self && r.roomAt(m.Node) })
}

// measure looks at this node's own space after each write, as is done for a guest's. Others may be filling the disk too.
func (s *Shelf) measure(then func()) {
	var now ledger.Space
	s.node.Loop.Go(func() {
		if s.cfg.Measure != nil {
			now.Size, now.Free, _ = s.cfg.Measure(s.cfg.Dir) // a disk that fails is reported by those who write to it
		}
	}, func() {
		if now.Size > 0 {
			s.space.Free = now.Free
		}
		then()
	})
}
