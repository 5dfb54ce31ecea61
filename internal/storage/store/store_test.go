package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

const (
	rawContent        = 1
	compressedContent = 2
)

// put appends blocks and tidies as a caller should.
func put(t require.TestingT, s *Store, blocks ...Block) {
	require.NoError(t, s.Append(blocks, stampOf(1)))
	for more := true; more; {
		var err error
		more, err = s.Tidy()
		require.NoError(t, err)
	}
}

// threeSegments returns a synced store with pages 0 to 7, and no garbage.
func threeSegments(t *testing.T) (*memfs.FS, *Store) {
	fs := memfs.New()
	s := openSmall(t, fs)
	for n := range page.Number(8) {
		put(t, s, blockOf(n, rawContent))
	}
	require.NoError(t, s.Sync())
	require.Len(t, s.segments, 3)
	return fs, s
}

func TestOrdering(t *testing.T) {
	ascending := []Position{{Term{1, 1}, 9}, {Term{1, 2}, 1}, {Term{1, 2}, 2}, {Term{2, 0}, 0}}
	for i, p := range ascending[1:] {
		require.Equal(t, []int{1, 0, -1}, []int{p.Compare(ascending[i]), p.Compare(ascending[i+1]), ascending[i].Compare(p)})
	}
}

func TestBadRequestsLeaveTheStoreUsable(t *testing.T) {
	s, err := Open(vfs.OS, t.TempDir(), 10)
	require.NoError(t, err)
	for _, bad := range []Block{
		blockOf(10, rawContent),
		{Hash: page.Zero, Data: []byte{1}},
		{Hash: page.Absent, Data: []byte{1}},
		{Hash: page.Hash{1}},
		{Hash: page.Hash{1}, Data: make([]byte, page.Size+1)},
	} {
		require.Error(t, s.Append([]Block{blockOf(1, rawContent), bad}, stampOf(1)))
	}
	_, err = s.Read(9, make([]byte, 2*page.Size))
	require.ErrorContains(t, err, "page 10 is beyond the end")
	_, err = s.Read(0, make([]byte, 100))
	require.ErrorContains(t, err, "whole number of pages")
	_, err = s.Get([]page.Number{10, 0})
	require.ErrorContains(t, err, "page 10 is beyond the end")

	put(t, s, blockOf(9, rawContent))
	require.Equal(t, 1, s.Len())
	require.Equal(t, packed[rawContent].Hash, s.Hash(9))
	require.NoError(t, s.Close())
	_, err = s.Get([]page.Number{9})
	require.ErrorIs(t, err, ErrClosed)
	require.ErrorIs(t, s.Sync(), ErrClosed)

	_, err = Open(vfs.OS, s.dir, 9)
	require.ErrorContains(t, err, "page 9 is beyond the end")
	require.NotErrorIs(t, err, ErrDamaged)
}

func TestRotIsReportedCarriedAlongAndRepaired(t *testing.T) {
	for _, content := range []int{rawContent, compressedContent} {
		fs := memfs.New()
		s := openSmall(t, fs)
		put(t, s, blockOf(0, content), blockOf(1, content))
		require.NoError(t, s.Sync())
		require.NoError(t, fs.Flip(s.newest().path(testDir), int64(s.index.extent(1).offset)+5))
		requireRot := func() {
			want := &RotError{Number: 1, Hash: packed[content].Hash}
			_, err := s.Read(0, make([]byte, 2*page.Size))
			require.Equal(t, want, err)
			_, err = s.Get([]page.Number{0, 1})
			require.Equal(t, want, err)
		}
		requireRot()

		for first := s.index.extent(1).file; s.index.extent(1).file == first; {
			put(t, s, blockOf(0, content))
		}
		fs.Crash(rand.New(rand.NewPCG(1, 1)))
		s = openSmall(t, fs)
		requireRot()

		put(t, s, blockOf(1, content))
		state{0: content, 1: content}.check(t, s)
	}
}

func TestAFlippedByteNeverGivesWrongData(t *testing.T) {
	fs, s := threeSegments(t)
	for _, seg := range s.segments {
		for offset := int64(0); offset < seg.End(); offset += 1 + min(offset, seg.End()-offset)/32 {
			clone := fs.Clone()
			require.NoError(t, clone.Flip(seg.path(testDir), offset))
			reopened, err := Open(clone, testDir, testPages)
			if errors.Is(err, ErrDamaged) {
				continue
			}
			require.NoError(t, err)
			got := make([]byte, 8*page.Size)
			if _, err = reopened.Read(0, got); err != nil {
				require.ErrorAs(t, err, new(*RotError))
				continue
			}
			require.NotSame(t, s.newest(), seg, "only a sealed segment has bytes that are never read")
			require.Equal(t, bytes.Repeat(contents[rawContent], 8), got)
		}
	}
}

func TestAMissingSegmentIsDamage(t *testing.T) {
	for _, id := range []segmentID{1, 2} {
		fs, _ := threeSegments(t)
		require.NoError(t, fs.Remove(span{id, id}.path(testDir)))
		_, err := Open(fs, testDir, testPages)
		require.ErrorIs(t, err, ErrDamaged)
		require.ErrorContains(t, err, fmt.Sprintf("segment %d is missing", id))
	}
}

func TestLosingWhatReplacedCompactedBlocksIsDamage(t *testing.T) {
	fs, s := threeSegments(t)
	for first := s.segments[0]; s.segments[0] == first; {
		put(t, s, blockOf(0, rawContent), blockOf(1, rawContent), blockOf(2, rawContent))
	}
	for _, seg := range s.segments[1:] {
		require.NoError(t, fs.Remove(seg.path(testDir)))
	}
	_, err := Open(fs, testDir, testPages)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestOpenReadsASealedSegmentInAFewCalls(t *testing.T) {
	fs := memfs.New()
	s := openSmall(t, fs)
	for n := page.Number(0); len(s.segments) < 3; n++ {
		put(t, s, blockOf(n, 0))
	}
	reads := 0
	fs.SetHook(func(op memfs.Op, _ string) error {
		if op == memfs.OpRead {
			reads++
		}
		return nil
	})
	require.GreaterOrEqual(t, s.Len(), 200)
	require.Equal(t, s.Len(), openSmall(t, fs).Len())
	require.Less(t, reads, 12)
}

func TestColdSegmentsAreLeftAloneAndTheirDroppedPagesStayDropped(t *testing.T) {
	fs := memfs.New()
	s := openSmall(t, fs)
	for n := range page.Number(30) {
		put(t, s, blockOf(n, rawContent))
	}
	cold := slices.Clone(s.segments[:10])
	put(t, s, Block{Number: 0})
	for range 300 {
		put(t, s, blockOf(100, rawContent))
	}
	require.Equal(t, cold, s.segments[:10])
	require.Less(t, len(s.segments), 30)
	require.Equal(t, page.Absent, openSmall(t, fs).Hash(0))
}

func TestAppendsDoNotWaitForACopy(t *testing.T) {
	fs, s := threeSegments(t)
	appends := 0
	fs.SetHook(func(_ memfs.Op, path string) error {
		if strings.Contains(path, draftName) { // in Tidy's goroutine, where waiting would be a deadlock
			require.NoError(t, errors.Join(s.Append(nil, stampOf(1)), s.Sync()))
			appends++
		}
		return nil
	})
	for appends == 0 {
		put(t, s, blockOf(1, rawContent))
	}
}

func TestACrashDuringRemoveNeverLeavesPartOfTheStore(t *testing.T) {
	fs, _ := threeSegments(t)
	random := rand.New(rand.NewPCG(1, 1))
	crashed := func(fs *memfs.FS) *memfs.FS {
		fs = fs.Clone()
		fs.Crash(random)
		return fs
	}
	fs.SetHook(func(memfs.Op, string) error {
		for range 20 {
			if s, err := Open(crashed(fs), testDir, testPages); !errors.Is(err, ErrDamaged) {
				require.NoError(t, err)
				require.Contains(t, []int{0, 8}, s.Len())
			}
		}
		return nil
	})
	require.NoError(t, Remove(fs, testDir))
	require.NoError(t, Remove(fs, testDir))
	names, err := crashed(fs).List("data")
	require.NoError(t, err)
	require.Empty(t, names)
}

func TestPagesWrittenOnceAreNeverCopied(t *testing.T) {
	for content := range 3 {
		s := openSmall(t, memfs.New())
		for n := range page.Number(300) {
			put(t, s, blockOf(n, content))
			require.NoError(t, s.Sync())
		}
		require.Len(t, s.segments, int(s.serials))
	}
}

func TestSpaceFollowsTheLiveData(t *testing.T) {
	const pages = 100
	fs, random := memfs.New(), rand.New(rand.NewPCG(1, 1))
	s := openSmall(t, fs)
	for i := range 10 * pages {
		n := min(i, random.IntN(pages/10))
		if i < pages {
			n = i
		}
		put(t, s, blockOf(page.Number(n), rawContent))
		require.LessOrEqual(t, s.Bytes(), int64(pages*page.Size*3/2))
	}

	var onDisk int
	ids, err := listSegments(fs, testDir)
	require.NoError(t, err)
	for _, id := range ids {
		content, err := vfs.ReadFile(fs, id.path(testDir))
		require.NoError(t, err)
		onDisk += len(content)
	}
	require.EqualValues(t, onDisk, s.Bytes())

	for n := range page.Number(pages) {
		put(t, s, Block{Number: n})
	}
	put(t, s, slices.Repeat([]Block{{Hash: page.Zero}}, 1000)...)
	require.LessOrEqual(t, s.Bytes(), 2*smallSizes.slack)
	require.Len(t, s.index.groups, 1)
}

func TestNeighboursAreReadInOneCall(t *testing.T) {
	fs := memfs.New()
	s, err := Open(fs, testDir, testPages)
	require.NoError(t, err)
	for n := range page.Number(20) {
		put(t, s, blockOf(n, int(n%4)-1))
	}
	calls := 0
	fs.SetHook(func(memfs.Op, string) error { calls++; return nil })
	_, err = s.Read(0, make([]byte, 20*page.Size))
	require.NoError(t, err)
	require.Equal(t, 1, calls)
}

func TestReadersDoNotWaitForTheDisk(t *testing.T) {
	fs, s := threeSegments(t)
	checks := 0
	fs.SetHook(func(op memfs.Op, _ string) error {
		if op != memfs.OpRead { // in the writer's goroutine, where waiting would be a deadlock
			_, err := s.Get([]page.Number{0})
			require.NoError(t, err)
			require.Equal(t, 8, s.Tree().Len())
			checks++
		}
		return nil
	})
	for range 20 {
		put(t, s, blockOf(1, rawContent))
	}
	require.Positive(t, checks)
	require.Less(t, len(s.segments), int(s.serials))
}

func TestReadersSeeWholeAppendsDuringCompaction(t *testing.T) {
	s := openSmall(t, memfs.New())
	var wg sync.WaitGroup
	defer wg.Wait()
	defer s.Close()
	for range 3 {
		wg.Go(func() {
			for dst := make([]byte, 2*page.Size); ; {
				hashes, err := s.Read(0, dst)
				if errors.Is(err, ErrClosed) || !assert.NoError(t, err) {
					return
				}
				tree := s.Tree()
				assert.True(t, hashes[0] == hashes[1] && tree.Get(0) == tree.Get(1) && bytes.Equal(dst[:page.Size], dst[page.Size:]))
			}
		})
	}
	wake := make(chan struct{})
	wg.Go(func() {
		for range wake {
			_, err := s.Tidy()
			assert.True(t, err == nil || errors.Is(err, ErrClosed), err)
		}
	})
	defer close(wake)
	for i := range 300 {
		require.NoError(t, s.Append([]Block{blockOf(0, i%len(contents)), blockOf(1, i%len(contents))}, stampOf(1)))
		wake <- struct{}{}
	}
	put(t, s)
	require.Greater(t, s.segments[0].last, segmentID(10))
}

func TestRecordsWithAndWithoutABranchShareAStore(t *testing.T) {
	fs := memfs.New()
	s := openSmall(t, fs)
	for i := range uint64(200) {
		block, stamp := blockOf(page.Number(i%7), rawContent), Stamp{Position: Position{Seq: i + 1}, Branch: i % 3 << 60}
		require.NoError(t, s.Append([]Block{block}, stamp))
		require.NoError(t, s.Sync())
		for s.Untidy() {
			_, err := s.Tidy()
			require.NoError(t, err)
		}
		require.NoError(t, s.Close())
		s = openSmall(t, fs)
		require.Equal(t, stamp, s.Stamp())
		got, err := s.Get([]page.Number{block.Number})
		require.NoError(t, err)
		require.Equal(t, []Block{block}, got)
	}
	require.EqualValues(t, 3, head{}.encode()[0], "which a release that knows of no branches reads")
}
