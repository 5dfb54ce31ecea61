package image

import (
	"bytes"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type ratedConn struct {
	net.Conn
	fast bool
}

func (c ratedConn) OutrunsZstd() bool { return c.fast }

func TestChunksComeInOrderUntilOneFailsAndArePackedOnlyForASlowLine(t *testing.T) {
	lengths, rot := []int{chunkSize, 4, 255, 256, 1 << 16, 128 << 10, 128<<10 + 1, chunkSize}, errors.New("rot")
	content := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, lengths[i]) }
	for _, fast := range []bool{false, true} {
		near, far := net.Pipe()
		out, err := newChunkWriter(ratedConn{far, fast})
		require.NoError(t, err)
		finished := make(chan error, 1)
		go func() {
			defer far.Close()
			for i := range lengths {
				_ = out.emit(func([]byte) ([]byte, error) { return content(i), nil })
			}
			_ = out.emit(func([]byte) ([]byte, error) { return nil, rot })
			_ = out.emit(func([]byte) ([]byte, error) { return content(0), nil })
			finished <- out.finish()
		}()
		var received atomic.Int64
		in, err := newChunkReader(meteredConn{near, &received})
		require.NoError(t, err)
		for i, length := range lengths {
			chunk, err := in.next(length)
			require.NoError(t, err)
			require.Equal(t, content(i), chunk)
		}
		_, err = in.next(chunkSize)
		in.decoder.Close()
		require.ErrorContains(t, err, "cut off")
		require.ErrorIs(t, <-finished, rot)
		require.Equal(t, fast, received.Load() > chunkSize)
	}
}
