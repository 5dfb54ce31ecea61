package site

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"
	"strconv"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// Copying ahead leaves a standby's disk a mixture of moments. So each of its replicas also keeps a snapshot from the last
// time that it equalled a disk which the desktop really had (R1). In a desktop's folder:
//
//	checkpoints/N/*.seg     the snapshot; N rises
//	checkpoints/N/manifest  a CRC-32C and a manifest in CBOR, written last

// rewriteAfter is how far a manifest's time may fall behind while its disk stays the same. Only a restart shows that.
const rewriteAfter = time.Hour

var errHashes = errors.New("its hashes differ from those that were recorded")

// Checkpoint asks a standby's peer to keep its disk, once that has the checkpoint's root. Its keeper says so again after each refresh.
type Checkpoint struct {
	Desktop, ID string
	Checkpoint  ledger.Checkpoint
}

type manifest struct {
	Checkpoint ledger.Checkpoint
	End        int64 // of the snapshot's mark
	DiskBytes  int64 `cbor:",omitempty"` // that the standby had; zero in an older manifest
	Shelved    bool  `cbor:",omitempty"` // it has been set aside too
}

// checkpoints is the part of a desktop that keeps its standby's checkpoint.
type checkpoints struct {
	loaded  bool
	busy    bool      // with the folder, off the loop
	kept    *manifest // durable, but for a later time
	written time.Time // the time that is
	serial  int       // of kept's folder

	wanted *ledger.Checkpoint
	mark   *store.Mark // of wanted's disk, once the replica has had that

	vetting     *vetting // the keeper's latest
	borrowing   *borrowing
	borrowAgain clock.Time

	leaving time.Time // not after the pause of the open attempt, if this node is its source
}

// Moment describes a desktop that this node hosts, and whose overlay has just been read. The caller adds the root.
func (a *Agent) Moment(name string, at time.Time) ledger.Checkpoint {
	c := a.ledger.Desktop(name).Checkpoint(page.Hash{}, at)
	if r := a.Replica(name); r != nil {
		c.Acknowledged = ledger.Reach{Site: a.site(), Position: r.Acknowledged()}
	}
	return c
}

// KeepCheckpoint has the standby that this node keeps in the term take a checkpoint, if it has that disk now.
func (a *Agent) KeepCheckpoint(name string, term store.Term, c ledger.Checkpoint) {
	if a.Standby(name, term) != nil {
		a.desktops[name].spreadCheckpoint(c)
		a.desktops[name].reconcile()
	}
}

// Checkpoint returns the one that this node has kept of a desktop's standby, if any.
func (a *Agent) Checkpoint(name, id string) (ledger.Checkpoint, bool) {
	d := a.desktops[name]
	if d == nil || d.checkpoints.kept == nil || d.replicaID != id || d.record.Presence != ledger.Away {
		return ledger.Checkpoint{}, false
	}
	return d.checkpoints.kept.Checkpoint, true
}

// Adoption returns the command that lets this node put its checkpoint of an orphaned standby back. The sighting is the latest of the desktop.
func (a *Agent) Adoption(latest ledger.Sighting) ledger.Adopt {
	c := ledger.Adopt{Sighting: latest}
	if _, ok := a.Checkpoint(latest.Name, latest.ID); ok {
		c.DiskBytes = a.desktops[latest.Name].checkpoints.kept.DiskBytes
	}
	return c
}

func (d *desktop) spreadCheckpoint(c ledger.Checkpoint) {
	if d.agent.ledger.Version < ledger.CheckpointsSince {
		return
	}
	d.checkpoints.want(c)
	for _, node := range d.record.Copies() {
		if node != d.agent.cfg.Self.Node {
			d.agent.Send(node, Checkpoint{d.name, d.replicaID, c})
		}
	}
}

func (a *Agent) checkpointCame(msg Checkpoint) {
	if d := a.desktops[msg.Desktop]; d != nil && d.replicaID == msg.ID && !a.ledger.Orphaned(d.record) {
		d.checkpoints.want(msg.Checkpoint)
		d.reconcile()
	}
}

func (k *checkpoints) want(c ledger.Checkpoint) {
	if k.wanted == nil || k.wanted.Root != c.Root {
		k.mark = nil
	}
	k.wanted = &c
}

// noteDeparture makes a checkpoint of the disk that a desktop leaves behind, unless it has been unlisted since the pause. The record has just replaced was.
func (d *desktop) noteDeparture(was *ledger.Desktop) {
	k, rec := &d.checkpoints, d.record
	switch a := rec.Attempt; {
	case a == nil && !k.leaving.IsZero():
		if rec.Presence == ledger.Away && rec.Spec.ID == was.Spec.ID && d.replica != nil && d.replica.Usable() && slices.Contains(was.Replicas, d.agent.cfg.Self) {
			d.spreadCheckpoint(was.Checkpoint(d.replica.Tree().Root(), k.leaving))
		}
		k.leaving = time.Time{}
	case a == nil || a.Inbound() || a.From != d.agent.cfg.Self || !k.leaving.IsZero():
	case a.Index > d.agent.joined:
		k.leaving = d.agent.cfg.Loop.Wall()
	case rec.Pending() != nil: // an earlier daemon opened it
		k.leaving = rec.Pending().Requested
	}
}

func (d *desktop) syncCheckpoint() {
	k, rec := &d.checkpoints, d.record
	if d.replica == nil || d.replicaID != rec.Spec.ID || !slices.Contains(rec.Copies(), d.agent.cfg.Self.Node) {
		return
	}
	if k.wanted != nil && k.mark == nil && !d.agent.ledger.Orphaned(rec) && d.replica.Holds(k.wanted.Root) {
		k.mark = new(d.replica.Store().Mark())
	}
	switch {
	case k.busy:
	case !k.loaded:
		d.loadCheckpoint()
	case d.superseded():
		d.shelveCheckpoint()
	case rec.Presence == ledger.Resident && k.kept != nil:
		k.kept = nil
		d.withCheckpoints(d.agent.removeDurably, func(error) {})
	case rec.Presence == ledger.Resident && k.wanted != nil && k.wanted.Epoch < rec.Epoch:
		k.wanted, k.mark = nil, nil
	case rec.Presence == ledger.Away && k.mark != nil:
		d.saveCheckpoint()
	}
}

// withCheckpoints works on the folder off the loop. The replica stays open meanwhile.
func (d *desktop) withCheckpoints(work func(dir string) error, done func(error)) {
	var err error
	dir := d.checkpointsDir()
	d.checkpoints.busy = true
	d.agent.cfg.Loop.Go(func() { err = work(dir) }, func() {
		d.checkpoints.busy = false
		done(err)
		d.reconcile()
	})
}

func (d *desktop) checkpointsDir() string {
	return path.Join(d.agent.Dir(d.name, d.replicaID), "checkpoints")
}

func (d *desktop) keptDir() string {
	return path.Join(d.checkpointsDir(), strconv.Itoa(d.checkpoints.serial))
}

// pagesFor returns a capacity that holds a checkpoint, and is the disk's own unless that has shrunk since.
func (d *desktop) pagesFor(m *manifest) int {
	return page.Count(max(m.DiskBytes, d.record.Spec.DiskBytes))
}

// snapshotOpener returns a function, which blocks, that opens the checkpoint that is kept now and checks its root.
func (d *desktop) snapshotOpener() func() (*store.Store, error) {
	fs, dir, m := d.agent.cfg.FS, d.keptDir(), *d.checkpoints.kept
	pages := d.pagesFor(&m)
	return func() (*store.Store, error) {
		snapshot, err := store.OpenSnapshot(fs, dir, pages, m.End)
		if err == nil && !snapshot.Tree().Extends(m.Checkpoint.Root) {
			return nil, errors.Join(errHashes, snapshot.Close())
		}
		return snapshot, err
	}
}

// loadCheckpoint finds the latest whose manifest is whole.
func (d *desktop) loadCheckpoint() {
	k, fs := &d.checkpoints, d.agent.cfg.FS
	var kept *manifest
	var serial int
	d.withCheckpoints(func(dir string) (err error) {
		kept, serial, err = latestManifest(fs, dir)
		return err
	}, func(err error) {
		if k.loaded, k.kept, k.serial = true, kept, serial; kept != nil {
			k.written = kept.Checkpoint.At
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			d.log.Error("cannot read the standby's checkpoint", "error", err)
		}
	})
}

// latestManifest blocks. It returns nil if the folder has none that is whole.
func latestManifest(fs vfs.FS, dir string) (kept *manifest, serial int, _ error) {
	folders, err := fs.List(dir)
	for _, folder := range folders {
		if n, _ := strconv.Atoi(folder); n > serial {
			if m, err := readManifest(fs, path.Join(dir, folder)); err == nil {
				kept, serial = m, n
			}
		}
	}
	return kept, serial, err
}

func readManifest(fs vfs.FS, dir string) (*manifest, error) {
	data, err := vfs.ReadFile(fs, path.Join(dir, "manifest"))
	if err != nil {
		return nil, err
	}
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != record.Checksum(data[crc32.Size:]) {
		return nil, record.ErrDamaged
	}
	m := new(manifest)
	return m, wire.Decode(data[crc32.Size:], m)
}

func (m *manifest) write(fs vfs.FS, dir string) error {
	body := wire.Append(nil, m)
	return vfs.WriteFile(fs, path.Join(dir, "manifest"), append(binary.LittleEndian.AppendUint32(nil, record.Checksum(body)), body...))
}

// saveCheckpoint replaces the one that is kept, which stays until the new one is durable.
func (d *desktop) saveCheckpoint() {
	k, fs := &d.checkpoints, d.agent.cfg.FS
	wanted, mark, serial := k.wanted, *k.mark, k.serial+1
	d.restoreMark(wanted)
	if k.wanted, k.mark = nil, nil; k.kept != nil {
		if old := k.kept.Checkpoint; wanted.Epoch < old.Epoch {
			return
		} else if old.At = wanted.At; bytes.Equal(wire.Append(nil, old), wire.Append(nil, wanted)) && wanted.At.Sub(k.written) < rewriteAfter {
			k.kept.Checkpoint.At = wanted.At
			return
		}
	}
	m := &manifest{Checkpoint: *wanted, End: mark.End, DiskBytes: d.diskBytes}
	d.withCheckpoints(func(dir string) error { return writeCheckpoint(fs, path.Join(dir, strconv.Itoa(serial)), mark, m) }, func(err error) {
		switch {
		case err == nil:
			k.kept, k.serial, k.written = m, serial, wanted.At
		case !errors.Is(err, store.ErrTidied):
			d.log.Warn("cannot keep a checkpoint of the standby's disk", "error", err)
		case k.wanted == nil:
			k.wanted = wanted
		}
	})
}

func writeCheckpoint(fs vfs.FS, own string, mark store.Mark, m *manifest) error {
	err := fs.RemoveAll(own) // what a crash has left
	if err == nil {
		err = fs.MkdirAll(own)
	}
	if err == nil {
		err = mark.Link(own)
	}
	if err == nil {
		err = m.commit(fs, own)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", own, err), fs.RemoveAll(own))
	}
	return nil
}

// commit makes the snapshot in a folder the node's checkpoint, and removes the others.
func (m *manifest) commit(fs vfs.FS, own string) error {
	if err := fs.SyncDir(own); err != nil { // or the manifest could outlive a segment
		return err
	}
	if err := m.write(fs, own); err != nil {
		return err
	}
	dir := path.Dir(own)
	folders, _ := fs.List(dir)
	for _, other := range folders {
		if other != path.Base(own) {
			_ = fs.RemoveAll(path.Join(dir, other)) // or the next checkpoint does
		}
	}
	return nil
}

// spoiltStandby reports whether the replica is damaged and unlisted, and holds only what was copied ahead.
// It is so on every node at once when a disk has shrunk under blocks that were sent to it.
func (d *desktop) spoiltStandby() bool {
	rec, k := d.record, &d.checkpoints
	return d.replica.Damaged() && d.unlisted && d.standsBy(d.replicaID) && rec.Attempt == nil && rec.Recovery == nil && d.retiring == nil && k.loaded && !k.busy
}

// emptyStandby wipes the replica (D5), and keeps the checkpoint unless that shares the damage.
func (d *desktop) emptyStandby() {
	r, id, dir, keptDir := d.replica, d.replicaID, d.agent.Dir(d.name, d.replicaID), d.keptDir()
	var open func() (*store.Store, error)
	if d.checkpoints.kept != nil {
		open = d.snapshotOpener()
	}
	d.replica, d.unlisted, d.checkpoints, d.agent.removing[dir] = nil, false, checkpoints{}, true
	wipe := func() error {
		if open != nil {
			if snapshot, err := open(); err == nil {
				_ = snapshot.Close() // it was only read
			} else if errors.Is(err, store.ErrDamaged) || errors.Is(err, errHashes) {
				_ = d.agent.cfg.FS.Remove(path.Join(keptDir, "manifest")) // so that a neighbour's is copied
			}
		}
		return cmp.Or(d.agent.forget(dir), store.Remove(d.agent.cfg.FS, path.Join(dir, "disk")))
	}
	var try func()
	try = func() {
		var err error
		d.agent.cfg.Loop.Go(func() { err = wipe() }, func() {
			if err != nil {
				d.log.Error("cannot empty a damaged standby", "error", err)
				d.agent.cfg.Loop.After(retryRemoval, try)
				return
			}
			d.agent.reopen(d.name, id)
		})
	}
	r.Close(try)
}
