package source

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	regionPages = 1024    // are indexed together
	studyChunk  = 64      // pages that are read together
	mostIndexed = 1 << 19 // pages of a volume that its index has room for. More only push others out

	// A round has one page indexed for each so many bytes that it sends. That is a fifth of a core at 100 Mbit/s.
	indexWorth = 256
)

// An index has what receivers hold of one volume. Pages are added as they are sent. What was there before is added region by region.
type index struct {
	*codec.Index
	room    int          // in pages
	prepaid atomic.Int64 // the next round's bytes for which Foresee has begun the work

	filled atomic.Pointer[chan struct{}] // closed when the latest fill has ended. Each waits for the one before
	taken  []bool                        // for each region
}

// Study begins to index what the receiver holds near the pages of a round, with as much work as their bytes on the link are worth.
// The channel is closed when that is done. Without it, the pages take splices only from layers and from what earlier rounds have indexed.
func (m *Mirror) Study(v protocol.Volume, round []page.Number, bytes int64) <-chan struct{} {
	x := m.index(v, len(round))
	return m.fill(x, v, round, bytes-x.prepaid.Swap(0))
}

// Foresee does Study's work on the disk before the round, so that a price can count on it. However often it is called, that work is done once.
func (m *Mirror) Foresee(round []page.Number, bytes int64) <-chan struct{} {
	x := m.index(protocol.Disk, len(round))
	more := max(bytes-x.prepaid.Load(), 0)
	x.prepaid.Add(more)
	return m.fill(x, protocol.Disk, round, more)
}

// index returns a volume's, with room for so many more pages than the receiver holds.
func (m *Mirror) index(v protocol.Volume, more int) *index {
	x, held := m.source.indexes[v].Load(), m.theirs.trees[v]
	if room := min(held.Len()+more, mostIndexed); x == nil || x.room < room/2 {
		x = &index{Index: codec.NewIndex(room), room: room, taken: make([]bool, held.Pages()/regionPages+1)}
		m.source.indexes[v].Store(x)
	}
	return x
}

func (m *Mirror) fill(x *index, v protocol.Volume, round []page.Number, bytes int64) <-chan struct{} {
	s, done := m.source, make(chan struct{})
	var held protocol.Trees
	held[v] = m.theirs.trees[v].Clone()
	var regions []int
	if bytes >= indexWorth {
		regions = nearestFirst(len(x.taken), round)
	}
	before := x.filled.Swap(&done)
	s.working.Go(func() {
		defer close(done)
		if before != nil {
			<-*before
		}
		for left := bytes / indexWorth; len(regions) > 0 && left > 0 && s.ctx.Err() == nil; regions = regions[1:] {
			if !x.taken[regions[0]] {
				x.taken[regions[0]] = true
				left -= s.indexRegion(x, held, v, regions[0])
			}
		}
	})
	return done
}

// nearestFirst sorts the regions by how many of the pages they have, and the others by how near they are to one that has any.
// A file system puts a file's next version beside the last.
func nearestFirst(count int, pages []page.Number) []int {
	regions, rank := make([]int, count), slices.Repeat([]int{count}, count)
	for _, n := range pages {
		rank[n/regionPages] = min(rank[n/regionPages], 0) - 1
	}
	for i := 1; i < count; i++ {
		regions[i], rank[i] = i, min(rank[i], max(rank[i-1], 0)+1)
	}
	for i := count - 2; i >= 0; i-- {
		rank[i] = min(rank[i], max(rank[i+1], 0)+1)
	}
	slices.SortFunc(regions, func(a, b int) int { return cmp.Or(rank[a]-rank[b], a-b) })
	return regions
}

// indexRegion returns how many pages it has read. It leaves out those of the image, which its layers' sketches have.
func (s *Source) indexRegion(x *index, held protocol.Trees, v protocol.Volume, region int) int64 {
	var numbers []page.Number
	for n, ok := held[v].Next(page.Number(region * regionPages)); ok && int(n)/regionPages == region; n, ok = held[v].Next(n + 1) {
		if s.isOwn(held[v].Get(n)) {
			numbers = append(numbers, n)
		}
	}
	if len(numbers) == 0 {
		return 0
	}
	defer pace.Begin().End()
	_ = parallel.Chunks(len(numbers), studyChunk, func(from, to int) error {
		part, content := numbers[from:to], page.Borrow(to-from)
		defer page.Return(content)
		for i, h := range s.readLatest(v, part, content) {
			if n, p := part[i], page.At(content, i); h == held[v].Get(n) || v == protocol.Disk && s.readHeld(held, v, n, p) {
				x.Add(codec.Ref{Source: protocol.SourceOf(v), Number: n}, codec.AnchorsOf(p))
			}
		}
		return nil
	})
	return int64(len(numbers))
}

// readLatest reads pages of the disk, or of memory as it was last sent, and returns their hashes. One that it cannot read is Absent.
func (s *Source) readLatest(v protocol.Volume, numbers []page.Number, content []byte) []page.Hash {
	if v == protocol.Memory {
		return s.shadow.read(numbers, func(i int) []byte { return page.At(content, i) })
	}
	defer s.overlay.Reading()()
	hashes := make([]page.Hash, len(numbers))
	if blocks, err := s.overlay.Store().Get(numbers); err != nil || unpack(blocks, hashes, content) != nil {
		clear(hashes)
	}
	return hashes
}

// isOwn reports whether a page has content that the image lacks.
func (s *Source) isOwn(h page.Hash) bool {
	if h == page.Absent || h == page.Zero {
		return false
	}
	_, based := s.image.Find(h)
	return !based
}

// Arrange orders a long round so that what the receiver holds lasts for as long as other pages may be made from it.
// First go the pages that replace nothing of its own, and last those that only wipe something out, as a deleted file's do.
func (m *Mirror) Arrange(v protocol.Volume, round []page.Number) []page.Number {
	var adding, replacing, wiping []page.Number
	for _, n := range round {
		switch {
		case !m.source.isOwn(m.theirs.trees[v].Get(n)):
			adding = append(adding, n)
		case m.source.isOwn(m.ours[v].Get(n)):
			replacing = append(replacing, n)
		default:
			wiping = append(wiping, n)
		}
	}
	return slices.Concat(adding, replacing, wiping)
}

// KeepFormer has the disk keep the blocks that the receiver holds readable for a while after the desktop replaces them. It does so for one mirror at a time.
func (m *Mirror) KeepFormer() {
	if m.Covers(protocol.Disk) {
		m.source.overlay.Store().KeepFormer(m.theirs.trees[protocol.Disk].Clone())
	}
}
