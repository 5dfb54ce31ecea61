package node

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/backup"
)

// These are in data_dir, and a daemon makes them again.
const (
	reserveFile = "reserve"
	memoriesDir = "standbys"
)

// Backup writes a node's data folder to w as a tar file, whether or not its daemon runs. It leaves out the keys, and standbys' memory.
func Backup(ctx context.Context, cfg config.Node, w io.Writer) error {
	root := filepath.Clean(cfg.DataDir)
	if _, err := os.Stat(site.LedgerPath(root)); err != nil {
		return fmt.Errorf("%s is no node's data folder, or its volume is not mounted: %w", root, err)
	}
	omitted := []string{filepath.Join(root, memoriesDir), filepath.Join(root, "lost+found"), filepath.Clean(cfg.RunDir), filepath.Clean(cfg.Identity), filepath.Clean(cfg.Authority)}
	return backup.Folder{Root: root, Log: site.LedgerPath(root), Omit: func(path string) bool {
		return slices.Contains(omitted, path) || strings.HasPrefix(path, filepath.Join(root, reserveFile))
	}}.Archive(ctx, w)
}
