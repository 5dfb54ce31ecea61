package api

import (
	"cmp"
	"context"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/spelling"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// reserveNames refuses a desktop whose name, or whose user's, has a twin. No twin of either is made until ctx ends.
func (s *server) reserveNames(ctx context.Context, q *apiv1.CreateDesktopRequest) error {
	if q.GetNamesChecked() {
		return nil
	}
	var checks errgroup.Group
	checks.Go(func() error { return s.reserveUser(ctx, q.GetUser()) })
	checks.Go(func() error {
		contested := s.spelling.Hold(ctx, "desktop", q.GetName())
		like := s.listAlike(ctx, s.fleet.Sites(), &apiv1.ListDesktopsRequest{Name: q.GetName(), WithDeleted: true}).GetDesktops()
		return cmp.Or(spelling.ErrIfTwin("desktop", q.GetName(), cluster.Twin(q.GetName(), field.Each(like, (*apiv1.Desktop).GetName))), contested)
	})
	return checks.Wait()
}

// reserveUser is reserveNames for a user alone.
func (s *server) reserveUser(ctx context.Context, user string) error {
	if user == "" {
		return nil
	}
	contested := s.spelling.Hold(ctx, "user", user)
	return cmp.Or(spelling.ErrIfTwin("user", user, s.twinUser(ctx, user)), contested)
}

// twinUser returns the user who was probably meant by a name that no desktop has, or "".
func (s *server) twinUser(ctx context.Context, user string) string {
	if user == "" {
		return ""
	}
	return twinAmong(user, s.listAlike(ctx, s.fleet.Sites(), &apiv1.ListDesktopsRequest{User: user}))
}

func twinAmong(user string, like *apiv1.ListDesktopsResponse) string {
	return cluster.Twin(user, field.Each(like.GetDesktops(), (*apiv1.Desktop).GetUser))
}

// errIfMisspelt explains an empty answer about a user, if the cause is the name's letter case.
// A call that another node has passed on is one site's part of an answer, and may well be empty.
func (s *server) errIfMisspelt(ctx context.Context, sites []cluster.Site, user string) error {
	if user == "" || len(auth.CallerOf(ctx).Via) > 0 {
		return nil
	}
	like := s.listAlike(ctx, sites, &apiv1.ListDesktopsRequest{User: user})
	if twin := twinAmong(user, like); twin != "" && len(like.GetUnreachableSites()) == 0 {
		return fault.Errorf(connect.CodeNotFound, "there is no user %s, but there is %s: letter case matters", user, twin)
	}
	return nil
}

func (s *server) listAlike(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
	ctx, cancel := context.WithTimeout(ctx, spelling.Within)
	defer cancel()
	q.AnyCase, q.NamesOnly = true, true
	return s.listOnce(ctx, sites, q)
}
