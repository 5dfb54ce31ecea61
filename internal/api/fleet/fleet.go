// Package fleet passes calls on, on their callers' behalf: to the node that answers for a desktop, to any node of a site,
// to a node that holds the cluster's key, or to many sites at once.
package fleet

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// A Fleet is the cluster's nodes, as Self reaches them.
type Fleet struct {
	Self    cluster.Node
	Site    *site.Handle
	Roster  *cluster.Roster
	Members *roster.Keeper
	Peers   *client.Transport

	// Hail returns a node of the site that is alive.
	Hail func(context.Context, cluster.Site) (cluster.Node, error)

	// Speaks returns the protocol version that a node was last heard to speak, or zero.
	Speaks func(cluster.Node) int

	// Bind gives an order the present revision of its subject, unless it has one.
	Bind func(context.Context, client.Order) error
}
