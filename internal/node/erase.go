package node

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// erasers durably remove what each kind has of a desktop.
func (n *node) erasers(ctx context.Context, e ledger.Erasure) map[*inventory.Kind]func() error {
	byAgent := func() error { return nil } // before it calls erase
	return map[*inventory.Kind]func() error{
		inventory.Disks: byAgent, inventory.Aside: byAgent, inventory.Snapshots: byAgent,
		inventory.Memories:  func() error { return n.shelf.Erase(e.Name, e.ID) },
		inventory.Saves:     func() error { return n.sleepers.Erase(e.Name, e.ID) },
		inventory.Unpacking: n.dropUnpacking,
		inventory.Layers: func() error {
			if e.Layer == page.Absent {
				return nil
			}
			return n.maintainer.Erase(ctx, e.Layer)
		},
	}
}

// erase fails on a kind that it has no rule for, so that no erasure is confirmed in vain.
func (n *node) erase(ctx context.Context, e ledger.Erasure) (err error) {
	erasers := n.erasers(ctx, e)
	for _, kind := range slices.Backward(inventory.Kinds) { // a layer goes after the memory that refers to it
		if erase := erasers[kind]; erase != nil && err == nil {
			err = erase()
		} else if erase == nil && kind.Personal {
			err = fmt.Errorf("nothing erases %s", kind.Name)
		}
	}
	return err
}

// dropUnpacking removes what a restore that was interrupted has left. None runs beside a daemon, and its backup can be unpacked again.
func (n *node) dropUnpacking() error {
	dir := inventory.Unpacking.In(n.cfg.DataDir)
	if _, err := os.Lstat(dir); errors.Is(err, os.ErrNotExist) {
		return nil
	}
	n.log.Warn("removing what an interrupted 'driftdesk node restore' has left", "folder", dir)
	return errors.Join(os.RemoveAll(dir), vfs.OS.SyncDir(n.cfg.DataDir))
}

// tidyDataFolder leaves a failure to the next erasure, which does not end until it has succeeded.
func (n *node) tidyDataFolder() error {
	if err := n.dropUnpacking(); err != nil {
		n.log.Error("cannot remove what an interrupted restore has left", "error", err)
	}
	return nil
}
