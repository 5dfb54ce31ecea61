// Package replica keeps a desktop's overlay on three nodes of a site, by rules D1 and D2 of docs/dev/ownership.md.
//
// One replica at a time has a Writer, which streams its writes to the others. There is no
// history to replay: a peer that has missed anything is compared with the writer by hash
// tree and sent the blocks that differ, while new writes go on reaching it.
//
// A replica's position says which writes it is sure to hold. It does not move during such a
// copy, which only ever replaces a block with the writer's own, so a copy that is cut short
// still holds every acknowledged write up to its position, or that write's successor.
package replica

import (
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	maxCommit   = 4 << 20 // bytes behind one sync
	tidyPerStep = 256 << 10
	awaitMore   = 5 * time.Millisecond // before a sync that was put off for the rest of a write
	retryDisk   = 250 * time.Millisecond

	// A guest's requests come moments apart. If the first had a slow sync to itself, the others would wait for that and then for their own.
	// So the sync of a large write waits for more, for this part of what the last one took. Its bytes are on their way to the disk meanwhile.
	largeWrite  = 256 << 10
	gatherPart  = 4
	mostGathers = 25 * time.Millisecond

	// unreadableTries is how often in a row a store may be unreadable as it is opened, while it is dispensable.
	unreadableTries = 12
)

// ErrFenced means that another writer has taken over. A write that fails with it may or may not have happened.
var ErrFenced = errors.New("this node no longer owns the disk")

// Config says what a Replica works with.
type Config struct {
	Desktop string
	Pages   int
	FS      vfs.FS
	Dir     string
	Loop    loop.Loop
	Log     *slog.Logger
	Send    func(to cluster.Node, msg any)

	// Spills has the folder SpillDir and the file MarkPath, which whoever removes Dir must remove first.
	Spills             *Spills
	SpillDir, MarkPath string

	// Copies to lagging peers, and steps of compaction, each have a throttle that the node's replicas share.
	Copies, Tidying *Throttle

	// Moving reports whether a move to this site or inside it waits for the disk. Its copies then go first.
	Moving func() bool

	// Running reports whether the desktop runs at this site, and Cutover whether it has an attempt open here.
	// The commits that those wait for go ahead of reboots', repairs' and standbys'.
	Running, Cutover func() bool

	// Storing, unless it is nil, is told off the loop of each commit of a desktop's writes.
	Storing func(desktop string, bytes int64) (end func())

	Prereads *store.Prereads // may be nil

	// AwaitTurn calls open, now or later, when the store may be opened.
	AwaitTurn func(open func())

	// Hosted means that this node runs the desktop, or is about to, so that the replica opens without a sync.
	Hosted bool

	// Marked means that an earlier daemon has left a mark, so that one which is missing has been removed.
	Marked bool

	// Room is the space that compaction may use. Resident reports whether the disk is no standby's, which may have a checkpoint.
	Room     *store.Room
	Resident func() bool

	// Feeds reports whether the term is that of a standby's keeper, of whose writes nothing is promised.
	Feeds func(store.Term) bool

	// MayWrite reports whether the ledger, as this node has it, lets the member write in the term.
	MayWrite func(cluster.Member, store.Term) bool

	// Leaving reports whether the desktop is paused for a move, which waits for the writes in flight.
	Leaving func() bool

	// Frozen reports whether the replica must stay as it is for now. Writers are asked to wait.
	Frozen func() bool

	// Others returns the other nodes that hold the disk.
	Others func() []cluster.Node

	// Unlist has the ledger stop trusting the replica.
	Unlist func(done func(error))

	// Dispensable reports whether the replica may be given up for a fault that might yet pass.
	Dispensable func() bool

	// Spared reports whether the other replicas can take the writes without this one.
	Spared func() bool

	// Excuses reports whether a peer may come into step without a block that has rotted here.
	Excuses func() bool

	// Forfeited reports whether an operator has given up the Lost block, so that the newest that is left may take its place.
	Forfeited func(store.RotError) bool

	// Changed is called when any answer that the replica or its writer gives may have changed.
	Changed func()
}

// A Replica is one node's copy of one disk. Its methods are called on the loop, except for Store.
type Replica struct {
	cfg   Config
	store atomic.Pointer[store.Store]

	queue    []change // not yet durable; a worker has a few while busy
	stored   int      // how many of them the store has been given by commits that did not sync
	syncs    uint64
	took     time.Duration // the last commit that synced a large write
	busy     bool
	tidying  bool
	err      error // why the store must be opened again
	unread   int   // the times in a row for which that has been store.ErrUnreadable
	resting  bool  // between two tries at that, so no worker is replacing the store
	damaged  bool
	checking bool
	filling  bool
	resuming bool // what the store was opened with has yet to be synced, so the queue is not empty
	closing  func()
	spiller
	marker

	stamp store.Stamp    // durable, unless it is resuming
	tree  *hashtree.Tree // likewise; nil until the store is open
	fence store.Term     // no lower term may write
	whole bool           // the last change that was queued carried a position

	writer    *Writer
	session   *session
	restUntil clock.Time
	repairs   map[page.Number]*repair
	loans     []*loan
	lost      *store.RotError // one of them
	reread    store.RotError  // the last that Mended has found sound
	rereading bool
	relapses
	reads reads
}

// A change is one Append to the store.
type change struct {
	blocks   []store.Block
	position *store.Position // nil leaves it as it is
	branch   uint64          // of position
	opened   cluster.Epoch
	opening  bool // the first record of a term that this node leads
	mend     bool // write a block only over a rotten copy of itself
	touch    bool // write a record even if nothing changes
	more     bool // the next change is about to come, and one sync should serve both
	queued   clock.Time
	done     func()
}

// Open starts to open the replica, creating it if need be.
func Open(cfg Config) *Replica {
	r := &Replica{cfg: cfg, repairs: map[page.Number]*repair{}, busy: true}
	cfg.AwaitTurn(func() { r.busy = false; r.work() })
	return r
}

// Store returns the store for reading, from any goroutine, or nil before it is open.
// It shows writes that are not yet acknowledged. After store.ErrClosed, ask for it again.
func (r *Replica) Store() *store.Store { return r.store.Load() }

// Usable reports whether the store is open and sound.
func (r *Replica) Usable() bool { return r.tree != nil && !r.damaged && !r.behind && r.closing == nil }

// Damaged reports whether the copy is beyond use, and must be unlisted and then removed.
func (r *Replica) Damaged() bool { return r.damaged }

// Err returns why the disk cannot be written at present. Writes wait until it can.
func (r *Replica) Err() error { return r.err }

// Idle reports whether the replica is usable and has synced all that it was given.
func (r *Replica) Idle() bool { return r.Usable() && len(r.queue) == 0 }

// Resuming reports whether the replica has yet to sync what it was opened with.
func (r *Replica) Resuming() bool { return r.resuming }

// Stamp returns what is durable, unless the replica is Resuming.
func (r *Replica) Stamp() store.Stamp { return r.stamp }

// Filling reports whether the replica has synced blocks since its position last moved, as in a copy that was cut short.
func (r *Replica) Filling() bool { return r.filling }

// Waiting returns how long the oldest change that is not yet durable has waited for the disk.
func (r *Replica) Waiting() time.Duration {
	if len(r.queue) == 0 {
		return 0
	}
	return r.cfg.Loop.Now().Sub(r.queue[0].queued)
}

// Holds reports whether the replica has synced exactly the disk with the given root, and its position.
func (r *Replica) Holds(root page.Hash) bool { return r.Idle() && r.whole && r.tree.Root() == root }

// LogOpen durably records that ownership may pass in the given epoch.
// It moves neither the position nor the fence, since the attempt may yet end as STAYED.
func (r *Replica) LogOpen(epoch cluster.Epoch, done func()) {
	r.enqueue(change{opened: epoch, done: done})
}

// Touch syncs a record that changes nothing, to show that the disk is answering.
func (r *Replica) Touch(done func()) { r.enqueue(change{touch: true, done: done}) }

// Close stops the replica, and calls done once its files are closed.
func (r *Replica) Close(done func()) {
	r.session = nil
	r.closing = func() {
		r.countSpilled(-r.spilledBytes)
		r.cfg.Loop.Go(func() { _ = r.CloseFiles() }, done) // all that counts has been synced
	}
	r.Resign()
	r.work()
}

// CloseFiles is all that is left of Close once the loop has stopped. It blocks.
func (r *Replica) CloseFiles() (err error) {
	if r.mark != nil {
		err = r.mark.Close()
	}
	if s := r.Store(); s != nil {
		err = errors.Join(err, s.Close())
	}
	return err
}

// lastPosition returns the position that the replica will have once it has synced all that it was given.
func (r *Replica) lastPosition() store.Position {
	for _, c := range slices.Backward(r.queue) {
		if c.position != nil {
			return *c.position
		}
	}
	return r.stamp.Position
}

func (r *Replica) enqueue(c change) {
	c.queued = r.cfg.Loop.Now()
	r.queue = append(r.queue, c)
	r.cfg.Room.Spend(sizeOf(c.blocks))
	r.work()
}

// flush calls done once all that is queued is durable.
func (r *Replica) flush(done func()) {
	if r.Idle() {
		done()
	} else {
		r.enqueue(change{done: done})
	}
}

// work starts the next job on the store, if it is free.
func (r *Replica) work() {
	switch {
	case r.busy, r.closing != nil && r.spilling:
	case r.closing != nil:
		r.busy = true
		r.closing()
	case r.damaged:
	case r.tree == nil || r.err != nil || len(r.queue) > r.stored:
		r.commit()
	}
}

// commit writes a group of changes behind one sync. After a failure it opens the store
// again and repeats them, which does no harm to those that reached the disk.
func (r *Replica) commit() {
	n, size := 0, 0
	for ; r.tree != nil && n < len(r.queue) && (size < maxCommit || n < r.staged); n++ { // a slow disk catches up in one sync
		size += sizeOf(r.queue[n].blocks)
	}
	job := commit{changes: r.queue[r.stored:n:n], size: size, first: r.tree == nil, reopen: r.tree == nil || r.err != nil, staged: r.queue[:r.staged]}
	job.stamp, job.tree, job.lazy = r.stamp, r.tree, job.first && r.cfg.Hosted
	job.promised = slices.ContainsFunc(r.queue[:n], func(c change) bool { return c.position != nil && !r.cfg.Feeds(c.position.Term) })
	for i := 0; job.promised && i < n; i++ {
		job.written += int64(len(r.queue[i].blocks)) * page.Size
	}
	gathers := job.written > largeWrite && r.Waiting() < r.gathering()
	job.sync = job.reopen || size >= maxCommit || slices.ContainsFunc(job.changes, func(c change) bool { return !c.more && (!gathers || len(c.blocks) == 0) })
	job.began = r.cfg.Loop.Now()
	job.awaited = job.promised && r.cfg.Running() || r.cfg.Cutover()
	r.busy = true
	r.cfg.Loop.Go(func() { job.run(r) }, func() { r.committed(&job) })
}

// gathering returns how long the sync of a large write waits for more.
func (r *Replica) gathering() time.Duration {
	if r.took/gatherPart < awaitMore || r.cfg.Cutover() {
		return 0
	}
	return min(r.took/gatherPart, mostGathers)
}

// putOff leaves changes in the store without a sync, until more come or it is clear that none will.
func (r *Replica) putOff(count int) {
	if syncs := r.syncs; r.stored == 0 {
		r.cfg.Loop.After(max(awaitMore, r.gathering()), func() {
			if r.syncs == syncs {
				r.enqueue(change{})
			}
		})
	}
	r.stored, r.busy = r.stored+count, false
	r.work()
}

func (r *Replica) committed(job *commit) {
	if job.err == nil && !job.sync {
		r.putOff(len(job.changes))
		return
	}
	group := r.queue[:r.stored+len(job.changes)]
	if r.stored, r.syncs = 0, r.syncs+1; job.written > largeWrite {
		r.took = r.cfg.Loop.Now().Sub(job.began)
	}
	if job.err != nil && r.err == nil {
		r.cfg.Log.Error("cannot write a replica", "error", job.err)
	}
	if r.unread++; !errors.Is(job.err, store.ErrUnreadable) || !r.cfg.Dispensable() {
		r.unread = 0
	}
	r.damaged = r.damaged || errors.Is(job.err, store.ErrLarger)
	r.err, r.damaged = job.err, r.damaged || errors.Is(job.err, store.ErrDamaged) || r.unread > unreadableTries
	if job.err != nil {
		r.resting = true
		r.cfg.Loop.After(retryDisk, func() { r.busy, r.resting = false, false; r.work() })
		r.eachRepair(r.lend)
		r.cfg.Changed()
		return
	}
	r.stamp, r.tree, r.filling = job.stamp, job.tree, job.filling
	if r.resuming = job.lazy; job.first {
		r.files = job.files
		for _, f := range r.files {
			r.countSpilled(f.size)
		}
		r.checkMark()
	}
	if term := r.Held().Term; term.Compare(r.fence) > 0 {
		r.fence = term
	}
	if r.resuming {
		r.requeue(job.spilled)
	}
	r.setMark()
	r.queue = r.queue[len(group):]
	r.unstage(group)
	r.unspill()
	for _, c := range group {
		if c.done != nil && r.closing == nil {
			c.done()
		}
	}
	clear(group)
	r.busy = false
	r.work()
	if job.untidy {
		r.tidy()
	}
	r.cfg.Changed()
}

// tidy runs the store's upkeep beside its commits, a step at a time, until none is due.
func (r *Replica) tidy() {
	if r.tidying || r.closing != nil {
		return
	}
	var more bool
	var err error
	r.tidying = true
	r.cfg.Tidying.acquire(nil, func(release func()) {
		if r.closing != nil {
			release()
			return
		}
		s := r.Store()
		r.cfg.Loop.Go(func() { more, err = s.Tidy() }, func() {
			release()
			if rot, ok := errors.AsType[*store.RotError](err); ok {
				r.Repair(rot, func(error) { r.tidying = false; r.Touch(nil) })
			} else if r.tidying = false; err != nil {
				r.Touch(nil) // the store refuses that too, and is opened again as after any failure
			} else if more {
				r.tidy()
			}
		})
	})
}

// Check notices files that have been removed or replaced under the replica, which could go on writing to them for long.
// It also takes up compaction that lacked room, or that a lack of room has made due.
func (r *Replica) Check() {
	if r.checking || !r.Usable() || r.err != nil {
		return
	}
	var err error
	s := r.Store()
	r.checking = true
	r.mark.Mend()
	s.SetThrifty(r.cfg.Resident())
	r.cfg.Loop.Go(func() { err = s.Check() }, func() {
		if r.checking = false; err != nil {
			r.Touch(nil)
		} else if s.Untidy() {
			r.tidy()
		}
	})
}

func sizeOf(blocks []store.Block) int {
	const entry = 64
	size := entry * (len(blocks) + 1)
	for _, b := range blocks {
		size += len(b.Data)
	}
	return size
}
