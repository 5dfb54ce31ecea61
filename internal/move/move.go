// Package move brings a copy of a running desktop at another node closer and closer to the
// original. Copying ahead, a live move and resuming after a failure are that one mechanism at
// different priorities. A move goes on until what is left fits a freeze, and then cuts over.
//
// The sender keeps a hash tree of what the receiver holds. What is left to send is simply
// where that tree and the desktop's own differ, so no failure can lose a dirty bit: at worst
// the sender asks the receiver for its tree again.
//
// Package send is the source's end, receive is the destination's, and protocol is what they say to each other.
// This package holds what they share.
package move

import (
	"context"
	"log/slog"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/host/sleep"
	"github.com/driftdesk/driftdesk/internal/move/catalog"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Config says what both ends of a transfer work with.
type Config struct {
	Self      cluster.Node
	Roster    *cluster.Roster
	Site      *site.Handle
	Transport *wan.Transport
	Link      *uplink.Link
	Depot     *depot.Depot
	Catalog   *catalog.Catalog
	Shelf     *standby.Shelf
	Machines  *machine.Pool
	Presence  *presence.Tracker
	Sleepers  *sleep.Sleepers
	Log       *slog.Logger

	// Scale speeds up the user's day, in the lab.
	Scale policy.Scale

	// Express carries a message to another node's Receiver.Express, paced and with parity.
	Express func(ctx context.Context, to cluster.Node, payload []byte, pacing wan.Pacing) error

	// MayMoveUnverified lets a desktop leave although its pause has no room to read all of its memory.
	MayMoveUnverified bool

	// Checking is called just before the receiver hashes the memory that it has loaded, and Verifying before the sender reads the paused one.
	Checking, Verifying func(*machine.Machine)
}
