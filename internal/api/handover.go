package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A change of user or a deletion that only this site knows of would be lost with it, and a recovery would undo it (R7).
// So it is refused, before it is made, unless a site that would be told of it answers.

func (s *server) errIfNoneWouldHear(ctx context.Context, c ledger.SetUser) error {
	d := s.Site.Record(c.Name)
	if d.User == c.User {
		return nil
	} else if why := s.whyNoneWouldHear(ctx, d); why != "" {
		return fault.Errorf(connect.CodeFailedPrecondition, "desktop %s keeps its user, since %s, and the loss of this site would undo a change that no other has recorded; "+
			"to shut the user out meanwhile, see 'driftdesk token revoke'", c.Name, why)
	}
	return nil
}

// A removal is an order to delete or erase a desktop.
type removal interface {
	client.DesktopOrder
	GetHereOnly() bool
}

func (s *server) errIfUnrecordable(ctx context.Context, q removal, d *ledger.Desktop) error {
	if q.GetHereOnly() {
		return nil
	} else if why := s.whyNoneWouldHear(ctx, d); why != "" {
		return fault.Errorf(connect.CodeFailedPrecondition, "desktop %s is left as it is, since %s: if this site were lost before another had recorded the order, "+
			"'desktop recover' would bring the desktop back; to go ahead all the same, add --here-only", d.Name, why)
	}
	return nil
}

// whyNoneWouldHear is empty if one would, or none need.
func (s *server) whyNoneWouldHear(ctx context.Context, d *ledger.Desktop) string {
	var sites []cluster.Site
	var alone bool
	s.Site.Do(func() {
		sites, alone = s.Site.Agent.State().HandoverSites(d), s.Site.Agent.Directory().ReviewAwaitsNode()
	})
	if len(sites) == 0 || s.rescue.StaleTwin(ctx, d) {
		return ""
	} else if alone {
		return "its site tells no other until it has a second node"
	}
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	if slices.ContainsFunc(fleet.Gather(ctx, sites, fleet.AnswerWithin, func(ctx context.Context, site cluster.Site) (bool, error) {
		_, err := s.rescue.ListSightings(ctx, &apiv1.ListSightingsRequest{Site: string(site), Names: []string{d.Name}})
		if err == nil {
			answered()
		}
		return err == nil, err
	}), func(r fleet.Result[bool]) bool { return r.Err == nil }) {
		return ""
	}
	return prose.Enumerate(sites) + " did not answer"
}

// awaitHandover returns once another site has recorded a desktop's latest change of user, if any must.
func (s *server) awaitHandover(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, fleet.AnswerWithin,
		fault.Unavailable("desktop %s has its new user here, but no other site has recorded that yet, so the loss of this site would undo it", name))
	defer cancel()
	return s.local.Until(ctx, name, func() (heard bool, _ error) {
		s.Site.Do(func() { heard = s.Site.Agent.State().HandoverHeard(name) })
		return heard, nil
	})
}
