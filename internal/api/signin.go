package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

// admitAnyone is admit for those who have signed in too. Such a person calls as an operator where their role allows that, and otherwise as a user.
func (s *server) admitAnyone(r *http.Request) (caller, error) {
	identity := r.Header.Get(client.IdentityHeader)
	if identity == "" {
		return admit(s.Identity.Trust(), r)
	}
	signature := r.Header.Get(client.SignatureHeader)
	_, by, _ := s.Identity.Trust().OpenCall(signature)
	c, err := signatory(s.Identity.Trust(), signature)
	if err != nil {
		return caller{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	who, err := s.SignIns.Verify(r.Context(), identity, by)
	switch {
	case errors.Is(err, sso.ErrNoKeys), errors.Is(err, sso.ErrLapsed): // its client may be about to renew it
		return caller{}, tryAnother(connect.NewError(connect.CodeUnavailable, err))
	case err != nil:
		return caller{}, connect.NewError(connect.CodeUnauthenticated, err)
	case !c.isUser():
		return caller{}, errorf(connect.CodeUnauthenticated, "a sign-in needs a key of its own")
	}
	c.person, c.identity = &who, identity
	if right := rights[r.URL.Path]; who.Role != "" && !right.signsIn && (!right.users || who.Role.Allows(right.role)) {
		c.Operator = pki.Operator{Name: who.Name, Role: who.Role, Expires: by.ID.Expires(), Holder: by.Key}
		c.id = c.TokenID()
	}
	return authorize(c, r)
}

func (s *server) SignIn(ctx context.Context, q *apiv1.SignInRequest) (*apiv1.SignInResponse, error) {
	c := callerOf(ctx)
	if c.person == nil {
		return nil, errorf(connect.CodePermissionDenied, "this call is for someone who has signed in at the cluster's provider")
	}
	if err := cmp.Or(prove(ctx, c.id), s.checkToken(ctx, "", 0)); err != nil {
		return nil, err
	}
	answer := &apiv1.SignInResponse{User: c.person.Name, Role: string(c.person.Role)}
	if q.GetName() != "" {
		return answer, s.signInAt(ctx, q)
	}
	sites, err := s.chooseSites(q.GetSite())
	if err != nil || !c.person.User {
		return answer, err
	}
	own := &apiv1.ListDesktopsRequest{User: c.person.Name, AnyCase: true, NamesOnly: true}
	answer.Desktops, answer.UnreachableSites = censusOf(sites, own, func(sites []cluster.Site, _ *apiv1.ListDesktopsRequest) ([]*apiv1.Desktop, []string) {
		return collect(ctx, sites, unlessDown(s, func(ctx context.Context, site cluster.Site) ([]*apiv1.Desktop, error) {
			if site == s.self.Site() {
				return s.residents(ctx, own)
			}
			if has, err := s.poll(ctx, site, directory.Poll{}); err != nil || has.None {
				return nil, err
			}
			there, err := listAt(ctx, s, site, peer.SignIn, &apiv1.SignInRequest{Site: string(site)})
			return there.GetDesktops(), err
		}))
	})
	return answer, nil
}

// signInAt refuses another user's desktop just as one that does not exist, as admitUser does.
func (s *server) signInAt(ctx context.Context, q *apiv1.SignInRequest) error {
	c, began := callerOf(ctx), time.Now()
	if !c.person.User {
		return errorf(connect.CodePermissionDenied, "%s is in none of the groups that may open desktops", c.person.Name)
	}
	_, err := atDesktop(ctx, s, peer.SignIn, q, func() (*apiv1.SignInResponse, error) {
		command := ledger.SignIn{Name: q.GetName(), User: c.person.Name, ID: c.id, Began: c.person.Began, Confirmed: c.person.Confirmed}
		var d *ledger.Desktop
		err := s.readLatest(ctx, func(state *ledger.State) { d = state.Desktop(command.Name) })
		if err != nil {
			return nil, err
		}
		switch confirmed := d.Confirmed(c.id); {
		case d.Presence == ledger.Resident && !strings.EqualFold(d.User, command.User):
			err = ledger.ErrOtherUser
		case confirmed.IsZero() || d.Standing(c.id) != ledger.Welcome:
			err = s.apply(ctx, command, command.Name)
		case command.Confirmed.After(confirmed):
			err = s.commit(ctx, command) // which is no event
		}
		return nil, err
	})
	if code := connect.CodeOf(coded(err)); !errors.Is(err, ledger.ErrOtherUser) && code != connect.CodeNotFound && code != connect.CodePermissionDenied {
		return err
	}
	if len(c.via) == 0 {
		_ = pause(ctx, refuseAfter-time.Since(began), nil) // the answer is the same
	}
	return errorf(connect.CodePermissionDenied, "%s has no desktop named %s", c.person.Name, q.GetName())
}

// stillSignedIn is unrevoked for an operator who has signed in.
func (s *server) stillSignedIn(who sso.Person) error {
	if s.Members.View().SignedOut(who) {
		return errorf(connect.CodeUnauthenticated, "%w: it is a sign-in of operator %s", pki.ErrRevoked, who.Name)
	}
	if s.SignIns.Lapsed(who.Confirmed) {
		return unavailable("%w", sso.ErrLapsed)
	}
	return nil
}
