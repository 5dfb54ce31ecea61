package disk

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// patchy returns an image in which the first blocks take turns to hold data and to be holes.
func patchy(blocks int) []byte {
	content := make([]byte, blocks*page.Size)
	for n := 0; n < 8; n += 2 {
		copy(page.At(content, n), bytes.Repeat([]byte{byte(n + 1)}, page.Size))
	}
	return content
}

// holds checks the disk's content, and that its overlay has just the blocks that differ from the image's.
func holds(t *testing.T, d *Disk, base, want []byte) bool {
	got := bytes.Repeat([]byte{0xff}, len(want))
	require.NoError(t, d.ReadAt(t.Context(), got, 0))
	overlay := hashtree.New(len(want) / page.Size)
	for n := range overlay.Pages() {
		if !bytes.Equal(page.At(base, n), page.At(want, n)) {
			overlay.Set(page.Number(n), page.Sum(page.At(want, n)))
		}
	}
	var root page.Hash
	d.site.Do(func() { root = d.site.Agent.Replica(d.name).Tree().Root() })
	return bytes.Equal(want, got) && root == overlay.Root()
}

func TestADiskIsAnArrayOfBytes(t *testing.T) {
	base := patchy(10)
	d, ctx := stoppedDisk(t, base), t.Context()
	// Offsets crowd round the edges of blocks.
	offset := rapid.Custom(func(t *rapid.T) int {
		within := rapid.OneOf(rapid.IntRange(-2, 2), rapid.IntRange(0, page.Size-1)).Draw(t, "within")
		return min(max(rapid.IntRange(0, 10).Draw(t, "block")*page.Size+within, 0), len(base))
	})
	rapid.Check(t, func(r *rapid.T) {
		want := slices.Clone(base)
		require.NoError(r, d.WriteAt(ctx, base, 0))
		for range rapid.IntRange(1, 8).Draw(r, "requests") {
			a, b := offset.Draw(r, "one end"), offset.Draw(r, "other end")
			off, part := int64(min(a, b)), want[min(a, b):max(a, b)]
			switch rapid.SampledFrom([]string{"write", "restore", "zero", "read"}).Draw(r, "request") {
			case "write":
				copy(part, bytes.Repeat([]byte{rapid.ByteMax(3).Draw(r, "fill")}, len(part)))
				require.NoError(r, d.WriteAt(ctx, part, off))
			case "restore":
				copy(part, base[off:])
				require.NoError(r, d.WriteAt(ctx, part, off))
			case "zero":
				clear(part)
				require.NoError(r, d.Zero(ctx, off, int64(len(part))))
			case "read":
				got := make([]byte, len(part))
				require.NoError(r, d.ReadAt(ctx, got, off))
				require.True(r, bytes.Equal(part, got))
			}
			require.True(r, holds(t, d, base, want))
		}
	})
}

func TestZeroingInsideABlockKeepsTheRest(t *testing.T) {
	base := patchy(8)
	d, want := stoppedDisk(t, base), slices.Clone(base)
	clear(want[512:1024])
	require.NoError(t, d.Zero(t.Context(), 512, 512))
	require.True(t, holds(t, d, base, want))
}

func TestRequestsLargerThanOneReplicatedWrite(t *testing.T) {
	base := patchy(maxZeros + 9)
	d, want := stoppedDisk(t, base), bytes.Repeat([]byte{9}, len(base))
	require.NoError(t, d.WriteAt(t.Context(), want, 0))
	require.True(t, holds(t, d, base, want))
	clear(want[1:])
	require.NoError(t, d.Zero(t.Context(), 1, d.Size()-1))
	require.True(t, holds(t, d, base, want))
}

func TestWritesToPartsOfOneBlockAllLand(t *testing.T) {
	base := patchy(8)
	d, want := stoppedDisk(t, base), slices.Clone(base)
	var writers sync.WaitGroup
	for off := 0; off < 2*page.Size; off += 300 {
		part := want[off:][:300]
		copy(part, bytes.Repeat([]byte{byte(off/300 + 10)}, len(part)))
		writers.Go(func() { assert.NoError(t, d.WriteAt(t.Context(), part, int64(off))) })
	}
	writers.Wait()
	require.True(t, holds(t, d, base, want))
}

func TestWritesOutliveCompactionsThatHangAndThenFail(t *testing.T) {
	var renames atomic.Int32
	hung, base := make(chan struct{}), patchy(64)
	release := sync.OnceFunc(func() { close(hung) })
	d := hookedDisk(t, base, func(op memfs.Op, path string) error {
		if op == memfs.OpRename && strings.Contains(path, "draft") && renames.Add(1) <= cluster.MinNodes {
			<-hung
			return syscall.EIO
		}
		return nil
	})
	defer release()
	want, source := make([]byte, len(base)), rand.NewChaCha8([32]byte{})
	overwrite := func() {
		_, _ = source.Read(want)
		require.NoError(t, d.WriteAt(t.Context(), want, 0))
	}
	for renames.Load() < cluster.MinNodes {
		overwrite()
	}
	overwrite()
	for release(); renames.Load() < 4*cluster.MinNodes; {
		overwrite()
	}
	require.True(t, holds(t, d, base, want))
}

func TestDetachedBlocksOutliveTheRequest(t *testing.T) {
	buf := make([]byte, 3*page.Size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(buf)
	clear(page.At(buf, 1)[9:])
	want, blocks := slices.Clone(buf), make([]store.Block, 3)
	for i := range blocks {
		blocks[i] = store.Pack(0, page.Hash{1}, page.At(buf, i))
	}
	detach(blocks)
	clear(buf)
	for i, b := range blocks {
		require.NoError(t, b.Unpack(page.At(buf, i)))
	}
	require.Equal(t, want, buf)
}

func TestAnEpochThatIsOverDisconnects(t *testing.T) {
	d, block := stoppedDisk(t, patchy(8)), make([]byte, page.Size)
	require.NoError(t, d.site.Apply(t.Context(), ledger.SetPower{Name: d.name, On: true}))
	require.ErrorIs(t, d.WriteAt(t.Context(), block, 0), nbd.ErrDisconnect)
	require.ErrorIs(t, d.ReadAt(t.Context(), block, 0), nbd.ErrDisconnect)
	require.ErrorIs(t, d.Zero(t.Context(), 0, page.Size), nbd.ErrDisconnect)
}

func TestALockWaitsForJustTheEarlierOnesThatConflict(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		type request struct {
			first, count int
			write        bool
		}
		requests := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) request {
			return request{rapid.IntRange(0, 5).Draw(t, "first"), rapid.IntRange(1, 3).Draw(t, "count"), rapid.Bool().Draw(t, "write")}
		}), 1, 8).Draw(r, "requests")
		var want, got [][]bool // for each release, who then holds a lock
		synctest.Test(t, func(*testing.T) {
			var l rangeLock
			unlocks := make([]chan func(), len(requests))
			for i, q := range requests {
				unlocks[i] = make(chan func(), 1)
				go func() { unlocks[i] <- l.lock(span{page.Number(q.first), q.count}, q.write) }()
				synctest.Wait()
			}
			for oldest := range requests {
				var may, does []bool
				for i, q := range requests[oldest:] {
					does = append(does, len(unlocks[oldest+i]) == 1)
					may = append(may, !slices.ContainsFunc(requests[oldest:][:i], func(p request) bool {
						return (p.write || q.write) && max(p.first, q.first) < min(p.first+p.count, q.first+q.count)
					}))
				}
				want, got = append(want, may), append(got, does)
				(<-unlocks[oldest])()
				synctest.Wait()
			}
		})
		require.Equal(r, want, got)
	})
}
