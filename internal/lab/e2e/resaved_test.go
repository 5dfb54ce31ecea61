//go:build long || external

package e2e

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAFileThatIsSavedAgainIsMadeFromTheStandbysOldOne(t *testing.T) {
	w := onLoopback(t)
	w.copyAhead(false, north, south)
	const size, oldAt, newAt = 3 * mib, baseBytes, baseBytes + 4*mib
	m, file := w.idle(newName()).open(baseImage(baseKey)), noise(size)[:size]
	write := func(content []byte, at int64) {
		copy(m.want[at:], content)
		require.NoError(t, m.device.WriteAt(m.soon(), content, at))
	}
	write(file, oldAt)
	move(m.desktop, south)
	w.must("site", "uplink", "south", "--mbit", "2") // which leaves a busy machine the time to search
	write(slices.Concat([]byte("a new title"), file)[:size], newAt)
	write(make([]byte, size), oldAt) // as a guest that trims does
	require.Less(t, move(m.desktop, north).GetBytesSent(), uint64(size/2))
	m.compare()
}
