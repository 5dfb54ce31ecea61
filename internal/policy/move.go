package policy

import (
	"cmp"
	"fmt"
	"time"
)

// A Phase is how far a move has come. An attempt is open from Attempting to Paused, except between two that one run of sprints spans.
//
//	Copying -> Attempting <-> Sprinting
//	   ^            |            |
//	   |            v            v
//	Retrying <--  Paused  <------+
type Phase uint8

// The phases.
const (
	Copying    Phase = iota // rounds on the stream, until what is left nearly fits a freeze
	Attempting              // rounds on the stream, since too much is left for sprints
	Sprinting               // rounds in datagrams, until a lull
	Paused                  // the last delta is on its way
	Retrying                // rounds on the stream, for a while after an attempt that left the desktop where it was
)

// An Action is what a move's sender should do next. It then scans the desktop again, and calls Observe.
type Action uint8

// The actions.
const (
	// SendRound sends the planned round on the stream.
	SendRound Action = iota

	// OpenAttempt asks both sites' ledgers for an attempt, without waiting for them.
	OpenAttempt

	// SendSprint sends all that is left as datagrams with parity, and waits for no answer. Then call Sprinted.
	// A sprint travels as the last delta will. So it keeps that delta small, and its answer shows
	// how long that would take now, behind whatever queues on the link and at the receiver.
	SendSprint

	// Pause stops the desktop, and sends the last delta.
	Pause
)

// A Move decides when to send, when to pause and when to refuse, for one session. Its zero value is Copying.
type Move struct {
	Ahead  bool // of its user, so that nobody waits for it
	Undoes bool // a move ahead, as Routine.Unclaimed says. It then never waits for copies ahead

	forecast
	phase  Phase
	begun  bool // something has been sent
	failed int  // attempts
	retry  time.Time

	opened   time.Time     // the attempt
	accepted bool          // both sites have opened it
	sought   time.Duration // a lull, in earlier attempts
	had      int64         // the rate that was granted as the attempt opened
	outpaced bool          // sprints have failed to keep up with the desktop
	excused  bool          // they did so before, which was taken for a burst of writes
	sprints  sprints

	saves saves
}

// sprints describes an unbroken run of them.
type sprints struct {
	began   time.Time
	changed int64         // bytes, since then
	calm    bool          // the path allowed a lull as the last one left
	before  time.Duration // the work of the last, if the next follows at once

	sent  time.Time // the last that was not spared
	spare bool      // the last one was as Move.Spares says

	warns, warned bool // the last one was as Move.Warns says, and any was

	prepared bool // both sites had opened the attempt as the last one left
	between  bool // that has closed, and the next is yet to be opened
}

// Phase returns the move's phase.
func (m *Move) Phase() Phase { return m.phase }

// Observe takes the state of things after an action.
func (m *Move) Observe(o Outlook) {
	if m.phase != Sprinting {
		o.Answered, o.Busy = false, 0
	} else if o.Answered || o.Echo > o.Path.RTT {
		o.Path.RTT = o.Echo
	}
	if m.observe(o); m.phase == Sprinting {
		m.sprints.changed += o.Bytes
		m.outpaced = m.outpaces(m.sprints.changed, o.At.Sub(m.sprints.began))
	} else if m.outpaced && !m.excused && m.quiet() {
		m.outpaced, m.excused = false, true
	}
}

// Next returns what to do now, or the reason for which the move is refused. Prepared says that both sites
// have opened the attempt, and settled that the receiver has applied all that was sent.
func (m *Move) Next(now time.Time, prepared, settled bool) (Action, error) {
	if prepared {
		m.accepted, m.declined = true, false
	}
	if err := cmp.Or(m.unpausable(), m.uncheckable(), m.saves.hopeless()); err != nil {
		return SendRound, err
	}
	if s := &m.sprints; s.between && (!m.nearlyFits() || m.outpaced || m.saves.put != nil) {
		m.phase, s.between = Retrying, false
	} else if s.between && now.After(m.retry) {
		m.opened, s.between = now, false
		return OpenAttempt, nil
	}
	if m.phase == Retrying && now.After(m.retry) {
		m.phase = Copying
	}
	switch waited := m.sought + now.Sub(m.opened); {
	case m.phase == Retrying:
	case m.saves.put != nil:
		if m.phase == Sprinting {
			m.phase = Attempting
		}
	case m.phase == Copying:
		if m.nearlyFits() && (m.roomy() || m.begun && m.drained()) {
			m.phase, m.opened, m.had = Attempting, now, m.Link.Rate
			return OpenAttempt, nil
		}
	case m.phase == Attempting && m.outpaced:
		if prepared && settled && m.lull(waited) {
			m.phase = Paused
			return Pause, nil
		}
	case m.nearlyFits() && !m.outpaced:
		return m.sprint(now, prepared, waited), nil
	default:
		m.phase = Attempting
	}
	m.begun = true
	return SendRound, m.hopeless()
}

func (m *Move) sprint(now time.Time, prepared bool, waited time.Duration) Action {
	s := &m.sprints
	if m.phase != Sprinting {
		m.phase, *s = Sprinting, sprints{began: now}
	}
	s.prepared = prepared
	s.calm = prepared && m.calm(waited)
	due := s.calm && m.lull(waited) && (s.warns || m.spent(s.before))
	if s.warns = due && !s.warned && m.Near(); s.warns {
		s.warned = true
	} else if due {
		m.phase = Paused
		return Pause
	}
	if s.before = 0; s.calm {
		s.before = m.work()
	}
	recent := now.Sub(s.sent) < staleTrips*m.Path.MinRTT
	if s.spare = recent && !s.calm && !m.Near() && m.work() <= triflingWork && m.queue()+slightWork <= lullBar; !s.spare {
		s.sent = now
	}
	return SendSprint
}

// Spares reports whether the sprint that Next has asked for may be left out. The move waits for something else, the
// path has lately been clear, and what has changed would hardly lengthen the last delta. Sprinted is called all the same.
func (m *Move) Spares() bool { return m.sprints.spare }

// Warns reports whether the sprint that Next has asked for could have been the pause. It gives two nodes that are Near the time to put bulk work aside.
func (m *Move) Warns() bool { return m.sprints.warns }

// Sprinted returns when to scan for the next sprint. The last took busy to encode, and will have left by gone.
func (m *Move) Sprinted(now, gone time.Time, busy time.Duration) time.Time {
	next := gone.Add(-busy) // so that the next is encoded as this one leaves
	if rested := m.At.Add(sprintGap + now.Sub(m.opened)/sprintSlowing); !m.sprints.calm && rested.After(next) {
		return rested
	}
	return next
}

// AnswerBy returns until when the sender waits for a sprint to be applied, if its receiver is Near.
func AnswerBy(sent time.Time) time.Time { return sent.Add(sprintGap) }

// Stayed says that the attempt has closed with the desktop still at its source. Pauses counts those
// of the whole move. It returns the reason for which the move is refused, if it is.
func (m *Move) Stayed(now time.Time, pauses int, cause error) error {
	if pauses >= mostPauses {
		return fmt.Errorf("%d pauses left the desktop where it was; the last: %w", pauses, cause)
	}
	if m.failed >= int(giveUpAfter/retryAtMost) {
		return fmt.Errorf("%d attempts have found no moment for a pause; the last: %w", m.failed, cause)
	}
	m.declined, m.accepted = !m.accepted, false
	wait := min(betweenAttempts+time.Duration(m.failed)*attemptBackoff, retryAtMost)
	if m.phase == Paused {
		wait = max(wait, betweenPauses)
	}
	// An attempt that only ran out of time leaves the sprints going. A break would lose all that they have gained.
	if m.sprints.between = m.phase == Sprinting && m.sprints.prepared && m.failed < sprintAcross; !m.sprints.between {
		m.phase = Retrying
	}
	m.retry, m.failed, m.sought, m.opened = now.Add(wait), m.failed+1, m.sought+now.Sub(m.opened), now
	return nil
}

// Need returns what to ask of the link, with so many bytes left.
func (m *Move) Need(bytes int64) Need {
	need := Need{Class: MoveClass, Bytes: bytes, Floor: m.floor(), Session: true, Unasked: m.Ahead, Blocks: m.Undoes}
	switch whole := m.Link.Capacity; m.phase {
	case Sprinting:
		need.Class, need.Floor = CutoverClass, max(need.Floor, min(m.had/2, whole/cutoverPart))
		need.Bytes = max(bytes-carried(need.Floor, lookahead), 0) // a sprint is what the floor is for, unless it is a large one
	case Paused: // by when others hear of it, RELEASE has left
		need = Need{Class: CutoverClass}
	}
	return need
}

// NextRound returns the earliest time for the round after the one observed, unless the receiver has its memory loaded by then.
func (m *Move) NextRound(loading bool) time.Time {
	if loading && !m.Loaded {
		return m.At.Add(min(max(idleRound, time.Duration(m.Pages)*pageWork*idleWorkPart), longestIdleRound))
	}
	return m.At.Add(shortestRound)
}

// ReceiverWork returns how long a receiver takes to apply a sprint.
func ReceiverWork(pages int) time.Duration { return time.Duration(pages) * pageWork / 2 }
