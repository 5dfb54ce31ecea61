package sim

import (
	"bytes"
	"fmt"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/vfs/memfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// failDisk fails some of the node's disk operations.
func (n *node) failDisk(name string, hook memfs.Hook) *fault {
	set := func(hook memfs.Hook) {
		n.diskFault = hook
		n.fs.SetHook(hook)
	}
	set(hook)
	return n.w.begin(fmt.Sprintf("%s on %s", name, n), func() { set(nil) }, n)
}

func (n *node) fillDisk() *fault {
	return n.failDisk("the disk is full", func(op memfs.Op, _ string) error {
		if op == memfs.OpWrite || op == memfs.OpCreate || op == memfs.OpMkdir {
			return syscall.ENOSPC
		}
		return nil
	})
}

// failSyncs fails the given share of syncs. What they were to carry stays readable, and never reaches the disk.
func (n *node) failSyncs(share float64) *fault {
	return n.failDisk("syncs fail", func(op memfs.Op, _ string) error {
		if (op == memfs.OpSync || op == memfs.OpSyncDir) && n.w.chance(share) {
			return syscall.EIO
		}
		return nil
	})
}

// slowDisk delays the node's syncs. It afflicts no node, so it excuses no stop and no wait.
func (n *node) slowDisk(delay time.Duration) *fault {
	n.diskDelay = delay
	return n.w.begin(fmt.Sprintf("syncs take %v on %s", delay, n), func() { n.diskDelay = 0 })
}

// hangDisk lets no sync of the node end, nor a read of any replica that it has open.
func (n *node) hangDisk() *fault {
	n.diskDelay = time.Hour
	f := n.w.begin(fmt.Sprintf("the disk of %s hangs", n), func() { n.diskDelay = 0 }, n)
	for _, d := range n.w.desktops {
		if n.daemon != nil && n.daemon.agent.Replica(d.name) != nil {
			f.undo = append(f.undo, n.daemon.agent.Replica(d.name).Reading())
		}
	}
	return f
}

// backup returns the disk as a power cut would leave it now.
func (n *node) backup() *memfs.FS {
	old := n.fs.Clone()
	old.Crash(n.w.rand)
	return old
}

// crashOnto cuts the machine's power, and gives it another disk.
func (n *node) crashOnto(disk *memfs.FS) *fault {
	f := n.crash()
	n.w.logf("FAULT", "%s gets an old or empty disk", n)
	n.fs, n.rolledBack, n.w.spoiled[n.site] = disk, true, n
	return f
}

// segment returns the file of the node's replica, and its content, if it has one.
func (n *node) segment(d *desktop) (name string, content []byte) {
	dir := path.Join(desktopsDir, d.name+"."+d.id, "disk")
	files, _ := n.fs.List(dir)
	if files = slices.DeleteFunc(files, func(file string) bool { return path.Ext(file) != ".seg" }); len(files) == 0 {
		return "", nil
	}
	name = path.Join(dir, files[len(files)-1])
	content, _ = vfs.ReadFile(n.fs, name)
	return name, content
}

// rot flips a byte in the node's copy of an acknowledged block. It reports whether the node has one.
func (n *node) rot(d *desktop, block int) bool {
	name, content := n.segment(d)
	data := d.disk[block][0].content.Data
	at := bytes.LastIndex(content, data)
	if len(data) == 0 || at < 0 {
		return false
	}
	n.w.logf("FAULT", "block %d of %s rots on %s", blocks[block], d.name, n)
	n.w.must(n.fs.Flip(name, int64(at+n.w.rand.IntN(len(data)))))
	n.w.spoiled[n.site] = n
	return true
}

// damage kills the daemon, and flips a byte in the first record of a log, so that the next cannot open it.
func (n *node) damage(file string) *fault {
	f := n.crashDaemon()
	if n.fs.Flip(file, record.Start) == nil {
		n.w.logf("FAULT", "%s is damaged on %s", file, n)
		n.w.spoiled[n.site] = n
	}
	return f
}

func (n *node) damageLedger() *fault { return n.damage(ledgerFile) }

// damageStore costs a process on the node its life, since its node can no longer vouch for the disk.
func (n *node) damageStore(d *desktop) *fault {
	name, _ := n.segment(d)
	for _, p := range n.guests {
		p.doomed = p.doomed || p.desktop == d
	}
	return n.damage(name)
}
