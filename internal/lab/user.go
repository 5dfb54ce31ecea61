package lab

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/apps/screen"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// A user types a key this often. When idle, that is too little for the schedule to count.
const (
	fineKeys   = 20 * time.Millisecond // while the desktop has its fine heartbeat
	screenKeys = 100 * time.Millisecond
	idleKeys   = 500 * time.Millisecond

	answerLimit = 10 * time.Second // for the last keys of a run
)

// A terminal is a user's client, as a *gateway.Client is.
type terminal interface {
	Dial(ctx context.Context, service string) (net.Conn, error)
	Use(context.Context, cluster.Site) error
	Gateway() cluster.Node
	Close() error
}

// A user watches a desktop's screen and types, from the site that was last requested. The desktop's lock guards it.
type user struct {
	door    door
	site    cluster.Site
	conn    net.Conn // nil while there is none
	typed   uint32
	resting bool // the run is about to end

	passages []passage

	travelled, hurried chan struct{}
}

// A passage is a user's client being let in at a site, or with no site its closing.
type passage struct {
	at   clock.Time
	site cluster.Site
}

func newUser(home cluster.Site) *user {
	return &user{site: home, travelled: make(chan struct{}, 1), hurried: make(chan struct{}, 1)}
}

// enteredAt returns where the user's client had been let in at a time, if it had. The user may be nil.
func (u *user) enteredAt(t clock.Time) (site cluster.Site) {
	for i := 0; u != nil && i < len(u.passages) && u.passages[i].at <= t; i++ {
		site = u.passages[i].site
	}
	return site
}

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// seatUsers returns once every user has a connection. They keep one until ctx ends or leave is called, which waits for them.
func (r *run) seatUsers(ctx context.Context) (leave func(), err error) {
	var all sync.WaitGroup
	seated, stop := context.WithCancel(ctx)
	used := slices.DeleteFunc(slices.Clone(r.desktops), func(d *desktop) bool { return d.user == nil })
	leave = func() {
		waiting, cancel := context.WithTimeout(ctx, answerLimit)
		defer cancel()
		for _, d := range used {
			d.locked(func() { d.user.resting = true })
		}
		for _, d := range used {
			_ = d.await(waiting, func() bool { return !d.history.User.Waiting() }) // the checker reports what is missing
		}
		stop()
		all.Wait()
	}
	return leave, r.each(ctx, "connecting users", used, func(ctx context.Context, d *desktop) error {
		if err := r.signIn(ctx, d); err != nil {
			return err
		}
		all.Go(func() { r.attend(seated, d) })
		return d.await(ctx, func() bool { return d.user.conn != nil })
	})
}

// sitDown connects a desktop's user, if it can have one, until hangUp is called.
func (r *run) sitDown(ctx context.Context, d *desktop, site cluster.Site) (hangUp func()) {
	var seat sync.WaitGroup
	seated, stop := context.WithCancel(ctx)
	d.locked(func() { d.seated = true })
	if d.user != nil {
		d.locked(func() { d.user.site = site })
		seat.Go(func() { r.attend(seated, d) })
	} else { // it is too small for a connection to wake it
		seat.Go(func() { r.sitUp(ctx, seated, d) })
	}
	return func() {
		stop()
		seat.Wait()
		d.locked(func() {
			if d.user != nil && d.history.User.Open() {
				d.history.User.Ended(r.now(), nil)
				d.user.conn = nil
			}
			d.seated = false
			d.announce()
		})
	}
}

// attend keeps a user connected until ctx ends. Only those of the scenario's sample type.
func (r *run) attend(ctx context.Context, d *desktop) {
	var t terminal
	for {
		var site cluster.Site
		d.locked(func() { site = d.user.site })
		var err error
		if t, err = d.user.door(ctx, site); err == nil {
			break
		}
		r.log.Info("a user could not enter", "desktop", d.Name, "id", d.ID, "site", site, "error", err)
		if clock.Sleep(ctx, idleKeys) != nil {
			return
		}
	}
	d.locked(func() { d.user.passages = append(d.user.passages, passage{r.now(), d.user.site}) })
	var parts sync.WaitGroup
	parts.Go(func() { r.watch(ctx, d, t) })
	parts.Go(func() { r.travel(ctx, d, t) })
	r.typeKeys(ctx, d, t)
	d.locked(func() { d.user.passages = append(d.user.passages, passage{at: r.now()}) })
	t.Close()
	parts.Wait()
}

// watch reads the screen, and connects again whenever the connection ends.
func (r *run) watch(ctx context.Context, d *desktop, t terminal) {
	u, seen := d.user, &d.history.User
	for buffer := make([]byte, 64<<10); ; {
		via := t.Gateway()
		d.locked(func() {
			seen.Via(r.now(), via)
			seen.Dialing(r.now())
		})
		conn, err := t.Dial(ctx, screen.Name)
		if err == nil {
			d.locked(func() {
				seen.Connected(r.now())
				u.conn = conn
				d.announce()
			})
		}
		for err == nil {
			var n int
			n, err = conn.Read(buffer)
			at := r.now()
			d.locked(func() {
				if seen.Saw(at, buffer[:n]); u.resting {
					d.announce()
				}
			})
		}
		if ctx.Err() != nil {
			return
		}
		d.locked(func() {
			seen.Ended(r.now(), err)
			u.conn = nil
		})
		r.log.Info("a user's connection ended", "desktop", d.Name, "id", d.ID, "gateway", t.Gateway(), "error", err)
		if !errors.Is(err, gateway.ErrRebooted) && clock.Sleep(ctx, answerLimit) != nil {
			return
		}
	}
}

// typeKeys is open loop: it does not wait for answers.
func (r *run) typeKeys(ctx context.Context, d *desktop, t terminal) {
	u, last := d.user, cluster.Node("")
	for {
		var conn net.Conn
		var key []byte
		via, gap := t.Gateway(), idleKeys
		d.locked(func() {
			d.history.User.Via(r.now(), via)
			if u.conn != nil && !u.resting && d.User {
				u.typed++
				conn, key = u.conn, binary.BigEndian.AppendUint32(nil, u.typed)
				d.history.User.Typed(r.now(), key)
			}
			if d.fine && d.User {
				gap = fineKeys
			} else if d.Screen && len(d.open) > 0 {
				gap = screenKeys
			}
		})
		if conn != nil {
			_, _ = conn.Write(key) // the reader gets the same error
		}
		if via != last {
			r.log.Info("a user has a new gateway", "desktop", d.Name, "id", d.ID, "gateway", via, "was", cmp.Or(last, "none"))
			last = via
		}
		select {
		case <-time.After(gap):
		case <-u.hurried:
		case <-ctx.Done():
			return
		}
	}
}

// travel changes to a gateway of the user's site whenever that is another. Until one lets the user in, the old one serves.
func (r *run) travel(ctx context.Context, d *desktop, t terminal) {
	for ctx.Err() == nil {
		var site cluster.Site
		d.locked(func() { site = d.user.site })
		if t.Gateway().Site() == site {
			select {
			case <-d.user.travelled:
			case <-ctx.Done():
			}
		} else if err := t.Use(ctx, site); err != nil {
			r.log.Info("a user could not enter", "desktop", d.Name, "id", d.ID, "site", site, "error", err)
			_ = clock.Sleep(ctx, retryDelay)
		} else {
			signal(d.user.hurried)
		}
	}
}
