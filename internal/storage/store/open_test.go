package store

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// FuzzOpen writes a sealed segment and a newer one with good checksums, so that their content gets past the log.
func FuzzOpen(f *testing.F) {
	raw := blockOf(3, rawContent)
	one := head{stamp: stampOf(1), entries: []entry{{number: raw.Number, hash: raw.Hash, extent: extent{offset: uint32(record.Start), length: 9}}, {number: 4, hash: page.Zero}}}
	f.Add(one.encode(), head{stamp: stampOf(2), entries: []entry{{number: 4}}}.encode(), uint32(1), uint32(2))
	f.Fuzz(func(t *testing.T, summary, newest []byte, last, next uint32) {
		fs := memfs.New()
		require.NoError(t, fs.MkdirAll(testDir))
		sealed, err := record.Create(fs, span{firstSegment, segmentID(last)}.path(testDir), raw.Data)
		require.NoError(t, err)
		if sealed.Seal(summary) != nil {
			return
		}
		if _, err := record.Create(fs, span{segmentID(next), segmentID(next)}.path(testDir), newest); err != nil {
			return
		}
		s, err := Open(fs, testDir, testPages)
		if err != nil {
			return
		}
		defer s.Close()
		_, _ = s.Read(0, make([]byte, 8*page.Size)) // its data may be missing
		require.NoError(t, s.Append([]Block{raw}, stampOf(3)))
		got, err := s.Get([]page.Number{raw.Number})
		require.NoError(t, err)
		require.Equal(t, raw.Data, got[0].Data)
	})
}

func TestACopyThatKeepsItsDateIsBackdated(t *testing.T) {
	dir := t.TempDir()
	s, err := Open(vfs.OS, dir, 1)
	require.NoError(t, err)
	defer s.Close()
	require.False(t, Backdated(vfs.OS, dir))

	name, then := s.newest().path(dir), time.Now().Add(-time.Minute)
	var stat unix.Statx_t
	if require.NoError(t, unix.Statx(unix.AT_FDCWD, name, 0, unix.STATX_BTIME, &stat)); stat.Mask&unix.STATX_BTIME == 0 {
		t.Skip("this file system keeps no time of birth")
	}
	require.NoError(t, os.Chtimes(name, then, then))
	require.True(t, Backdated(vfs.OS, dir))
}
