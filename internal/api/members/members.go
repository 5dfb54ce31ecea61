// Package members serves the calls that read and change the roster: its nodes, and operators' credentials.
package members

import (
	"context"
	"log/slog"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// A Registry serves those calls at one node.
type Registry struct {
	Self    cluster.Node
	Site    *site.Handle
	Roster  *cluster.Roster
	Members *roster.Keeper
	Ledger  *local.Ledger
	Fleet   *fleet.Fleet
	Log     *slog.Logger

	// StatusOf asks a site for its status.
	StatusOf func(context.Context, cluster.Site) (*apiv1.Site, error)

	// Drains is the API's ListDrains.
	Drains func(context.Context, *apiv1.ListDrainsRequest) (*apiv1.ListDrainsResponse, error)
}
