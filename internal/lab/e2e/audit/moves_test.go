//go:build external

package audit

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// remembered is how many of a desktop's latest requests must be recognised.
const remembered = 12

const (
	arrived    = apiv1.MoveState_MOVE_STATE_ARRIVED
	cancelled  = apiv1.MoveState_MOVE_STATE_CANCELLED
	superseded = apiv1.MoveState_MOVE_STATE_SUPERSEDED
	refused    = apiv1.MoveState_MOVE_STATE_REFUSED
	skipped    = apiv1.MoveState_MOVE_STATE_SKIPPED
)

// A request has been acknowledged.
type request struct {
	id, to    string
	last      *apiv1.Move // the latest answer about it
	cancelled bool        // a cancel has been sent
}

// A user makes one desktop's calls, one at a time, each through a node drawn at random.
type user struct {
	*desktop
	draw   *rand.Rand
	shown  uint64 // the highest epoch in an answer
	stalls map[time.Time]*apiv1.Stall
}

// call repeats a call until it is answered, and reports whether it was granted. Only a full disk may have it refused.
func (u *user) call(ctx context.Context, what string, try func(context.Context, *client.Client) error) (granted bool) {
	began := time.Now()
	err := eventually(ctx, func(ctx context.Context) error {
		node := pick(u.draw, u.Nodes(""))
		err := try(ctx, u.Client(node))
		if granted = err == nil; client.Refused(err) && u.outOfDisk(err.Error(), time.Now()) {
			u.note("call refused for a full disk", "%s: %s: %v", u.name, what, err)
		} else if client.Refused(err) {
			u.broken("requests", "%s: %s through %s was refused: %v", u.name, what, node, err)
		} else if err != nil {
			u.note("call repeated", "%s: %s through %s: %v", u.name, what, node, err)
			return err
		}
		return nil
	})
	if err != nil {
		u.broken("recovery", "%s: %s was never answered: %v", u.name, what, err)
	}
	u.note("call", "%s: %s took %v", u.name, what, time.Since(began))
	return granted
}

// hear holds an answer against the earlier ones about the same request.
func (u *user) hear(r *request, m *apiv1.Move) {
	old := r.last
	if m == nil {
		return
	}
	r.last = m
	if old != nil && !proto.Equal(old.GetRequested(), m.GetRequested()) {
		u.broken("requests", "%s was made twice: %v, then %v", r.id, old, m)
	}
	if client.Ended(old) && old.GetState() != m.GetState() {
		u.broken("requests", "%s changed after it had ended: %v, then %v", r.id, old, m)
	}
	if client.Ended(m) && !client.Ended(old) {
		u.note(m.GetState().String(), "%v", m)
	}
	if m.GetState() == cancelled && !r.cancelled || m.GetState() == superseded && r == u.requests[len(u.requests)-1] {
		u.broken("requests", "nobody asked for this: %v", m)
	}
	if m.GetSource() != nil && !proto.Equal(m.GetSource(), m.GetDestination()) {
		u.broken("checksums", "%v", m)
	} else if m.GetSource() != nil && old.GetSource() == nil {
		u.note("checksums match", "%s", r.id)
	}
	if m.GetFreeze().AsDuration() > maxFreeze && !u.struck(m.GetEnded().AsTime().Add(-m.GetFreeze().AsDuration()), time.Now()) {
		u.broken("freeze", "%v", m)
	}
}

func (u *user) send(ctx context.Context, r *request) bool {
	return u.call(ctx, "request "+r.id+" to "+r.to, func(ctx context.Context, c *client.Client) error {
		answer, err := c.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: r.id, Name: u.name, To: r.to})
		u.hear(r, answer.GetMove())
		return err
	})
}

// misuse sends a known ID with another destination.
func (u *user) misuse(ctx context.Context, r *request) {
	to := pick(u.draw, slices.DeleteFunc(slices.Clone(sites), func(site string) bool { return site == r.to }))
	u.call(ctx, "reuse "+r.id, func(ctx context.Context, c *client.Client) error {
		answer, err := c.RequestMove(ctx, &apiv1.RequestMoveRequest{Id: r.id, Name: u.name, To: to})
		if err == nil {
			u.broken("requests", "%s was taken for a second destination: %v", r.id, answer)
		} else if connect.CodeOf(err) != connect.CodeAlreadyExists {
			return err
		}
		return nil
	})
}

func (u *user) cancel(ctx context.Context, r *request) {
	r.cancelled = true
	if u.call(ctx, "cancel "+r.id, func(ctx context.Context, c *client.Client) error {
		answer, err := c.CancelMove(ctx, &apiv1.CancelMoveRequest{Id: r.id, Name: u.name})
		u.hear(r, answer.GetMove())
		return err
	}) && !client.Ended(r.last) {
		u.broken("cancel", "it returned a move that has not ended: %v", r.last)
	}
}

func (u *user) follow(ctx context.Context, r *request) {
	u.call(ctx, "follow "+r.id, func(ctx context.Context, c *client.Client) error {
		_, err := c.FollowMove(ctx, u.name, r.id, func(m *apiv1.Move) { u.hear(r, m) })
		return err
	})
}

// show finds every recent request in the desktop's history, in order, and collects its stalls.
func (u *user) show(ctx context.Context) {
	u.call(ctx, "show", func(ctx context.Context, c *client.Client) error {
		answer, err := c.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: u.name})
		if err != nil {
			return err
		}
		d := answer.GetDesktop()
		if d.GetEpoch() < u.shown && u.inDoubt(d) {
			u.note("shown as held by a site in doubt", "%s in epoch %d", u.name, d.GetEpoch())
			return nil
		} else if d.GetEpoch() < u.shown {
			u.broken("epochs rise", "%s was shown in epoch %d, and then as %v", u.name, u.shown, d)
		}
		u.shown = max(u.shown, d.GetEpoch())
		recent := u.requests[max(len(u.requests)-remembered, 0):]
		if slices.EqualFunc(recent, d.GetMoves(), func(r *request, m *apiv1.Move) bool { return r.id == m.GetId() }) {
			for i, r := range recent {
				u.hear(r, d.GetMoves()[i])
			}
		} else {
			u.broken("requests", "after %d requests, %s is shown as %v", len(u.requests), u.name, d)
		}
		for _, s := range d.GetStalls() {
			if ended := s.GetEnded().AsTime(); u.stalls[ended] == nil {
				u.stalls[ended] = s
				u.note("stall reported", "%s: %v until %s: %s", u.name, s.GetLength().AsDuration(), stamp(ended.Local()), s.GetCause())
			}
		}
		return nil
	})
}

// inDoubt reports whether an answer is from a source that is cut off in a cutover, and so cannot know the verdict.
func (u *user) inDoubt(d *apiv1.Desktop) bool {
	now := time.Now()
	return d.GetState() == apiv1.DesktopState_DESKTOP_STATE_HELD && u.anyFault(func(f fault) bool {
		return f.kind == "isolate-site" && string(f.node.Site()) == d.GetSite() && f.during(now, now)
	})
}

// act makes one new request, and may leave it in flight for the next to supersede.
func (u *user) act(ctx context.Context) {
	to := pick(u.draw, sites)
	if host, _ := u.where(); u.draw.IntN(4) == 0 {
		to = string(pick(u.draw, u.Nodes(host.Site())))
	} else if u.memory == largeMemory || u.draw.IntN(3) == 0 {
		u.call(ctx, "prepare "+to, func(ctx context.Context, c *client.Client) error {
			_, err := c.PrepareMove(ctx, &apiv1.PrepareMoveRequest{Name: u.name, Site: to})
			return err
		})
		rest(ctx, upTo(u.draw, time.Second))
		if u.memory == largeMemory {
			rest(ctx, 2*time.Second) // for the keeper to load its standby
		}
	}
	r := &request{id: fmt.Sprint(u.name, "-", len(u.requests)), to: to}
	u.requests = append(u.requests, r)
	if !u.send(ctx, r) {
		u.requests = u.requests[:len(u.requests)-1]
		return
	}
	switch earlier := pick(u.draw, u.requests[max(len(u.requests)-remembered, 0):]); u.draw.IntN(4) {
	case 0:
		u.send(ctx, earlier)
	case 1:
		u.misuse(ctx, earlier)
	}
	switch u.draw.IntN(4) {
	case 0:
		rest(ctx, upTo(u.draw, time.Second))
	case 1:
		rest(ctx, upTo(u.draw, time.Second))
		u.cancel(ctx, r)
	default:
		u.follow(ctx, r)
	}
	u.show(ctx)
	rest(ctx, upTo(u.draw, time.Second))
}
