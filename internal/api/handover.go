package api

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A change of user that only this site knows of would be lost with it, and a recovery would give the desktop to its former user (R7).

// errIfNoneWouldHear refuses one, before it is made, unless a site that would be told of it answers.
func (s *server) errIfNoneWouldHear(ctx context.Context, c ledger.SetUser) error {
	var sites []cluster.Site
	s.Site.Do(func() {
		if state := s.Site.Agent.State(); state.Desktop(c.Name).User != c.User {
			sites = state.HandoverSites(state.Desktop(c.Name))
		}
	})
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	if len(sites) == 0 || slices.ContainsFunc(gather(ctx, sites, answerWithin, func(ctx context.Context, site cluster.Site) (bool, error) {
		_, err := s.ListSightings(ctx, &apiv1.ListSightingsRequest{Site: string(site), Names: []string{c.Name}})
		if err == nil {
			answered()
		}
		return err == nil, err
	}), func(r result[bool]) bool { return r.value }) {
		return nil
	}
	return errorf(connect.CodeFailedPrecondition, "desktop %s keeps its user, since %s did not answer, and the loss of this site would undo a change that no other has recorded; "+
		"to shut the user out meanwhile, see 'driftdesk token revoke'", c.Name, enumerate(sites))
}

// awaitHandover returns once another site has recorded a desktop's latest change of user, if any must.
func (s *server) awaitHandover(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeoutCause(ctx, answerWithin,
		unavailable("desktop %s has its new user here, but no other site has recorded that yet, so the loss of this site would undo it", name))
	defer cancel()
	return s.until(ctx, name, func() (heard bool, _ error) {
		s.Site.Do(func() { heard = s.Site.Agent.State().HandoverHeard(name) })
		return heard, nil
	})
}
