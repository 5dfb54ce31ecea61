//go:build external

package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/follow"
	gateway "github.com/driftdesk/driftdesk/internal/api/gateway/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A visitor is a desktop's user, who has only a token and a laptop.
type visitor struct {
	*desktop
	session *follow.Session
	notes   notes

	heardMu   sync.Mutex // guards the rest
	entries   []entry
	exchanges []exchange  // with the store
	reboots   []time.Time // when it was told of each
}

// An entry is a change of gateway.
type entry struct {
	at   time.Time
	site cluster.Site
}

// An exchange is a request, which is answered or else ended by a reboot.
type exchange struct {
	first       time.Time // when its connection was open
	sent, ended time.Time
	answered    bool
}

func (d *desktop) laptop() network.Roamer {
	return network.Roamer{Name: cluster.Site(d.name), Link: network.Conditions{Mbit: 50, Queue: 50 * time.Millisecond, Delay: 2 * time.Millisecond, LossPercent: 0.5}}
}

// openSession starts a session on the laptop. It asks for no moves, so that the audit knows of every request.
func (d *desktop) openSession(ctx context.Context, settings config.Client, notify func(follow.Event)) (*follow.Session, error) {
	return follow.Open(ctx, follow.Config{
		Desktop: d.name, Settings: settings, Interval: 200 * time.Millisecond, Stay: true, Notify: notify,
		Dial: func(ctx context.Context, protocol, address string) (net.Conn, error) {
			return d.links.Dial(ctx, d.laptop().Node(), protocol, address)
		},
	})
}

func (d *desktop) visit(ctx context.Context) *visitor {
	v := &visitor{desktop: d}
	settings, _, err := d.connect(d.site).NewUserToken(ctx, d.name, *length+time.Hour)
	require.NoError(d.t, err)
	v.session, err = d.openSession(ctx, settings, v.hear)
	require.NoError(d.t, err)
	d.t.Cleanup(func() { v.session.Close() })
	return v
}

func (v *visitor) hear(e follow.Event) {
	if e.Kind == follow.Measured {
		return
	}
	v.heardMu.Lock()
	defer v.heardMu.Unlock()
	if e.Kind == follow.Entered {
		v.entries = append(v.entries, entry{time.Now(), e.Site})
		v.note("gateway chosen", "%s: %s", v.name, e.Site)
		return
	}
	if e.Kind == follow.Rebooted {
		v.reboots = append(v.reboots, time.Now())
	}
	v.note("user told", "%s: %v", v.name, e)
}

// roam takes the laptop to a site, for a while.
func (v *visitor) roam(ctx context.Context, draw *rand.Rand) {
	trips := map[cluster.Site]time.Duration{}
	for i, at := range draw.Perm(len(sites)) {
		trips[cluster.Site(sites[at])] = time.Duration(i) * 15 * time.Millisecond
	}
	if err := v.links.Place(v.laptop(), trips); err != nil {
		v.t.Error(err)
	}
	rest(ctx, upTo(draw, 15*time.Second))
}

// use has one connection to a service, until talk returns. Only a reboot may end it early.
func (v *visitor) use(ctx context.Context, service string, talk func(net.Conn) error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := v.session.Dial(ctx, service)
	if err == nil {
		defer conn.Close()
		err = talk(conn)
	}
	if errors.Is(err, gateway.ErrRebooted) {
		v.note("connection ended by a reboot", "%s: %s", v.name, service)
	} else if err != nil {
		v.broken("connections", "%s: %s: %v", v.name, service, err)
		rest(ctx, time.Second)
	}
}

// expect sends a request, and fails unless exactly the given reply comes next.
func expect(conn net.Conn, request, reply []byte) error {
	if err := conn.SetDeadline(time.Now().Add(patience)); err != nil {
		return err
	}
	if _, err := conn.Write(request); err != nil {
		return err
	}
	got := make([]byte, len(reply))
	if _, err := io.ReadFull(conn, got); err != nil {
		return err
	}
	if !bytes.Equal(got, reply) {
		return fmt.Errorf("want %.60q, got %.60q", reply, got)
	}
	return nil
}

// count knows every byte that the store must answer, since each connection meets a new boot.
// Beside the counter it keeps a ring of keys, and reads each back a whole turn after setting it.
func (v *visitor) count(loading context.Context, conn net.Conn) error {
	const ring = 200
	first := time.Now()
	for n := 1; rest(loading, 10*time.Millisecond); n++ {
		old := "$-1\r\n"
		if n > ring {
			old = fmt.Sprintf("$9\r\n%09d\r\n", n-ring)
		}
		sent := time.Now()
		err := expect(conn, fmt.Appendf(nil, "INCR n\r\nGET k%d\r\nSET k%[1]d %09d\r\n", n%ring, n), fmt.Appendf(nil, ":%d\r\n%s+OK\r\n", n, old))
		v.heardMu.Lock()
		v.exchanges = append(v.exchanges, exchange{first, sent, time.Now(), err == nil})
		v.heardMu.Unlock()
		if err != nil {
			return err
		}
		v.note("increment", "%s: %d took %v", v.name, n, time.Since(sent))
	}
	return nil
}

// echo sends bytes that never repeat, many packets at a time.
func (v *visitor) echo(loading context.Context, draw *rand.Rand, conn net.Conn) error {
	for rest(loading, upTo(draw, 400*time.Millisecond)) {
		chunk := noise(fmt.Sprint(draw.Uint64()), 1+draw.IntN(16<<10))
		if err := expect(conn, chunk, chunk); err != nil {
			return err
		}
		v.note("echo", "%s: %d bytes", v.name, len(chunk))
	}
	return nil
}
