package image

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// The sample disk has 600 blocks of data, and then as many of zeros.
const sampleBlocks = 600

func noise(seed byte, blocks int) []byte {
	data := make([]byte, blocks*page.Size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

func sample(seed byte) []byte {
	return append(noise(seed, sampleBlocks), make([]byte, sampleBlocks*page.Size)...)
}

func newLibrary(t testing.TB, shared ...string) *Library {
	l, err := OpenLibrary(t.TempDir(), shared...)
	require.NoError(t, err)
	return l
}

func importDisk(t require.TestingT, l *Library, disk []byte, parent ...page.Hash) []page.Hash {
	m, err := l.Import(int64(len(disk)), parent)
	require.NoError(t, err)
	require.NoError(t, m.Write(0, disk))
	layers, err := m.Commit()
	require.NoError(t, err)
	return layers
}

// stocked returns a library that holds sample(1), and the name of its one layer.
func stocked(t testing.TB) (*Library, page.Hash) {
	l := newLibrary(t)
	return l, importDisk(t, l, sample(1))[0]
}

func open(t require.TestingT, l *Library, layers ...page.Hash) *Image {
	image, err := l.Open(layers)
	require.NoError(t, err)
	return image
}

func requireContent(t require.TestingT, want []byte, image *Image) {
	got := bytes.Repeat([]byte{0xff}, int(image.Size()))
	require.NoError(t, image.Read(0, got))
	require.True(t, bytes.Equal(want, got), "the image has other content")
}

func requireCorrupt(t require.TestingT, name page.Hash, err error) {
	var corrupt *CorruptError
	require.ErrorAs(t, err, &corrupt)
	require.Equal(t, name, corrupt.Layer)
	require.ErrorContains(t, err, name.String())
}

func requireMissing(t require.TestingT, name page.Hash, err error) {
	require.Equal(t, &MissingError{Layer: name}, err)
}

// A damage rewrites the sample's layer file in place.
type damage func(t *testing.T, file []byte) []byte

func flip(offset int64) damage {
	return func(_ *testing.T, file []byte) []byte {
		file[offset] ^= 0x10
		return file
	}
}

var damages = map[string]damage{
	"a bit in the data":  flip(layer.Offset(300) + 7),
	"a bit in the index": flip(layer.Offset(sampleBlocks) + 300*40 + 1),
	"truncated":          func(_ *testing.T, file []byte) []byte { return file[:len(file)/2] },
	"emptied":            func(*testing.T, []byte) []byte { return nil },
	"another layer's bytes": func(t *testing.T, _ []byte) []byte {
		other := newLibrary(t)
		file, err := os.ReadFile(LayerPath(other.dir, importDisk(t, other, sample(2))[0]))
		require.NoError(t, err)
		return file
	},
}

// rot damages a layer as a disk would, leaving the file's time alone.
func (d damage) rot(t *testing.T, l *Library, name page.Hash) { d.apply(t, l, name, 0) }

// edit damages a layer as a program would.
func (d damage) edit(t *testing.T, l *Library, name page.Hash) { d.apply(t, l, name, time.Second) }

func (d damage) apply(t *testing.T, l *Library, name page.Hash, later time.Duration) {
	path := LayerPath(l.dir, name)
	info, err := os.Stat(path)
	require.NoError(t, err)
	file, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, d(t, file), 0o600))
	require.NoError(t, os.Chtimes(path, time.Time{}, info.ModTime().Add(later)))
}

func filesIn(t *testing.T, l *Library) []os.DirEntry {
	entries, err := os.ReadDir(l.dir)
	require.NoError(t, err)
	return entries
}
