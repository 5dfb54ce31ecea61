package nbd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"pgregory.net/rapid"

	"github.com/driftdesk/driftdesk/internal/guest/nbd/nbdtest"
)

type dialer = func(context.Context) (net.Conn, error)

// piped dials a server that, as Serve asks, is done with one connection before it takes the next.
func piped(open func(string) (Device, error)) dialer {
	turn := make(chan struct{}, 1)
	return func(context.Context) (net.Conn, error) {
		near, far := net.Pipe()
		go func() {
			turn <- struct{}{}
			_ = Serve(context.Background(), far, open)
			<-turn
		}()
		return near, nil
	}
}

func connect(t testing.TB, dial dialer) *Client {
	c, err := Connect(t.Context(), dial, "")
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// A brittle connection breaks once it has carried some number of bytes.
type brittle struct {
	net.Conn
	left atomic.Int64
}

func (c *brittle) spend(n int, err error) (int, error) {
	if c.left.Add(-int64(n)) < 0 {
		c.Close()
	}
	return n, err
}

func (c *brittle) Read(p []byte) (int, error)  { return c.spend(c.Conn.Read(p[:min(len(p), 1000)])) }
func (c *brittle) Write(p []byte) (int, error) { return c.spend(c.Conn.Write(p)) }

func TestNoRequestIsLostWhenConnectionsBreak(t *testing.T) {
	const writers, share = 4, 10_000
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		disk, lives := nbdtest.NewDisk(writers*share), rand.New(rand.NewPCG(seed, writers))
		dial := piped(only(disk))
		c, err := Connect(t.Context(), func(ctx context.Context) (net.Conn, error) {
			conn, err := dial(ctx)
			b := &brittle{Conn: conn}
			b.left.Store(lives.Int64N(8 * share))
			return b, err
		}, "")
		require.NoError(t, err)
		defer c.Close()

		want := make([]byte, writers*share)
		var group errgroup.Group
		for w := range writers {
			group.Go(func() error {
				return exercise(t.Context(), c, want[w*share:][:share], int64(w*share), rand.New(rand.NewPCG(seed, uint64(w))))
			})
		}
		require.NoError(t, group.Wait())
		require.Equal(t, want, disk.Bytes())
	})
}

// exercise makes random requests to the part of d at base, and keeps model equal to it.
func exercise(ctx context.Context, d Device, model []byte, base int64, r *rand.Rand) (err error) {
	for i := 0; i < 20 && err == nil; i++ {
		start := r.IntN(len(model))
		part, off := model[start:][:r.IntN(len(model)-start+1)], base+int64(start)
		switch r.IntN(3) {
		case 0:
			copy(part, bytes.Repeat([]byte{byte(r.Uint32())}, len(part)))
			err = d.WriteAt(ctx, part, off)
		case 1:
			clear(part)
			err = d.Zero(ctx, off, int64(len(part)))
		case 2:
			got := make([]byte, len(part))
			if err = d.ReadAt(ctx, got, off); err == nil && !bytes.Equal(got, part) {
				err = fmt.Errorf("wrong data in %d bytes at %d", len(part), off)
			}
		}
	}
	return err
}

func TestLongRequestsAreSplit(t *testing.T) {
	data := bytes.Repeat([]byte("seven.."), maxPayload/7+2)
	c := connect(t, piped(only(nbdtest.NewDisk(len(data)+1))))
	require.NoError(t, c.WriteAt(t.Context(), data, 1))
	got := make([]byte, len(data))
	require.NoError(t, c.ReadAt(t.Context(), got, 1))
	require.True(t, bytes.Equal(data, got))
	require.ErrorIs(t, c.WriteAt(t.Context(), data, 2), syscall.EINVAL)
}

func TestErrorsCrossTheWire(t *testing.T) {
	for sent, want := range map[error]syscall.Errno{
		fmt.Errorf("append: %w", syscall.ENOSPC): syscall.ENOSPC,
		syscall.EDQUOT:                           syscall.ENOSPC,
		syscall.ECONNRESET:                       syscall.EIO,
		errors.New("rot"):                        syscall.EIO,
	} {
		c := connect(t, piped(only(hooked{nbdtest.NewDisk(1), func(context.Context) error { return sent }})))
		require.ErrorIs(t, c.WriteAt(t.Context(), []byte{1}, 0), want)
		require.NoError(t, c.ReadAt(t.Context(), []byte{1}, 0))
	}
}

func leaving(size int) Device {
	return hooked{nbdtest.NewDisk(size), func(context.Context) error { return ErrDisconnect }}
}

func TestRequestsWaitOutAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, disk := time.Now(), nbdtest.NewDisk(1)
		var dials int
		c := connect(t, func(ctx context.Context) (net.Conn, error) {
			switch dials++; {
			case time.Since(start) < 10*time.Second:
				return piped(only(leaving(1)))(ctx)
			case time.Since(start) < 20*time.Second:
				return nil, syscall.ECONNREFUSED
			case time.Since(start) < 30*time.Second:
				return piped(func(string) (Device, error) { return nil, errors.New("not adopted yet") })(ctx)
			}
			return piped(only(disk))(ctx)
		})
		require.NoError(t, c.WriteAt(t.Context(), []byte{9}, 0))
		require.Equal(t, []byte{9}, disk.Bytes())
		require.InDelta(t, 30*time.Second, time.Since(start), float64(maxRedial))
		require.InDelta(t, 30*time.Second/maxRedial, dials, 10)
	})
}

func TestPermanentErrorsEndTheClient(t *testing.T) {
	for want, second := range map[string]dialer{
		"deleted":                  func(context.Context) (net.Conn, error) { return nil, Permanent(errors.New("deleted")) },
		"size changed from 1 to 2": piped(only(nbdtest.NewDisk(2))),
	} {
		dial := piped(only(leaving(1)))
		c := connect(t, func(ctx context.Context) (net.Conn, error) {
			defer func() { dial = second }()
			return dial(ctx)
		})
		require.ErrorContains(t, c.WriteAt(t.Context(), []byte{1}, 0), want)
		<-c.Done()
		require.ErrorContains(t, c.Zero(t.Context(), 0, 1), want)
	}
}

func TestConnectSaysWhyItGaveUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := Connect(ctx, piped(only(nil)), "other")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "no such disk")
	})
}

func TestCancelAndCloseInterruptRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := connect(t, piped(only(hooked{nbdtest.NewDisk(1), func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }})))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, c.WriteAt(ctx, []byte{1}, 0), context.DeadlineExceeded)
		require.NoError(t, c.Zero(t.Context(), 0, 1))

		time.AfterFunc(time.Second, func() { c.Close() })
		require.ErrorIs(t, c.WriteAt(t.Context(), []byte{1}, 0), ErrClosed)
		require.ErrorIs(t, c.Zero(t.Context(), 0, 1), ErrClosed)
	})
}

func FuzzClient(f *testing.F) {
	f.Add(encode(greeting{magicGreeting, magicOption, 1},
		optionReply(optGo, repInfo, encode(uint16(infoExport), describe(nbdtest.NewDisk(8)))),
		optionReply(optGo, repAck, nil), reply{0, 1}.appendTo(nil), []byte("data")))
	f.Add(encode(greeting{magicGreeting, magicOption, 1}, optionReply(optStructured, repAck, nil),
		optionReply(optGo, repInfo, encode(uint16(infoExport), describe(nbdtest.NewDisk(8)))), optionReply(optGo, repAck, nil),
		chunk{0, chunkHole, 1, 12}.appendTo(nil), uint64(0), uint32(2), chunk{chunkFlagDone, chunkData, 1, 10}.appendTo(nil), uint64(2), []byte("ta")))
	f.Fuzz(func(t *testing.T, input []byte) {
		l, err := dialConnection(t.Context(), func(context.Context) (net.Conn, error) { return script{Reader: bytes.NewReader(input)}, nil }, "")
		if err != nil {
			return
		}
		defer l.close()
		require.GreaterOrEqual(t, l.size, int64(0))
		const unread = 0xa5
		got := bytes.Repeat([]byte{unread}, 4)
		switch {
		case l.roundTrip(t.Context(), request{command: cmdRead, length: 4}, got) != nil:
		case bytes.Contains(input, encode(uint32(magicChunk))): // chunks may be holes, and come in any order
			for _, b := range got {
				require.True(t, b == 0 || bytes.IndexByte(input, b) >= 0, "the server did not send %#x", b)
			}
		default:
			require.True(t, bytes.Contains(input, got))
		}
	})
}

// listen serves d on a unix socket until the test ends, and returns the socket's path.
func listen(t testing.TB, d Device) string {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	var wg sync.WaitGroup
	t.Cleanup(func() { listener.Close(); wg.Wait() })
	wg.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			wg.Go(func() { _ = Serve(t.Context(), conn, only(d)) })
		}
	})
	return listener.Addr().String()
}

func dialUnix(path string) dialer {
	return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "unix", path) }
}

func BenchmarkRead(b *testing.B) {
	for _, size := range []int{4096, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			c, p := connect(b, dialUnix(listen(b, nbdtest.NewDisk(size)))), make([]byte, size)
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				require.NoError(b, c.ReadAt(b.Context(), p, 0))
			}
		})
	}
}
