package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/inventory"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/storage/backup"
)

// Restore unpacks a backup of this node into its data folder, which must be empty but for what Backup leaves out, and announces that.
// A backup that it refuses leaves the folder as it was.
func Restore(ctx context.Context, cfg config.Node, r io.Reader) error {
	root, staged := cfg.DataDir, inventory.Unpacking.In(cfg.DataDir)
	lock, err := lockDataFolder(root)
	if err != nil {
		return err
	}
	defer lock.Close()
	names, err := vfs.OS.List(root)
	if err != nil {
		return err
	}
	if names = slices.DeleteFunc(names, func(name string) bool { return omitted(cfg, filepath.Join(root, name)) }); len(names) > 0 {
		return fmt.Errorf("%s is not empty, since it has %s: move that and the rest elsewhere, as they may be newer than the backup", root, names[0])
	}
	if err := errors.Join(os.RemoveAll(staged), os.Mkdir(staged, 0o700)); err != nil {
		return err
	}
	defer os.RemoveAll(staged)
	if err := backup.Unpack(ctx, r, staged); err != nil {
		return fmt.Errorf("the backup is damaged or cannot be unpacked: %w", err)
	}
	if err := announce(cfg, staged, "the backup"); err != nil {
		return err
	}
	if err := handOver(cfg, lock, staged); err != nil {
		return err
	}
	if names, err = vfs.OS.List(staged); err != nil {
		return err
	}
	for _, name := range names {
		if to := filepath.Join(root, name); !omitted(cfg, to) {
			if err := os.Rename(filepath.Join(staged, name), to); err != nil {
				return err
			}
		}
	}
	return lock.Sync()
}

// AnnounceRestore marks a data folder that has been put back by other means, such as a snapshot of its volume.
// That may have had the roster too, so it also marks the folder of the keys.
func AnnounceRestore(cfg config.Node) error {
	lock, err := lockDataFolder(cfg.DataDir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := announce(cfg, cfg.DataDir, cfg.DataDir); err != nil {
		return err
	}
	if err := os.RemoveAll(inventory.Saves.In(cfg.DataDir)); err != nil { // as a backup leaves them out
		return err
	}
	if err := copies.SpoilImprint(vfs.OS, cfg.Identity); err != nil {
		return err
	}
	return handOver(cfg, lock, cfg.DataDir)
}

// handOver gives what is in dir to the data folder's owner, since the daemon need not run as root, and syncs it.
func handOver(cfg config.Node, folder *os.File, dir string) error {
	var owner unix.Stat_t
	if err := unix.Fstat(int(folder.Fd()), &owner); err != nil {
		return err
	}
	if err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case path == dir || err != nil && !omitted(cfg, path):
			return err
		case omitted(cfg, path) && entry.IsDir():
			return fs.SkipDir
		case omitted(cfg, path) || int(owner.Uid) == os.Geteuid():
			return nil
		}
		return os.Lchown(path, int(owner.Uid), int(owner.Gid))
	}); err != nil {
		return err
	}
	return unix.Syncfs(int(folder.Fd()))
}

// announce makes a folder's next daemon begin a new incarnation, and say that its replicas are copies (Q2).
func announce(cfg config.Node, dir, what string) error {
	if _, err := os.Stat(site.LedgerPath(dir)); err != nil {
		return fmt.Errorf("%s has no ledger, so it is no node's data", what)
	}
	identity, err := pki.LoadIdentity(cfg.Identity)
	if err != nil {
		return err
	}
	if owner, self := readOwner(filepath.Join(dir, ownerFile)), ownerName(cfg.Name, identity); owner != "" && owner != self {
		return fmt.Errorf("%s is of %s, and this is %s", what, owner, self)
	}
	if err := os.Remove(filepath.Join(dir, witnessFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return copies.MarkRestored(vfs.OS, dir)
}

// lockDataFolder takes it from any daemon, until the file is closed.
func lockDataFolder(dir string) (*os.File, error) {
	if err := vfs.EnsureDir(vfs.OS, dir); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		lock.Close()
		return nil, fmt.Errorf("lock %s, which another daemon may be using: %w", dir, err)
	}
	return lock, nil
}
