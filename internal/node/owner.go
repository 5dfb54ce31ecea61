package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const (
	// ownerFile, in data_dir and in run_dir, names the node and the cluster that the folder belongs to (L4).
	ownerFile = "owner"

	// servedFile, beside the keys, says that the node has had a ledger. It is not lost with the data folder.
	servedFile = "served"

	keepRunFolderEvery = time.Second
)

// claimFolders makes sure that data_dir and run_dir are this node's, before anything in them is changed. It holds run_dir until release is called.
func (n *node) claimFolders() (release func(), err error) {
	self := n.owner()
	data, run := n.cfg.DataDir, n.cfg.RunDir
	if err := errors.Join(vfs.EnsureDir(vfs.OS, data), vfs.EnsureDir(vfs.OS, run)); err != nil {
		return nil, err
	}
	lock, err := os.Open(run)
	if err != nil {
		return nil, err
	}
	if filepath.Clean(data) != filepath.Clean(run) { // or else the witness's lock is on both
		err = unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB)
	}
	if err != nil {
		err = fmt.Errorf("lock %s, which another daemon may be using; each node needs a run_dir of its own: %w", run, err)
	} else if err = n.checkOwners(self); err == nil {
		for _, dir := range []string{data, run} {
			if err := writeOwner(filepath.Join(dir, ownerFile), self); err != nil { // a full disk must not keep the daemon from starting
				n.log.Warn("cannot mark a folder as this node's", "error", err)
			}
		}
		return func() { lock.Close() }, nil
	}
	lock.Close()
	return nil, err
}

// keepRunFolder puts back the daemon's files if run_dir is emptied. It does not touch the data folder, whose disk may hang.
func (n *node) keepRunFolder(ctx context.Context) error {
	for clock.Sleep(ctx, keepRunFolderEvery) == nil {
		_, _ = n.witness.renew(), writeOwner(filepath.Join(n.cfg.RunDir, ownerFile), n.owner()) // the next round tries again
	}
	return nil
}

func (n *node) owner() string { return ownerName(n.cfg.Name, n.identity) }

func ownerName(node cluster.Node, identity *pki.Identity) string {
	return fmt.Sprintf("node %s of cluster %s", node, identity.Trust().Fingerprint())
}

func (n *node) checkOwners(self string) error {
	const advice = "give this node its own folder, or an empty one; 'driftdesk node export' can save the disks in that one"
	data, run := n.cfg.DataDir, n.cfg.RunDir
	switch owner := readOwner(filepath.Join(data, ownerFile)); {
	case owner == "" && hasEntries(data, "desktops"):
		if site.LedgerLeavesOut(vfs.OS, data, n.cfg.Name) {
			return fmt.Errorf("%s is another node's data folder, since its ledger does not have %s: %s", data, n.cfg.Name, advice)
		}
	case owner != "" && owner != self:
		return fmt.Errorf("%s is the data folder of %s, and this is %s: %s", data, owner, self, advice)
	}
	if owner := readOwner(filepath.Join(run, ownerFile)); owner != "" && owner != self && n.hosting() {
		return fmt.Errorf("%s holds the desktops of %s, and this is %s: give each node a run_dir of its own, or reboot if that node is gone", run, owner, self)
	}
	return nil
}

// hosting reports whether run_dir has any desktop's process.
func (n *node) hosting() bool {
	return hasEntries(n.cfg.RunDir, standinFolder) || hasEntries(n.cfg.RunDir, qemuFolder)
}

func hasEntries(dir, folder string) bool {
	names, _ := vfs.OS.List(filepath.Join(dir, folder))
	return len(names) > 0
}

// ownerText has a checksum, so that a file which has rotted does not lock a node out of its own folder.
func ownerText(owner string) string {
	return fmt.Sprintf("%s\n%08x\n", owner, record.Checksum([]byte(owner)))
}

// readOwner returns nothing unless the file is a sound mark.
func readOwner(path string) string {
	text, _ := os.ReadFile(path)
	if owner, _, _ := strings.Cut(string(text), "\n"); string(text) == ownerText(owner) {
		return owner
	}
	return ""
}

func writeOwner(path, owner string) error {
	if readOwner(path) == owner {
		return nil
	}
	return vfs.WriteFile(vfs.OS, path, []byte(ownerText(owner)))
}

// hasServed reports whether this node may ever have had a ledger. An earlier node of the machine may have left its own mark.
func (n *node) hasServed() bool {
	path := filepath.Join(n.cfg.Identity, servedFile)
	_, err := os.Stat(path)
	owner := readOwner(path)
	return owner == n.owner() || owner == "" && !errors.Is(err, fs.ErrNotExist)
}

// markServed blocks.
func (n *node) markServed() {
	if err := writeOwner(filepath.Join(n.cfg.Identity, servedFile), n.owner()); err != nil {
		n.log.Error("cannot record that this node has served", "error", err)
	}
}
