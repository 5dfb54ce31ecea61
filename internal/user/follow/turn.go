package follow

import (
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/hangup"
)

// turnLasts keeps a client whose input the service does not take from holding up the rest.
const turnLasts = 2 * time.Second

// A turn is a connection's place in the order of accepting. The input of a client that has closed goes before that of later ones.
type turn struct {
	before, passed <-chan struct{} // the former is nil for the first
	pass           func()
}

func (t turn) next() turn {
	passed := make(chan struct{})
	return turn{t.passed, passed, sync.OnceFunc(func() { close(passed) })}
}

func (t turn) await() {
	if t.before != nil {
		<-t.before
	}
}

// take waits for the turn, and keeps it only for a client that has ended its data. The caller passes it once that has arrived.
func (t turn) take(local armed) {
	if t.await(); hangup.Ended(local.socket()) {
		time.AfterFunc(turnLasts, t.pass)
	} else {
		t.pass()
	}
}
