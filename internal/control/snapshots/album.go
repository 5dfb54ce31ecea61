package snapshots

import (
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	// mostRepairs bounds the blocks of the replica that one finding of damage has mended. The next scrub finds any others.
	mostRepairs = 256

	// retryDisk is the wait after work on the folder has failed.
	retryDisk = 3 * time.Second
)

var errUnopened = errors.New("the snapshots' folder could not be read")

// A note is what an album stores besides its snapshots.
type note struct {
	Spec    ledger.Spec // so that they can be read with no ledger's help
	Deleted []ID        `cbor:",omitempty"` // oldest first
}

// An album is one desktop's snapshots on one node: an archive in snapshots/NAME.ID.
// It outlives the node's replica until a curator has seen its snapshots safe elsewhere, or the desktop has been erased.
type album struct {
	*Shelf
	Desktop

	archive  *archive.Archive // nil until it has been opened
	contents archive.Contents
	held     []Snapshot // newest first; replaced, never changed
	note     note
	jobs     []job // the first is under way
	ending   bool  // it is being removed
	suspect  []ID  // those that it had when damage was found, and still has

	settled  layout // of the store, when the archive last settled
	reclaims bool   // space is to be freed without delay
	rested   clock.Time
	scrubAt  clock.Time

	wants []Want
	fetch *fetch

	contact
	deletions
}

// contact is how an album stands with its curator.
type contact struct {
	asker    cluster.Node    // the last curator to ask
	round    uint64          // in which it did; zero once the answer has ceased to be true
	standing Standing        // as last seen
	record   *ledger.Desktop // likewise
	nudgeAt  clock.Time
	nudges   int // since then
	disowned int // how many of those have found that no site has the desktop
}

type job struct {
	work func(*archive.Archive) error
	done func(error)
}

type layout struct {
	store    *store.Store
	segments uint64
	held     int
}

func (a *album) holds(id ID) bool {
	return a != nil && slices.ContainsFunc(a.held, func(s Snapshot) bool { return s.ID == id })
}

// wanted reports whether the ledger has this node keep a replica of the desktop.
func (s *Shelf) wanted(d Desktop) bool {
	rec := s.node.State().Desktop(d.Name)
	return rec.Spec.ID == d.ID && slices.Contains(rec.Copies(), s.node.Self.Node)
}

// store returns that of the node's replica, or nil.
func (a *album) store() *store.Store {
	if r := a.cfg.Folders.Replica(a.Name); r != nil && a.wanted(a.Desktop) {
		return r.Store()
	}
	return nil
}

// work works on the archive off the loop, after all earlier work.
func (a *album) work(work func(*archive.Archive) error, done func(error)) {
	if a.jobs = append(a.jobs, job{work, done}); len(a.jobs) == 1 {
		a.nextJob()
	}
}

func (a *album) nextJob() {
	j, ar, fs := a.jobs[0], a.archive, a.cfg.FS
	dir, storeDir := a.Folder(a.Desktop), a.cfg.Folders.DiskDir(a.Name, a.ID)
	var contents archive.Contents
	var unopened error
	err := errUnopened
	a.node.Loop.Go(func() {
		if ar == nil {
			ar, unopened = archive.Open(fs, dir, storeDir)
		}
		if ar != nil {
			err, contents = j.work(ar), ar.Contents()
		}
	}, func() {
		if unopened != nil {
			a.node.Log.Error("cannot read a desktop's snapshots", "desktop", a.Name, "error", unopened)
		}
		a.archive = ar
		a.adopt(contents)
		if a.jobs = a.jobs[1:]; len(a.jobs) > 0 {
			a.nextJob()
		}
		if err != nil {
			a.rested = a.node.Now().Add(retryDisk)
		}
		a.failed(0, err)
		j.done(err)
	})
}

func (a *album) adopt(c archive.Contents) {
	if !slices.EqualFunc(c.Moments, a.contents.Moments, func(a, b archive.Moment) bool { return a.ID == b.ID }) {
		a.held = make([]Snapshot, len(c.Moments))
		for i, m := range c.Moments {
			_ = wire.Decode(m.Label, &a.held[i]) // it has passed its checksum
		}
		slices.SortFunc(a.held, NewestFirst)
		a.suspect = slices.DeleteFunc(slices.Clone(a.suspect), func(id ID) bool { return !a.holds(id) })
	}
	if a.contents.Note == nil && c.Note != nil {
		var stored note
		_ = wire.Decode(c.Note, &stored)
		a.note.Spec, a.stored = stored.Spec, Tally{}
		a.noteDeleted(stored.Deleted)
		for _, id := range stored.Deleted {
			a.stored = a.stored.with(id)
		}
	}
	a.contents = c
}

// nextNote returns the note for the archive's next change, with any further deletions.
func (a *album) nextNote(deleted ...ID) []byte {
	if a.wanted(a.Desktop) {
		a.note.Spec = a.node.State().Desktop(a.Name).Spec
	}
	return wire.Append(nil, note{a.note.Spec, slices.Concat(a.note.Deleted, slices.DeleteFunc(deleted, func(id ID) bool { return a.deleted[id] }))})
}

// failed takes any error, from reading the snapshot with an ID or from other work. Snapshots share blocks, so damage puts them all in doubt.
func (a *album) failed(id ID, err error) {
	rot, rotten := errors.AsType[*store.RotError](err)
	if !rotten && !errors.Is(err, archive.ErrDamaged) || slices.Contains(a.suspect, id) {
		return
	}
	if !rotten {
		a.distrust(err, nil)
		return
	}
	var all []ID
	for _, snap := range a.held {
		all = append(all, snap.ID)
	}
	a.distrust(err, all, rot)
}

// distrust has the node's copies of some snapshots replaced, and of any that a damaged map has made unreadable.
func (a *album) distrust(why error, ids []ID, rot ...*store.RotError) {
	a.node.Log.Error("this node's copy of a desktop's snapshots is damaged, and will be fetched again", "desktop", a.Name, "error", why)
	a.suspect = slices.DeleteFunc(slices.Concat(a.suspect, without(ids, a.suspect)), func(id ID) bool { return !a.holds(id) })
	a.scrubAt = a.node.Now().Add(a.cfg.ScrubEvery / rescrubPart)
	for _, block := range rot[:min(len(rot), mostRepairs)] {
		if s := a.store(); s != nil && s.Hash(block.Number) == block.Hash { // the replica may share it, and would pass it on again
			a.cfg.Folders.Replica(a.Name).Repair(block, func(error) {})
		}
	}
	a.work((*archive.Archive).Quarantine, func(error) { a.nudge() })
}

// loaded calls then once the archive has been opened, or that has failed.
func (a *album) loaded(then func()) {
	if a.archive != nil {
		then()
	} else {
		a.work(func(*archive.Archive) error { return nil }, func(error) { then() })
	}
}

// tend does whatever is due.
func (a *album) tend() {
	idle := len(a.jobs) == 0 && a.node.Now() >= a.rested
	switch ended := a.node.Current() && a.node.State().Ended(a.Name, a.ID); {
	case ended || a.ending || idle && a.spent():
		a.remove(idle)
	case a.archive == nil && idle:
		a.loaded(func() {})
	case a.archive != nil:
		a.keepInTouch()
		a.nextFetch()
		if idle {
			a.settle()
			a.scrub()
			a.lookForFolder()
		}
	}
}

// spent reports whether the node has no replica, and nothing here that others may lack.
func (a *album) spent() bool {
	return a.archive != nil && len(a.held) == 0 && a.passed == a.tally && !a.wanted(a.Desktop)
}

func (a *album) remove(idle bool) {
	a.ending, a.held, a.wants = true, nil, nil
	if a.fetch.end(); !idle {
		return
	}
	a.work((*archive.Archive).Remove, func(err error) {
		if err != nil {
			return
		}
		if a.albums[a.Name] = slices.DeleteFunc(slices.Clone(a.albums[a.Name]), func(other *album) bool { return other == a }); len(a.albums[a.Name]) == 0 {
			delete(a.albums, a.Name)
		}
	})
}

// drop gives snapshots up.
func (a *album) drop(ids []ID, done func(error)) {
	note := a.nextNote()
	a.work(func(ar *archive.Archive) error { return ar.Amend(ids, note) }, func(err error) {
		done(err)
		a.tend()
	})
}

// settle lets the archive follow the store's compaction, one album at a time.
func (a *album) settle() {
	now := layout{store: a.store(), held: len(a.held)}
	if now.store != nil {
		now.segments = now.store.Layout()
	} else if a.wanted(a.Desktop) && !a.reclaims { // the replica is being opened, and would share what is packed now
		a.settled = layout{}
		return
	}
	if a.settling || now == a.settled && !a.reclaims || a.node.State().Desktop(a.Name).Attempt != nil {
		return
	}
	eager := a.reclaims || a.space.cramped()
	a.settling, a.reclaims, a.settled = true, false, now
	a.work(func(ar *archive.Archive) error { return ar.Settle(now.store, eager) }, func(err error) {
		if a.settling = false; err != nil {
			a.node.Log.Warn("cannot free the space of a desktop's old snapshots yet", "desktop", a.Name, "error", err)
			a.reclaims = true
		}
		a.alarm.In(tendEvery / 100)
	})
}

// keepInTouch asks for a survey when what the last one found may no longer be so, or there has long been none.
func (a *album) keepInTouch() {
	now, rec := a.node.Now(), a.node.State().Desktop(a.Name)
	if standing := a.standingOf(a.Desktop); a.record == nil || standing != a.standing || rearranged(a.record, rec) {
		a.standing, a.record, a.round, a.nudges = standing, rec, 0, 0
		a.nudgeAt = now.Add(a.spread())
	}
	if now >= a.nudgeAt && len(a.held)+a.tally.Count > 0 && a.node.Current() {
		a.nudge()
	}
}

func rearranged(was, rec *ledger.Desktop) bool {
	return rec.Presence != was.Presence || rec.Host != was.Host || !slices.Equal(rec.Replicas, was.Replicas) || rec.Lineage.Tip() != was.Lineage.Tip()
}

// nudge asks the curator for a survey: first the last one, and then, ever more seldom, whichever node now has that part.
func (a *album) nudge() {
	rec := a.node.State().Desktop(a.Name)
	a.nudgeAt = a.node.Now().Add(min(tendEvery<<min(a.nudges, 16), a.cfg.Schedule.period(), a.patience()))
	if a.nudges++; a.nudges > 1 && !a.wanted(a.Desktop) {
		a.askForGrave()
	}
	if a.nudges >= unanswered && a.standingOf(a.Desktop) == Leaving {
		a.leaveToNeighbours()
	}
	switch {
	case rec.Host.Node != "" && (rec.Presence == ledger.Resident || a.node.State().Orphaned(rec)):
		a.node.Send(rec.Host.Node, Nudge{a.Desktop})
	case a.nudges == 1 && a.asker != "":
		a.node.Send(a.asker, Nudge{a.Desktop})
	default:
		a.port.Find(a.Name, func(host cluster.Node, err error) {
			if erased, ok := errors.AsType[*directory.ErasedError](err); ok && erased.ID == a.ID && !a.wanted(a.Desktop) {
				a.ending = true // by a site that, since a recovery, knew nothing of this one
			} else if errors.Is(err, directory.ErrNotFound) {
				a.disowned++
			} else if err == nil {
				a.node.Send(host, Nudge{a.Desktop})
			}
		})
	}
}
