//go:build external

package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// dropLarge makes the kernel drop the packets that come to a socket, or to those that it accepts, unless they would cross any IPv4 path.
func dropLarge(fd int) error {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_LEN},
		{Code: unix.BPF_JMP | unix.BPF_JGT, K: 576 - 20, Jt: 1},
		{Code: unix.BPF_RET, K: 1 << 16},
		{Code: unix.BPF_RET},
	}
	return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]})
}

func TestABurstFindsAPathThatDropsOnlyLargeDatagrams(t *testing.T) {
	t.Parallel()
	bed := newTestbed(t, "a")
	from, to := bed.start("a/1"), bed.start("a/2")
	require.NoError(t, control(to.socket, dropLarge))
	message := randomBytes(20_000)
	require.Eventually(t, func() bool {
		return from.Burst(t.Context(), "a/2", message, Pacing{Rate: 10 << 20, Spare: true}) == nil && len(to.inbox) > 0
	}, patience, 100*time.Millisecond)
	require.Equal(t, message, to.next().payload)
	require.Equal(t, []cluster.Node{"a/2"}, from.Narrowed())

	require.NoError(t, control(to.socket, hear))
	require.Eventually(t, func() bool { return len(from.Narrowed()) == 0 }, patience, 10*time.Millisecond)
}
