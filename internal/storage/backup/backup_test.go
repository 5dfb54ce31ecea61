package backup

import (
	"archive/tar"
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const pages, batch = 1536, 128

// A busy is a store that is being written, with the root that it had after each write.
type busy struct {
	*store.Store
	Folder
	roots sync.Map
}

func newBusy(t *testing.T) *busy {
	b := &busy{Folder: Folder{Root: t.TempDir(), Omit: func(path string) bool { return filepath.Base(path) == "omitted" }}}
	var err error
	b.Store, err = store.Resume(vfs.AroundSyncs(vfs.OS, func(func() error) error { return nil }), filepath.Join(b.Root, "disk"), pages)
	require.NoError(t, err)
	t.Cleanup(func() { b.Close() })
	require.NoError(t, b.write(pages/batch))
	return b
}

func (b *busy) write(times int) (err error) {
	for ; times > 0 && err == nil; times-- {
		stamp, blocks, content := b.Stamp(), make([]store.Block, batch), make([]byte, page.Size)
		stamp.Position.Seq++
		_, _ = rand.Read(content)
		for i, hash := 0, page.Sum(content); i < batch; i++ {
			blocks[i] = store.Block{Number: page.Number((int(stamp.Position.Seq)*batch + i) % pages), Hash: hash, Data: content}
		}
		err = b.Append(blocks, stamp)
		b.roots.Store(stamp, b.Tree().Root())
		for more := true; more && err == nil; {
			more, err = b.Tidy()
		}
		err = errors.Join(err, b.Sync())
	}
	return err
}

// restore unpacks an archive, and requires that its store is one that there has been.
func (b *busy) restore(t *testing.T, saved io.Reader) (*memfs.FS, store.Stamp) {
	fs, r := memfs.New(), tar.NewReader(saved)
	require.NoError(t, fs.MkdirAll("data"))
	for h, err := r.Next(); !errors.Is(err, io.EOF); h, err = r.Next() {
		require.NoError(t, err)
		content, err := io.ReadAll(r)
		require.NoError(t, err)
		switch path := filepath.Join("data", h.Name); h.Typeflag {
		case tar.TypeDir:
			require.NoError(t, fs.MkdirAll(path))
		case tar.TypeLink:
			require.NoError(t, fs.Link(filepath.Join("data", h.Linkname), path))
		default:
			require.NoError(t, vfs.WriteFile(fs, path, content))
		}
	}
	s, err := store.Resume(fs, "data/disk", pages)
	require.NoError(t, err)
	root, _ := b.roots.Load(s.Stamp())
	require.Equal(t, root, s.Tree().Root())
	return fs, s.Stamp()
}

// A slowTape lets something happen for each MiB that it takes, beginning before the first.
type slowTape struct {
	content   bytes.Buffer
	next      int
	meanwhile func()
}

func (s *slowTape) Write(p []byte) (int, error) {
	if s.meanwhile != nil && s.content.Len() >= s.next {
		s.next += 1 << 20
		s.meanwhile()
	}
	return s.content.Write(p)
}

func (s *slowTape) Seek(int64, int) (int64, error) { return int64(s.content.Len()), nil }

func (s *slowTape) Truncate(size int64) error {
	s.content.Truncate(int(size))
	return nil
}

func TestABackupOfAStoreInUseHasWhatWasWrittenBeforeIt(t *testing.T) {
	b := newBusy(t)
	began, tape := b.Stamp(), &slowTape{meanwhile: func() { require.NoError(t, b.write(4)) }}
	require.NoError(t, b.Archive(t.Context(), tape))
	_, restored := b.restore(t, &tape.content)
	require.Equal(t, began, restored)
}

func TestABackupIsWholeWheneverItBegins(t *testing.T) {
	b := newBusy(t)
	var writer sync.WaitGroup
	var enough atomic.Bool
	writer.Go(func() {
		for ok := true; ok && !enough.Load(); {
			ok = assert.NoError(t, b.write(1))
		}
	})
	defer writer.Wait()
	defer enough.Store(true)
	for range 8 {
		var tape slowTape
		require.NoError(t, b.Archive(t.Context(), &tape))
		b.restore(t, &tape.content)
	}
}

func TestABackupHoldsACheckpointsFilesOnce(t *testing.T) {
	b := newBusy(t)
	mark, checkpoint := b.Mark(), filepath.Join(b.Root, "checkpoint")
	require.NoError(t, errors.Join(os.Mkdir(checkpoint, 0o700), mark.Link(checkpoint), os.WriteFile(filepath.Join(b.Root, "omitted"), make([]byte, 1<<20), 0o600)))
	var tape slowTape
	require.NoError(t, b.Archive(t.Context(), &tape))
	require.InDelta(t, b.Bytes(), tape.content.Len(), 1<<16)
	fs, _ := b.restore(t, &tape.content)
	saved, err := store.OpenSnapshot(fs, "data/checkpoint", pages, mark.End)
	require.NoError(t, err)
	require.Equal(t, b.Tree().Root(), saved.Tree().Root())
}

func TestABackupGoesOnWithoutALayerThatIsErased(t *testing.T) {
	b, tape := newBusy(t), &slowTape{next: 1 << 20}
	layer := filepath.Join(b.Root, "a.layer")
	require.NoError(t, os.WriteFile(layer, make([]byte, 2<<20), 0o600))
	tape.meanwhile = sync.OnceFunc(func() { require.NoError(t, errors.Join(os.Truncate(layer, 0), os.Remove(layer))) })
	require.NoError(t, b.Archive(t.Context(), tape))
	fs, _ := b.restore(t, &tape.content)
	names, err := fs.List("data")
	require.NoError(t, err)
	require.NotContains(t, names, "a.layer")
}

// A folder whose name lies between a map's and the index's stands for any delay between the opening of the two.
func TestABackupHasTheWholeMapOfASnapshotThatIsTakenMeanwhile(t *testing.T) {
	root := t.TempDir()
	write := func(name, content string) {
		require.NoError(t, vfs.WriteFile(vfs.OS, filepath.Join(root, name), []byte(content)))
	}
	write("1", "half")
	write(archive.IndexName, "old")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "delay", "here"), 0o700))
	commit := sync.OnceFunc(func() { write("1", "whole"); write(archive.IndexName, "new") })
	var tape slowTape
	require.NoError(t, Folder{Root: root, Omit: func(path string) bool {
		if filepath.Base(path) == "here" {
			commit()
		}
		return false
	}}.Archive(t.Context(), &tape))
	out := t.TempDir()
	require.NoError(t, Unpack(t.Context(), &tape.content, out))
	index, err := os.ReadFile(filepath.Join(out, archive.IndexName))
	require.NoError(t, err)
	saved, err := os.ReadFile(filepath.Join(out, "1"))
	require.NoError(t, err)
	require.NotEqual(t, "new half", string(index)+" "+string(saved))
}

// Whatever the names' order, the ledger counts on no later write, and a label speaks of every one.
func TestABackupHasALogFromBeforeItsStoresAndLabelsFromAfter(t *testing.T) {
	root := t.TempDir()
	write := func(content string) {
		for _, name := range []string{"a-label", "z-log"} {
			require.NoError(t, vfs.WriteFile(vfs.OS, filepath.Join(root, name), []byte(content)))
		}
	}
	write("old")
	require.NoError(t, os.MkdirAll(filepath.Join(root, "disk", "here"), 0o700))
	change := sync.OnceFunc(func() { write("new") })
	var tape slowTape
	require.NoError(t, Folder{Root: root, Log: filepath.Join(root, "z-log"), Label: "a-label", Omit: func(path string) bool {
		if filepath.Base(path) == "here" {
			change()
		}
		return false
	}}.Archive(t.Context(), &tape))
	out := t.TempDir()
	require.NoError(t, Unpack(t.Context(), &tape.content, out))
	for name, want := range map[string]string{"a-label": "new", "z-log": "old"} {
		saved, err := os.ReadFile(filepath.Join(out, name))
		require.NoError(t, err)
		require.Equal(t, want, string(saved), name)
	}
}
