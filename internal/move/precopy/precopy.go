// Package precopy brings a copy of a running desktop at another node closer and closer to the
// original. Copying ahead, a live move and resuming after a failure are that one mechanism at
// different priorities. A move goes on until what is left fits a freeze, and then cuts over.
//
// The sender keeps a hash tree of what the receiver holds. What is left to send is simply
// where that tree and the desktop's own differ, so no failure can lose a dirty bit: at worst
// the sender asks the receiver for its tree again.
//
// At the source, the Mover has an outpost for each desktop, an outpost has a courier for each
// destination, and a courier makes one transfer after another. Each transfer is a session
// on a stream, whose other end is an intake of the Receiver.
package precopy

import (
	"context"
	"log/slog"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/host/machine"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/net/wan"
)

// Config says what both ends of a transfer work with.
type Config struct {
	Self      cluster.Node
	Roster    *cluster.Roster
	Site      *site.Handle
	Transport *wan.Transport
	Link      *uplink.Link
	Depot     *depot.Depot
	Shelf     *standby.Shelf
	Machines  *machine.Pool
	Log       *slog.Logger

	// Express carries a message to another node's Receiver.Express, paced and with parity.
	Express func(ctx context.Context, to cluster.Node, payload []byte, pacing wan.Pacing) error

	// Checking is called just before the receiver hashes the memory that it has loaded.
	Checking func(*machine.Machine)
}

// A volume is one of the two things that make up a desktop's state. The disk is sent first, since memory may refer to it.
type volume uint8

const (
	disk volume = iota
	memory
	volumes
)

// trees describe a desktop's state. One is nil for a volume that a transfer leaves alone.
type trees [volumes]*hashtree.Tree

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// onLink returns how long bytes take at a rate.
func onLink(bytes, rate int64) time.Duration {
	return time.Duration(float64(bytes) / float64(max(rate, 1)) * float64(time.Second))
}
