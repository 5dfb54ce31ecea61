package stream

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// A stream is thin while it has this few bytes unacknowledged, and no long record. Each of its packets is then sent a second time
	// after repeatDelay, which outlasts a burst of loss, so that one loss costs that and not a round trip.
	thinBytes   = 4 << 10
	repeatDelay = 15 * time.Millisecond

	// After a new path, or a timeout at either end, the user has been waiting already, so for this long a stream is thin in spite of long records.
	hurryFor = 500 * time.Millisecond

	// Probes of a silent peer slow down, to a quarter of its silence but at most this. So one may be lost,
	// and the stream still goes on within a second of the path's healing.
	slowestProbe = 400 * time.Millisecond

	// overhead is about what a packet takes on the wire besides its data.
	overhead = 150
)

type fate uint8

const (
	flying     fate = iota
	unreported      // it has landed or is lost, beyond the end of a partial report
	lost
	landed // but it may not have been taken yet
)

// A flight is the data of one packet, which is sent again as it is.
type flight struct {
	Range
	fate   fate
	sent   clock.Time // its latest stamp
	resent bool
	repeat bool // it is yet to be sent a second time, if the stream is thin
	mark   mark // from when it was last sent
}

func (f *flight) cost() int { return int(f.To-f.From) + overhead }

// A sender decides what to send, and when.
type sender struct {
	flights []flight // ascending, from the first that is not all acknowledged up to next
	next    uint64
	flying  int // the cost of the flights of that fate
	lost    int // how many have that one

	echo   clock.Time // the highest stamp that is known to have arrived, or is older than the path
	heard  clock.Time // when a flight last landed, or the first set out
	waited clock.Time // the last time that the probe timer started
	path   path

	hurryTo clock.Time
	hurried bool // as of the last Send
}

func newSender(now clock.Time, next uint64, stamp clock.Time) sender {
	return sender{next: next, echo: max(now-1, stamp), path: newPath(now)}
}

// hurry has what is in flight, and what is sent soon, repeated if it is little.
func (s *sender) hurry(now clock.Time) {
	s.hurryTo, s.hurried = now.Add(hurryFor), true
	for i := range s.flights {
		s.flights[i].repeat = true
	}
}

// opens returns when the path will take another packet.
func (s *sender) opens() clock.Time {
	if s.flying >= s.path.window() {
		return Never
	}
	return s.path.opens()
}

// send records a new flight. It is the last if no more data is waiting.
func (s *sender) send(now, stamp clock.Time, size int, last bool) {
	if len(s.flights) == 0 {
		s.heard = now
	}
	f := flight{Range: Range{s.next, s.next + uint64(size)}, sent: stamp, repeat: true, mark: s.path.mark(now, s.flying)}
	s.flights, s.next, s.waited = append(s.flights, f), f.To, now
	s.flying += f.cost()
	if s.path.spend(now, f.cost()); last || s.path.limited() {
		s.path.starve(s.flying)
	}
}

// resend returns a flight that is due to be sent again, or nil.
func (s *sender) resend(now, stamp clock.Time, thin bool) (f *flight) {
	switch f = s.unrepeated(thin); {
	case s.lost > 0 && s.opens() <= now:
		f, s.waited = s.first(lost), now
		f.repeat = s.hurried
	case s.probeTime() <= now:
		if f, s.waited = &s.flights[0], now; now.Sub(s.heard) < hurryFor {
			s.hurry(now)
		}
	case f != nil && f.sent.Add(repeatDelay) <= now:
		f.repeat = false
	default:
		return nil
	}
	f.sent, f.resent, f.mark = stamp, true, s.path.mark(now, s.flying)
	s.settle(f, flying)
	s.path.spend(now, f.cost())
	return f
}

func (s *sender) first(want fate) *flight {
	i := 0
	for s.flights[i].fate != want {
		i++
	}
	return &s.flights[i]
}

func (s *sender) unrepeated(thin bool) *flight {
	for i := 0; thin && i < len(s.flights); i++ {
		if f := &s.flights[i]; f.fate == flying && f.repeat {
			return f
		}
	}
	return nil
}

// probeTime returns when silence calls for the first flight to be sent again. The answer shows what else is missing.
func (s *sender) probeTime() clock.Time {
	if len(s.flights) == 0 {
		return Never
	}
	return s.waited.Add(min(max(s.path.timeout(), s.waited.Sub(s.heard)/4), slowestProbe))
}

func (s *sender) deadline(unsent, thin bool) clock.Time {
	deadline := s.probeTime()
	if unsent || s.lost > 0 {
		deadline = min(deadline, s.opens())
	}
	if f := s.unrepeated(thin); f != nil {
		deadline = min(deadline, f.sent.Add(repeatDelay))
	}
	return deadline
}

// settle changes a flight's fate, and keeps the counts.
func (s *sender) settle(f *flight, to fate) {
	count := func(sign int) {
		switch f.fate {
		case flying:
			s.flying += sign * f.cost()
		case lost:
			s.lost += sign
		}
	}
	count(-1)
	f.fate = to
	count(+1)
}

// acknowledge takes in a report. A flight is lost if it is missing though a later packet has arrived.
func (s *sender) acknowledge(at clock.Time, p *Packet, acked uint64) {
	current := p.Echo > s.echo && p.Echo <= at
	if current {
		s.echo = p.Echo
		s.path.measure(at, at.Sub(p.Echo)-p.Held)
	}
	var newest *flight
	ranges, done := p.Ranges, 0
	for i := range s.flights {
		f := &s.flights[i]
		for len(ranges) > 0 && ranges[0].To < f.To {
			ranges = ranges[1:]
		}
		if f.To <= acked {
			done++
		} else if len(ranges) == 0 && !f.resent && f.sent > s.echo {
			break
		}
		switch arrived := f.To <= acked || len(ranges) > 0 && ranges[0].From <= max(f.From, acked); {
		case arrived && f.fate != landed:
			s.settle(f, landed)
			s.path.deliver(at, f.cost())
			s.heard, s.waited = at, max(s.waited, at)
			if f.sent <= s.echo && (newest == nil || f.sent > newest.sent) { // or it was an earlier copy that landed
				newest = f
			}
		case arrived || !current || f.fate >= lost || s.echo.Sub(f.sent) <= s.path.reordering():
		case p.Partial && len(ranges) == 0:
			s.settle(f, unreported)
		default:
			s.settle(f, lost)
			s.path.lost += f.cost()
		}
	}
	if newest != nil {
		s.path.sample(at, newest.mark)
	}
	s.flights, s.next = s.flights[done:], max(s.next, acked)
	if len(s.flights) > 0 && s.flights[0].From < acked { // it was cut differently before a restart
		f := &s.flights[0]
		was := f.fate
		s.settle(f, landed)
		f.From = acked
		s.settle(f, was)
	}
}
