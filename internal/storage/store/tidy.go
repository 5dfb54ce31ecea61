package store

import (
	"cmp"
	"errors"
	"math"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const (
	// Compaction runs while the store is larger than 7/5 of its live data. It then
	// needs up to one more segment, an eighth of the live data, before it frees any.
	garbageFifths = 2
	segmentPart   = 8

	// While space is short, a thrifty store keeps only this part of its live data as garbage.
	thriftyPart = 16

	// A segment with less than this part of a segment's size alive is merged with a neighbour that is rewritten.
	smallPart = 4

	// emptySegment is the size of a sealed segment that holds nothing.
	emptySegment = record.Start + record.Overhead + basisSize + record.SummaryOverhead + headSize
)

// sizes are in bytes. They affect what a store costs, and never what it holds.
type sizes struct {
	slack                  int64 // garbage that even an empty store may keep
	minSegment, maxSegment int64
	step                   int // what one Tidy copies
}

var defaultSizes = sizes{slack: 512 << 10, minSegment: 4 << 20, maxSegment: 64 << 20, step: 1 << 20}

// Tidy does one step of upkeep, if any is due, and reports whether more is. A step starts a new
// segment, which Append waits for, or copies and syncs about 1 MiB, which it does not. Tidy should
// be called after writing, and again while it reports more: the store then stays within about
// 1.5 times its live data. Segments in which nothing was replaced are left alone, unless they are
// small. Tidy changes nothing that readers can see, and a rotten block stays rotten.
// A rewrite that does not fit in the store's Room is left for a later call.
// One block that it cannot read gives a *RotError, at no harm to the store. The rewrite goes on once that block has been appended again.
func (s *Store) Tidy() (more bool, err error) {
	s.tidying.Lock()
	defer s.tidying.Unlock()
	if err := s.refuse(nil); err != nil {
		return false, err
	}
	switch u := s.usage(); {
	case u.full:
		err = s.startSegment()
	case s.heldBack():
		return false, nil
	case s.rewrite != nil:
		err = s.continueRewrite()
	case u.wasteful:
		err = s.compact(u.segmentSize)
	}
	if errors.Is(err, errNoRoom) {
		return false, nil
	}
	if _, rot := errors.AsType[*RotError](err); rot {
		return false, err
	}
	if err != nil {
		return false, s.refuse(err)
	}
	return s.Untidy(), nil
}

// compact begins the best rewrite that there is room for.
func (s *Store) compact(segmentSize int64) error {
	for most := int64(math.MaxInt64); ; {
		run, live, found := s.chooseRun(segmentSize, most)
		switch {
		case !found:
			return errNoRoom
		case len(run) == 0:
			return s.startSegment()
		case s.room.take(live):
			return s.startRewrite(run, live)
		}
		most = live * 3 / 4
	}
}

// refuse makes err the answer to every later change, unless it is nil or there is one. It returns that answer.
func (s *Store) refuse(err error) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.refusal == nil {
		s.refusal = err
	}
	return s.refusal
}

// Untidy reports whether Tidy has anything to do.
func (s *Store) Untidy() bool {
	u := s.usage()
	return u.full || u.wasteful
}

// Overgrown reports whether Tidy has fallen so far behind that the store is over twice its live data.
func (s *Store) Overgrown() bool { return s.usage().overgrown }

type usage struct {
	segmentSize               int64
	full, wasteful, overgrown bool
}

func (s *Store) usage() (u usage) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if len(s.segments) == 0 {
		return u
	}
	var live, garbage int64
	for _, w := range s.weights {
		live, garbage = live+w.live, garbage+w.garbage
	}
	largest, short := s.room.state()
	u.segmentSize = min(max(min(live/segmentPart, cmp.Or(largest, live)), s.sizes.minSegment), s.sizes.maxSegment)
	kept := live * garbageFifths / 5
	if short && s.thrifty.Load() {
		kept = live / thriftyPart
	}
	u.full = s.newest().used >= u.segmentSize || s.newest().unreadable.Load()
	u.wasteful = s.rewrite != nil || garbage > kept+s.sizes.slack
	u.overgrown = garbage > live+2*s.sizes.maxSegment
	return u
}

// A weight is the most that rewriting a segment would keep, and the least that it would free.
type weight struct{ live, garbage int64 }

// weights yields each segment's. An entry that drops a page counts as alive while anything older does. The caller holds mu.
func (s *Store) weights(yield func(int, weight) bool) {
	var older int64
	for i, seg := range s.segments {
		live := s.index.live[seg.serial]
		if older > 0 {
			live += int64(seg.drops) * entrySize
		}
		if older += live; !yield(i, weight{live, max(seg.used-emptySegment-live, 0)}) {
			return
		}
	}
}

// chooseRun returns the segment that frees the most for what it costs to copy, with those
// of its neighbours that are cheap to take along. It returns none if that is the newest.
// It copies at most so many live bytes. If that is a limit, it passes over segments that would free next to nothing.
func (s *Store) chooseRun(segmentSize, most int64) (run []*segment, live int64, found bool) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	best, bestGain := -1, 0.0
	weights := make([]weight, len(s.segments))
	for i, w := range s.weights {
		weights[i] = w
		if w.live > most || most < math.MaxInt64 && w.garbage < s.sizes.slack {
			continue
		}
		if gain := float64(w.garbage) / float64(w.live+int64(s.sizes.step)); gain > bestGain {
			best, bestGain = i, gain
		}
	}
	sealed := len(s.segments) - 1
	if best < 0 || best == sealed {
		return nil, 0, best == sealed
	}
	total := weights[best].live
	take := func(i int) bool {
		w := weights[i]
		cheap := w.live == 0 || (w.live < segmentSize/smallPart || w.live <= w.garbage) && total+w.live <= min(segmentSize, most)
		if cheap {
			total += w.live
		}
		return cheap
	}
	from, to := best, best+1
	for from > 0 && take(from-1) {
		from--
	}
	for to < sealed && take(to) {
		to++
	}
	return slices.Clone(s.segments[from:to]), total, true
}

// startSegment seals the newest segment first, so that only the last can ever have a torn tail.
func (s *Store) startSegment() (err error) {
	if err := s.checkFiles(); err != nil {
		return err
	}
	sealed := s.newest() // only Tidy and Close change segments
	next := s.newSegment(span{sealed.last + 1, sealed.last + 1})
	if next.Log, err = record.Create(s.fs, filepath.Join(s.dir, nextName)); err != nil {
		return err
	}
	s.writing.Lock()
	defer s.writing.Unlock()
	touched := distinct(s.touched)
	h := head{needs: next.last, stamp: s.Stamp(), entries: s.lookUp(len(touched), func(i int) page.Number { return touched[i] })}
	if err = s.carryFilling(next); err == nil {
		err = s.change(func(*segment) error { return sealed.Seal(h.encode()) })
	}
	if err == nil {
		err = next.Rename(next.path(s.dir))
	}
	if s.touched, s.refusal = nil, err; err != nil { // before an Append can meet the sealed segment
		return errors.Join(err, next.Close())
	}
	s.adopt(next)
	s.mu.Lock()
	defer s.mu.Unlock()
	sealed.used, sealed.drops, sealed.stamp = sealed.End(), drops(h.entries), s.stamp
	s.segments = append(s.segments, next)
	return nil
}

// distinct sorts numbers in place, and removes repeats.
func distinct(numbers []page.Number) []page.Number {
	slices.Sort(numbers)
	return slices.Compact(numbers)
}
