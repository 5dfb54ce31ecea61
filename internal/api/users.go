package api

import (
	"context"
	"errors"
	"fmt"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const maxReason = 200

func checkReason(reason string) error {
	if len(reason) > maxReason {
		return invalid("the reason is %d bytes long, and may be %d", len(reason), maxReason)
	}
	return nil
}

func (s *server) AssignDesktop(ctx context.Context, q *apiv1.AssignDesktopRequest) (*apiv1.AssignDesktopResponse, error) {
	if err := checkUser(q.GetUser()); err != nil {
		return nil, err
	}
	return atDesktop(ctx, s, peer.AssignDesktop, q, func() (*apiv1.AssignDesktopResponse, error) {
		if err := errIfTwin("user", q.GetUser(), s.twinUser(ctx, q.GetUser())); err != nil {
			return nil, err
		}
		d, err := s.describeAfter(q.GetName(), s.assign(ctx, q, false))
		return &apiv1.AssignDesktopResponse{Desktop: d}, err
	})
}

// assign gives a desktop to a user, with their live tokens from the sites that can be reached. The ledger goes on asking the rest.
// One that is revoked meanwhile does no harm, since its revocation comes to every site. Undeleted is as in ledger.SetUser.
func (s *server) assign(ctx context.Context, q *apiv1.AssignDesktopRequest, undeleted bool) error {
	c := ledger.SetUser{Name: q.GetName(), User: q.GetUser(), Undeleted: undeleted}
	if c.User != "" {
		found := s.listAs(ctx, s.sites(), &apiv1.ListDesktopsRequest{User: c.User, WithTokens: !undeleted})
		for _, site := range found.GetUnreachableSites() {
			c.Unasked = append(c.Unasked, cluster.Site(site))
		}
		for _, t := range tokensOf(found.GetDesktops(), found.GetTokens()...) {
			id, err := pki.ParseTokenID(t.GetId())
			if err != nil {
				return fmt.Errorf("user %s has a bad token: %w", c.User, err)
			}
			if t.GetState() == apiv1.TokenState_TOKEN_STATE_LIVE {
				c.Tokens = append(c.Tokens, ledger.Token{ID: id, Issued: t.GetIssued().AsTime(), IssuedBy: t.GetIssuedBy()})
			}
		}
	}
	c.Tokens = c.Tokens[max(len(c.Tokens)-ledger.MaxTokens, 0):]
	return s.change(ctx, q, c)
}

// assignUnlessOvertaken is assign as the last step of another order, which has done its work even if a later one has chosen another user.
func (s *server) assignUnlessOvertaken(ctx context.Context, q *apiv1.AssignDesktopRequest, undeleted bool) error {
	if err := s.assign(ctx, q, undeleted); !errors.Is(err, ledger.ErrOvertaken) {
		return err
	}
	return nil
}

func (s *server) PinDesktop(ctx context.Context, q *apiv1.PinDesktopRequest) (*apiv1.PinDesktopResponse, error) {
	if err := checkReason(q.GetReason()); err != nil {
		return nil, err
	}
	return atDesktop(ctx, s, peer.PinDesktop, q, func() (*apiv1.PinDesktopResponse, error) {
		pin := ledger.SetPin{Name: q.GetName(), Pinned: q.GetPinned(), By: callerOf(ctx).Name, Reason: q.GetReason()}
		d, err := s.describeAfter(q.GetName(), s.change(ctx, q, pin))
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
