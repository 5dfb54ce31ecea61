// Package vnc lets a viewer's session outlive the QEMU that it began with.
//
// QEMU does not migrate its VNC server. So the viewer's peer is a Relay, which keeps the little that the two have agreed
// in the connection's own state, and takes raw pixels from whichever QEMU is there. It reads and writes only whole
// messages and rectangles, so another Relay can take over between any two calls, and then sends the screen afresh.
package vnc

import (
	"encoding/binary"
	"errors"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/net/users/session"
)

// settleWithin bounds the wait for the server to read its input.
const settleWithin = 20 * time.Millisecond

// A Conn is a viewer's connection, as a session.Conn is during its turn.
type Conn interface {
	Input() []byte
	Consume(n int)
	Ended() bool
	Room() int
	Write(p []byte)
	Close()
	State() []byte
}

// A Relay joins viewers to one server, which asks for no password. It is for one goroutine at a time.
type Relay struct {
	dial  func() (*net.UnixConn, error)
	feeds map[uint64]*feed

	// leaving are the feeds that no viewer needs. Each stays open until the server has read it, since QEMU drops what is unread at a hang-up.
	// A hang-up also lifts every viewer's keys, so no other feed is sent any until the server has hung up too.
	leaving []*feed
	left    int // how many have done so

	line session.Line // in which only viewers that have ended hold others up
}

// NewRelay returns a relay that has no viewers.
func NewRelay(dial func() (*net.UnixConn, error)) *Relay {
	return &Relay{dial: dial, feeds: map[uint64]*feed{}}
}

// Serve does what can be done for a viewer without waiting.
func (r *Relay) Serve(c Conn) {
	v := viewer{conn: c, relay: r}
	_, _ = binary.Decode(c.State(), be, &v.state) // it fits
	before := v.state
	if err := v.serve(); err != nil && !errors.Is(err, syscall.EAGAIN) { // which is the server's backlog
		c.Close()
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
	for _, f := range slices.AppendSeq(slices.Clone(r.leaving), maps.Values(r.feeds)) {
		for _, sym := range f.held {
			f.send(key(sym, false))
		}
		for f.held = nil; f.unread() > 0 && time.Now().Before(deadline); {
			time.Sleep(settleWithin / 100)
		}
	}
}

// connect returns the viewer's feed. The server is told which modifiers and buttons are down if it is new, or has lifted them.
func (r *Relay) connect(s *state) (*feed, error) {
	f := r.feeds[s.Feed]
	if f == nil {
		conn, err := r.dial()
		if err != nil {
			return nil, err
		}
		f, s.Feed = newFeed(conn, s.Format, s.ZRLE), rand.Uint64()|1
		r.feeds[s.Feed], f.pressedAt = f, -1
	}
	if f.pressedAt != r.left && len(r.leaving) == 0 {
		f.pressedAt = r.left
		for sym := uint32(firstModifier); sym < firstModifier+16; sym++ {
			if s.Modifiers&modifier(sym) != 0 {
				f.send(key(sym, true))
			}
		}
		if buttons := s.Pointer[1]; buttons != 0 {
			f.send(s.Pointer[:])
		}
	}
	f.served = true
	return f, nil
}
