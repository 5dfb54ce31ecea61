package api

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/crowd"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/drains"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/images"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/members"
	"github.com/driftdesk/driftdesk/internal/api/rescue"
	"github.com/driftdesk/driftdesk/internal/api/spelling"
	"github.com/driftdesk/driftdesk/internal/api/survey"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/memo"
)

// A server serves the calls about desktops and their users. It holds the parts that serve all others, and none of those sees it.
type server struct {
	Config
	self      cluster.Node
	serving   context.Context // Serve's
	gathered  memo.Map[struct{}, []alarm.Alarm]
	rollCalls rollCalls

	crowd    *crowd.Crowd
	guard    *auth.Guard
	local    *local.Ledger
	fleet    *fleet.Fleet
	views    *describe.Viewer
	survey   *survey.Surveyor
	spelling *spelling.Holder
	images   *images.Library
	drains   *drains.Drainer
	members  *members.Registry
	rescue   *rescue.Rescuer
}

func newServer(ctx context.Context, cfg Config) *server {
	s := &server{Config: cfg, self: cfg.Identity.Node(), serving: ctx, crowd: crowd.New(), rollCalls: newRollCalls()}
	s.fleet = &fleet.Fleet{
		Self: s.self, Site: s.Site, Roster: s.Roster, Members: s.Members, Peers: client.NewTransport(s.Identity.Trust(), s.Dial).As(s.Identity),
		Hail: s.Members.Hail, Speaks: s.Speaks, Bind: s.bind,
	}
	s.local = &local.Ledger{Site: s.Site, Self: s.self, Notes: s.Notes, Log: s.Log}
	s.guard = auth.NewGuard(auth.Config{
		Identity: s.Identity, MaxMessage: maxMessage, Forming: s.fleet.Forming, AwaitTurn: s.awaitTurn,
		RosterCheck: auth.RosterCheck{Site: s.Site, Members: s.Members, RunDir: s.RunDir, KeysDoubted: s.KeysDoubted},
	})
	s.survey = &survey.Surveyor{Self: s.self, Site: s.Site, Roster: s.Roster, Members: s.Members, Fleet: s.fleet, Scale: s.Scale, KeysDoubted: s.KeysDoubted}
	s.views = &describe.Viewer{Self: s.self, Site: s.Site, Roster: s.Roster, Ledger: s.local, Scale: s.Scale, DueWithin: s.DueWithin, Progress: s.Progress}
	s.spelling = &spelling.Holder{Site: s.Site, Roster: s.Roster, Fleet: s.fleet}
	s.images = &images.Library{
		Self: s.self, Site: s.Site, Roster: s.Roster, Ledger: s.local, Fleet: s.fleet, Spelling: s.spelling, Depot: s.Depot, Maintainer: s.Maintainer, Log: s.Log,
	}
	s.drains = &drains.Drainer{
		Self: s.self, Site: s.Site, Roster: s.Roster, Ledger: s.local, Fleet: s.fleet, Images: s.images, Exchange: s.Exchange,
		UnsafeCopies: s.UnsafeCopies, StatusOf: s.statusOf, Desktop: s.GetDesktop,
	}
	s.members = &members.Registry{
		Self: s.self, Site: s.Site, Roster: s.Roster, Members: s.Members, Ledger: s.local, Fleet: s.fleet, Log: s.Log, StatusOf: s.statusOf, Drains: s.drains.ListDrains,
	}
	s.rescue = &rescue.Rescuer{
		Self: s.self, Site: s.Site, Roster: s.Roster, Ledger: s.local, Fleet: s.fleet, Maintainer: s.Maintainer, Log: s.Log,
		Desktops: s, StatusOf: s.statusOf, Listening: s.survey.Listening, MissingImages: s.images.Unheld,
	}
	return s
}

// service has every procedure, each from one of the parts.
func (s *server) service() apiv1.DriftdeskServiceHandler {
	return struct {
		*server
		*spelling.Holder
		*images.Library
		*drains.Drainer
		*members.Registry
		*rescue.Rescuer
	}{s, s.spelling, s.images, s.drains, s.members, s.rescue}
}

// awaitTurn holds a call that needs the ledger until its turn, and then says why this node cannot take it, if it cannot.
func (s *server) awaitTurn(ctx context.Context, evenIfOutdated bool) error {
	return s.crowd.Admit(ctx, func() error { return s.local.Fit(evenIfOutdated) })
}
