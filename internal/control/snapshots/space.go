package snapshots

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// space is that of the node's file system, as last measured.
type space struct {
	ledger.Space
	thinning int  // albums
	skipped  bool // a scheduled snapshot
	dropped  int  // that the ledger has yet to hear of
	telling  bool

	// thinned has the highest Serial of each desktop that the node has had no room for. It would only drop those again,
	// so it fetches none up to that until it has relief free, which is well above what dropping them left.
	thinned map[Desktop]int64
	relief  int64
}

// margin is the free space below which snapshots are thinned. It is some seconds of the fastest writes above the floor, at which they begin to wait.
// On a large disk it is far below what standbys leave free, so that those, which can be sent again, go first.
func (s space) margin() int64 { return min(1<<30+2*s.Floor(), s.Size*3/8) }

// tight reports whether the node is near its margin, and so frees space without delay.
func (s space) tight() bool { return s.Free < KeptFree(s.Size) }

// KeptFree returns how much of a file system of some size whatever can be done without must leave free, so that no snapshot gives way to it.
func KeptFree(size int64) int64 {
	margin := space{Space: ledger.Space{Size: size}}.margin()
	return margin + margin/4
}

// cramped reports whether the node takes on no more snapshots. Thinning ends that, unless too little is left that may go.
func (s space) cramped() bool { return !s.fits(0) }

// fits reports whether so many more bytes would leave the margin free. Any do until the space has been measured.
func (s space) fits(bytes int64) bool { return s.Size == 0 || s.Free-bytes >= s.margin() }

// userShare returns how much a desktop's snapshots may take on its host before its user can add none. No shortage drops theirs, so this bounds what one user costs the others.
func userShare(d *ledger.Desktop) int64 { return max(2*d.Spec.DiskBytes, 1<<30) }

func (s *Shelf) errIfNoRoom(d *ledger.Desktop, byUser bool) error {
	switch a := s.album(Desktop{d.Name, d.Spec.ID}); {
	case s.space.cramped():
		return fmt.Errorf("node %s %w", s.node.Self.Node, ErrNoRoom)
	case byUser && a != nil && a.contents.Blocks > userShare(d):
		return fmt.Errorf("desktop %s %w", d.Name, ErrTooLarge)
	case byUser && a != nil && a.tally.Count >= mostDeleted:
		return fmt.Errorf("desktop %s %w", d.Name, ErrChurned)
	case s.space.Size > 0 && s.pledged(d) > s.space.Size/2:
		return fmt.Errorf("node %s %w", s.node.Self.Node, ErrPledged)
	}
	return nil
}

// pledged returns about how much the snapshots that no shortage drops would take, with one more of a desktop, once every overlay had been rewritten.
// A snapshot costs nothing when it is taken, so the space that is free then says little.
func (s *Shelf) pledged(next *ledger.Desktop) (bytes int64) {
	overlay := func(d Desktop) int64 {
		if r := s.cfg.Folders.Replica(d.Name); r != nil && s.wanted(d) && r.Store() != nil {
			return r.Store().Bytes()
		}
		return 0
	}
	taking := Desktop{next.Name, next.Spec.ID}
	if s.album(taking) == nil {
		bytes = overlay(taking)
	}
	for _, a := range s.all() {
		kept := int64(len(slices.DeleteFunc(slices.Clone(a.held), func(snap Snapshot) bool { return snap.Kind == Scheduled })))
		if a.Desktop == taking {
			kept++
		}
		switch each, all := overlay(a.Desktop), a.contents.Blocks; {
		case kept == 0:
		case each == 0: // they grow no more
			bytes += all * kept / int64(max(len(a.held), 1))
		default:
			bytes += min(kept*each, all+each)
		}
	}
	return bytes
}

// tellShortage keeps the ledger told, for the alarm.
func (s *Shelf) tellShortage() {
	told := s.node.State().Nodes[s.node.Self.Node].Shortage.Cramped
	c := ledger.NoteShortage{Cramped: s.space.cramped() && (told || len(s.albums) > 0 || s.space.skipped || s.space.dropped > 0), Dropped: s.space.dropped}
	if !s.space.telling && s.node.Current() && (c.Dropped > 0 || c.Cramped != told) {
		s.space.telling, s.space.dropped = true, 0
		s.node.Propose(c, func(error) { s.space.telling = false })
	}
}

// A victim is an album that can free space.
type victim struct {
	*album
	left  []Snapshot // in the order in which they go
	drops []ID
	each  int64 // about what one frees
}

// ReportSpace is called about once a second. If space is short, it drops about as many of the schedule's snapshots as will end that.
// Each is taken from the desktop whose snapshots take the most, but none loses its last while another has two.
// Only this node's copies go, and a curator has them fetched again if there is room before the others have gone too.
func (s *Shelf) ReportSpace(measured ledger.Space) {
	defer s.tellShortage()
	was := s.space.tight()
	if s.space.Space = measured; len(s.space.thinned) > 0 && measured.Free >= s.space.relief && s.space.thinning == 0 {
		for _, a := range s.all() {
			if s.space.thinned[a.Desktop] != 0 {
				a.record = nil // so that it asks for a survey
			}
		}
		clear(s.space.thinned)
	}
	if s.node.Joined() == 0 || !s.space.tight() {
		s.space.skipped = false
		return
	}
	if !was { // what is only waiting to be settled goes first
		for _, a := range s.all() {
			a.settled = layout{}
		}
		s.tend()
	}
	lacking := s.space.margin() - measured.Free
	if lacking <= 0 || s.space.thinning > 0 {
		return
	}
	victims := s.victims()
	s.space.relief = s.space.margin() + s.space.margin()/4
	for left := slices.Clone(victims); lacking > 0 && len(left) > 0; {
		v := slices.MaxFunc(left, func(a, b *victim) int {
			return cmp.Or(cmp.Compare(min(len(a.left), 2), min(len(b.left), 2)), cmp.Compare(a.each*int64(len(a.left)), b.each*int64(len(b.left))))
		})
		s.space.thinned[v.Desktop] = max(s.space.thinned[v.Desktop], v.left[0].Serial)
		v.drops, v.left, lacking = append(v.drops, v.left[0].ID), v.left[1:], lacking-v.each
		left = slices.DeleteFunc(left, func(v *victim) bool { return len(v.left) == 0 })
	}
	for _, v := range victims {
		if len(v.drops) > 0 {
			v.thin()
		}
	}
}

func (s *Shelf) victims() (victims []*victim) {
	for _, a := range s.all() {
		rec := s.node.State().Desktop(a.Name)
		var lineage ledger.Lineage
		if rec.Spec.ID == a.ID && rec.Presence == ledger.Resident && s.node.Current() && !s.node.State().Unsettled(rec) {
			lineage = rec.Lineage
		}
		left := slices.DeleteFunc(s.cfg.Schedule.sacrifices(a.ID, a.held, lineage), func(snap Snapshot) bool { return slices.Contains(inUse(rec), snap.ID) })
		if len(left) > 0 && a.contents.Blocks > 0 {
			victims = append(victims, &victim{album: a, left: left, each: a.contents.Blocks / int64(len(a.held))})
		}
	}
	return victims
}

func (v *victim) thin() {
	v.node.Log.Warn("this node is short of disk space, and drops its copies of some snapshots", "desktop", v.Name, "snapshots", len(v.drops))
	v.space.thinning, v.space.dropped, v.round = v.space.thinning+1, v.space.dropped+len(v.drops), 0
	took := v.contents.Blocks
	if len(v.drops) == len(v.held) && len(v.jobs) == 0 && v.tally.Count == 0 { // which needs no room; a job may be adding another
		v.space.thinning, v.space.relief = v.space.thinning-1, v.space.relief+took
		v.remove(true)
		return
	}
	note, s, expendable := v.nextNote(), v.store(), slices.Clone(v.drops)
	for _, snap := range v.left {
		expendable = append(expendable, snap.ID)
	}
	v.work(func(ar *archive.Archive) error { return cmp.Or(ar.Amend(v.drops, note), ar.Settle(s, true)) }, func(err error) {
		v.space.thinning, v.reclaims = v.space.thinning-1, err != nil
		v.space.relief += max(took-v.contents.Blocks, 0)
		if errors.Is(err, syscall.ENOSPC) && v.holds(v.drops[0]) && len(v.jobs) == 0 &&
			!slices.ContainsFunc(v.held, func(snap Snapshot) bool { return !slices.Contains(expendable, snap.ID) }) && !v.node.State().Desktop(v.Name).RollingBack() {
			v.empty(expendable)
		}
	})
}

// empty gives up all of an album's snapshots on a full disk. Its deletions stay.
func (a *album) empty(all []ID) {
	if a.tally.Count == 0 {
		a.remove(true)
	} else {
		a.dropDeleted(all, func(error) {})
	}
}
