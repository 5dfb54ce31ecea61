package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// FuzzSalvage changes one byte of a store's files. What is then called whole has every page as it was, or reports its rot.
func FuzzSalvage(f *testing.F) {
	for _, offset := range []uint16{0, 13, record.Start, record.Start + record.Overhead, 200, 5000} {
		for segment := range uint8(3) {
			f.Add(segment, offset)
		}
	}
	f.Fuzz(func(t *testing.T, segment uint8, offset uint16) {
		fs, s := threeSegments(t)
		require.NoError(t, s.Append(nil, stampOf(2))) // or it would count as catching up
		require.NoError(t, s.Sync())
		want := s.Tree()
		require.NoError(t, s.Close())
		sound, whole, err := Salvage(fs, s.dir, s.pages)
		require.NoError(t, err)
		require.True(t, whole)
		require.Equal(t, want.Root(), sound.Tree().Root())

		spans, _ := listSegments(fs, s.dir)
		file := spans[int(segment)%len(spans)].path(s.dir)
		content, _ := vfs.ReadFile(fs, file)
		at := int64(int(offset) % len(content))
		require.NoError(t, fs.Flip(file, at))
		left, whole, err := Salvage(fs, s.dir, s.pages)
		require.NoError(t, err)
		if whole || at < record.Start {
			require.Equal(t, want.Root(), left.Tree().Root())
		}
		require.False(t, whole && at < record.Start)
	})
}
