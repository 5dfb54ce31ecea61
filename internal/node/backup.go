package node

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/backup"
)

// Backup writes a node's data folder to w as a tar file, whether or not its daemon runs. It leaves out the keys, and standbys' and sleepers' memory.
func Backup(ctx context.Context, cfg config.Node, w backup.Tape) error {
	root := filepath.Clean(cfg.DataDir)
	if _, err := os.Stat(site.LedgerPath(root)); err != nil {
		return fmt.Errorf("%s is no node's data folder, or its volume is not mounted: %w", root, err)
	}
	return backup.Folder{Root: root, Log: site.LedgerPath(root), Label: copies.LabelFile, Omit: func(path string) bool { return omitted(cfg, path) }}.Archive(ctx, w)
}

// omitted reports whether a path in the data folder is no part of a backup.
func omitted(cfg config.Node, path string) bool {
	root := filepath.Clean(cfg.DataDir)
	dirs := []string{filepath.Join(root, "lost+found"), cfg.RunDir}
	for _, kind := range inventory.Kinds {
		if kind.Unbacked {
			dirs = append(dirs, kind.In(root))
		}
	}
	for _, keys := range []string{cfg.Identity, cfg.Authority} {
		dirs = append(dirs, keys, filepath.Dir(filepath.Clean(keys))) // the node's file and a client file lie beside them
	}
	return slices.ContainsFunc(dirs, func(dir string) bool { return vfs.Same(path, dir) }) ||
		filepath.Dir(path) == root && (inventory.Of(filepath.Base(path)) == inventory.Reserve || filepath.Ext(path) == ".key")
}
