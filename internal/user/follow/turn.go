package follow

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/chans"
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

	senders *[]*sender // shared by all turns, and used only by the one that has come
}

// A sender is a client that has had its turn, and whose input the session may not have whole.
type sender struct {
	socket net.Conn
	queued chan struct{}
}

func (t turn) next() turn {
	if t.senders == nil {
		t.senders = new([]*sender)
	}
	passed := make(chan struct{})
	earlier := t.latest[max(len(t.latest)-maxWaiting, 0):]
	return turn{t.passed, passed, sync.OnceFunc(func() { close(passed) }), t.bounded, append(earlier, passed), t.senders}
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

// take waits for the turn, and then for the input of each earlier client that has ended its data by now. The caller calls queued once the session has this one's.
func (t turn) take(local armed) (queued func()) {
	t.await()
	if *t.senders = slices.DeleteFunc(*t.senders, (*sender).finish); hangup.Ended(local.socket()) {
		time.AfterFunc(turnLasts, t.pass)
		return t.pass
	}
	defer t.pass()
	own := &sender{local.socket(), make(chan struct{})}
	*t.senders = append(*t.senders, own)
	return sync.OnceFunc(func() { close(own.queued) })
}

// finish reports false at once for a client that may send more.
func (s *sender) finish() bool {
	if chans.Closed(s.queued) || !hangup.Ended(s.socket) {
		return chans.Closed(s.queued)
	}
	select {
	case <-s.queued:
	case <-time.After(turnLasts):
	}
	return true
}
