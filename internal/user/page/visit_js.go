package page

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"syscall/js"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/user/follow"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// reopenAfter spaces the connections to a screen that keeps hanging up.
const reopenAfter = 300 * time.Millisecond

// lullAfter is twice the time between an idle desktop's answers.
const lullAfter = 2 * time.Second

// kinds names the events that the page shows.
var kinds = map[follow.Kind]string{
	follow.Located: "located", follow.Measured: "measured", follow.Requested: "requested", follow.Watched: "watched",
	follow.Refused: "refused", follow.Silent: "silent", follow.Answering: "answering", follow.Rebooted: "rebooted", follow.Routed: "routed",
	follow.Expiring: "expiring",
}

// visit has a desktop follow the user, and gives the page its screen, anew after each reboot. It returns nil once the page has left.
func (w *worker) visit(ctx context.Context, request js.Value) error {
	page := listen(request.Get("port"))
	defer page.close()
	ctx, leave := context.WithCancel(ctx)
	defer leave()
	go func() {
		page.receive(ctx)
		leave()
	}()
	session, err := follow.Open(ctx, follow.Config{
		Desktop: request.Get("desktop").String(), Settings: w.settings, Dial: dialAPI, WebSocket: dialGateway, NoUDP: true,
		Trail: &trail{page: page, dead: request.Get("dead")}, Notify: func(e follow.Event) { tell(page, e) },
	})
	if err == nil {
		defer session.Close()
		go tellOfLulls(ctx, page, session)
	}
	for err == nil {
		var screen net.Conn
		if screen, err = session.Await(ctx, "vnc"); err == nil {
			show(ctx, page, screen)
			err = clock.Sleep(ctx, reopenAfter)
		}
		err = cmp.Or(session.Err(), err)
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// tellOfLulls says at once that the desktop is late, where the Session takes some seconds to say why.
func tellOfLulls(ctx context.Context, page *port, session *follow.Session) {
	for lull := false; clock.Sleep(ctx, lullAfter/8) == nil && session.Err() == nil; {
		if now := session.Silence() > lullAfter; now != lull {
			lull = now
			page.post(message{"kind": "lull", "late": lull})
		}
	}
}

func tell(page *port, e follow.Event) {
	if kind, shown := kinds[e.Kind]; shown {
		page.post(message{"kind": kind, "site": string(e.Site), "gateway": string(e.Gateway), "ms": e.RoundTrip.Milliseconds(), "text": e.Operators, "expires": e.Expires.UnixMilli()})
	}
}

// show joins a connection to a port of its own, so that no byte that was meant for it can reach the next.
func show(ctx context.Context, page *port, screen net.Conn) {
	channel := js.Global().Get("MessageChannel").New()
	viewer := listen(channel.Get("port1"))
	defer viewer.close()
	page.post(message{"kind": "screen", "port": channel.Get("port2")}, channel.Get("port2"))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		viewer.copyTo(ctx, screen)
		screen.Close()
	}()
	if _, err := io.Copy(viewer, screen); errors.Is(err, gateway.ErrForgotten) { // the Session tells of any other cause
		page.post(message{"kind": "forgotten"})
	}
}

// A trail leaves it to the page to remember sessions, and to know which of its tabs have closed.
type trail struct {
	page  *port
	dead  js.Value
	noted uint64
}

func (t *trail) Dead() (sessions []uint64) {
	for i := range t.dead.Length() {
		if session, err := strconv.ParseUint(t.dead.Index(i).String(), 16, 64); err == nil {
			sessions = append(sessions, session)
		}
	}
	return sessions
}

func (t *trail) Note(session uint64) {
	if session != t.noted {
		t.noted = session
		t.page.post(message{"kind": "session", "text": strconv.FormatUint(session, 16)})
	}
}

func (t *trail) Close() {}
