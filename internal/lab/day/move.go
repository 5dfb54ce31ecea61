package day

import (
	"errors"
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/handoff"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/policy"
)

const (
	// A receiver starts a process in this long, and then loads so many bytes of memory a second.
	startTime, loadRate = 30 * time.Millisecond, 1.5e9

	// toldWithin is how soon a real flow says that its round has ended.
	toldWithin = 20 * time.Millisecond

	// A sprint's parity adds a share to it, and at least so many bytes.
	parityShare, leastParity = 0.2, 6 << 10
)

var errNoRoom = errors.New("the site lacks the memory")

// A migration carries out what a policy.Move says.
type migration struct {
	sender *sender
	policy policy.Move

	// When these came to hold or will; zero until that is known.
	loaded, opened, answered clock.Time
}

// move makes the sender move the desktop, unless it is doing that.
func (s *sender) move(r *request) {
	if s.request == r {
		return
	}
	s.endRound()
	s.look.stop()
	s.prospect, s.request = nil, r
	(&migration{sender: s, policy: policy.Move{Ahead: r.ahead, Undoes: s.desktop.routine.Unclaimed()}}).next()
}

// show sends the desktop's screen to a user who waits for it, or ends that if there is no screen any more.
func (s *sender) show() {
	switch w := s.world; {
	case s.desktop.screen == 0:
		w.close(s.users)
	case !s.users.open:
		w.want(s.users, policy.Need{Class: policy.UserClass, Floor: s.desktop.screen}, w.now)
		s.users.send(w.now, math.MaxInt64)
		s.users.most = s.desktop.screen
	}
}

func (m *migration) reached(t clock.Time) bool { return t != 0 && t <= m.sender.world.now }

// next scans the desktop, and does what the policy says.
func (m *migration) next() {
	s, w, st := m.sender, m.sender.world, &m.sender.desktop.state
	s.scan()
	bytes, pages := st.lack(s.replica, nil)
	trip := s.flow.roundTrip()
	m.policy.Observe(policy.Outlook{
		At: w.wall(), Pages: int(pages), Bytes: int64(bytes), Loaded: st.still || m.reached(m.loaded),
		Path: policy.Path{RTT: trip, MinRTT: trip}, Link: s.flow.claim.Status(w.now), Echo: trip, Answered: m.reached(m.answered),
	})
	if m.opened != 0 && w.now.Sub(m.opened) > handoff.SettleAfter {
		m.opened = 0
		_ = m.policy.Stayed(w.wall(), 0, nil) // it refuses only after pauses
	}
	action, err := m.policy.Next(w.wall(), m.opened != 0 && w.now.Sub(m.opened) >= trip+2*ledgerTime, true)
	if !s.flow.to.takes(s.desktop.memory, s.request.ahead) {
		err = errNoRoom
	}
	if err != nil {
		s.desktop.end(report.Refused, err.Error())
		s.desktop.aim()
		return
	}
	need := m.policy.Need(int64(bytes))
	need.Screen = s.desktop.screen
	w.want(s.flow, need, s.request.asked.Add(-s.request.waited))
	switch action {
	case policy.SendRound:
		m.answered = 0
		m.round(bytes)
	case policy.OpenAttempt:
		m.opened = w.now
		s.look.set(w, 0, m.next)
	case policy.SendSprint:
		if m.answered == 0 {
			m.answered = w.now.Add(trip)
		}
		s.look.set(w, max(m.policy.Sprinted(w.wall(), w.wall().Add(m.sprint(bytes)), 0).Sub(w.wall()), time.Millisecond), m.next)
	case policy.Pause:
		m.sprint(bytes)
		r := s.request
		r.expires.stop()
		if !st.still {
			r.pauses = append(r.pauses, report.Millis(m.policy.Freeze()))
		}
		s.look.set(w, m.policy.Freeze(), func() { s.desktop.arrive(r.to, r.asked, r.bytes+float64(s.refresh.SentAhead())) })
	}
}

// round sends on the stream. A long one leaves out the pools that keep changing.
func (m *migration) round(bytes float64) {
	s, w, st := m.sender, m.sender.world, &m.sender.desktop.state
	cold, now := make(choice, len(st.pools)), w.wall()
	for i := range st.pools {
		if st.still || !typical(now, math.MaxInt, max(st.pools[i].gap(), time.Second)).Hot(now) {
			cold[i] = everyHistory
		}
	}
	capacity := min(s.flow.from.up.uplink.Goodput(), s.flow.to.down.uplink.Goodput())
	r := &round{choice: cold}
	if r.bytes, _ = st.lack(s.replica, cold); !policy.LongRound(int64(r.bytes), capacity) {
		r.bytes, r.choice = bytes, nil
		st.deliver(s.replica, nil, bytes)
	}
	began := w.now
	r.done = func() {
		if m.loaded == 0 && !st.still { // the receiver was asked for that when the end came near, which is no sooner than it had a session
			load := startTime + policy.OnLink(s.desktop.memory, loadRate)
			m.loaded = max(began, s.connected, s.desktop.ready).Add(load)
		}
		wait := m.policy.NextRound(true).Sub(w.wall())
		if !m.policy.Loaded && m.loaded != 0 {
			wait = min(wait, m.loaded.Sub(w.now))
		}
		if m.policy.Brief() {
			wait = max(wait, s.flow.roundTrip())
		}
		if wait > toldWithin { // or its schedulers would keep the link for bytes that have gone
			s.flow.wants = true
			w.tell(s.flow, false)
		}
		s.look.set(w, wait, m.next)
	}
	s.startRound(r)
}

// sprint sends datagrams, which the grant does not pace, and returns how long they hold the link.
func (m *migration) sprint(bytes float64) time.Duration {
	s := m.sender
	s.desktop.state.deliver(s.replica, nil, bytes)
	s.request.bytes += bytes
	bytes += max(bytes*parityShare, leastParity)
	s.flow.carry(bytes)
	return policy.OnLink(int64(bytes), m.policy.Link.Capacity)
}
