// Package vnc lets a viewer's session outlive the QEMU that it began with.
//
// QEMU does not migrate its VNC server. So the viewer's peer is a Relay, which keeps the little that the two have agreed
// in the connection's own state, and takes raw pixels from whichever QEMU is there. It reads and writes only whole
// messages and rectangles, so another Relay can take over between any two calls, and then sends the screen afresh.
package vnc

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/guest/qemu/vdagent"
	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// settleWithin bounds the wait for the server to read its input.
const settleWithin = 20 * time.Millisecond

// mostShown bounds the viewers that are sent pictures at once, since each costs two copies of the screen.
const mostShown = 12

// A Conn is a viewer's connection, as a session.Conn is during its turn.
type Conn interface {
	Input() []byte
	Consume(n int)
	Ended() bool
	Room() int
	Write(p []byte)
	Close()
	State() []byte
	Silence() time.Duration
}

// A Relay joins viewers to one server, which asks for no password. It is for one goroutine at a time.
type Relay struct {

	// With an Agent, viewers share the guest's clipboard and can size its screen. Both are nil for a guest that has no port for one.
	Agent     *vdagent.Agent
	Transfers *Transfers

	dial  func() (*net.UnixConn, error)
	feeds map[uint64]*feed
	locks lockKeeper

	typeahead typeahead
	cold      coldGuest
	tapsUntil time.Time

	withdrawAt time.Time // the text of a viewer that has gone

	// leaving are the feeds that no viewer needs. Each stays open until the server has read it, since QEMU drops what is unread at a hang-up.
	// A hang-up also lifts every viewer's keys, so no other feed is sent any until the server has hung up too.
	leaving []*feed
	left    int // how many have done so

	line session.Line // in which only viewers that have ended hold others up
}

// NewRelay returns a relay that has no viewers.
func NewRelay(locks *Locks, dial func() (*net.UnixConn, error)) *Relay {
	r := &Relay{dial: dial, feeds: map[uint64]*feed{}, locks: lockKeeper{Locks: locks}}
	r.typeahead.add() // an arriving guest may have brought keys that it has not read
	return r
}

// Serve does what can be done for a viewer without waiting.
func (r *Relay) Serve(c Conn, l Layout) {
	v := viewer{conn: c, relay: r, layout: l}
	_, _ = binary.Decode(c.State(), be, &v.state) // it fits
	before := v.state
	if err := v.serve(); err != nil && !errors.Is(err, syscall.EAGAIN) { // which is the server's backlog
		c.Close()
		v.depart()
		r.drop(v.Feed)
	}
	if v.state != before {
		_, _ = binary.Encode(c.State(), be, v.state)
	}
}

// Sweep forgets the viewers that have not been served since the last Sweep.
func (r *Relay) Sweep() {
	for id, f := range r.feeds {
		if !f.served {
			r.drop(id)
		}
		f.served = false
	}
	before := len(r.leaving)
	r.leaving = slices.DeleteFunc(r.leaving, (*feed).leave)
	r.left += before - len(r.leaving)
	r.line.Round()
	r.abandonCuts()
}

func (r *Relay) shown() (viewers int) {
	for _, f := range r.feeds {
		if f.asked {
			viewers++
		}
	}
	return viewers
}

func (r *Relay) drop(id uint64) {
	if f := r.feeds[id]; f != nil {
		r.leaving = append(r.leaving, f)
		delete(r.feeds, id)
	}
}

// Settle is called before the guest is stopped, since QEMU then drops input. It also lets go of keys
// that would repeat: another QEMU would ignore their release, not having seen them pressed.
func (r *Relay) Settle() {
	deadline := time.Now().Add(settleWithin)
	for _, f := range r.allFeeds() {
		for f.releaseKeys(); f.unread() > 0 && time.Now().Before(deadline); {
			time.Sleep(settleWithin / 100)
		}
	}
}

// connect returns the viewer's feed. One that no longer suits it is replaced once its update has ended.
func (r *Relay) connect(s *state) (*feed, error) {
	if f := r.feeds[s.Feed]; f != nil && s.Owed == 0 && !f.suits(s) {
		r.drop(s.Feed)
	}
	f := r.feeds[s.Feed]
	if f == nil {
		conn, err := r.dial()
		if err != nil {
			return nil, err
		}
		f, s.Feed = newFeed(conn, s), cmp.Or(s.Feed, rand.Uint64()|1)
		if r.feeds[s.Feed] = f; r.Agent != nil {
			f.notified, f.knows = r.Transfers.told, r.Transfers.told
		}
	}
	if f.pressedAt != r.left && len(r.leaving) == 0 { // the server is new, or has lifted the keys
		f.pressedAt = r.left
		f.pressAgain(s)
	}
	r.locks.follow(f)
	f.served = true
	return f, nil
}
