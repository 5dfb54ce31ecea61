package gateway

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/users/access"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

const (
	// A client repeats the packet that opens a session until it is answered. For this long, those count as one.
	openingLasts = time.Minute

	// So that nobody can flush the history, a token's sessions at a desktop are recorded up to this many at once, and then one in each openingLasts.
	recordedAtOnce = 32

	maxWatchers = 8 // whose names fit in a datagram
)

// visits is who has lately been at a host's desktops.
type visits struct {
	mu       sync.Mutex
	opened   map[opening]time.Time
	recorded map[pass]*rate.Limiter
	watchers lastHeard[string] // operators
	users    lastHeard[seat]
}

// A seat is where a client hears its host.
type seat struct {
	gateway cluster.Node
	channel access.ID
}

func newVisits() visits {
	return visits{
		opened: map[opening]time.Time{}, recorded: map[pass]*rate.Limiter{},
		watchers: lastHeard[string]{}, users: lastHeard[seat]{},
	}
}

// visit has a new session recorded, and tells a user's session of any operator's. It is called for about two packets of a session in each second.
func (g *Gateway) visit(m relay, b bearer, now time.Time) {
	if session.Opens(m.body) && g.visits.opens(m.desktop, b, now) {
		g.cfg.Opened(m.desktop, m.token, m.gateway)
	}
	told := []seat{{m.gateway, m.channel}}
	if m.token.IsOperator() { // the desktop may have left by its user's next packet
		told = g.visits.watch(m.desktop, g.cfg.Operator(m.token).Name, now)
	} else {
		g.visits.sit(m.desktop, told[0], now)
	}
	if names := g.visits.watching(m.desktop); names != "" {
		for _, user := range told {
			g.send(user.gateway, relay{kind: watched, channel: user.channel, desktop: m.desktop, body: []byte(names)})
		}
	}
}

// tellWatched passes a host's word on to the client.
func (g *Gateway) tellWatched(from cluster.Node, m relay) {
	g.mu.Lock()
	l := g.channels[m.channel]
	current := l != nil && l.stage == open && l.desktop == m.desktop && l.host == from
	g.mu.Unlock()
	if current {
		g.tell(l, access.Message{Verb: access.Watched, Body: m.body})
	}
}

// opens reports whether a session is to be recorded.
func (v *visits) opens(desktop string, b bearer, now time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	key := pass{desktop, b.Token}
	if v.recorded[key] == nil {
		v.recorded[key] = rate.NewLimiter(rate.Every(openingLasts), recordedAtOnce)
	}
	if _, repeated := v.opened[opening{desktop, b}]; repeated || !v.recorded[key].AllowN(now, 1) {
		return false
	}
	v.opened[opening{desktop, b}] = now
	return true
}

type opening struct {
	desktop string
	bearer
}

// watch returns the desktop's users.
func (v *visits) watch(desktop, operator string, now time.Time) []seat {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.watchers.note(desktop, operator, now)
	return slices.Collect(maps.Keys(v.users[desktop]))
}

func (v *visits) sit(desktop string, user seat, now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.users.note(desktop, user, now)
}

// watching returns the body of an access.Watched.
func (v *visits) watching(desktop string) string {
	v.mu.Lock()
	defer v.mu.Unlock()
	names := slices.Sorted(maps.Keys(v.watchers[desktop]))
	return strings.Join(names[:min(len(names), maxWatchers)], ", ")
}

func (v *visits) sweep(now time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.opened, func(_ opening, at time.Time) bool { return now.Sub(at) > openingLasts })
	maps.DeleteFunc(v.recorded, func(_ pass, l *rate.Limiter) bool { return l.TokensAt(now) >= recordedAtOnce })
	v.watchers.sweep(now)
	v.users.sweep(now)
}

// lastHeard has, by desktop, those who have been heard within access.WatchedFor.
type lastHeard[Who comparable] map[string]map[Who]time.Time

func (h lastHeard[Who]) note(desktop string, who Who, now time.Time) {
	if h[desktop] == nil {
		h[desktop] = map[Who]time.Time{}
	}
	h[desktop][who] = now
}

func (h lastHeard[Who]) sweep(now time.Time) {
	maps.DeleteFunc(h, func(_ string, heard map[Who]time.Time) bool {
		maps.DeleteFunc(heard, func(_ Who, at time.Time) bool { return now.Sub(at) > access.WatchedFor })
		return len(heard) == 0
	})
}

// An Operator is who has an admin's credential.
type Operator struct{ Name string }
