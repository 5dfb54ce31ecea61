package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
)

// This file has the faults by which a node's files go back or fail while its machine goes on running.

var (
	desktopsDir = path.Join(dataDir, "desktops")
	ledgerFile  = path.Join(dataDir, "ledger")
)

// copyBack makes a file or a folder what it is in old, as rsync would.
func (w *world) copyBack(fs, old *memfs.FS, name string) {
	w.must(fs.RemoveAll(name))
	if content, err := vfs.ReadFile(old, name); err == nil {
		w.must(vfs.WriteFile(fs, name, content))
	} else if children, err := old.List(name); err == nil {
		w.must(fs.MkdirAll(name))
		for _, child := range children {
			w.copyBack(fs, old, path.Join(name, child))
		}
	}
}

// spoilCopies allows for the node's loss of acknowledged writes, which costs its processes their lives.
func (n *node) spoilCopies() {
	n.rolledBack, n.w.spoiled[n.site] = true, n
	for _, p := range n.guests {
		p.doomed = true
	}
}

// putBack kills the daemon, and puts part of its data folder back to an older state.
func (n *node) putBack(old *memfs.FS, part string) *fault {
	f := n.crashDaemon()
	n.w.logf("FAULT", "%s is put back on %s", part, n)
	n.fs.SetHook(nil)
	n.w.copyBack(n.fs, old, part)
	n.fs.SetHook(n.diskFault)
	if n.w.spoiled[n.site] = n; part != ledgerFile {
		n.spoilCopies()
	}
	return f
}

// putBackWithMarks is putBack for a restore that takes in the files in memory.
func (n *node) putBackWithMarks(old, ram *memfs.FS) *fault {
	f := n.putBack(old, dataDir)
	n.w.logf("FAULT", "the marks go back too on %s", n)
	n.ram = ram.Clone()
	return f
}

// putBackLive puts the node's replicas back under its daemon.
func (n *node) putBackLive(old *memfs.FS) *fault {
	n.fs.SetHook(nil)
	n.w.copyBack(n.fs, old, desktopsDir)
	n.fs.SetHook(n.diskFault)
	for _, d := range n.w.desktops {
		if n.daemon != nil && n.daemon.agent.Replica(d.name) != nil {
			n.orphans = append(n.orphans, n.daemon.agent.Replica(d.name).Store())
		}
	}
	n.spoilCopies()
	const noticed = time.Second // a desktop that arrives until then may meet a copy that is lost
	n.trouble.revocable = n.w.now + noticed
	n.w.after(noticed, n.afflict())
	return n.w.begin(fmt.Sprintf("the desktops are put back on %s as it runs", n), func() {}, n)
}

// orphaned reports whether the node's replica of a desktop is one whose files have been put back under it.
func (n *node) orphaned(name string) bool {
	r := n.daemon.agent.Replica(name)
	return r != nil && slices.Contains(n.orphans, r.Store())
}

// loseSpills kills the daemon, and removes the writes that its disk has yet to take.
func (n *node) loseSpills() *fault {
	f := n.crashDaemon()
	n.w.logf("FAULT", "the spills are removed on %s", n)
	n.w.must(n.ram.RemoveAll("spills"))
	n.spoilCopies()
	return f
}

// badSectors makes reads fail in the files that the node now has for a desktop.
func (n *node) badSectors(d *desktop) *fault {
	newest, _ := n.segment(d)
	return n.failDisk("sectors cannot be read", func(op memfs.Op, name string) error {
		if op == memfs.OpRead && strings.HasPrefix(name, path.Dir(newest)) && name <= newest {
			return syscall.EIO
		}
		return nil
	})
}

// loseSectors is badSectors as one of a site's disks that is lost.
func (n *node) loseSectors(d *desktop) *fault {
	n.w.spoiled[n.site] = n
	return n.badSectors(d)
}
