package api

import (
	"context"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Names are exact, since stored data may have alice and Alice as two people. But nobody means that, so a new name is
// refused if it has a twin: one in use that differs only in letter case. No promise rests on this, so a site has only so long to answer.
const twinsWithin = time.Second

func errIfTwin(kind, name, twin string) error {
	if twin == "" {
		return nil
	}
	return errorf(connect.CodeAlreadyExists, "%s %s differs only in letter case from %s, which exists: use that spelling, or another name", kind, name, twin)
}

// checkNewDesktop refuses a desktop whose name, or whose user's, has a twin.
func (s *server) checkNewDesktop(ctx context.Context, q *apiv1.CreateDesktopRequest) error {
	if q.GetNamesChecked() {
		return nil
	}
	var checks errgroup.Group
	checks.Go(func() error { return errIfTwin("user", q.GetUser(), s.twinUser(ctx, q.GetUser())) })
	checks.Go(func() error {
		like := s.listAlike(ctx, s.sites(), &apiv1.ListDesktopsRequest{Name: q.GetName(), WithDeleted: true}).GetDesktops()
		return errIfTwin("desktop", q.GetName(), cluster.Twin(q.GetName(), each(like, (*apiv1.Desktop).GetName)))
	})
	return checks.Wait()
}

func (s *server) checkNewImage(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, twinsWithin)
	defer cancel()
	images, _ := list(ctx, s, s.sites(), s.images, s.imagesAt)
	return errIfTwin("image", name, cluster.Twin(name, each(images, (*apiv1.Image).GetName)))
}

// twinUser returns the user who was probably meant by a name that no desktop has, or "".
func (s *server) twinUser(ctx context.Context, user string) string {
	if user == "" {
		return ""
	}
	return twinAmong(user, s.listAlike(ctx, s.sites(), &apiv1.ListDesktopsRequest{User: user}))
}

func twinAmong(user string, like *apiv1.ListDesktopsResponse) string {
	return cluster.Twin(user, each(like.GetDesktops(), (*apiv1.Desktop).GetUser))
}

// errIfMisspelt explains an empty answer about a user, if the cause is the name's letter case.
// A call that another node has passed on is one site's part of an answer, and may well be empty.
func (s *server) errIfMisspelt(ctx context.Context, sites []cluster.Site, user string) error {
	if user == "" || len(callerOf(ctx).via) > 0 {
		return nil
	}
	like := s.listAlike(ctx, sites, &apiv1.ListDesktopsRequest{User: user})
	if twin := twinAmong(user, like); twin != "" && len(like.GetUnreachableSites()) == 0 {
		return errorf(connect.CodeNotFound, "there is no user %s, but there is %s: letter case matters", user, twin)
	}
	return nil
}

func (s *server) listAlike(ctx context.Context, sites []cluster.Site, q *apiv1.ListDesktopsRequest) *apiv1.ListDesktopsResponse {
	ctx, cancel := context.WithTimeout(ctx, twinsWithin)
	defer cancel()
	q.AnyCase, q.NamesOnly = true, true
	return s.listOnce(ctx, sites, q)
}

func each[T, U any](all []T, name func(T) U) []U {
	names := make([]U, len(all))
	for i, v := range all {
		names[i] = name(v)
	}
	return names
}
