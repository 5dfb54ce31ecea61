package nbd

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// only offers d as the default export.
func only(d Device) func(string) (Device, error) {
	return func(export string) (Device, error) {
		if export != "" {
			return nil, errors.New("no such disk")
		}
		return d, nil
	}
}

// A hooked device asks its hook before each write.
type hooked struct {
	Device
	hook func(context.Context) error
}

func (d hooked) WriteAt(ctx context.Context, p []byte, off int64) error {
	if err := d.hook(ctx); err != nil {
		return err
	}
	return d.Device.WriteAt(ctx, p, off)
}

// A peer is a client that the test works by hand.
type peer struct {
	t *testing.T
	net.Conn
	in     *bufio.Reader
	served chan error
}

func newPeer(t *testing.T, d Device) *peer {
	near, far := net.Pipe()
	p := &peer{t, near, bufio.NewReader(near), make(chan error, 1)}
	go func() { p.served <- Serve(t.Context(), far, only(d)) }()
	return p
}

func greeted(t *testing.T, d Device, flags uint32) *peer {
	p := newPeer(t, d)
	require.Equal(t, "NBDMAGICIHAVEOPT\x00\x03", string(p.read(18)))
	p.send(flags)
	return p
}

func transmitting(t *testing.T, d Device) *peer {
	p := newPeer(t, d)
	_, err := choose(p.in, p, "")
	require.NoError(t, err)
	return p
}

func (p *peer) send(parts ...any) {
	_, err := p.Write(encode(parts...))
	require.NoError(p.t, err)
}

func (p *peer) read(n int) []byte {
	b := make([]byte, n)
	_, err := io.ReadFull(p.in, b)
	require.NoError(p.t, err)
	return b
}

// option returns the replies to an option as "type data", in hex.
func (p *peer) option(option uint32, data []byte) (replies []string) {
	p.send(optionHeader{magicOption, option, uint32(len(data))}, data)
	for {
		var h optionReplyHeader
		require.NoError(p.t, binary.Read(p.in, be, &h))
		require.Equal(p.t, option, h.Option)
		data := p.read(int(h.Length))
		if h.Type == repAck || h.Type&repErr != 0 {
			return append(replies, fmt.Sprintf("%x", h.Type))
		}
		replies = append(replies, fmt.Sprintf("%x %x", h.Type, data))
	}
}

func (p *peer) request(q request) syscall.Errno {
	p.send(q.appendTo(nil))
	if q.command == cmdWrite {
		p.send(make([]byte, q.length))
	}
	answer, err := readReply(p.in)
	require.NoError(p.t, err)
	require.Equal(p.t, q.cookie, answer.cookie)
	return answer.errno
}

func (p *peer) requireDropped() {
	_, err := p.in.ReadByte()
	require.ErrorIs(p.t, err, io.EOF)
}

func TestOptions(t *testing.T) {
	p := greeted(t, nbdtest.NewDisk(0x2000), flagFixedNewstyle)
	require.Equal(t, []string{"80000001"}, p.option(5, []byte("unknown option")))
	require.Equal(t, []string{"2 00000000", "1"}, p.option(optList, nil))
	require.Equal(t, []string{"80000003"}, p.option(optList, []byte{0}))
	require.Equal(t, []string{"80000003"}, p.option(optGo, encode(uint32(9), uint16(0))))
	require.Equal(t, []string{"80000003"}, p.option(optGo, encode(uint32(0), uint16(1))))
	require.Equal(t, []string{"80000006"}, p.option(optGo, encode(uint32(1), []byte("x"), uint16(0))))
	require.Equal(t, []string{"3 00000000000000002000006d", "3 0003000000010000100002000000", "1"},
		p.option(optInfo, encode(uint32(0), uint16(1), uint16(infoBlockSize))))
	require.Equal(t, []string{"1"}, p.option(optAbort, nil))
	require.NoError(t, <-p.served)
}

func TestExportName(t *testing.T) {
	for flags, padding := range map[uint32]int{0: 124, flagFixedNewstyle | flagNoZeroes: 0} {
		p := greeted(t, nbdtest.NewDisk(4096), flags)
		p.send(optionHeader{magicOption, optExportName, 0})
		require.Equal(t, encode(uint64(4096), uint16(0x6d), make([]byte, padding)), p.read(10+padding))
		require.Zero(t, p.request(request{command: cmdFlush}))
		p.Close()
		require.NoError(t, <-p.served)
	}
}

func TestViolationsEndTheConnection(t *testing.T) {
	for why, option := range map[string][]byte{
		"IHAVEOPT":       encode(optionHeader{1, optList, 0}),
		"over the limit": encode(optionHeader{magicOption, optGo, 1 << 31}),
		"no such disk":   encode(optionHeader{magicOption, optExportName, 1}, []byte("x")),
	} {
		p := greeted(t, nil, flagFixedNewstyle)
		p.send(option)
		p.requireDropped()
		require.ErrorContains(t, <-p.served, why)
	}
	require.ErrorContains(t, <-greeted(t, nil, 4).served, "unknown client flags")
}

func TestBadRequestsLeaveTheConnectionUsable(t *testing.T) {
	const size = 8192
	p := transmitting(t, nbdtest.NewDisk(size))
	for i, c := range []struct {
		request
		want syscall.Errno
	}{
		{request{command: cmdRead, offset: size - 1, length: 2}, syscall.EINVAL},
		{request{command: cmdRead, offset: -1, length: 2}, syscall.EINVAL},
		{request{command: cmdTrim, offset: 1<<63 - 1, length: 2}, syscall.EINVAL},
		{request{command: cmdWrite, offset: size, length: 1}, syscall.ENOSPC},
		{request{command: cmdZeroes, length: size + 1}, syscall.ENOSPC},
		{request{command: cmdWrite, length: maxPayload + 1}, syscall.EINVAL},
		{request{command: cmdWrite, flags: cmdFlagNoHole, length: 1}, syscall.EINVAL},
		{request{command: 99}, syscall.EINVAL},
		{request{command: cmdZeroes, flags: cmdFlagNoHole | cmdFlagFUA, length: size}, 0},
		{request{command: cmdTrim, offset: 1, length: 3}, 0},
		{request{command: cmdFlush, flags: cmdFlagFUA}, 0},
	} {
		c.cookie = uint64(i)
		require.Equal(t, c.want, p.request(c.request), "%+v", c.request)
	}
}

func TestDisconnectAnswersWhatIsInFlight(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		release := make(chan struct{})
		p := transmitting(t, hooked{nbdtest.NewDisk(1), func(ctx context.Context) error { <-release; return ctx.Err() }})
		p.send(request{command: cmdWrite, cookie: 7, length: 1}.appendTo(nil), []byte{1}, request{command: cmdDisconnect}.appendTo(nil))
		synctest.Wait()
		close(release)
		require.Equal(t, reply{0, 7}.appendTo(nil), p.read(replySize))
		require.NoError(t, <-p.served)
	})
}

func TestErrDisconnectAnswersNothing(t *testing.T) {
	var calls atomic.Int32
	p := transmitting(t, hooked{nbdtest.NewDisk(1), func(ctx context.Context) error {
		if calls.Add(1) == 2 {
			return fmt.Errorf("moved: %w", ErrDisconnect)
		}
		<-ctx.Done()
		return ctx.Err()
	}})
	p.send(bytes.Repeat(append(request{command: cmdWrite, length: 1}.appendTo(nil), 1), 2))
	p.requireDropped()
	require.ErrorIs(t, <-p.served, ErrDisconnect)
}

func TestRequestsInFlightAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var running atomic.Int32
		p := transmitting(t, hooked{nbdtest.NewDisk(1), func(ctx context.Context) error {
			running.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}})
		p.send(bytes.Repeat(append(request{command: cmdWrite, length: 1}.appendTo(nil), 1), 2*maxRequests))
		synctest.Wait()
		require.EqualValues(t, maxRequests, running.Load())
	})
}

// A script is a connection whose other end says a fixed thing and ignores the answers.
type script struct {
	net.Conn
	io.Reader
}

func (s script) Read(p []byte) (int, error) { return s.Reader.Read(p) }
func (script) Write(p []byte) (int, error)  { return len(p), nil }
func (script) Close() error                 { return nil }

// The disk panics if the server lets a request reach outside it.
func FuzzServe(f *testing.F) {
	chosen := encode(uint32(3), optionHeader{magicOption, optGo, 6}, uint32(0), uint16(0))
	for command := range uint16(7) {
		f.Add(encode(chosen, request{command: command, offset: 4090, length: 6}.appendTo(nil), []byte("abcdef")))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		err := Serve(t.Context(), script{Reader: bytes.NewReader(input)}, only(nbdtest.NewDisk(4096)))
		require.NotErrorIs(t, err, context.Canceled)
	})
}
