package image

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

const sampleBytes = sampleBlocks * page.Size

// A server is the far end of a connection. A nil one cannot be reached.
type server func(context.Context, net.Conn) error

type meteredConn struct {
	net.Conn
	received *atomic.Int64
}

func (c meteredConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	return n, err
}

// ensure runs l.Ensure against servers, in order, and returns the bytes that they sent.
func ensure(ctx context.Context, l *Library, name page.Hash, servers ...server) (int64, error) {
	var running sync.WaitGroup
	defer running.Wait()
	var received atomic.Int64
	nodes := map[cluster.Node]server{}
	for i, s := range servers {
		nodes["site/"+cluster.Node(rune('a'+i))] = s
	}
	dial := func(ctx context.Context, node cluster.Node) (net.Conn, error) {
		if nodes[node] == nil {
			return nil, errors.New("no route")
		}
		near, far := net.Pipe()
		running.Go(func() {
			defer far.Close()
			_ = nodes[node](ctx, far)
		})
		return meteredConn{near, &received}, nil
	}
	err := l.Ensure(ctx, name, slices.Values(slices.Sorted(maps.Keys(nodes))), dial)
	return received.Load(), err
}

// filteredConn passes each write, which is one chunk, through a filter.
type filteredConn struct {
	net.Conn
	filter func([]byte) []byte
}

func (c filteredConn) Write(p []byte) (int, error) { return c.Conn.Write(c.filter(p)) }

func filtered(l *Library, filter func([]byte) []byte) server {
	return func(ctx context.Context, conn net.Conn) error { return l.Serve(ctx, filteredConn{conn, filter}) }
}

// cutOff serves until it has sent about limit bytes, and breaks off within a chunk.
func cutOff(l *Library, limit int) server {
	return filtered(l, func(p []byte) []byte {
		p = p[:min(len(p), limit)]
		limit -= len(p)
		return p
	})
}

// lying flips a bit in each chunk that is full. Noise is not compressed, so the chunk still unpacks.
func lying(l *Library) server {
	return filtered(l, func(p []byte) []byte {
		if p = bytes.Clone(p); len(p) >= chunkSize {
			p[len(p)/2] ^= 1
		}
		return p
	})
}

func TestEnsureFetchesFromTheFirstSourceThatHasItGood(t *testing.T) {
	good, name := stocked(t)
	rotten, _ := stocked(t)
	flip(layer.Offset(400)).rot(t, rotten, name)
	l := newLibrary(t)
	unwanted := func(context.Context, net.Conn) error { panic("asked after the layer was whole") }

	sent, err := ensure(t.Context(), l, name, nil, newLibrary(t).Serve, rotten.Serve, good.Serve, unwanted)
	require.NoError(t, err)
	require.Less(t, sent, int64(sampleBytes*1.02))
	requireContent(t, sample(1), open(t, l, name))
	require.Len(t, filesIn(t, l), 1)
	requireCorrupt(t, name, rotten.Verify(t.Context(), name))

	_, err = ensure(t.Context(), l, name, unwanted)
	require.NoError(t, err)
}

func TestEnsureMendsOpenImagesWithOnlyWhatIsWrong(t *testing.T) {
	good, name := stocked(t)
	index := layer.IndexSize(sampleBlocks)
	for kind, most := range map[string]int64{
		"a bit in the data":     page.Size,
		"a bit in the index":    index,
		"truncated":             index + sampleBytes/2,
		"emptied":               index + sampleBytes,
		"another layer's bytes": index + sampleBytes,
	} {
		for _, where := range []string{"own", "shared"} {
			t.Run(kind+"/"+where, func(t *testing.T) {
				holder, _ := stocked(t)
				l := holder
				if where == "shared" {
					l = newLibrary(t, holder.dir)
				}
				image := open(t, l, name)
				damages[kind].edit(t, holder, name)

				sent, err := ensure(t.Context(), l, name, good.Serve)
				require.NoError(t, err)
				require.Less(t, sent, most+1024)
				requireContent(t, sample(1), image)
				if where == "shared" {
					requireCorrupt(t, name, holder.Verify(t.Context(), name))
				}
			})
		}
	}
}

func TestEnsureSaysMissingOnlyIfEverySourceSaidSo(t *testing.T) {
	corrupt, name := stocked(t)
	damages["truncated"].edit(t, corrupt, name)
	l, empty := newLibrary(t), newLibrary(t)

	_, err := ensure(t.Context(), l, name, empty.Serve, corrupt.Serve)
	requireMissing(t, name, err)

	_, err = ensure(t.Context(), l, name, empty.Serve, nil)
	require.ErrorContains(t, err, "from site/b: no route")
	require.False(t, is[*MissingError](err))
	require.Empty(t, filesIn(t, l))
}

func TestAFetchThatIsCutOffResumesAfterARestart(t *testing.T) {
	good, name := stocked(t)
	l := newLibrary(t)
	for _, limit := range []int{3, 1000, sampleBytes * 3 / 4} {
		_, err := ensure(t.Context(), l, name, cutOff(good, limit))
		require.ErrorContains(t, err, "cut off")
		require.False(t, l.Has(name))
	}
	listed, err := l.List()
	require.NoError(t, err)
	require.Empty(t, listed)

	l, err = OpenLibrary(l.dir)
	require.NoError(t, err)
	sent, err := ensure(t.Context(), l, name, good.Serve)
	require.NoError(t, err)
	require.Less(t, sent, int64(sampleBytes/2))
	requireContent(t, sample(1), open(t, l, name))
}

func TestWrongBytesFromASourceAreRefused(t *testing.T) {
	good, name := stocked(t)
	other := importDisk(t, good, noise(2, 10))[0]
	for want, liar := range map[string]server{
		"a block that does not match": lying(good),
		"an index that does not match": func(_ context.Context, conn net.Conn) error {
			if _, _, err := readRequest(conn); err != nil {
				return err
			}
			return good.Serve(t.Context(), scriptedConn{conn, request(other)})
		},
	} {
		l := newLibrary(t)
		_, err := ensure(t.Context(), l, name, liar)
		require.ErrorContains(t, err, want)
		require.False(t, l.Has(name))

		_, err = ensure(t.Context(), l, name, liar, good.Serve)
		require.NoError(t, err)
		requireContent(t, sample(1), open(t, l, name))
	}
}

func TestConcurrentCallsShareOneCompressedFetch(t *testing.T) {
	good, l := newLibrary(t), newLibrary(t)
	name := importDisk(t, good, bytes.Repeat([]byte("driftdesk"), sampleBytes/9))[0]
	var calls errgroup.Group
	var fetches, total atomic.Int64
	for range 8 {
		calls.Go(func() error {
			sent, err := ensure(t.Context(), l, name, good.Serve)
			fetches.Add(min(sent, 1))
			total.Add(sent)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	require.EqualValues(t, 1, fetches.Load())
	require.Less(t, total.Load(), int64(sampleBytes/10))
}

func TestASilentSourceIsGivenUp(t *testing.T) {
	silent := func(_ context.Context, conn net.Conn) error {
		_, err := io.Copy(io.Discard, conn)
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		good, name := stocked(t)
		l := newLibrary(t)
		ctx, cancel := context.WithTimeout(t.Context(), stallTimeout/2)
		defer cancel()
		_, err := ensure(ctx, l, name, silent, good.Serve)
		require.ErrorIs(t, err, context.DeadlineExceeded)

		_, err = ensure(t.Context(), l, name, silent, good.Serve)
		require.NoError(t, err)
	})
}

func TestALargeLayerThatCannotFitIsNotBegun(t *testing.T) {
	source, l := newLibrary(t), newLibrary(t)
	layers := importDisk(t, source, noise(1, 2*syncEvery/page.Size))
	l.Limit(func(bytes int64) bool { return bytes == 0 })
	received, err := ensure(t.Context(), l, layers[0], source.Serve)
	require.ErrorIs(t, err, ErrTooLarge)
	require.Less(t, received, int64(syncEvery/8))
	require.Empty(t, filesIn(t, l))
}
