package archive

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A rig is a store and its archive, beside what they should hold.
type rig struct {
	t       testing.TB
	rand    *rand.Rand
	bytes   *rand.ChaCha8
	fs      vfs.FS
	dir     string
	pages   int
	store   *store.Store
	archive *Archive
	moments map[ID]*hashtree.Tree
}

func newRig(t testing.TB, fs vfs.FS, dir string, pages int, seed byte) *rig {
	r := &rig{t: t, bytes: rand.NewChaCha8([32]byte{seed}), fs: fs, dir: dir, pages: pages, moments: map[ID]*hashtree.Tree{}}
	r.rand = rand.New(r.bytes)
	r.open()
	t.Cleanup(func() { _ = r.store.Close() })
	return r
}

func (r *rig) open() {
	var err error
	r.store, err = store.Open(r.fs, r.dir+"/disk", r.pages)
	require.NoError(r.t, err)
	r.archive, err = Open(r.fs, r.dir+"/history", r.dir+"/disk")
	require.NoError(r.t, err)
}

func (r *rig) block(n int) store.Block {
	content := make([]byte, page.Size)
	_, _ = r.bytes.Read(content)
	return store.Block{Number: page.Number(n), Hash: page.Sum(content), Data: content}
}

func (r *rig) write(blocks ...store.Block) {
	require.NoError(r.t, r.store.Append(blocks, store.Stamp{}))
}

func (r *rig) tidy() {
	for more := true; more; {
		var err error
		more, err = r.store.Tidy()
		require.NoError(r.t, err)
	}
}

// take keeps the store's present moment, although meanwhile runs first.
func (r *rig) take(meanwhile func()) (ID, error) {
	view, err := r.store.View()
	require.NoError(r.t, err)
	defer view.Close()
	meanwhile()
	id, d := ID(r.rand.Uint64()|1), r.archive.Begin(view.Tree.Clone())
	defer d.Close()
	lacking, err := d.Commit(Moment{ID: id}, nil, view)
	if require.Empty(r.t, lacking); err == nil {
		r.moments[id] = view.Tree
	}
	return id, err
}

// fetch keeps a moment that differs a little from the store's, as one from another node would.
func (r *rig) fetch(meanwhile func()) error {
	tree, theirs := Resized(r.store.Tree(), r.pages-r.rand.IntN(2)*r.pages/2), map[page.Number]store.Block{}
	for range 3 {
		b := r.block(r.rand.IntN(tree.Pages()))
		theirs[b.Number] = b
		tree.Set(b.Number, b.Hash)
	}
	for n := range tree.All() {
		if _, ok := theirs[n]; !ok {
			blocks, err := r.store.Get([]page.Number{n})
			require.NoError(r.t, err)
			theirs[n] = blocks[0]
		}
	}
	id, d := ID(r.rand.Uint64()|1), r.archive.Begin(tree.Clone())
	defer d.Close()
	for meanwhile := meanwhile; ; meanwhile = func() {} {
		view, err := r.store.View()
		require.NoError(r.t, err)
		lacking, err := d.Commit(Moment{ID: id}, nil, view)
		if view.Close(); err != nil {
			return err
		} else if len(lacking) == 0 {
			r.moments[id] = tree
			return nil
		}
		meanwhile()
		for _, n := range lacking {
			if err := d.Put([]store.Block{theirs[n]}); err != nil {
				return err
			}
		}
	}
}

func (r *rig) check() {
	content := make([]byte, page.Size)
	for id, want := range r.moments {
		reader, err := r.archive.Read(id)
		require.NoError(r.t, err)
		require.Equal(r.t, want.Root(), reader.Tree().Root())
		for n, h := range want.All() {
			blocks, err := reader.Get([]page.Number{n})
			if err != nil || blocks[0].Unpack(content) != nil || page.Sum(content) != h {
				r.t.Fatalf("page %d of moment %d is wrong: %v", n, id, err)
			}
		}
		reader.Close()
	}
}

// space returns the size of all the files, each of which counts once however many names it has.
func (r *rig) space() (bytes int64) {
	seen := map[vfs.Identity]bool{}
	for _, dir := range []string{r.dir + "/disk/", r.dir + "/history/"} {
		names, _ := r.fs.List(dir)
		for _, name := range names {
			f, err := r.fs.Open(dir + name)
			require.NoError(r.t, err)
			id, _ := f.Identity()
			if size, _ := f.Size(); !seen[id] {
				seen[id], bytes = true, bytes+size
			}
			require.NoError(r.t, f.Close())
		}
	}
	return bytes
}

func TestEveryMomentReadsBackThroughCompactionFailuresAndPowerCuts(t *testing.T) {
	errFault := errors.New("a fault")
	for seed := range byte(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			fs := memfs.New()
			r := newRig(t, fs, "/d", 24, seed)
			churn := func() {
				for range r.rand.IntN(3) * r.rand.IntN(30) {
					r.write(r.block(r.rand.IntN(1 + r.rand.IntN(r.pages))))
				}
				r.write(store.Block{Number: page.Number(r.rand.IntN(r.pages)), Hash: []page.Hash{page.Zero, page.Absent}[r.rand.IntN(2)]})
				r.tidy()
			}
			for range 120 {
				fs.SetHook(func(_ memfs.Op, path string) error {
					if strings.Contains(path, "history") && r.rand.IntN(100) == 0 {
						return errFault
					}
					return nil
				})
				var err error
				switch ids := slices.Sorted(maps.Keys(r.moments)); r.rand.IntN(7) {
				case 0:
					_, err = r.take(churn)
				case 1:
					err = r.fetch(func() { _, _ = r.take(churn); _ = r.archive.Settle(r.store, true) })
				case 2, 3:
					if len(ids) > 3 {
						id := ids[r.rand.IntN(len(ids))]
						delete(r.moments, id)
						err = r.archive.Amend([]ID{id}, nil)
					}
				case 4, 5:
					churn()
					err = r.archive.Settle([]*store.Store{r.store, r.store, nil}[r.rand.IntN(3)], r.rand.IntN(2) == 0)
				case 6:
					fs.SetHook(nil)
					fs.Crash(r.rand)
					r.pages += r.rand.IntN(3)
					r.open()
					r.check()
				}
				if fs.SetHook(nil); err != nil {
					require.ErrorIs(t, err, errFault)
				}
			}
			require.NoError(t, errors.Join(r.store.Close(), store.Remove(fs, "/d/disk"), r.archive.Settle(nil, true)))
			r.check()
		})
	}
}

func TestMomentsCostOnlyWhatHasChangedHoweverOftenTheStoreIsCompacted(t *testing.T) {
	const pages, hot, moments = 512, 16, 6
	r := newRig(t, memfs.New(), "/d", pages, 1)
	for n := range pages {
		r.write(r.block(n))
	}
	for range moments {
		_, err := r.take(func() {})
		require.NoError(t, err)
		for layout := r.store.Layout(); r.store.Layout() == layout; r.tidy() {
			r.write(r.block(r.rand.IntN(hot) * pages / hot))
		}
	}
	assert.Greater(t, r.space()-r.store.Bytes(), int64(pages*page.Size), "links alone pin a whole disk")
	require.NoError(t, r.archive.Settle(r.store, false))
	assert.Less(t, r.space()-r.store.Bytes(), int64(moments*hot*page.Size*5/4))
	r.check()

	require.NoError(t, r.archive.Amend(slices.Collect(maps.Keys(r.moments)), nil))
	assert.Less(t, r.space()-r.store.Bytes(), int64(page.Size))
}

// A crampedFS makes no file while too much space is in use.
type crampedFS struct {
	vfs.FS
	full func() bool
}

func (c *crampedFS) Create(path string) (vfs.File, error) {
	if c.full() {
		return nil, syscall.ENOSPC
	}
	return c.FS.Create(path)
}

func TestDroppingAMomentFreesItsSpaceOnADiskThatHasLittleLeft(t *testing.T) {
	const pages = 3072
	fs := &crampedFS{memfs.New(), func() bool { return false }}
	r := newRig(t, fs, "/d", pages, 1)
	var ids []ID
	for _, stride := range []int{1, 2} { // so the second moment needs half of each of the first's files
		for n := 0; n < pages; n += stride {
			r.write(r.block(n))
			r.tidy()
		}
		id, err := r.take(func() {})
		require.NoError(t, err)
		ids = append(ids, id)
	}
	require.NoError(t, errors.Join(r.store.Close(), store.Remove(fs, "/d/disk"), r.archive.Settle(nil, true)))
	before := r.space()
	fs.full = func() bool { return r.space() > before+pages*page.Size/4 }
	delete(r.moments, ids[0])
	require.NoError(t, errors.Join(r.archive.Amend(ids[:1], nil), r.archive.Settle(nil, true)))
	require.Less(t, r.space(), int64(pages*page.Size*9/8))
	r.check()
}

func TestDamageIsReportedAndSparesLaterMoments(t *testing.T) {
	for _, name := range []string{"1", "2", IndexName} { // the segment, the map
		fs := memfs.New()
		r := newRig(t, fs, "/d", 4, 1)
		first := r.block(0)
		r.write(first, r.block(1), r.block(2))
		id, err := r.take(func() {})
		require.NoError(t, err)
		require.NoError(t, fs.Flip("/d/history/"+name, map[string]int64{"1": 1000}[name]+20))
		var reader *Reader
		if r.archive, err = Open(fs, "/d/history", "/d/disk"); err == nil {
			reader, err = r.archive.Read(id)
		}
		if name != "1" {
			require.ErrorIs(t, err, ErrDamaged, name)
		} else {
			require.NoError(t, err)
			_, err = reader.Get([]page.Number{0})
			require.ErrorAs(t, err, new(*store.RotError))
		}

		require.NoError(t, r.archive.Quarantine())
		r.write(first) // as its repair would
		delete(r.moments, id)
		_, err = r.take(func() {})
		require.NoError(t, err)
		r.check()
	}
}

func TestADraftRefusesABlockThatIsNotItsOwn(t *testing.T) {
	r := newRig(t, memfs.New(), "/d", 4, 1)
	right, wrong, tree := r.block(0), r.block(0), hashtree.New(4)
	tree.Set(0, right.Hash)
	d := r.archive.Begin(tree)
	require.Error(t, d.Put([]store.Block{wrong}))
	wrong.Hash = right.Hash
	require.Error(t, d.Put([]store.Block{wrong}))
}

func FuzzDecodeMap(f *testing.F) {
	f.Add(make([]byte, entrySize))
	f.Fuzz(func(t *testing.T, body []byte) {
		if entries, err := decodeMap(body); err == nil {
			require.Len(t, body, len(entries)*entrySize)
		}
	})
}

func TestAnArchiveOnAVolumeOfItsOwnCopiesWhatItCannotLink(t *testing.T) {
	fs := memfs.New()
	r := newRig(t, fs, "/d", 24, 1)
	for range 4 {
		fs.SetHook(func(op memfs.Op, _ string) error {
			if op == memfs.OpLink {
				return syscall.EXDEV
			}
			return nil
		})
		for range 12 {
			r.write(r.block(r.rand.IntN(r.pages)))
		}
		id, err := r.take(func() {})
		require.NoError(t, err)
		require.NoError(t, r.fetch(func() {}))
		delete(r.moments, id)
		require.NoError(t, errors.Join(r.archive.Amend([]ID{id}, nil), r.archive.Settle(r.store, true)))
		_, err = r.take(func() {})
		require.NoError(t, err)
		fs.Crash(r.rand)
		r.open()
		r.check()
	}
}

func TestADraftThatDoesNotFitLeavesRoomForADeletion(t *testing.T) {
	for _, crashed := range []bool{false, true} {
		mem := memfs.New()
		fs := &crampedFS{mem, func() bool { return false }}
		mem.SetHook(func(op memfs.Op, _ string) error {
			if op == memfs.OpLink {
				return syscall.EXDEV
			}
			return nil
		})
		r := newRig(t, fs, "/d", 24, 1)
		r.write(r.block(1))
		first, err := r.take(func() {})
		require.NoError(t, err)
		r.write(r.block(2))
		_, err = r.take(func() {})
		require.NoError(t, err)
		r.write(r.block(3))

		files := func() int {
			names, err := mem.List("/d/history")
			require.NoError(t, err)
			return len(names)
		}
		before := files()
		fs.full = func() bool { return files() > before }
		view, err := r.store.View()
		require.NoError(t, err)
		d := r.archive.Begin(view.Tree.Clone())
		_, err = d.Commit(Moment{ID: 2}, nil, view)
		view.Close()
		require.ErrorIs(t, err, syscall.ENOSPC)
		require.Greater(t, files(), before)
		if crashed {
			r.archive, err = Open(fs, "/d/history", "/d/disk")
			require.NoError(t, err)
		} else {
			d.Close()
			require.Equal(t, before, files())
		}
		delete(r.moments, first)
		require.NoError(t, r.archive.Amend([]ID{first}, nil))
		r.check()
	}
}
