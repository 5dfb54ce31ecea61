// Package copies looks after a node's copies of desktops' disks: their folders, when their replicas open and close, standbys'
// checkpoints, what is set aside, and erasures. Nothing else removes a copy. Labels such as D7 are the rules of docs/dev/ownership.md.
//
// Folders is the node's share, and a Holding is one desktop's. Their methods are called on the loop, unless they say that they block.
package copies

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/outbox"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	retryRemoval = time.Second
	sweepEvery   = 10 * time.Second
)

// A Port is what Folders needs of the node's desktops.
type Port interface {
	// Reconcile brings the node's part in a desktop into line with the ledger, with a new Holding if it has none.
	Reconcile(name string)

	// Unreleased reports whether this node hosts the desktop, and knows that it has sent no RELEASE in the open attempt.
	Unreleased(name string) bool

	// InDoubt reports whether the desktop may already run at another site, and the verdict is late.
	InDoubt(name string, patience time.Duration) bool

	// HasSnapshots reports whether the node has any of a desktop's, which outlive its replica.
	HasSnapshots(name, id string) bool

	// Space returns that of the file system, as last measured.
	Space() ledger.Space
}

// Config says where the copies are.
type Config struct {
	Outbox *outbox.Outbox

	FS  vfs.FS
	Dir string // the node's data folder

	// SpillDir and MarkDir are on SpillFS, which is in memory. Each has an entry for each desktop's folder.
	SpillFS           vfs.FS
	SpillDir, MarkDir string

	// Intact means that an earlier daemon ran in this incarnation.
	Intact bool

	// Erase durably removes what the node holds of a deleted desktop besides its folder. It is called off the loop, and again after an error.
	Erase func(ledger.Erasure) error

	// HasLayers, unless it is nil, reports whether the node has all of an image's layers.
	HasLayers func([]page.Hash) bool
}

// maxRemoving keeps the syncs of a crowd of erasures from queueing in front of desktops' writes.
const maxRemoving = 4

// Folders is all that a node stores of desktops' disks.
type Folders struct {
	node *port.Node
	port Port
	cfg  Config

	holdings   map[string]*Holding
	removing   map[string]bool            // folders, in which no replica opens meanwhile
	removers   chan struct{}              // has one for each of those that is at the disk
	tracing    map[string]bool            // names for which a Trace is in flight
	salvaged   map[string]cluster.Epoch   // folders, with the latest epoch for which they have taken what was set aside
	found      bool                       // the daemon found a folder as it started
	copied     []string                   // those of them that the last daemon did not write
	rewritings map[string]*foundRewriting // that their labels had, until they are given others
	restored   bool                       // and so it was with the data folder
	announced  bool                       // by an operator
	imprint    func(vfs.FS, string) error // what that needs next; nil until the daemon has joined
	renewing   bool                       // their imprints
	swept      bool                       // every one of them is in use, or on its way out
	undecided  bool                       // the last sweep left some folder for the ledger's review to judge
	sorted     bool                       // none of them is still on its way
	unlabelled []Label                    // the first is being written
	loans      loans
	asides     *asides
	reaper     *reaper
}

// Open reads the data folder. It blocks.
func Open(node *port.Node, p Port, cfg Config) (_ *Folders, err error) {
	f := &Folders{node: node, port: p, cfg: cfg, holdings: map[string]*Holding{}, removing: map[string]bool{}, tracing: map[string]bool{}, salvaged: map[string]cluster.Epoch{}, loans: loans{lent: map[string]*loan{}}}
	f.reaper, f.removers = newReaper(f), make(chan struct{}, maxRemoving)
	if err := vfs.EnsureDir(cfg.FS, f.desktopsDir()); err != nil {
		return nil, err
	}
	if f.asides, err = openAsides(f); err != nil {
		return nil, err
	}
	f.restored, f.announced = copied(cfg.FS, cfg.Dir), isSpoiled(cfg.FS, cfg.Dir)
	folders, err := cfg.FS.List(f.desktopsDir())
	f.found, f.rewritings = len(folders) > 0, map[string]*foundRewriting{}
	for _, folder := range folders {
		dir := path.Join(f.desktopsDir(), folder)
		if l, err := ReadLabel(cfg.FS, dir); err == nil && l.Rollback.Undo != 0 {
			f.rewritings[folder] = &foundRewriting{Rewriting: l.Rollback}
		}
		if copied(cfg.FS, dir) || !cfg.Intact && store.Backdated(cfg.FS, diskDir(dir)) {
			f.copied = append(f.copied, folder)
		}
	}
	return f, err
}

// Found reports whether the node had any desktop's folder when it was opened.
func (f *Folders) Found() bool { return f.found }

// Start is called once, when the daemon has joined its site and has a Holding of each desktop whose process it has adopted.
func (f *Folders) Start() {
	f.imprint = Imprint
	f.sweep()
}

// Follow is called after each change to the ledger.
func (f *Folders) Follow() {
	f.reaper.follow()
	f.asides.follow()
}

// Receive takes this package's messages, and ignores any other.
func (f *Folders) Receive(from cluster.Node, msg any) {
	switch msg := msg.(type) {
	case Purge:
		f.reaper.purge(from, msg)
	case Purged:
		f.reaper.purged(from, msg)
	default:
		if from.Site() == f.node.Site() {
			f.dispatchStandby(from, msg)
		}
	}
}

// Replica returns this node's copy of a desktop's disk, or nil if it has none that is usable.
func (f *Folders) Replica(name string) *replica.Replica {
	if h := f.holdings[name]; h != nil && h.replica != nil && h.replica.Usable() && h.Fits() {
		return h.replica
	}
	return nil
}

const desktopsFolder = "desktops"

func (f *Folders) desktopsDir() string { return path.Join(f.cfg.Dir, desktopsFolder) }

func diskDir(dir string) string { return path.Join(dir, "disk") }

// DiskDirs returns the folders of the replicas' stores in a data folder, as DiskDir would.
func DiskDirs(fs vfs.FS, dataDir string) ([]string, error) {
	dirs, err := fs.List(path.Join(dataDir, desktopsFolder))
	for i, folder := range dirs {
		dirs[i] = diskDir(path.Join(dataDir, desktopsFolder, folder))
	}
	return dirs, err
}

// Dir returns the folder of all that this node stores for a desktop. It is removed with the replica.
func (f *Folders) Dir(name, id string) string { return path.Join(f.desktopsDir(), Folder(name, id)) }

// DiskDir returns the folder of the replica's store.
func (f *Folders) DiskDir(name, id string) string { return diskDir(f.Dir(name, id)) }

func (f *Folders) spillDir(dir string) string { return path.Join(f.cfg.SpillDir, path.Base(dir)) }

// Folder names a folder for one desktop's data.
func Folder(name, id string) string { return name + "." + id }

// SplitFolder undoes Folder.
func SplitFolder(folder string) (name, id string) {
	dot := max(strings.LastIndexByte(folder, '.'), 0)
	return folder[:dot], strings.TrimPrefix(folder[dot:], ".")
}

func (f *Folders) markPath(dir string) string { return path.Join(f.cfg.MarkDir, path.Base(dir)) }

// forget removes what is kept in memory of a desktop's folder, before the folder goes. It blocks.
func (f *Folders) forget(dir string) error {
	return cmp.Or(f.cfg.SpillFS.RemoveAll(f.markPath(dir)), f.cfg.SpillFS.RemoveAll(f.spillDir(dir)))
}

// reopen follows work on a folder whose replica was closed for it. The ledger may have given the copy up meanwhile.
func (f *Folders) reopen(name, id string) {
	rec, dir := f.node.State().Desktop(name), f.Dir(name, id)
	if rec.Spec.ID != id || !slices.Contains(rec.Copies(), f.node.Self.Node) {
		f.remove(rec, dir, f.node.State().Doubts(f.node.Self.Node, name, id))
		return
	}
	delete(f.removing, dir)
	f.port.Reconcile(name)
}

// remove deletes a desktop's folder, or with a doubt sets it aside, however long that takes. The record is its name's.
// The replica in it is closed, and no other opens there meanwhile.
func (f *Folders) remove(rec *ledger.Desktop, dir string, doubt ledger.Doubt) {
	var moved *asideCopy
	var err error
	f.removing[dir] = true
	f.node.Loop.Go(func() {
		f.removers <- struct{}{}
		defer func() { <-f.removers }()
		if doubt == "" && f.holdsLater(rec, dir) {
			doubt = ledger.Later
		}
		if doubt == "" {
			err = f.removeFolder(dir)
		} else if moved, err = f.asides.move(dir, doubt, rec); err == nil {
			err = f.forget(dir)
		}
	}, func() {
		if moved != nil {
			f.asides.add(*moved)
		}
		if err != nil {
			f.node.Log.Error("cannot remove a replica", "desktop", rec.Name, "error", err)
			f.node.Loop.After(retryRemoval, func() { f.remove(rec, dir, doubt) })
			return
		}
		delete(f.removing, dir)
		f.port.Reconcile(rec.Name)
	})
}

// removeFolder blocks.
func (f *Folders) removeFolder(dir string) error {
	if err := cmp.Or(f.forget(dir), store.Remove(f.cfg.FS, diskDir(dir))); err != nil {
		return err
	}
	return cmp.Or(f.cfg.FS.RemoveAll(dir), f.cfg.FS.MkdirAll(f.desktopsDir()), f.cfg.FS.SyncDir(f.desktopsDir()))
}

// sweep removes the folders that the ledger gave up while this node was away, and sets aside the others that it does not want (D7).
// It is repeated, since a restore may bring some back under a running daemon.
func (f *Folders) sweep() {
	var folders []string
	var err error
	f.node.Loop.Go(func() { folders, err = f.cfg.FS.List(f.desktopsDir()) }, func() {
		if f.node.Joined() == 0 {
			return
		}
		if f.swept && !f.node.Current() {
			folders = nil
		} else {
			f.undecided = false
		}
		again := err != nil && !errors.Is(err, fs.ErrNotExist)
		f.swept = f.swept || !again
		for _, folder := range folders {
			name, id := SplitFolder(folder)
			dir := path.Join(f.desktopsDir(), folder)
			if h := f.holdings[name]; name != "" && !f.removing[dir] && (h == nil || h.replica == nil || h.replicaID != id) {
				if doubt := f.node.State().Doubts(f.node.Self.Node, name, id); doubt == "" && f.node.State().Directory.Review.Round != 0 && !f.node.State().Ended(name, id) {
					again, f.undecided = true, true // the record may prove to be older than the folder
				} else {
					f.remove(f.node.State().Desktop(name), dir, doubt)
				}
			}
		}
		if again {
			f.node.Loop.After(retryRemoval, f.sweep)
		} else {
			f.node.Loop.After(sweepEvery, f.sweep)
		}
	})
}
