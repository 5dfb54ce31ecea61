package standby

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	discard = slog.New(slog.DiscardHandler)
	spec    = ledger.Spec{ID: "0a", MemoryBytes: 5<<30 + page.Size}
	last    = page.Number(page.Count(spec.MemoryBytes) - 1)
)

// A version names a page's content: zeros, the image's block, and then by turns text and noise.
type version byte

const (
	zeros version = iota
	based
	text
	noise
)

func (v version) content() []byte {
	content := bytes.Repeat([]byte{byte(v)}, page.Size)
	if v%2 == 1 {
		_, _ = rand.NewChaCha8([32]byte{byte(v)}).Read(content)
	}
	return content
}

func hashOf(content []byte) page.Hash {
	if h := page.Sum(content); h != page.Zero {
		return h
	}
	return page.Absent
}

func testImage(t testing.TB) *image.Image {
	library, err := image.OpenLibrary(t.TempDir())
	require.NoError(t, err)
	importer, err := library.Import(page.Size, nil)
	require.NoError(t, err)
	require.NoError(t, importer.Write(0, based.content()))
	layers, err := importer.Commit()
	require.NoError(t, err)
	img, err := library.Open(layers)
	require.NoError(t, err)
	return img
}

func put(m *Memory, n page.Number, v version) {
	content := v.content()
	m.Put([]page.Number{n}, []page.Hash{hashOf(content)}, content, time.Now())
}

// get fails the test unless the page is true to the hash that comes with it.
func get(t assert.TestingT, m *Memory, n page.Number) page.Hash {
	content := text.content()
	h := m.Read([]page.Number{n}, func(int) []byte { return content })[0]
	assert.Equal(t, h, hashOf(content), "page %d", n)
	return h
}

func take(t require.TestingT, s *Shelf, spec ledger.Spec, img *image.Image) (*Memory, func()) {
	m, release, err := s.Take(context.Background(), "ann", spec, img)
	require.NoError(t, err)
	return m, release
}

func openShelf(t require.TestingT, dir string) *Shelf {
	s, err := OpenShelf(Config{Dir: dir, Log: discard})
	require.NoError(t, err)
	return s
}

func rot(t *rapid.T, dir string) {
	files, err := filepath.Glob(filepath.Join(dir, "*", "*"))
	require.NoError(t, err)
	if len(files) == 0 { // nothing has been put
		return
	}
	path := rapid.SampledFrom(files).Draw(t, "file")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[rapid.IntRange(0, 999).Draw(t, "thousandths")*len(content)/1000] ^= 1
	require.NoError(t, os.WriteFile(path, content, 0o600))
}

func TestAMemoryGivesBackWhatWasPutOrOwnsUpToTheLoss(t *testing.T) {
	img, root := testImage(t), t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir := filepath.Join(root, "standbys")
		defer os.RemoveAll(dir)
		shelf := openShelf(t, dir)
		defer func() { shelf.Close() }()
		m, _ := take(t, shelf, spec, img)
		reopen := func(meanwhile func()) {
			shelf.Close()
			meanwhile()
			shelf = openShelf(t, dir)
			m, _ = take(t, shelf, spec, img)
		}
		numbers := rapid.SampledFrom([]page.Number{0, 1, 2, 1 << 20, last})
		want, rotten := map[page.Number]page.Hash{}, false
		for range rapid.IntRange(1, 40).Draw(t, "steps") {
			n := numbers.Draw(t, "page")
			switch action := rapid.IntRange(0, 15).Draw(t, "action"); {
			case action == 15:
				reopen(func() { rot(t, dir) })
				for n := range want { // a damaged store may be older, or empty
					want[n] = m.Tree().Get(n)
				}
				rotten = true
			case action == 14:
				reopen(func() {})
			case action%2 == 0:
				v := version(rapid.IntRange(0, 5).Draw(t, "version"))
				put(m, n, v)
				want[n] = hashOf(v.content())
			}
			if rotten {
				want[n] = m.Tree().Get(n)
			}
			require.Equal(t, want[n], m.Tree().Get(n))
			got := get(t, m, n)
			require.Equal(t, got != want[n], m.Lost())
			if got != want[n] {
				require.True(t, rotten)
				require.Equal(t, page.Absent, got)
				require.Equal(t, page.Absent, m.Tree().Get(n))
			}
		}
	})
}

func TestOneRottenPageCostsOnlyItself(t *testing.T) {
	img, dir := testImage(t), t.TempDir()
	shelf := openShelf(t, dir)
	m, _ := take(t, shelf, spec, img)
	put(m, 0, text)
	put(m, 1, noise)
	put(m, 2, based)
	shelf.Close()
	files, err := filepath.Glob(filepath.Join(dir, "*", "*"))
	require.NoError(t, err)
	stored, err := os.ReadFile(files[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, based.content()), "the image has it")
	stored[bytes.Index(stored, noise.content())] ^= 1
	require.NoError(t, os.WriteFile(files[0], stored, 0o600))

	shelf = openShelf(t, dir)
	defer shelf.Close()
	m, _ = take(t, shelf, spec, img)
	got := make([]byte, 3*page.Size)
	m.Read([]page.Number{0, 1, 2}, func(i int) []byte { return page.At(got, i) })
	require.Equal(t, bytes.Join([][]byte{text.content(), zeros.content(), based.content()}, nil), got)
	require.True(t, m.Lost())
	put(m, 1, noise)
	require.Equal(t, hashOf(noise.content()), get(t, m, 1))
}

// A failing disk refuses writes once it is broken.
type (
	failing struct {
		vfs.FS
		broken *atomic.Bool
	}
	failingFile struct {
		vfs.File
		broken *atomic.Bool
	}
)

func (f failing) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return failingFile{file, f.broken}, err
}

func (f failing) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return failingFile{file, f.broken}, err
}

func (f failingFile) WriteAt(p []byte, off int64) (int, error) {
	if f.broken.Load() {
		return 0, errors.New("no space left")
	}
	return f.File.WriteAt(p, off)
}

func TestAFailingDiskLosesPagesAndHoldsUpNobody(t *testing.T) {
	const count = 4 * leastCached
	disk := failing{vfs.OS, new(atomic.Bool)}
	s, err := store.Open(disk, t.TempDir(), count)
	require.NoError(t, err)
	m := storedMemory(s, discard)
	m.image.Store(testImage(t))
	defer m.close()
	disk.broken.Store(true)
	for n := range page.Number(count) {
		put(m, n, text)
	}
	require.True(t, m.failed.Load())
	require.Equal(t, page.Absent, get(t, m, 0))
	require.True(t, m.Lost())
}

// A slowFS takes its time over each sync.
type (
	slowFS   struct{ vfs.FS }
	slowFile struct{ vfs.File }
)

func (f slowFS) Create(path string) (vfs.File, error) {
	file, err := f.FS.Create(path)
	return slowFile{file}, err
}

func (f slowFS) Open(path string) (vfs.File, error) {
	file, err := f.FS.Open(path)
	return slowFile{file}, err
}

func (f slowFile) Sync() error {
	time.Sleep(2 * slowSync)
	return f.File.Sync()
}

func TestACopyOnASlowDiskSaysSoBeforeAPutWouldWait(t *testing.T) {
	t.Parallel()
	const count = 16 * leastCached
	s, err := store.Open(slowFS{vfs.OS}, t.TempDir(), count)
	require.NoError(t, err)
	m := storedMemory(s, discard)
	m.image.Store(testImage(t))
	defer m.abandon()
	require.False(t, m.Stalling())
	for n := page.Number(0); !m.Stalling(); n++ {
		require.Less(t, int(n), count)
		put(m, n, text)
	}
}

func TestReadsAreTrueWhilePagesAreReplacedAndStored(t *testing.T) {
	const count, passes = 2 * leastCached, 4
	s, err := store.Open(vfs.OS, t.TempDir(), count)
	require.NoError(t, err)
	m := storedMemory(s, discard)
	m.image.Store(testImage(t))
	defer m.close()
	var writer sync.WaitGroup
	var done atomic.Bool
	writer.Go(func() {
		defer done.Store(true)
		for i := range passes * count {
			put(m, page.Number(i%count), text+version(i/count))
		}
	})
	for n := 0; !done.Load(); n++ {
		get(t, m, page.Number(n*7%count))
	}
	writer.Wait()
	require.False(t, m.Lost())
	for n := range page.Number(count) {
		require.Equal(t, hashOf((text + passes - 1).content()), get(t, m, n))
	}
}

func TestACopyHasOneUserAndBelongsToOneDesktop(t *testing.T) {
	img, dir := testImage(t), t.TempDir()
	shelf := openShelf(t, dir)
	defer shelf.Close()
	m, release := take(t, shelf, spec, img)
	put(m, last, noise)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, err := shelf.Take(ctx, "ann", spec, img)
	require.ErrorIs(t, err, context.Canceled)
	release()

	m, release = take(t, shelf, spec, img)
	require.Equal(t, 1, m.Tree().Len())
	release()
	m, _ = take(t, shelf, ledger.Spec{ID: "0b", MemoryBytes: page.Size}, img)
	require.Zero(t, m.Tree().Len(), "a later desktop of the name sees nothing of the first")
	require.NoDirExists(t, shelf.slot("ann").path(spec.ID))
}
