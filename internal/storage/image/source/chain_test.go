package source

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	written "github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
)

// export writes a file with some random runs of data and of zeros, and makes the same changes to disk.
func export(t testing.TB, path string, disk []byte, label written.Label, seed uint64) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	f, err := os.Create(path)
	require.NoError(t, err)
	defer f.Close()
	w := written.NewWriter(f, int64(len(disk)))
	if w.Label = label; label.BackingFile != "" {
		w, err = written.NewIncrement(f, int64(len(disk)), label)
		require.NoError(t, err)
	}
	content := rand.NewChaCha8([32]byte{byte(seed)})
	draw := rand.New(content)
	for i := range 12 {
		off := draw.IntN(len(disk)/page.Size) * page.Size
		run := disk[off:min(len(disk), off+(1+draw.IntN(40))*page.Size)]
		if clear(run); i%3 > 0 {
			_, _ = content.Read(run)
			clear(page.At(run, len(run)/page.Size/2))
		}
		_, err := w.WriteAt(run, int64(off))
		require.NoError(t, err)
	}
	require.NoError(t, w.Finish())
}

func readChain(path string) ([]byte, error) {
	s, err := OpenChain(path, Detect)
	if err != nil {
		return nil, err
	}
	defer s.Close()
	disk := make([]byte, min(s.Size(), 8<<20))
	for e, err := range s.Extents() {
		if err != nil || e.Offset >= int64(len(disk)) {
			return disk, err
		}
		copy(disk[e.Offset:], e.Data)
	}
	return disk, nil
}

func TestEachFileOfAChainReadsAsItsDiskWas(t *testing.T) {
	dir, label := t.TempDir(), written.Label{}
	var disk []byte
	for i, blocks := range []int{301, 301, 1100, 90, 700, 700} { // a disk grows, and shrinks in a rollback
		disk = append(disk, make([]byte, blocks*page.Size)...)[: blocks*page.Size : blocks*page.Size]
		name := fmt.Sprint("day", i, "/disk.qcow2")
		label.Content = fmt.Sprint(i)
		export(t, filepath.Join(dir, name), disk, label, uint64(i))
		got, err := readChain(filepath.Join(dir, name))
		require.NoError(t, err)
		require.True(t, string(disk) == string(got), name) //nolint:testifylint // too long to print
		label = written.Label{BackingFile: "../" + name, BackingContent: label.Content}
	}
}

func TestAChainThatIsNotTheExportedOneIsRefused(t *testing.T) {
	dir, disk := t.TempDir(), make([]byte, 8*page.Size)
	export(t, filepath.Join(dir, "theirs.qcow2"), disk, written.Label{}, 0)
	export(t, filepath.Join(dir, "own", "other.qcow2"), disk, written.Label{Content: "other"}, 0)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "own", "keys"), disk, 0o600))
	export(t, filepath.Join(dir, "own", "packed.qcow2"), disk, written.Label{}, 0)
	for label, want := range map[written.Label]string{
		{BackingFile: "../theirs.qcow2"}:                              "has a backing file",
		{BackingFile: "other.qcow2"}:                                  "has a backing file", // as one user's file may name the next one's
		{BackingFile: "../theirs.qcow2", BackingContent: "a"}:         "theirs.qcow2 is not the export",
		{BackingFile: "other.qcow2", BackingContent: "a"}:             "other.qcow2 is not the export",
		{BackingFile: "packed.qcow2", BackingContent: "a"}:            "packed.qcow2 is not the export",
		{BackingFile: "keys", BackingContent: "a"}:                    "keys: it has no qcow2 header",
		{BackingFile: "gone.qcow2", BackingContent: "a"}:              "gone.qcow2: no such file",
		{Content: "a", BackingFile: "top.qcow2", BackingContent: "a"}: "goes round",
	} {
		path := filepath.Join(dir, "own", "top.qcow2")
		export(t, path, disk, label, 0)
		_, err := readChain(path)
		require.ErrorContains(t, err, want)
	}
}

// seal gives an export its digest, as the command does.
func seal(t *testing.T, path string, disk []byte, label written.Label, seed uint64) error {
	export(t, path, slices.Clone(disk), label, seed)
	s, err := OpenChain(path, Qcow2)
	require.NoError(t, err)
	defer s.Close()
	label.Digest, err = s.Digest(t.Context())
	export(t, path, disk, label, seed)
	return err
}

func TestAChainIsRefusedOnceAnyOfItsFilesReadsDifferently(t *testing.T) {
	names := []string{"mon", "tue", "wed"}
	for _, altered := range names {
		dir, disk, label := t.TempDir(), make([]byte, 900*page.Size), written.Label{}
		for i, name := range names {
			label.Content = name
			require.NoError(t, seal(t, filepath.Join(dir, name), disk, label, uint64(i)))
			label = written.Label{BackingFile: name, BackingContent: name}
		}
		got, err := readChain(filepath.Join(dir, "wed"))
		require.NoError(t, err)
		require.True(t, string(disk) == string(got)) //nolint:testifylint // too long to print

		file, err := os.ReadFile(filepath.Join(dir, altered))
		require.NoError(t, err)
		shown := -1
		for block := range slices.Chunk(disk, page.Size) {
			if shown < 0 && !page.IsZero(block) {
				shown = bytes.Index(file, block)
			}
		}
		file[shown]++
		require.NoError(t, os.WriteFile(filepath.Join(dir, altered), file, 0o600))
		_, err = readChain(filepath.Join(dir, "wed"))
		require.ErrorIs(t, err, errAltered, altered)
		require.ErrorIs(t, seal(t, filepath.Join(dir, "thu"), disk, label, 9), errAltered, altered)
	}
}

func TestNoChainIsVouchedForByTheHashOfItsLastFile(t *testing.T) {
	dir, disk := t.TempDir(), make([]byte, 8*page.Size)
	export(t, filepath.Join(dir, "base"), disk, written.Label{Content: "a"}, 0)
	export(t, filepath.Join(dir, "top"), disk, written.Label{BackingFile: "base", BackingContent: "a"}, 1)
	s, err := OpenChain(filepath.Join(dir, "top"), Detect)
	require.NoError(t, err)
	defer s.Close()
	_, err = s.SHA256(t.Context())
	require.ErrorContains(t, err, "would not cover")
}

func FuzzOpenChain(f *testing.F) {
	dir, disk := f.TempDir(), make([]byte, 3*page.Size)
	top := filepath.Join(dir, "top")
	export(f, filepath.Join(dir, "base"), disk, written.Label{Content: "a"}, 0)
	export(f, top, disk, written.Label{BackingFile: "base", BackingContent: "a"}, 1)
	seed, err := os.ReadFile(top)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, file []byte) {
		require.NoError(t, os.WriteFile(top, file, 0o600))
		if disk, err := readChain(top); err == nil {
			require.Zero(t, len(disk)%page.Size)
		}
	})
}
