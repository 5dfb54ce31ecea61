package wan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARestingConnectionIsSilentAndLasts(t *testing.T) {
	t.Parallel()
	const silence = 2 * time.Second
	dialled, accepted := streamPair(t, func(t *Transport) { t.silence = silence })
	segments := func() uint32 {
		info, err := dialled.info()
		require.NoError(t, err)
		return info.Segs_in + info.Segs_out
	}
	require.NoError(t, dialled.Rest())
	require.NoError(t, accepted.Rest())
	time.Sleep(silence / 4) // for the handshake's last segments
	before := segments()
	time.Sleep(silence * 3 / 2)
	require.Equal(t, before, segments())

	require.NoError(t, dialled.Wake())
	require.NoError(t, await(t, write(dialled, []byte{1})))
	_, err := accepted.Read(make([]byte, 1))
	require.NoError(t, err)
}

func TestAConnectionThatEndedAtRestDoesNotWake(t *testing.T) {
	t.Parallel()
	dialled, accepted := streamPair(t, func(*Transport) {})
	require.NoError(t, dialled.Rest())
	require.NoError(t, accepted.Close())
	require.Eventually(t, func() bool { return dialled.Wake() != nil }, maxSilence/2, time.Millisecond)
}
