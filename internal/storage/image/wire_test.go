package image

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
)

// A scriptedConn reads from a script, and writes to the real connection.
type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(p []byte) (int, error) { return c.script.Read(p) }

func request(name page.Hash, spans ...layer.Span) *bytes.Buffer {
	var b bytes.Buffer
	_ = binary.Write(&b, le, requestHeader{wireVersion, name, uint32(len(spans))})
	_ = binary.Write(&b, le, spans)
	return &b
}

func serveOnce(ctx context.Context, l *Library, request io.Reader) (answer []byte, err error) {
	near, far := net.Pipe()
	served := make(chan error)
	go func() { served <- l.Serve(ctx, scriptedConn{far, request}) }()
	answer, _ = io.ReadAll(near)
	return answer, <-served
}

func TestServeRefusesBadRequests(t *testing.T) {
	l, name := stocked(t)
	newer, huge := request(name), request(name)
	newer.Bytes()[0]++
	le.PutUint32(huge.Bytes()[33:], maxSpans+1)
	for want, r := range map[string]io.Reader{
		"speaks version 1":   newer,
		"the limit is 65536": huge,
		"that has 600":       request(name, layer.Span{First: 1<<32 - 1, Count: 2}),
		"unexpected EOF":     io.LimitReader(request(name), 9),
	} {
		answer, err := serveOnce(t.Context(), l, r)
		require.ErrorContains(t, err, want)
		require.Equal(t, []byte{statusRefused, 0, 0, 0, 0}, answer)
	}
}

func FuzzServe(f *testing.F) {
	l := newLibrary(f)
	name := importDisk(f, l, noise(1, 3))[0]
	f.Add(request(name).Bytes())
	f.Add(request(name, layer.Span{First: 1, Count: 2}, layer.Span{Count: 1}).Bytes())
	f.Fuzz(func(t *testing.T, input []byte) {
		_, _ = serveOnce(t.Context(), l, bytes.NewReader(input))
		require.NoError(t, l.Verify(t.Context(), name))
		require.Len(t, l.handles, 1)
	})
}

func FuzzEnsure(f *testing.F) {
	good, disk := newLibrary(f), bytes.Repeat([]byte("abc"), page.Size)
	name := importDisk(f, good, disk)[0]
	index, err := serveOnce(f.Context(), good, request(name))
	require.NoError(f, err)
	blocks, err := serveOnce(f.Context(), good, request(name, layer.Span{Count: 3}))
	require.NoError(f, err)
	f.Add(index, blocks)
	f.Add(index, slices.Concat(blocks[:5], index))
	f.Fuzz(func(t *testing.T, index, blocks []byte) {
		l := newLibrary(t)
		_, err := ensure(t.Context(), l, name, func(_ context.Context, conn net.Conn) error {
			answer := index
			if _, spans, _ := readRequest(conn); len(spans) > 0 {
				answer = blocks
			}
			_, err := conn.Write(answer)
			return err
		})
		require.Equal(t, err == nil, l.Has(name))
		if err == nil {
			requireContent(t, disk, open(t, l, name))
		}
	})
}
