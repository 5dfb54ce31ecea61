package memory

import (
	"os"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// reopen returns the hold that another process would have on a region.
func reopen(t *testing.T, r *Region) *Region {
	fd, err := unix.Dup(int(r.File().Fd()))
	require.NoError(t, err)
	other, err := Open(os.NewFile(uintptr(fd), "memory"))
	require.NoError(t, err)
	t.Cleanup(func() { other.Close() })
	return other
}

func TestOnlyItsGuestCanChangeASealedRegion(t *testing.T) {
	guests, err := Create(4 * page.Size)
	require.NoError(t, err)
	defer guests.Close()
	own, err := guests.Map()
	require.NoError(t, err)
	defer own.Close()
	daemons, content := reopen(t, guests), make([]byte, page.Size)
	content[0] = 1
	require.NoError(t, daemons.Write(1, content))
	require.NoError(t, daemons.Seal())
	require.NoError(t, daemons.Disarm())

	_, err = guests.File().WriteAt(content, 0)
	require.ErrorIs(t, err, unix.EPERM)
	_, err = guests.Map()
	require.ErrorIs(t, err, unix.EPERM)
	require.ErrorIs(t, guests.Zero(1, 1), unix.EPERM)
	require.ErrorIs(t, unix.Madvise(own.Bytes, unix.MADV_REMOVE), unix.EPERM)

	own.Bytes[page.Size] = 2
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	for _, r := range []*Region{daemons, reopen(t, guests)} { // the second is the next daemon's
		require.NoError(t, r.Seal())
		require.ErrorIs(t, r.Write(1, content), ErrSealed)
		require.ErrorIs(t, r.Zero(1, 1), ErrSealed)
		require.NoError(t, r.Visit(1, 1, func(p []byte) {
			require.EqualValues(t, 2, p[0])
			require.Panics(t, func() { p[0] = 3 })
		}))
		tracker, err := NewComparingTracker(r)
		require.NoError(t, err)
		require.NoError(t, tracker.Close())
	}
}

func TestARegionOfAnEarlierReleaseIsSealedAgainstItsDaemon(t *testing.T) {
	r, err := Create(page.Size)
	require.NoError(t, err)
	defer r.Close()
	_, err = unix.FcntlInt(r.File().Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SEAL)
	require.NoError(t, err)
	require.NoError(t, r.Seal())
	require.ErrorIs(t, r.Write(0, make([]byte, page.Size)), ErrSealed)
	require.NoError(t, r.Peek(0, make([]byte, page.Size)))
}
