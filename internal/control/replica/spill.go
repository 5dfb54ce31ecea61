package replica

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A write that both peers have synced need not wait for a slow disk at the host (D1). But the host must go on
// showing it, also under its next daemon (X2). So it is staged in the store, for readers, and spilled to a file
// in memory that lasts as long as the incarnation. Both end when the host's own sync does.

const (
	// spillAfter is how long a write waits for this node's disk first. A healthy one seldom takes as long.
	spillAfter = 20 * time.Millisecond

	// Beyond these bytes, for one replica and for a node, writes wait for the disk.
	maxSpilled     = 32 << 20
	maxNodeSpilled = 256 << 20

	// leavingSpilled is added to the first for a desktop that is paused to move away, and four times that to the second.
	leavingSpilled = 32 << 20

	// Each file takes whole pages and an inode, so one of fewer bytes is written again with the next writes.
	smallSpill = 64 << 10

	spillFormat = 1 // the first byte of a file
)

// Spills is where a node's replicas spill. It must be empty at the start of an incarnation.
type Spills struct {
	FS    vfs.FS // whose syncs cost nothing
	Limit int    // for one replica; zero for maxSpilled
	bytes int
}

// A spill is the content of one file: the writes that follow a position.
type spill struct {
	After  store.Position
	Writes []spilledWrite
}

type spilledWrite struct {
	Position store.Position
	Branch   uint64 `cbor:",omitempty"`
	Opening  bool   `cbor:",omitempty"`
	Blocks   []store.Block
}

// A spillFile is named by its last write, so that names sort as the writes do.
type spillFile struct {
	after, last store.Position
	size        int // that it takes of memory
}

// spillSize counts whole pages, and one for the inode.
func spillSize(data []byte) int { return (page.Count(int64(len(data))) + 1) * page.Size }

func (f spillFile) path(dir string) string {
	return path.Join(dir, fmt.Sprintf("%016x-%016x-%016x", uint64(f.last.Term.Epoch), f.last.Term.Index, f.last.Seq))
}

// spiller is the part of a replica that runs ahead of its disk.
type spiller struct {
	staged int            // how many of the queue's changes
	shown  *hashtree.Tree // with those; nil until it is asked for

	files        []spillFile // oldest first
	spilledBytes int
	spilling     bool // a worker has the files
}

// Held returns the last position that the next daemon would find.
func (r *Replica) Held() store.Position {
	if n := len(r.files); n > 0 && r.files[n-1].last.Compare(r.stamp.Position) > 0 {
		return r.files[n-1].last
	}
	return r.stamp.Position
}

// Tree returns the hashes of what is durable or staged, which includes every acknowledged write.
// It may be read from any goroutine, and must not be Set.
func (r *Replica) Tree() *hashtree.Tree {
	if r.staged == 0 {
		return r.tree
	}
	if r.shown == nil {
		tree := r.tree.Clone()
		for _, c := range r.queue[:r.staged] {
			for _, b := range c.written() {
				tree.Set(b.Number, b.Hash)
			}
		}
		r.shown = tree.Clone()
	}
	return r.shown
}

// written returns the blocks by which the change alters the disk's content.
func (c change) written() []store.Block {
	if c.mend {
		return nil
	}
	return c.blocks
}

// show calls done once Tree and the store show all that is queued.
func (r *Replica) show(done func()) {
	switch {
	case r.err == nil || r.resting && r.Usable():
		r.stage()
		done()
	case r.Usable(): // the store is being replaced. That may fail for good, and a peer must still be able to catch up
		r.cfg.Loop.After(spillAfter, func() { r.show(done) })
	default:
		r.flush(done)
	}
}

func (r *Replica) stage() {
	for _, c := range r.queue[r.staged:] {
		r.Store().Stage(c.written())
		r.staged, r.shown = r.staged+1, nil
	}
}

// requeue shows an earlier daemon's spills as that did, and has them synced with all that the store was opened with.
func (r *Replica) requeue(spilled []change) {
	for _, c := range append(spilled, change{}) {
		r.enqueue(c)
	}
	r.stage()
}

// unstage follows the sync of the first changes of the queue.
func (r *Replica) unstage(synced []change) {
	for _, c := range synced[:min(len(synced), r.staged)] {
		r.Store().Unstage(c.written())
		r.staged--
	}
	r.shown = nil
}

// RunningOut reports whether a quarter of the room for this replica's spills, or for its node's, is taken.
func (r *Replica) RunningOut() bool {
	return 4*r.spilledBytes >= r.cfg.Spills.limit() || 4*r.cfg.Spills.bytes >= maxNodeSpilled
}

func (s *Spills) limit() int { return cmp.Or(s.Limit, maxSpilled) }

func (r *Replica) hasSpillRoom() bool {
	more := 0
	if r.cfg.Leaving() {
		more = leavingSpilled
	}
	return r.spilledBytes < r.cfg.Spills.limit()+more && r.cfg.Spills.bytes < maxNodeSpilled+4*more
}

// spillAfterPosition returns the queue's writes that follow a position, or none if they cannot be replayed.
func (r *Replica) spillAfterPosition(after store.Position) spill {
	s := spill{After: after}
	for _, c := range slices.Backward(r.queue) {
		if c.position == nil && len(c.written()) > 0 {
			return spill{} // part of a copy from an earlier writer, which has no position to be replayed by
		}
		if c.position != nil && c.position.Compare(after) <= 0 {
			break
		}
		if c.position != nil {
			s.Writes = append(s.Writes, spilledWrite{*c.position, c.branch, c.opening, c.blocks})
		}
	}
	slices.Reverse(s.Writes)
	return s
}

// spill raises Held to the end of the queue, if it can.
func (r *Replica) spill() {
	// Writes that the disk has refused are spilled only to let the desktop leave.
	if r.spilling || r.err != nil && (!r.resting || r.damaged || !r.cfg.Leaving()) || r.lastPosition() == r.Held() || !r.hasSpillRoom() {
		return
	}
	file := spillFile{after: r.Held(), last: r.lastPosition()}
	var small []spillFile // that this one replaces
	if n := len(r.files); n > 0 && !r.resuming && r.files[n-1].size < smallSpill && r.files[n-1].last == file.after {
		small = slices.Clone(r.files[n-1:])
		file.after = slices.MaxFunc([]store.Position{small[0].after, r.stamp.Position}, store.Position.Compare)
	}
	s := r.spillAfterPosition(file.after)
	if len(s.Writes) == 0 {
		return
	}
	r.stage()
	r.spilling = true
	var err error
	r.cfg.Loop.Go(func() {
		data := wire.Append([]byte{spillFormat}, s)
		file.size = spillSize(data)
		if err = r.cfg.Spills.FS.MkdirAll(r.cfg.SpillDir); err == nil {
			err = vfs.WriteFile(r.cfg.Spills.FS, file.path(r.cfg.SpillDir), data)
		}
		if err == nil {
			r.removeSpills(small)
		}
	}, func() {
		if err != nil {
			r.cfg.Log.Error("cannot spill writes, so they wait for the disk", "error", err)
			r.cfg.Loop.After(retryDisk, r.endSpilling)
			return
		}
		for _, f := range small {
			r.countSpilled(-f.size)
		}
		r.files = append(r.files[:len(r.files)-len(small)], file)
		r.countSpilled(file.size)
		r.setMark()
		r.endSpilling()
	})
}

// unspill removes the files whose writes are durable. One that stays does no harm, since it is never replayed.
func (r *Replica) unspill() {
	n := slices.IndexFunc(r.files, func(f spillFile) bool { return f.last.Compare(r.stamp.Position) > 0 })
	if n < 0 {
		n = len(r.files)
	}
	if r.spilling || r.resuming || r.closing != nil || n == 0 {
		return
	}
	synced := r.files[:n]
	r.files, r.spilling = r.files[n:], true
	for _, f := range synced {
		r.countSpilled(-f.size)
	}
	r.cfg.Loop.Go(func() { r.removeSpills(synced) }, r.endSpilling)
}

// removeSpills blocks.
func (r *Replica) removeSpills(files []spillFile) {
	for _, f := range files {
		_ = r.cfg.Spills.FS.Remove(f.path(r.cfg.SpillDir))
	}
}

func (r *Replica) countSpilled(bytes int) {
	r.spilledBytes += bytes
	r.cfg.Spills.bytes += bytes
}

func (r *Replica) endSpilling() {
	r.spilling = false
	r.unspill()
	if r.writer != nil {
		r.writer.advance()
	}
	r.work()
}

// readSpills returns the writes that an earlier daemon spilled, and that a store at the given position lacks. It blocks.
func readSpills(files vfs.FS, dir string, at store.Position) (changes []change, found []spillFile, _ error) {
	names, err := files.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	for _, name := range names {
		if path.Ext(name) != "" { // left by vfs.WriteFile
			_ = files.Remove(path.Join(dir, name))
			continue
		}
		data, err := vfs.ReadFile(files, path.Join(dir, name))
		if err != nil {
			return nil, nil, err
		}
		var s spill
		if len(data) == 0 || data[0] != spillFormat || wire.Decode(data[1:], &s) != nil || s.After.Compare(at) > 0 || len(s.Writes) == 0 {
			return nil, nil, fmt.Errorf("%w: the writes in %s cannot be read, or do not follow on from the store's", store.ErrDamaged, path.Join(dir, name))
		}
		found = append(found, spillFile{s.After, s.Writes[len(s.Writes)-1].Position, spillSize(data)})
		for _, w := range s.Writes {
			if w.Position.Compare(at) > 0 {
				at, changes = w.Position, append(changes, change{blocks: w.Blocks, position: &w.Position, branch: w.Branch, opening: w.Opening})
			}
		}
	}
	return changes, found, nil
}
