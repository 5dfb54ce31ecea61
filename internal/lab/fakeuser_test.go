package lab

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/apptest"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/screen"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// fakeTrip is the round trip to a desktop at another site.
const fakeTrip = 10 * time.Millisecond

// A fakeTerminal reaches the real service, and has an answer only while the fake desktop runs.
type fakeTerminal struct {
	*fake
	guest   *fakeGuest
	site    cluster.Site
	far     net.Conn
	serving sync.WaitGroup
}

func (*fake) NewUserToken(context.Context, string, time.Duration) (config.Client, *apiv1.IssueTokenResponse, error) {
	panic("signIn asks for none")
}

func (f *fake) signIn(_ context.Context, _ api, d *desktop) (door, error) {
	return func(_ context.Context, site cluster.Site) (t terminal, _ error) {
		f.locked(func() { t = &fakeTerminal{fake: f, guest: f.guests[d.ID], site: site} })
		return t, nil
	}, nil
}

func (t *fakeTerminal) Use(_ context.Context, site cluster.Site) error {
	t.locked(func() { t.site = site })
	return nil
}

func (t *fakeTerminal) Gateway() (node cluster.Node) {
	t.locked(func() { node = cluster.Node(t.site + "/2") })
	return node
}

func (t *fakeTerminal) Close() error {
	defer t.serving.Wait()
	return t.far.Close()
}

func (t *fakeTerminal) Dial(context.Context, string) (near net.Conn, _ error) {
	near, t.far = net.Pipe()
	machine := apptest.Boot(screen.App{}, 1<<20, nil)
	conn := machine.Dial()
	t.serving.Go(func() {
		for key := make([]byte, 16); ; {
			n, err := t.far.Read(key)
			if err != nil {
				return
			}
			var wait time.Duration
			t.locked(func() {
				if wait = time.Until(t.guest.thaws); wait <= 0 && t.site != t.guest.process.Node.Site() {
					wait = fakeTrip
				}
				for machine.Epoch() < t.guest.epoch {
					machine.Move("")
				}
			})
			time.Sleep(wait)
			conn.Send(key[:n])
			_, _ = t.far.Write(conn.Receive()) // the next read fails too
		}
	})
	return near, nil
}
