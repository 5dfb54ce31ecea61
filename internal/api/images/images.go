// Package images serves the calls that import, name, push and check images, and says where a site has too few copies of a layer.
package images

import (
	"log/slog"

	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/spelling"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/depot"
)

// A Library serves those calls at one node.
type Library struct {
	Self       cluster.Node
	Site       *site.Handle
	Roster     *cluster.Roster
	Ledger     *local.Ledger
	Fleet      *fleet.Fleet
	Spelling   *spelling.Holder
	Depot      *depot.Depot
	Maintainer *depot.Maintainer
	Log        *slog.Logger

	uploads []string // the names of the imports under way; used on the loop
}
