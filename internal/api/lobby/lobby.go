// Package lobby bounds the connections and calls that a node holds for strangers and for users, and drops those whose clients have gone.
package lobby

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/places"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A connection or a call is a stranger's until it has shown a good token. These bound what strangers and users can make a node hold.
const (
	strangersConns, strangersCalls = 2048, 4096
	usersConns, eachUsersConns     = 8192, 64
	usersCalls, eachUsersCalls     = 16384, 512

	// strangersBytes is what a connection may send before it must wait for one of its tokens to prove good.
	strangersBytes = 128 << 10

	// ProveWithin is how long it then waits, and how long the request with a user's token may take to come.
	ProveWithin = 10 * time.Second
)

// Listener gives each connection a seat. Its server needs [Configure].
func Listener(l net.Listener) net.Listener {
	return seatingListener{l, newLobby(strangersConns, eachUsersConns, usersConns)}
}

// Handler gives each call a seat.
func Handler(next http.Handler) http.Handler {
	return newLobby(strangersCalls, eachUsersCalls, usersCalls).seating(next)
}

// Configure is for a server that listens only at a [Listener] or an [Inner].
func Configure(web *http.Server) {
	web.ConnContext = withSeat
	judgeByBytes(web)
}

// A lobby has places for one kind of thing. Operators need none.
type lobby struct {
	strangers *places.Pool[string] // by address
	users     *places.Pool[pki.TokenID]
}

func newLobby(strangers, eachUser, users int) *lobby {
	return &lobby{places.New[string](strangers+1, strangers), places.New[pki.TokenID](eachUser, users)}
}

// A seat is the place of a connection or a call.
type seat struct {
	lobby  *lobby
	proved chan struct{} // closed once it is no stranger's

	mu    sync.Mutex // guards the rest
	evict func()     // nil once the seat has been left
	free  func()
}

func (l *lobby) enter(address string, evict func()) *seat {
	s := &seat{lobby: l, proved: make(chan struct{}), evict: evict}
	s.free, _ = l.strangers.Take(places.Neighbourhood(address), s.throwOut)
	return s
}

func (s *seat) throwOut() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.evict != nil {
		s.evict()
	}
}

// prove moves the seat out of the strangers', unless the token's user has too many.
func (s *seat) prove(id pki.TokenID) bool {
	free, ok := func() {}, true
	select {
	case <-s.proved:
		if !id.IsOperator() {
			return true
		}
	default:
		if !id.IsOperator() {
			free, ok = s.lobby.users.Take(id, s.throwOut)
		}
	}
	if !ok {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.free()
	if s.free = free; s.evict == nil {
		free()
	}
	select {
	case <-s.proved:
	default:
		close(s.proved)
	}
	return true
}

func (s *seat) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.evict = nil
	s.free()
}

// A seatingListener gives each connection a seat.
type seatingListener struct {
	net.Listener
	lobby *lobby
}

func (l seatingListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	closed := make(chan struct{})
	c := &seatedConn{Conn: raw, closed: closed, interrupt: sync.OnceFunc(func() { close(closed) })}
	c.seat = l.lobby.enter(raw.RemoteAddr().String(), func() { _ = c.end() })
	return c, nil
}

type seatedConn struct {
	net.Conn
	seat *seat
	read int
	pings
	closed    <-chan struct{}
	interrupt func()
}

func (c *seatedConn) Read(p []byte) (n int, err error) {
	if c.read > strangersBytes {
		select {
		case <-c.seat.proved:
		case <-c.closed:
		case <-time.After(ProveWithin):
			return 0, errors.New("the connection has sent too much with no good token")
		}
	}
	n, err = c.readFrom(c.Conn, p)
	c.read += n
	return n, err
}

func (c *seatedConn) end() error {
	c.interrupt()
	return c.Conn.Close()
}

func (c *seatedConn) Close() error {
	c.seat.leave()
	return c.end()
}

type seatsKey struct{}

// withSeat is the ConnContext of a server on a seatingListener or an Inner.
func withSeat(ctx context.Context, conn net.Conn) context.Context {
	conn = conn.(*tls.Conn).NetConn()
	if inner, ok := conn.(*innerConn); ok {
		return context.WithValue(ctx, seatsKey{}, inner.seats)
	}
	return context.WithValue(ctx, seatsKey{}, []*seat{conn.(*seatedConn).seat})
}

func seatsOf(ctx context.Context) []*seat {
	seats, _ := ctx.Value(seatsKey{}).([]*seat)
	return seats
}

func (l *lobby) seating(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		own := l.enter(r.RemoteAddr, func() {
			_ = http.NewResponseController(w).SetWriteDeadline(time.Unix(0, 1)) // resets the stream
			cancel()
		})
		defer own.leave()
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, seatsKey{}, append([]*seat{own}, seatsOf(ctx)...))))
	})
}

// Prove says that a call has shown a good token, and with it the call's connection.
func Prove(ctx context.Context, id pki.TokenID) error {
	for _, s := range seatsOf(ctx) {
		if !s.prove(id) {
			return fault.Unavailable("this token has too many calls or connections open at this node")
		}
	}
	return nil
}
