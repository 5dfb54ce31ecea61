package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const maxReason = 200

func checkReason(reason string) error {
	if len(reason) > maxReason {
		return fault.Invalid("the reason is %d bytes long, and may be %d", len(reason), maxReason)
	}
	return nil
}

func (s *server) AssignDesktop(ctx context.Context, q *apiv1.AssignDesktopRequest) (*apiv1.AssignDesktopResponse, error) {
	if err := field.CheckUser(q.GetUser()); err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.AssignDesktop, q, func() (*apiv1.AssignDesktopResponse, error) {
		holding, release := context.WithCancel(ctx)
		defer release()
		if err := s.reserveUser(holding, q.GetUser()); err != nil {
			return nil, err
		}
		c, _, err := s.assignment(ctx, q)
		c.Vacant = !q.GetKeepMemory()
		if err = cmp.Or(err, s.Site.Record(q.GetName()).ErrIfDisputed(), s.errIfOccupied(ctx, q, c)); err != nil {
			return nil, err
		}
		if err := s.errIfNoneWouldHear(ctx, c); err != nil {
			return nil, err
		}
		before := s.Site.Record(q.GetName())
		if err := s.local.Change(ctx, q, c); err != nil {
			return nil, err
		}
		if err := s.awaitHandover(ctx, q.GetName()); err != nil {
			return nil, err
		}
		v, err := s.views.AnyView(q.GetName())
		if err != nil {
			return nil, err
		}
		return &apiv1.AssignDesktopResponse{Desktop: s.views.Describe(v), Notice: droppedNotice(before, v.Desktop)}, nil
	})
}

// errIfOccupied makes the ledger's check, which one in protocol version 4 does not.
func (s *server) errIfOccupied(ctx context.Context, q *apiv1.AssignDesktopRequest, c ledger.SetUser) error {
	v, err := s.views.AnyView(q.GetName())
	if err != nil {
		return err
	} else if err := c.ErrIfOccupied(v.Desktop); err != nil {
		return cmp.Or(s.local.ErrIfOvertaken(ctx, q, c), err)
	}
	return nil
}

// assignment returns the command that gives a desktop to a user, with their live tokens from the sites that can be reached. The ledger goes on asking the rest.
// One that is revoked meanwhile does no harm, since its revocation comes to every site.
func (s *server) assignment(ctx context.Context, q *apiv1.AssignDesktopRequest) (ledger.SetUser, namesakes, error) {
	if q.GetUser() == "" {
		return ledger.SetUser{Name: q.GetName()}, namesakes{}, nil
	}
	found := s.namesakes(ctx, q.GetUser())
	c, err := found.assign(s.Site.Record(q.GetName()), q.GetSameUser())
	return c, found, err
}

// assignCreated gives a new desktop to its user, and says if that name's tokens were left out.
func (s *server) assignCreated(ctx context.Context, q *apiv1.AssignDesktopRequest) (notice string, _ error) {
	c, found, err := s.assignment(ctx, q)
	if err != nil || c.User == "" {
		return "", err
	}
	switch {
	case len(c.Tokens) == 0 && len(found.liveTokens(c.Earlier)) > 0:
		notice = fmt.Sprintf("user %s has been without a desktop, so is taken to be new, and that name's tokens do not open this one: see 'driftdesk token issue', or 'driftdesk desktop assign --same-user'", c.User)
	case found.unsigned:
		notice = fmt.Sprintf("user %s has a token that no admin has signed, as none from before protocol version 5 is, and it does not open this desktop: see 'driftdesk token issue'", c.User)
	case len(c.Tokens) == 0 && q.GetSameUser() && len(found.silent) == 0:
		notice = fmt.Sprintf("the last user named %s has no token, so none opens this desktop: see 'driftdesk token issue'", c.User)
	}
	return notice, s.changeUnlessOvertaken(ctx, q, c)
}

// assignRestored settles whose a desktop is that has just been restored, and says if that is nobody's.
func (s *server) assignRestored(ctx context.Context, d *ledger.Desktop) (notice string, _ error) {
	c, err := s.namesakes(ctx, d.User).restore(d)
	if err != nil {
		return "", err
	} else if c.User == "" {
		notice = fmt.Sprintf("%s belongs to nobody, since the name %s may have gone to someone else: see 'driftdesk desktop assign'", d.Name, d.User)
	}
	return notice, s.changeUnlessOvertaken(ctx, &apiv1.AssignDesktopRequest{Name: d.Name, Seen: revision.Of(d)}, c)
}

// AssignRecovered gives a desktop that has just been recovered to nobody, if its user has been succeeded.
func (s *server) AssignRecovered(ctx context.Context, d *ledger.Desktop) error {
	if d.User == "" || !d.InUse() || d.AssignedSinceRestore() || !s.namesakes(ctx, d.User).apartFrom(d).succeeded(d.Generation) {
		return nil
	}
	return s.changeUnlessOvertaken(ctx, &apiv1.AssignDesktopRequest{Name: d.Name, Seen: revision.Of(d)}, ledger.SetUser{Name: d.Name})
}

// changeUnlessOvertaken is the last step of another order, which has done its work even if a later one has chosen another user.
func (s *server) changeUnlessOvertaken(ctx context.Context, q *apiv1.AssignDesktopRequest, c ledger.SetUser) error {
	if err := s.local.Change(ctx, q, c); !errors.Is(err, ledger.ErrOvertaken) {
		return err
	}
	return nil
}

func (s *server) PinDesktop(ctx context.Context, q *apiv1.PinDesktopRequest) (*apiv1.PinDesktopResponse, error) {
	if err := checkReason(q.GetReason()); err != nil {
		return nil, err
	}
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.PinDesktop, q, func() (*apiv1.PinDesktopResponse, error) {
		pin := ledger.SetPin{Name: q.GetName(), Pinned: q.GetPinned(), By: auth.CallerOf(ctx).Name, Reason: q.GetReason()}
		d, err := s.views.DescribeAfter(q.GetName(), s.local.Change(ctx, q, pin))
		return &apiv1.PinDesktopResponse{Desktop: d}, err
	})
}

// anonymous is a pin as its desktop's user may see it.
func anonymous(pin *apiv1.Pin) *apiv1.Pin {
	if pin == nil {
		return nil
	}
	return &apiv1.Pin{Since: pin.GetSince()}
}
