package follow

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// turnLasts keeps a client whose input the service does not take from holding up the rest.
const turnLasts = 2 * time.Second

// maxWaiting is how many connections may hold one of the desktop's places while they wait for their turn. The smallest desktop has 128.
const maxWaiting = 48

// A turn is a connection's place in the order of accepting. The input of a client that has closed goes before that of later ones.
type turn struct {
	before, passed <-chan struct{} // the former is nil for the first
	pass           func()

	bounded bool              // by maxWaiting
	latest  []<-chan struct{} // the passed of up to maxWaiting earlier turns, and of this one
}

func (t turn) next() turn {
	passed := make(chan struct{})
	earlier := t.latest[max(len(t.latest)-maxWaiting, 0):]
	return turn{t.passed, passed, sync.OnceFunc(func() { close(passed) }), t.bounded, append(earlier, passed)}
}

// dial connects once the turn is near.
func (t turn) dial(ctx context.Context, local armed, dial dialer) (net.Conn, error) {
	if t.bounded && len(t.latest) > maxWaiting {
		select {
		case <-t.latest[0]:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return dial(ctx, local)
}

func (t turn) await() {
	if t.before != nil {
		<-t.before
	}
}

// take waits for the turn, and keeps it only for a client that has ended its data. The caller passes it once the session has that.
func (t turn) take(local armed) {
	if t.await(); hangup.Ended(local.socket()) {
		time.AfterFunc(turnLasts, t.pass)
	} else {
		t.pass()
	}
}
