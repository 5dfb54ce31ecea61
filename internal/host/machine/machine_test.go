package machine

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/memory"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

const pages = 2*hashChunk + 3

// A puppet is a guest with real memory and no process.
type puppet struct {
	guest.Guest
	config  guest.Config
	region  *memory.Region
	tracker forgetful
	done    chan struct{}
	closed  chan struct{}
}

func (p *puppet) Config() guest.Config    { return p.config }
func (p *puppet) Memory() *memory.Region  { return p.region }
func (p *puppet) Tracker() memory.Tracker { return &p.tracker }
func (p *puppet) Paused() bool            { return false }
func (p *puppet) Done() <-chan struct{}   { return p.done }

func (p *puppet) Close() error {
	defer close(p.closed)
	return errors.Join(p.tracker.Close(), p.region.Close())
}

func newPuppet(t require.TestingT, c guest.Config) *puppet {
	region, err := memory.Create(pages * page.Size)
	require.NoError(t, err)
	tracker, err := memory.NewComparingTracker(region)
	require.NoError(t, err)
	return &puppet{config: c, region: region, tracker: forgetful{ComparingTracker: tracker}, done: make(chan struct{}), closed: make(chan struct{})}
}

// A forgetful tracker can fail a scan, and lose what that scan found.
type forgetful struct {
	*memory.ComparingTracker
	failure error
}

func (f *forgetful) Scan() ([]page.Number, error) {
	dirty, err := f.ComparingTracker.Scan()
	if f.failure != nil {
		return nil, f.failure
	}
	return dirty, err
}

// A model holds the byte that fills each page.
type model [pages]byte

func (m *model) change(t *rapid.T) (numbers []page.Number, content []byte) {
	numbers = rapid.SliceOfNDistinct(rapid.Map(rapid.IntRange(0, pages-1), func(n int) page.Number { return page.Number(n) }), 0, 40, rapid.ID).Draw(t, "pages")
	slices.Sort(numbers)
	for _, n := range numbers {
		m[n] = rapid.ByteMax(3).Draw(t, "fill")
		content = append(content, bytes.Repeat(m[n:n+1], page.Size)...)
	}
	return numbers, content
}

func (m *model) root() page.Hash { return m.tree(pages).Root() }

func (m *model) tree(size int) *hashtree.Tree {
	tree := hashtree.New(size)
	for n, fill := range m {
		if fill != 0 {
			tree.Set(page.Number(n), page.Sum(bytes.Repeat([]byte{fill}, page.Size)))
		}
	}
	return tree
}

func TestTheTreeFollowsMemoryThroughAnArrivalAndARun(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPuppet(t, guest.Config{})
		defer p.Close()
		m, want := &Machine{Guest: p}, new(model)
		require.NoError(t, m.Fill(want.change(t)))
		require.Nil(t, m.Tree())
		require.NoError(t, m.Settle())
		require.NoError(t, m.Fill(want.change(t)))
		require.Equal(t, want.root(), m.Tree().Root())
		numbers, content := want.change(t)
		require.NoError(t, m.FillHashed(numbers, sums(content, page.Sum), content))
		require.Equal(t, want.root(), m.Tree().Root())

		written := []page.Number{0}
		for range 4 {
			numbers, content := want.change(t)
			for i, n := range numbers {
				require.NoError(t, p.region.Write(n, page.At(content, i)))
			}
			if rapid.Bool().Draw(t, "a scan fails") {
				p.tracker.failure = errors.New("lost")
				_, err := m.Scan()
				require.ErrorIs(t, err, p.tracker.failure)
				p.tracker.failure = nil
			}
			tree, err := m.Scan()
			require.NoError(t, err)
			require.Equal(t, want.root(), tree.Root())
			tree.Set(0, page.Zero) // the caller's own copy

			got := make([]byte, len(content))
			require.NoError(t, m.Read(numbers, got))
			require.True(t, bytes.Equal(content, got))

			numbers = append(numbers, rapid.SampledFrom(written).Draw(t, "an earlier page"))
			written = append(written, numbers...)
			got, hashes := make([]byte, len(numbers)*page.Size), make([]page.Hash, len(numbers))
			require.NoError(t, m.ReadHashed(numbers, hashes, got))
			require.Equal(t, sums(got, Sum), hashes)
			for i, n := range numbers {
				require.True(t, bytes.Equal(bytes.Repeat(want[n:n+1], page.Size), page.At(got, i)))
			}
		}
	})
}

func sums(content []byte, sum func([]byte) page.Hash) []page.Hash {
	hashes := []page.Hash{}
	for p := range slices.Chunk(content, page.Size) {
		hashes = append(hashes, sum(p))
	}
	return hashes
}

func TestAnAuditTrustsNoEarlierHash(t *testing.T) {
	p := newPuppet(t, guest.Config{})
	defer p.Close()
	m, want := &Machine{Guest: p}, model{pages - 1: 7}
	require.NoError(t, m.Settle())
	require.NoError(t, p.region.Write(pages-1, bytes.Repeat([]byte{7}, page.Size)))
	require.NotEqual(t, want.root(), m.Tree().Root())
	tree, err := m.Audit()
	require.NoError(t, err)
	require.Equal(t, want.root(), tree.Root())
}

func TestWritesThatTheTrackerMissesShowInAnAuditAndInReads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPuppet(t, guest.Config{})
		defer p.Close()
		m, want := &Machine{Guest: p}, new(model)
		require.NoError(t, m.Fill(want.change(t)))
		require.NoError(t, m.Settle())
		for range 3 {
			numbers, content := want.change(t)
			require.NoError(t, m.write(numbers, content, func(int, int, bool) error { return nil })) // which makes holes too
			require.NoError(t, p.tracker.Reset())
			if rapid.Bool().Draw(t, "read") {
				hashes := make([]page.Hash, len(numbers))
				require.NoError(t, m.ReadHashed(numbers, hashes, make([]byte, len(content))))
				require.Equal(t, sums(content, Sum), hashes)
			}
			tree, err := m.Audit()
			require.NoError(t, err)
			require.Equal(t, want.root(), tree.Root())
		}
	})
}

func TestAnAuditFindsAnyOneBit(t *testing.T) {
	p := newPuppet(t, guest.Config{})
	defer p.Close()
	m, content := &Machine{Guest: p}, bytes.Repeat([]byte{7}, page.Size)
	require.NoError(t, m.Fill([]page.Number{pages - 1}, content))
	rapid.Check(t, func(t *rapid.T) {
		require.NoError(t, m.Settle())
		bit := rapid.IntRange(0, 8*page.Size-1).Draw(t, "bit")
		content[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, p.region.Write(pages-1, content))
		tree, err := m.Audit()
		require.NoError(t, err)
		require.Equal(t, Sum(content), tree.Get(pages-1))
	})
}

type puppeteer struct {
	guest.Driver
	t    *testing.T
	left []guest.Guest
}

func (d puppeteer) Adopt(context.Context) ([]guest.Guest, error) { return d.left, nil }

func (d puppeteer) Create(_ context.Context, c guest.Config) (guest.Guest, error) {
	return newPuppet(d.t, c), nil
}

func TestAPoolReportsExitsAndLetsTheLivingGo(t *testing.T) {
	old, exits := newPuppet(t, guest.Config{ID: "old", Desktop: "alice"}), make(chan string, 2)
	pool := NewPool(map[string]guest.Driver{"puppet": puppeteer{t: t, left: []guest.Guest{old}}}, slog.Default(), func(name string) { exits <- name }, func(guest.Guest) {})
	adopted, err := pool.Adopt(t.Context())
	require.NoError(t, err)
	require.Equal(t, []guest.Control{pool.Find("old")}, adopted)

	_, err = pool.Create(t.Context(), "bob", ledger.Spec{Guest: "qemu"})
	require.ErrorContains(t, err, `cannot run guests of kind "qemu"`)
	require.True(t, pool.usesDisk("bob", ledger.Spec{Guest: "qemu"}), "a guest of unknown kind may")
	created, err := pool.Create(t.Context(), "bob", ledger.Spec{Guest: "puppet"})
	require.NoError(t, err)
	require.Same(t, created, pool.Find(created.Config().ID))

	close(old.done)
	require.Equal(t, "alice", <-exits)
	<-old.closed
	require.Nil(t, pool.Find("old"))

	pool.Close()
	<-created.Guest.(*puppet).closed
	require.Empty(t, exits)
}

// To the kernel's two counts, a page that is allocated and never written is as one that is swapped out.
func TestAnAuditFillsNoHolesWhetherOrNotTheKernelCanListThem(t *testing.T) {
	for _, listed := range []bool{true, false} {
		p := newPuppet(t, guest.Config{})
		defer p.Close()
		m, want := &Machine{Guest: p}, model{1: 7, pages - 1: 7}
		for _, n := range []page.Number{1, pages - 1} {
			require.NoError(t, p.region.Write(n, bytes.Repeat([]byte{7}, page.Size)))
		}
		if !listed {
			require.NoError(t, unix.Fallocate(int(p.region.File().Fd()), 0, 0, page.Size))
			_, known := p.region.Held(nil, 0, pages)
			require.False(t, known)
		}
		tree, err := m.Audit()
		require.NoError(t, err)
		require.Equal(t, want.root(), tree.Root())
		data, err := p.region.Data()
		require.NoError(t, err)
		require.Equal(t, []page.Number{1, pages - 1}, data)
	}
}
