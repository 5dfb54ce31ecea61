package cork

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// A sink records its writes.
type sink struct {
	net.Conn
	writes [][]byte
	err    error
	closed bool
}

func (s *sink) Write(p []byte) (int, error) {
	if s.err != nil {
		return 0, s.err
	}
	s.writes = append(s.writes, bytes.Clone(p))
	return len(p), nil
}

func (s *sink) Close() error {
	s.closed = true
	return nil
}

func outwait() {
	<-time.After(longestHold)
	synctest.Wait()
}

func TestEveryByteArrivesInOrderAndAShortWriteIsNeverHeld(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		lengths := rapid.SliceOf(rapid.SampledFrom([]int{1, fullRecord, fullRecord + 22, 2 * mostHeld})).Draw(r, "lengths")
		synctest.Test(t, func(t *testing.T) {
			s, want := &sink{}, []byte{}
			c := Wrap(s)
			for i, length := range lengths {
				p := bytes.Repeat([]byte{byte(i)}, length)
				n, err := c.Write(p)
				require.NoError(t, err)
				require.Equal(t, length, n)
				if want = append(want, p...); length <= fullRecord {
					require.True(t, bytes.Equal(want, bytes.Join(s.writes, nil)))
				}
			}
			outwait()
			require.True(t, bytes.Equal(want, bytes.Join(s.writes, nil)))
		})
	})
}

func TestFullRecordsShareAWriteAndItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, record := &sink{}, make([]byte, fullRecord+22)
		c := Wrap(s)
		for _, p := range [][]byte{record, record, record, {1}} {
			_, err := c.Write(p)
			require.NoError(t, err)
		}
		require.Len(t, s.writes, 1)
		s.err = net.ErrClosed
		_, err := c.Write(record)
		require.NoError(t, err)
		outwait()
		require.True(t, s.closed)
		s.err = nil
		_, err = c.Write([]byte{1})
		require.ErrorIs(t, err, net.ErrClosed, "a stream with a hole must not go on")
	})
}
