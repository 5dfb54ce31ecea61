package nbd

import (
	"bufio"
	"bytes"
	"context"
	"net"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

type countingConn struct {
	net.Conn
	read *atomic.Int64
}

func (c countingConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.read.Add(int64(n))
	return n, err
}

func TestZerosAreReadWithoutBeingSent(t *testing.T) {
	const size = 1 << 20
	rapid.Check(t, func(rt *rapid.T) {
		disk, model := nbdtest.NewDisk(size), make([]byte, size)
		marks := rapid.SliceOfN(rapid.IntRange(0, size-1), 0, 8).Draw(rt, "marks")
		for _, at := range marks {
			model[at] = 1
		}
		require.NoError(rt, disk.WriteAt(t.Context(), model, 0))
		var read atomic.Int64
		c, err := Connect(t.Context(), func(ctx context.Context) (net.Conn, error) {
			conn, err := piped(only(disk))(ctx)
			return countingConn{conn, &read}, err
		}, "")
		require.NoError(rt, err)
		defer c.Close()

		from := rapid.IntRange(0, size).Draw(rt, "from")
		got := bytes.Repeat([]byte{9}, rapid.IntRange(0, size-from).Draw(rt, "length"))
		require.NoError(rt, c.ReadAt(t.Context(), got, int64(from)))
		require.True(rt, bytes.Equal(model[from:][:len(got)], got))
		require.LessOrEqual(rt, int(read.Load()), (len(marks)+2)*leastHole)
	})
}

func TestAReadThatGetsNoDataIsOneChunk(t *testing.T) {
	p := newPeer(t, nbdtest.NewDisk(4096))
	defer p.Close()
	_, err := choose(p.in, p, "", optStructured)
	require.NoError(t, err)
	p.send(request{command: cmdRead, cookie: 1, offset: 4096, length: 1}.appendTo(nil))
	require.Equal(t, encode(chunk{chunkFlagDone, chunkError, 1, 6}.appendTo(nil), uint32(syscall.EINVAL), uint16(0)), p.read(chunkSize+6))
	p.send(request{command: cmdRead, cookie: 2}.appendTo(nil))
	require.Equal(t, chunk{chunkFlagDone, chunkNone, 2, 0}.appendTo(nil), p.read(chunkSize))
}

func TestChunksThatDoNotMakeUpTheReadBreakTheConnection(t *testing.T) {
	hole := func(flags uint16, offset uint64, length uint32) []byte {
		return encode(chunk{flags, chunkHole, 1, 12}.appendTo(nil), offset, length)
	}
	for name, test := range map[string]struct {
		wire []byte
		good bool
	}{
		"in any order":      {encode(hole(0, 150, 50), hole(chunkFlagDone, 100, 50)), true},
		"a gap":             {hole(chunkFlagDone, 100, 99), false},
		"before the read":   {hole(chunkFlagDone, 99, 100), false},
		"past the read":     {hole(chunkFlagDone, 101, 100), false},
		"a huge offset":     {hole(chunkFlagDone, 1<<63+100, 100), false},
		"an error of zero":  {encode(chunk{chunkFlagDone, chunkError, 1, 6}.appendTo(nil), uint32(0), uint16(0)), false},
		"an unknown type":   {chunk{chunkFlagDone, 5, 1, 0}.appendTo(nil), false},
		"data is cut short": {encode(chunk{chunkFlagDone, chunkData, 1, 108}.appendTo(nil), uint64(100), make([]byte, 99)), false},
	} {
		t.Run(name, func(t *testing.T) {
			c := &call{into: make([]byte, 100), offset: 100, result: make(chan error, 1)}
			cn := &connection{conn: script{}, calls: map[uint64]*call{1: c}, done: make(chan struct{})}
			cn.read(bufio.NewReader(bytes.NewReader(test.wire)))
			if err := <-c.result; test.good {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errBroken)
			}
		})
	}
}
