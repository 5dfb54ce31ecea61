package follow

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// deliverWithin is how long clients' input has to arrive once Serve is told to stop.
const deliverWithin = 5 * time.Second

var (
	errUndelivered = errors.New("stopped before the desktop had taken all that was sent to it, so the rest is lost")
	errDrained     = errors.New("the client has sent no more")
)

// An ending is the two steps in which Serve stops. A client that has written and closed cannot see a reset, so its input is delivered between them.
type ending struct {
	begun, over context.Context
	begin       context.CancelFunc
	failed      <-chan struct{}
}

// newEnding returns one that begins with the end of ctx and is over after the grace, or as soon as failed is closed.
func newEnding(ctx context.Context, failed <-chan struct{}, grace time.Duration) (_ ending, release func()) {
	begun, begin := context.WithCancel(ctx)
	over, finish := context.WithCancel(context.WithoutCancel(ctx))
	var timing sync.WaitGroup
	timing.Go(func() {
		<-begun.Done()
		_ = clock.Sleep(over, grace) // or it is over already
		finish()
	})
	timing.Go(func() {
		select {
		case <-failed:
			begin()
			finish()
		case <-over.Done():
		}
	})
	return ending{begun, over, begin, failed}, func() { begin(); finish(); timing.Wait() }
}

// hasBegun knows of a failure before begun does.
func (e ending) hasBegun() bool {
	select {
	case <-e.failed:
		return true
	default:
		return e.begun.Err() != nil
	}
}

// closeOnceEmpty closes a listener once the ending has begun, and the clients that had connected by then have been accepted.
// It reports whether they all were in time.
func (e ending) closeOnceEmpty(listener net.Listener) bool {
	defer listener.Close()
	for <-e.begun.Done(); hangup.Queued(listener); {
		if clock.Sleep(e.over, time.Millisecond) != nil {
			return false
		}
	}
	return true
}

// relayInput is relay, but after the end of ctx it returns errDrained in place of waiting for the client.
func relayInput(ctx context.Context, to io.Writer, local armed) error {
	from := drainer{local}
	defer context.AfterFunc(ctx, from.interrupt)()
	return relay(to, from)
}

// A drainer reads only what is there once it has been interrupted.
type drainer struct{ armed }

func (d drainer) interrupt() { _ = d.SetReadDeadline(time.Now()) } // Read meets any error

func (d drainer) Read(p []byte) (int, error) {
	if n, err := d.armed.Read(p); !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	} else if !d.readable() {
		return 0, errDrained
	}
	_ = d.SetReadDeadline(time.Time{})
	defer d.interrupt()
	return d.armed.Read(p)
}
