package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

const (
	cancelLimit  = time.Minute      // for a late move to end
	confirmLimit = 30 * time.Second // for a desktop to run where the cluster says that it is
)

var errLate = errors.New("the deadline passed")

// A move is one request. Its desktop's lock guards it.
type move struct {
	desktop  *desktop
	id       string
	to       cluster.Site
	due      clock.Time
	wanted   clock.Time // in a calendar, since the trip that it is for
	deadline clock.Time
	turn     <-chan struct{} // closed once the desktop's request before this one has been taken; may be nil
	taken    chan struct{}

	mayBeQuick bool // it is not lost in a crowd of requests

	state           *apiv1.Move // the latest that the cluster gave
	mostLeft        uint64      // of its BytesLeft
	landed, ended   clock.Time  // when the desktop first ran at the destination, and when the lab concluded
	asleep          bool        // it did not run from before the cluster's word of its arrival until then, and was not frozen for that
	scheduled, done uint64      // touches of memory
	seenBefore      int64       // bytes, by the user, when it was due
	served          served      // from then until it landed or ended
	entry           report.Move
}

// open notes a request that is now due, at an offset into a phase that began at start.
func (r *run) open(phase *scenario.Phase, start clock.Time, request scenario.Request) *move {
	d := r.byID[request.Desktop.ID]
	r.opening.Lock()
	defer r.opening.Unlock()
	d.mu.Lock()
	defer d.mu.Unlock()
	m := &move{desktop: d, id: fmt.Sprint("m", len(r.moves)+1), to: d.resolve(request.To), due: start.Add(request.At), taken: make(chan struct{})}
	m.deadline, m.mayBeQuick = m.due.Add(phase.Deadline), r.quick.AllowN(r.wall.Add(m.due.Sub(r.began)), 1)
	if len(d.moves) > 0 {
		m.turn = d.moves[len(d.moves)-1].taken
	}
	m.entry = report.Move{
		Desktop: d.Name, Group: d.Group.Name, Phase: phase.Name, Measured: phase.Measured,
		From: string(d.site), To: string(m.to), Expect: request.Expect, At: report.Millis(request.At),
	}
	r.moves, d.moves, d.open = append(r.moves, m), append(d.moves, m), append(d.open, m)
	if d.user != nil {
		d.user.site, m.seenBefore = m.to, d.history.User.Seen()
		signal(d.user.travelled)
	}
	r.tuneHeartbeat(d)
	return m
}

// noteOutput counts what the user has got while waiting. The desktop's lock is held.
func (m *move) noteOutput(now clock.Time) {
	m.served.waited, m.served.bytes = max(now.Sub(m.due), 0), m.desktop.history.User.Seen()-m.seenBefore
}

// resolve returns the site that a request means now. The desktop's lock is held.
func (d *desktop) resolve(to cluster.Site) cluster.Site {
	if to == scenario.Previous {
		return d.previous
	}
	return to
}

// pursue sees a move through to its outcome.
func (r *run) pursue(ctx context.Context, m *move) {
	d := m.desktop
	inTime, cancel := context.WithTimeoutCause(ctx, m.deadline.Sub(r.now()), errLate)
	defer cancel()
	err := r.request(inTime, m)
	if err == nil {
		err = r.follow(inTime, m)
	}
	heard := r.now()
	if errors.Is(err, errLate) {
		r.cancel(ctx, m)
	} else if state := m.state.GetState(); state == apiv1.MoveState_MOVE_STATE_ARRIVED || state == apiv1.MoveState_MOVE_STATE_SKIPPED {
		confirming, cancel := context.WithTimeoutCause(ctx, confirmLimit, fmt.Errorf("the cluster said %v, but the desktop did not run there", state))
		defer cancel()
		err = d.await(confirming, func() bool { return m.landed != 0 || m.foundAsleep(heard) || d.site == m.to && !d.mayBeAsleep() })
	}

	d.mu.Lock()
	defer d.mu.Unlock()
	m.conclude(heard, err)
	m.ended = r.now()
	d.open = slices.DeleteFunc(d.open, func(other *move) bool { return other == m })
	r.tuneHeartbeat(d)
	r.log.Info("move ended", "desktop", d.Name, "id", d.ID, "move", m.id, "to", m.to, "due", r.when(m.due), "outcome", m.entry.Outcome, "reason", m.entry.Reason)
}

// request waits its turn, since the repeat of an older request could otherwise supersede a newer.
func (r *run) request(ctx context.Context, m *move) error {
	defer close(m.taken)
	if m.turn != nil {
		select {
		case <-m.turn:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	send := func(node api, ctx context.Context, q *apiv1.RequestMoveRequest) (*apiv1.RequestMoveResponse, error) {
		if m.wanted != 0 {
			q.Waited = durationpb.New(r.now().Sub(m.wanted))
		}
		return node.RequestMove(ctx, q)
	}
	answer, err := ask(ctx, r, m.desktop.where, send, &apiv1.RequestMoveRequest{Id: m.id, Name: m.desktop.ID, To: string(m.to)})
	if err == nil {
		r.update(m, answer.GetMove())
	}
	return err
}

func (r *run) follow(ctx context.Context, m *move) error {
	if client.Ended(m.state) {
		return nil
	}
	return r.call(ctx, m.desktop.where, func(node api) error {
		if _, err := node.FollowMove(ctx, m.desktop.ID, m.id, func(state *apiv1.Move) { r.update(m, state) }); err != nil {
			return errors.New(err.Error()) // the request was taken, so no answer is a refusal
		}
		return nil
	})
}

func (r *run) cancel(ctx context.Context, m *move) {
	ctx, cancel := context.WithTimeout(ctx, cancelLimit)
	defer cancel()
	answer, err := ask(ctx, r, m.desktop.where, api.CancelMove, &apiv1.CancelMoveRequest{Name: m.desktop.ID, Id: m.id})
	if err != nil {
		r.say("the late move of %s could not be cancelled: %v", m.desktop.Name, err)
		return
	}
	r.update(m, answer.GetMove())
}

func (r *run) update(m *move, state *apiv1.Move) {
	m.desktop.mu.Lock()
	m.state, m.mostLeft = state, max(m.mostLeft, state.GetBytesLeft())
	m.entry.WireBytes = max(m.entry.WireBytes, state.GetBytesSent())
	r.offer(m)
	r.tuneHeartbeat(m.desktop)
	m.desktop.mu.Unlock()
}

// conclude fills in the report's entry. An arrival needs both the cluster's word and the desktop's.
func (m *move) conclude(heard clock.Time, err error) {
	e, state := &m.entry, m.state.GetState()
	e.Outcome, e.Reason, e.Took, e.SpeedPercent = report.Failed, m.state.GetReason(), report.Millis(heard.Sub(m.due)), 100
	if m.done < m.scheduled {
		e.SpeedPercent = 100 * float64(m.done) / float64(m.scheduled)
	}
	switch code := connect.CodeOf(err); {
	case state == apiv1.MoveState_MOVE_STATE_ARRIVED && m.asleep:
		e.Outcome, e.Reason = report.Asleep, ""
	case state == apiv1.MoveState_MOVE_STATE_ARRIVED && m.landed != 0:
		e.Outcome, e.Reason, e.Took = report.Arrived, "", report.Millis(m.landed.Sub(m.due))
		if m.landed > m.deadline {
			e.Outcome, e.Reason = report.Late, "it arrived after the deadline"
		}
	case errors.Is(err, errLate):
		e.Outcome, e.Reason = report.Late, cmp.Or(e.Reason, err.Error())
	case err != nil:
		if e.Reason = err.Error(); code == connect.CodeFailedPrecondition || code == connect.CodeResourceExhausted {
			e.Outcome = report.Refused
		}
	case state == apiv1.MoveState_MOVE_STATE_ARRIVED, state == apiv1.MoveState_MOVE_STATE_SKIPPED:
		e.Outcome = report.Skipped
	case state == apiv1.MoveState_MOVE_STATE_REFUSED:
		e.Outcome = report.Refused
	case state == apiv1.MoveState_MOVE_STATE_SUPERSEDED && m != m.desktop.moves[len(m.desktop.moves)-1]:
		e.Outcome = report.Superseded
	default:
		e.Reason = cmp.Or(e.Reason, state.String())
	}
}
