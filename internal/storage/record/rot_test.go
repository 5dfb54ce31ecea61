package record

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestASyncedRecordThatRotsAfterAPowerCutIsNotTakenForTorn(t *testing.T) {
	fs := memfs.New()
	l, _ := mustLoad(t, fs)
	require.NoError(t, l.Append([]byte("synced")))
	require.NoError(t, l.Sync())
	openbug.Shows(t, "rot-taken-for-torn", func(b openbug.T) {
		for seed := range uint64(20) { // of which some keep the watermark from the disk
			after := fs.Clone()
			after.Crash(rand.New(rand.NewPCG(seed, 0)))
			require.NoError(t, after.Flip(path, l.End()-1))
			_, _, err := load(after)
			require.ErrorIs(b, err, ErrDamaged)
		}
	})
}
