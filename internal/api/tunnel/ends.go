package tunnel

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// Dial opens a stream to a desktop's disk. As with net.Dialer, the connection outlives ctx.
// It does not wait for the server, whose refusal is the error of the first Read.
// bookmark is given each that the server sends, before the data that came with it is read.
func Dial(ctx context.Context, api apiv1.DriftdeskServiceClient, q *apiv1.OpenDiskRequest, bookmark func(string)) (net.Conn, error) {
	streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, cancel)()
	stream, err := api.OpenDisk(streamCtx)
	if err != nil {
		cancel()
		return nil, err
	}
	c := &conn{
		desktop: q.GetName(),
		send:    func(p []byte) error { return stream.Send(&apiv1.OpenDiskRequest{Data: p}) },
		receive: func() ([]byte, error) {
			m, err := stream.Receive()
			if m.GetBookmark() != "" {
				bookmark(m.GetBookmark())
			}
			return m.GetData(), err
		},
		interrupt: func(bool) {
			cancel()
			_ = stream.CloseRequest()
			_ = stream.CloseResponse()
		},
	}
	// EOF means that the stream has ended, and that Receive has the reason.
	if err := stream.Send(&apiv1.OpenDiskRequest{Name: q.GetName(), Seen: q.GetSeen(), Bookmark: q.GetBookmark()}); err != nil && !errors.Is(err, io.EOF) {
		c.Close()
		return nil, err
	}
	return c, nil
}

type interruptKey struct{}

// Handler must wrap the handler that calls Accept. Connect alone gives a server no way to
// interrupt a stream whose client has stopped reading or writing.
func Handler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		interrupt := func(sending bool) {
			_ = r.Body.Close()
			if sending { // this resets the stream, so the handler's error no longer reaches the client
				_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(0, 1))
			}
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), interruptKey{}, interrupt)))
	})
}

// A Caller is the server's end of a stream.
type Caller struct {
	net.Conn
	unsent *atomic.Value
}

// SetBookmark has the next Write carry a bookmark.
func (c Caller) SetBookmark(bookmark string) { c.unsent.Store(bookmark) }

// Accept reads the first message of an OpenDisk call. The handler must close the connection
// before it returns, as nbd.Serve and Splice do.
func Accept(ctx context.Context, stream *connect.BidiStream[apiv1.OpenDiskRequest, apiv1.OpenDiskResponse]) (_ *apiv1.OpenDiskRequest, _ Caller, _ error) {
	interrupt, ok := ctx.Value(interruptKey{}).(func(bool))
	if !ok {
		return nil, Caller{}, errors.New("tunnel: Accept was called outside Handler")
	}
	first, err := stream.Receive()
	if err != nil {
		return nil, Caller{}, err
	}
	unsent := new(atomic.Value)
	return first, Caller{&conn{
		desktop: first.GetName(),
		unread:  first.GetData(),
		send: func(p []byte) error {
			bookmark, _ := unsent.Swap("").(string)
			return stream.Send(&apiv1.OpenDiskResponse{Data: p, Bookmark: bookmark})
		},
		receive: func() ([]byte, error) {
			m, err := stream.Receive()
			return m.GetData(), err
		},
		interrupt: interrupt,
	}, unsent}, nil
}

// Splice passes a caller's connection on to the server that has the disk, until either ends,
// and closes both. It returns the error, if any, with which that server ended its stream.
func Splice(caller, server net.Conn) error {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer server.Close()
	defer caller.Close()
	wg.Go(func() {
		// After a failed Write the server has ended the stream, and its reason is still to be read.
		if _, err := io.CopyBuffer(server, caller, make([]byte, maxMessage)); !errors.Is(err, io.EOF) {
			server.Close()
		}
	})
	_, err := io.CopyBuffer(caller, server, make([]byte, maxMessage))
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}
