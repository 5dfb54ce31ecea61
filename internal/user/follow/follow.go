// Package follow is a user's side of Driftdesk: connections to a desktop through the nearest
// site, and the requests that make the desktop follow. Package policy makes the decisions.
package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/users/websock"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
	"github.com/driftdesk/driftdesk/internal/user/ports"
)

// DefaultInterval suits a person who walks, cycles or takes a train.
const DefaultInterval = time.Second

// Config says which desktop a Session reaches, and how.
type Config struct {
	Desktop  string        // may be empty for a user who has only one
	Settings config.Client // a user's, or an admin's

	// The ways to the cluster. Dial opens TCP connections to the API, and UDP sockets. The other two are as in gateway.Config.
	// If Dial is nil, they are this machine's own, through Settings.Dial.
	Dial      client.Dialer
	WebSocket func(ctx context.Context, address string) (net.Conn, error)
	NoUDP     bool

	// Trail is as in gateway.Config. If it is nil, the user's cache folder serves.
	Trail gateway.Trail

	// Interval is the unit of all the policy's waits, so a shorter one suits a faster commute. Zero means DefaultInterval.
	Interval time.Duration

	// Stay leaves the desktop where it is. The Session still enters at the nearest site.
	// That spares a freeze and a transfer, and is off because the user then works across the WAN.
	// Turn it on for a brief look from elsewhere. See journal/following.md.
	Stay bool

	// Notify, unless it is nil, is given one event at a time, until Close and Serve have returned. It must not block or call Close.
	Notify func(Event)

	lastSiteFile string
}

// A Session carries any number of connections to one desktop, and keeps that desktop near. It is safe for concurrent use.
type Session struct {
	cfg     Config
	api     *client.Client
	first   *apiv1.GetDesktopResponse // the desktop as it was found, which is the only one of its name that is followed
	gateway *gateway.Client
	ports   *ports.Dialer

	stop       context.CancelFunc
	steering   sync.WaitGroup
	notifying  sync.Mutex
	waking     sync.Mutex
	unanswered atomic.Int64          // when the user was last told so, as a clock.Time
	confirmed  atomic.Int64          // how many of the boots that have been heard are known to be the same desktop's
	settled    atomic.Bool           // there is no more cause for Unreached
	woke       atomic.Int64          // the clock.Time of the latest start
	silent     atomic.Pointer[error] // why the desktop does not answer, once that has been told
	refusal    atomic.Pointer[error] // the API's, if that ended the Session
	browsed    atomic.Bool           // Serve has had a client of the web service
}

// Open returns once a gateway has accepted the token. The desktop need not be running, and is started if its guest has powered off. ctx bounds only the call.
func Open(ctx context.Context, cfg Config) (_ *Session, err error) {
	if cfg.Interval < 0 {
		return nil, errors.New("the interval is negative")
	}
	if cfg.Interval = cmp.Or(cfg.Interval, DefaultInterval); cfg.Dial == nil {
		cfg.Dial = cfg.Settings.Dial
		cfg.WebSocket = func(ctx context.Context, address string) (net.Conn, error) {
			return websock.Dial(ctx, cfg.Dial, cfg.Settings.Authority.APIClientTLS(), address, websock.GatewayPath)
		}
	}
	cfg.lastSiteFile = lastSiteFile(cfg.Settings.Authority, cfg.Desktop)
	cfg.Settings.API = cfg.addresses()
	s := &Session{cfg: cfg}
	s.api = client.New(cfg.Settings, client.WithDialer(s.tellIfUnreached(cfg.Dial)))
	defer func() {
		if s.settled.Store(true); err != nil {
			s.api.Close()
		}
	}()
	if cfg.Desktop == "" {
		if cfg.Desktop, err = s.findName(ctx); err != nil {
			return nil, err
		}
		s.cfg.Desktop = cfg.Desktop
	}
	found, err := s.api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: cfg.Desktop})
	if err != nil {
		return nil, err
	}
	s.first = found
	s.gateway, err = gateway.Open(ctx, gateway.Config{
		Desktop: cfg.Desktop, API: s.api, Token: cfg.Settings.Token, Dial: cfg.Dial, Fallback: cluster.Site(found.GetDesktop().GetSite()),
		WebSocket: cfg.WebSocket, NoUDP: cfg.NoUDP, Trail: cfg.Trail,
		Trails: cmp.Or(client.CachePath(cfg.Settings.Authority, "sessions"), homelessTrails(cfg.Settings.Authority)),
	})
	if errors.Is(err, gateway.ErrNoGateway) && ctx.Err() == nil {
		return nil, connect.NewError(connect.CodeUnavailable, err)
	} else if err != nil {
		return nil, err
	}
	s.ports = ports.NewDialer(s.gateway.Dial)
	ctx, s.stop = context.WithCancel(context.WithoutCancel(ctx))
	s.waking.Lock()
	s.steering.Go(func() {
		defer s.waking.Unlock()
		s.wake(ctx, found)
	})
	driver := newDriver(s, found.GetDesktop())
	s.steering.Go(func() { driver.run(ctx) })
	s.steering.Go(func() { warnOfExpiry(ctx, pki.Expiry(cfg.Settings.Token), s.notify) })
	return s, nil
}

// homelessTrails is for a user who has no cache folder, as under a service manager.
func homelessTrails(trust *pki.Trust) string {
	return filepath.Join(os.TempDir(), fmt.Sprint("driftdesk-sessions-", os.Getuid(), "-", trust.Fingerprint()))
}

// Dial connects to one of the desktop's services, and waits if it is not running. It too starts one that has powered off.
// The errors are those of package gateway.
func (s *Session) Dial(ctx context.Context, service string) (net.Conn, error) {
	conn, err := s.dial(ctx, service)
	if err != nil || pki.IsUserToken(s.cfg.Settings.Token) { // which opens nobody else's desktop
		return conn, err
	}
	if err := s.confirm(ctx); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func (s *Session) dial(ctx context.Context, service string) (net.Conn, error) {
	defer s.wakeIfSlow(ctx, s.gateway.Silence)()
	if number, ok := strings.CutPrefix(service, portPrefix); ok {
		if port, err := strconv.ParseUint(number, 10, 16); err == nil {
			defer s.tellIfUnanswered(s.gateway.Silence)()
			return s.ports.Dial(ctx, uint16(port))
		}
	}
	return s.gateway.Dial(ctx, service)
}

// Await is Dial for a client that connects by itself, and not at its user's word: it leaves a desktop off. It reaches no Port.
func (s *Session) Await(ctx context.Context, service string) (net.Conn, error) {
	return s.gateway.Dial(ctx, service)
}

const portPrefix = "port "

// Port returns the name by which Dial and Serve reach a TCP port of a virtual machine.
func Port(port uint16) (service string) { return fmt.Sprint(portPrefix, port) }

// Silence returns how long ago the desktop last answered. A running one does so every second.
func (s *Session) Silence() time.Duration { return s.gateway.Silence() }

// Done is closed when the Session has been closed, or its token no longer opens the desktop.
func (s *Session) Done() <-chan struct{} { return s.gateway.Done() }

// Err is nil until Done is closed. Then it is net.ErrClosed, a gateway's refusal of the token, which wraps
// pki.ErrExpired or pki.ErrRevoked if either is the cause, or the API's refusal. Either may be the first to tell of a deletion.
func (s *Session) Err() error {
	err := s.gateway.Err()
	if refusal := s.refusal.Load(); err != nil && refusal != nil {
		err = *refusal
	} else if !errors.Is(err, gateway.ErrRevoked) || errors.Is(err, pki.ErrExpired) || errors.Is(err, pki.ErrRevoked) {
		return err
	}
	return fmt.Errorf("the desktop has been deleted, given to another user, or recovered from a checkpoint that is older than this token; ask for a new token: %w", err)
}

// Close ends every connection. A move that has been requested goes on.
func (s *Session) Close() error {
	s.stop()
	s.steering.Wait()
	defer s.api.Close()
	s.ports.Close()
	return s.gateway.Close()
}

func (s *Session) notify(e Event) {
	s.notifying.Lock()
	defer s.notifying.Unlock()
	switch e.Kind {
	case Silent:
		s.silent.Store(&e.Err)
	case Answering:
		s.silent.Store(nil)
	}
	if s.cfg.Notify != nil {
		s.cfg.Notify(e)
	}
}
