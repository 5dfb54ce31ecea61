package record

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

// afterPowerCuts returns disks whose log has synced a record just before the power failed.
func afterPowerCuts(t *testing.T, head, body string) (disks []*memfs.FS, end int64) {
	fs := memfs.New()
	l, _ := mustLoad(t, fs)
	require.NoError(t, l.Append([]byte(head), []byte(body)))
	require.NoError(t, l.Sync())
	for seed := range uint64(20) {
		disks = append(disks, fs.Clone())
		disks[seed].Crash(rand.New(rand.NewPCG(seed, 0)))
	}
	return disks, l.End()
}

func TestASyncedRecordThatRotsAfterAPowerCutIsNotTakenForTorn(t *testing.T) {
	t.Run("in its head", func(t *testing.T) {
		disks, end := afterPowerCuts(t, "synced", "")
		for _, fs := range disks {
			require.NoError(t, fs.Flip(path, end-1))
			_, _, err := load(fs)
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
	t.Run("in its body, which its owner mends", func(t *testing.T) {
		disks, end := afterPowerCuts(t, "synced", strings.Repeat("body", 1000))
		for _, fs := range disks {
			require.NoError(t, fs.Flip(path, end-1000))
			_, contents := mustLoad(t, fs)
			require.Len(t, contents, 1)
		}
	})
}

const sectorSize = 512

func overwrite(t *testing.T, fs vfs.FS, offset int64, content []byte) {
	f, err := fs.Open(path)
	require.NoError(t, err)
	_, err = f.WriteAt(content, offset)
	require.NoError(t, err)
}

func TestASyncedRecordThatLosesASectorAfterAPowerCutIsNotTakenForTorn(t *testing.T) {
	const itsLength = Start + 4
	for offset, content := range map[int64][]byte{sectorSize: make([]byte, sectorSize), itsLength: {0xff, 0xff, 0xff, 0xff}} {
		disks, _ := afterPowerCuts(t, strings.Repeat("head", 1000), "")
		for _, fs := range disks {
			overwrite(t, fs, offset, content)
			_, _, err := load(fs)
			require.ErrorIs(t, err, ErrDamaged)
		}
	}
}

func TestATornRecordThatShowsOldDataIsNotTakenForRot(t *testing.T) {
	for sector := range int64(3) { // of its head, and of its body
		fs, l := twoRecords(t)
		require.NoError(t, l.Append([]byte(strings.Repeat("head", 256)), []byte(strings.Repeat("body", 256))))
		overwrite(t, fs, (1+sector)*sectorSize, []byte(strings.Repeat("old!", sectorSize/4)))
		_, contents := mustLoad(t, fs)
		require.Equal(t, []string{"first", "secondbody"}, contents)
	}
}

func TestResumingOnATornTailWaitsForNoSync(t *testing.T) {
	fs, l := twoRecords(t)
	require.NoError(t, l.Append([]byte(strings.Repeat("torn", 1000))))
	require.NoError(t, l.file.Truncate(l.End()-1))
	require.NoError(t, l.file.Sync())
	l, err := Resume(vfs.AroundSyncs(fs, func(func() error) error { return errors.ErrUnsupported }), path, func(Record) error { return nil })
	require.NoError(t, err)
	require.ErrorIs(t, l.Append([]byte("next")), errors.ErrUnsupported, "the tail goes for good before it is written over")
}
