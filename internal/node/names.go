package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

func (n *node) addressesPath() string { return filepath.Join(n.cfg.DataDir, "addresses.json") }

// loadAddresses reads what host names stood for when the daemon last ran, and resolves any that it is to listen on.
func (n *node) loadAddresses(ctx context.Context) error {
	if err := resolve.System.Load(vfs.OS, n.addressesPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		n.log.Warn("cannot read the last known addresses of other nodes, so their names must be looked up", "error", err)
	}
	return n.resolveListens(ctx)
}

func (n *node) resolveListens(ctx context.Context) (err error) {
	for _, l := range n.listens() {
		if *l.address, err = resolve.System.Local(ctx, *l.address); err != nil {
			return fmt.Errorf("%s: %w", l.key, err)
		}
	}
	return nil
}

// keepAddresses sees to it, until ctx ends, that every host name in the roster has addresses, and that they are on disk.
func (n *node) keepAddresses(ctx context.Context) error {
	var failed error
	for ended := error(nil); ended == nil; ended = clock.Sleep(ctx, clock.UntilBeat(time.Second)) {
		resolve.System.Learn(n.rosterAddresses()...)
		err := resolve.System.Save(vfs.OS, n.addressesPath())
		if err != nil && failed == nil {
			n.log.Warn("cannot save the addresses of other nodes, so a restart will need the name server", "error", err)
		}
		failed = err
	}
	return nil
}

// rosterAddresses returns each HOST:PORT of every node.
func (n *node) rosterAddresses() (addresses []string) {
	view := n.book.View()
	for name, member := range view.Members {
		if !view.Removed(name) {
			addresses = append(addresses, member.Address, member.API)
		}
	}
	return addresses
}
