package doctor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

const (
	trialSyncs  = 100
	slowestSync = 50 * time.Millisecond // that leaves a cutover its time
)

// existing returns dir, or the folder in which it would be made.
func existing(dir string) string {
	if _, err := os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		return existing(filepath.Dir(dir))
	}
	return dir
}

func inMemory(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(existing(dir), &stat) == nil && stat.Type == unix.TMPFS_MAGIC
}

func runDir(_ context.Context, node config.Node) []Finding {
	if !inMemory(node.RunDir) {
		return []Finding{{"run_dir", Warn, node.RunDir + " is not on a tmpfs", "set run_dir to a folder on one, as /run is under systemd"}}
	}
	return []Finding{fine("run_dir", "a reboot empties %s", node.RunDir)}
}

func syncs(ctx context.Context, node config.Node) []Finding {
	if inMemory(node.DataDir) {
		return []Finding{{"sync", Fail, node.DataDir + " is on a tmpfs, so a reboot would lose every disk", "set data_dir to a folder on a disk"}}
	}
	times, err := timeSyncs(ctx, existing(node.DataDir))
	if err != nil {
		return []Finding{{"sync", Fail, err.Error(), "run this as root, and see that the disk has room"}}
	}
	slices.Sort(times)
	slowest := times[len(times)-1]
	f := fine("sync", "a sync in %s takes %v, and at most %v", node.DataDir, times[len(times)/2].Round(10*time.Microsecond), slowest.Round(10*time.Microsecond))
	if slowest > slowestSync {
		f.Level, f.Remedy = Warn, fmt.Sprintf("over %v on two nodes, writes wait and moves are abandoned: give data_dir an SSD of its own, with power-loss protection", slowestSync)
	}
	return []Finding{f}
}

func timeSyncs(ctx context.Context, dir string) (times []time.Duration, err error) {
	file, err := os.CreateTemp(dir, ".doctor")
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close(), os.Remove(file.Name())) }()
	for range trialSyncs {
		began := time.Now()
		_, err := file.Write(make([]byte, page.Size))
		if err := errors.Join(err, file.Sync(), ctx.Err()); err != nil {
			return nil, err
		}
		times = append(times, time.Since(began))
	}
	return times, nil
}

func encryption(_ context.Context, node config.Node) []Finding {
	var stat unix.Stat_t
	if unix.Stat(existing(node.DataDir), &stat) == nil && encrypted(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))) {
		return []Finding{fine("encryption", "%s is on dm-crypt", node.DataDir)}
	}
	return []Finding{{"encryption", Warn, node.DataDir + " holds users' disks and memory, and is not on dm-crypt as far as can be seen", "put it on LUKS, as docs/install.md shows"}}
}

// encrypted reports whether a block device, given by its folder under /sys, is dm-crypt or lies wholly on such devices.
func encrypted(device string) bool {
	if uuid, _ := os.ReadFile(filepath.Join(device, "dm", "uuid")); strings.HasPrefix(string(uuid), "CRYPT-LUKS") || strings.HasPrefix(string(uuid), "CRYPT-PLAIN") {
		return true
	}
	beneath, _ := filepath.Glob(filepath.Join(device, "slaves", "*"))
	return len(beneath) > 0 && !slices.ContainsFunc(beneath, func(d string) bool { return !encrypted(d) })
}

func layers(ctx context.Context, node config.Node) (findings []Finding) {
	broken := func(err error) []Finding {
		return []Finding{{"layers", Fail, err.Error(), "run this as root, and check shared_layers"}}
	}
	folders := node.SharedLayers
	if own := node.LayersDir(); existing(own) == own {
		folders = append([]string{own}, folders...)
	}
	scratch, err := os.MkdirTemp("", "doctor") // the node's own folder may have only one owner, so it is read as a shared one
	if err != nil {
		return broken(err)
	}
	defer os.RemoveAll(scratch)
	library, err := image.OpenLibrary(scratch, folders...)
	if err != nil {
		return broken(err)
	}
	names, err := library.List()
	if err != nil {
		return broken(err)
	}
	for _, name := range names {
		if err := library.Verify(ctx, name); err != nil {
			findings = append(findings, Finding{"layers", Fail, err.Error(), "run 'driftdesk image verify' for its image, which mends it from another node"})
		}
	}
	if findings == nil {
		return []Finding{fine("layers", "all %d match their hashes", len(names))}
	}
	return findings
}

// keysApart warns if emptying or restoring the data folder would take the node's keys, or the cluster's, with it.
func keysApart(_ context.Context, node config.Node) []Finding {
	for _, dir := range []string{node.Identity, node.Authority} {
		if keys, err := filepath.EvalSymlinks(dir); dir != "" && err == nil && vfs.Within(keys, node.DataDir) {
			return []Finding{{"keys", Warn, keys + " is inside data_dir, and would go if that were emptied, moved aside or restored", "leave it out whenever you do so"}}
		}
	}
	return nil
}
