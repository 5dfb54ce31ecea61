package guestnet

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A halfPipe is a socket with no buffers, whose data can be ended.
type halfPipe struct{ net.Conn }

func (halfPipe) CloseWrite() error { return nil }

func TestAWholeUploadReachesAServerThatTalksAfterTheGuestHasGone(t *testing.T) {
	upload := make([]byte, relayBuffer)
	other, stream := socketPair(t, "unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, stream.SetDeadline(time.Time{}))
	_, err := other.Write(AppendChunk(AppendChunk(nil, upload), nil))
	require.NoError(t, err)
	require.NoError(t, other.Close())

	socket, server := net.Pipe()
	aborted := false
	var running sync.WaitGroup
	running.Go(Relay{Socket: halfPipe{socket}, Stream: stream, Abort: func() { aborted = true }, Outer: true}.Run)
	for range 3 {
		_, err = io.WriteString(server, ".")
		require.NoError(t, err)
	}
	got, err := io.ReadAll(server)
	running.Wait()
	require.NoError(t, err)
	require.Len(t, got, len(upload))
	require.False(t, aborted)
}

// A leftSocket has its peer's whole data, and takes nothing.
type leftSocket struct {
	net.Conn
	data io.Reader
}

func (s leftSocket) Read(p []byte) (int, error) { return s.data.Read(p) }

func TestTheRouterKeepsAWholeUploadForASlowServerThatTalks(t *testing.T) {
	for name, resets := range map[string]bool{"the guest stops": false, "the guest resets what the server says": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				socket, guest := net.Pipe()
				stream, holder := net.Pipe()
				upload, lost := bytes.NewReader(make([]byte, relayBuffer)), make(chan error, 1)
				if resets {
					guest.Close()
				}
				go Relay{Socket: leftSocket{socket, upload}, Stream: stream, Abort: func() {}, Lost: lost}.Run()
				for i := range 3 {
					_, err := holder.Write(AppendChunk(nil, []byte(".")))
					require.NoError(t, err)
					if synctest.Wait(); i == 0 {
						lost <- nil
					}
					time.Sleep(4 * lastWordsWithin)
				}
				got, err := io.ReadAll(holder)
				require.NoError(t, err)
				require.Equal(t, AppendChunk(AppendChunk(nil, make([]byte, relayBuffer)), nil), got)
			})
		})
	}
}
