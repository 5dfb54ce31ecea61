// Package rescue carries out the orders that follow a disaster: to recover a site, to declare a node or a site lost,
// to bring a lost site's desktops back, and to choose between twins. Package recovery makes the plans, and this gathers what they rest on.
package rescue

import (
	"context"
	"log/slog"
	"sync"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/memo"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/depot"
)

// A Rescuer serves those calls at one node. It must not be copied.
type Rescuer struct {
	Self       cluster.Node
	Site       *site.Handle
	Roster     *cluster.Roster
	Ledger     *local.Ledger
	Fleet      *fleet.Fleet
	Maintainer *depot.Maintainer
	Log        *slog.Logger
	Desktops   Desktops

	// StatusOf asks a site for its status.
	StatusOf func(context.Context, cluster.Site) (*apiv1.Site, error)

	// Listening returns those of this site's nodes on which a daemon takes connections.
	Listening func(context.Context, []cluster.Node) []cluster.Node

	// MissingImages returns those of the images that have a layer which no node that answers has.
	MissingImages func(context.Context, []*apiv1.Image) []*apiv1.Image

	recovering sync.Mutex                    // held by the call that is surveying the site
	accepted   memo.Map[uint64, *acceptance] // by the count in their revisions
}

// Desktops is what a recovery needs of the calls for ordinary desktops.
type Desktops interface {
	GetDesktop(context.Context, *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error)

	// Booted waits for a desktop that this node hosts to boot.
	Booted(ctx context.Context, name string) (*apiv1.Desktop, error)

	// AssignRecovered takes a desktop from its user if another person has that name by now.
	AssignRecovered(context.Context, *ledger.Desktop) error
}
