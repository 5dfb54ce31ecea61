package copies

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
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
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

// checkpoints is the part of a Holding that keeps its standby's checkpoint.
type checkpoints struct {
	loaded  bool
	busy    bool      // with the folder, off the loop
	kept    *manifest // durable, but for a later time
	written time.Time // the time that is
	serial  int       // of kept's folder

	wanted *ledger.Checkpoint
	mark   *store.Mark // of wanted's disk, once the replica has had that

	vetting     *vetting // the keeper's latest
	second      second
	borrowing   *borrowing
	borrowAgain clock.Time

	leaving time.Time     // not after the pause of the open attempt, if this node is its source
	parted  cluster.Epoch // of the record's last Parting that has been wanted
}

// Moment describes a desktop that this node hosts, and whose overlay has just been read. The caller adds the root.
func (f *Folders) Moment(name string, at time.Time) ledger.Checkpoint {
	rec := f.node.State().Desktop(name)
	c := rec.Checkpoint(page.Hash{}, at)
	if r := f.Replica(name); r != nil {
		c.Acknowledged = ledger.Reach{Site: f.node.Site(), Position: r.Acknowledged()}
		c.Disk.At = rec.Reached(r.Acknowledged())
	}
	return c
}

// Checkpoint returns the one that this node has kept of a desktop's standby, if any.
func (f *Folders) Checkpoint(name, id string) (ledger.Checkpoint, bool) {
	h := f.holdings[name]
	if h == nil || h.checkpoints.kept == nil || h.replicaID != id || h.record.Presence != ledger.Away {
		return ledger.Checkpoint{}, false
	}
	return h.checkpoints.kept.Checkpoint, true
}

// Adoption returns the command that lets this node put its checkpoint of an orphaned standby back. The sighting is the latest of the desktop.
func (f *Folders) Adoption(latest ledger.Sighting) ledger.Adopt {
	c := ledger.Adopt{Sighting: latest}
	if _, ok := f.Checkpoint(latest.Name, latest.ID); ok {
		c.DiskBytes = f.holdings[latest.Name].checkpoints.kept.DiskBytes
	}
	return c
}

// SpreadCheckpoint has each node of the standby keep its disk, once that has the checkpoint's root.
func (h *Holding) SpreadCheckpoint(c ledger.Checkpoint) {
	h.checkpoints.want(c)
	for _, node := range h.record.Copies() {
		if node != h.node.Self.Node {
			h.node.Send(node, Checkpoint{h.name, h.replicaID, c})
		}
	}
}

func (f *Folders) checkpointCame(msg Checkpoint) {
	if h := f.holdings[msg.Desktop]; h != nil && h.replicaID == msg.ID && h.takesCheckpoints() {
		h.checkpoints.want(msg.Checkpoint)
		h.desktop.Reconcile()
	}
}

// takesCheckpoints reports false for a replica of an orphaned standby, unless it has none that an operator could have chosen (R2).
func (h *Holding) takesCheckpoints() bool {
	return !h.node.State().Orphaned(h.record) || h.checkpoints.loaded && h.checkpoints.kept == nil && h.record.Recovery == nil
}

// wantParting asks for the checkpoint that the ledger has of the desktop's leaving, unless that or a later one is at hand.
func (h *Holding) wantParting() {
	k, c := &h.checkpoints, h.record.Parting
	switch {
	case c == nil || !k.loaded:
	case k.kept != nil && k.kept.Checkpoint.Epoch >= c.Epoch:
		if k.wanted != nil && k.wanted.Epoch == c.Epoch { // it has borrowed one meanwhile
			k.wanted, k.mark = nil, nil
		}
	case k.parted != c.Epoch && (k.wanted == nil || k.wanted.Epoch < c.Epoch):
		k.parted = c.Epoch
		k.want(*c)
	}
}

// holdsWanted reports whether the replica has the wanted disk. After a restart it may have the one that the desktop left before any keeper has looked at it, and must not wait: that keeper may lack it.
func (h *Holding) holdsWanted() bool {
	root, c := h.checkpoints.wanted.Root, h.record.Parting
	return h.replica.Holds(root) || c != nil && c.Root == root && h.replica.Idle() && h.replica.Tree().Root() == root
}

func (k *checkpoints) want(c ledger.Checkpoint) {
	if k.wanted == nil || k.wanted.Root != c.Root {
		k.mark = nil
	}
	k.wanted = &c
}

// noteDeparture makes a checkpoint of the disk that a desktop leaves behind, if the ledger lacks its Parting, unless it has been unlisted since the pause. The record has just replaced was.
func (h *Holding) noteDeparture(was *ledger.Desktop) {
	k, rec := &h.checkpoints, h.record
	switch a := rec.Attempt; {
	case a == nil && !k.leaving.IsZero():
		if rec.Presence == ledger.Away && rec.Parting == nil && rec.Spec.ID == was.Spec.ID && h.replica != nil && h.replica.Usable() && slices.Contains(was.Replicas, h.node.Self) {
			c := was.Checkpoint(h.replica.Tree().Root(), k.leaving)
			c.Disk.At = was.Reached(h.replica.Held())
			if was.Attempt != nil && c.HandedOver.Handover.Epoch >= was.Attempt.Epoch { // by its next site, so the user here is still the former
				c.HandedOver = ledger.Revocation{}
			}
			h.SpreadCheckpoint(c)
		}
		k.leaving = time.Time{}
	case a == nil || a.Inbound() || a.From != h.node.Self || !k.leaving.IsZero():
	case a.Index > h.node.Joined():
		k.leaving = h.node.Loop.Wall()
	case rec.Pending() != nil: // an earlier daemon opened it
		k.leaving = rec.Pending().Requested
	}
}

// SyncCheckpoint loads, saves, sets aside or removes the checkpoint, as is due.
func (h *Holding) SyncCheckpoint() {
	k, rec := &h.checkpoints, h.record
	if h.replica == nil || h.replicaID != rec.Spec.ID || !slices.Contains(rec.Copies(), h.node.Self.Node) {
		return
	}
	h.wantParting()
	if next := k.wanted; next != nil && rec.KeptBy(h.node.Self) {
		h.folders.trace(ledger.Trace{Name: h.name, ID: h.replicaID, Descent: next.Descent(), Resumptions: next.Resumptions}, func() {})
	}
	h.reportCheckpoint()
	if k.wanted != nil && k.mark == nil && h.takesCheckpoints() && h.holdsWanted() {
		k.mark = new(h.replica.Store().Mark())
	}
	switch {
	case k.busy:
	case !k.loaded:
		h.loadCheckpoint()
	case h.superseded():
		h.shelveCheckpoint()
	case rec.Presence == ledger.Resident && k.kept != nil:
		k.kept = nil
		h.withCheckpoints(h.folders.removeDurably, func(error) {})
	case rec.Presence == ledger.Resident && k.wanted != nil && k.wanted.Epoch < rec.Epoch:
		k.wanted, k.mark = nil, nil
	case rec.Presence == ledger.Away && k.mark != nil:
		h.saveCheckpoint()
	}
}

// reportCheckpoint has a keeper tell its ledger how far the checkpoint has come, for the reviews of other sites (N8).
func (h *Holding) reportCheckpoint() {
	if kept := h.checkpoints.kept; kept != nil && h.record.KeptBy(h.node.Self) {
		c := ledger.Checkpointed{Name: h.name, ID: h.replicaID, Site: h.node.Site(), Level: kept.Checkpoint.Level(), At: kept.Checkpoint.At}
		if c.IsNews(h.node.State()) {
			port.ProposeOnce(h.node, c, nil)
		}
	}
}

// withCheckpoints works on the folder off the loop. The replica stays open meanwhile.
func (h *Holding) withCheckpoints(work func(dir string) error, done func(error)) {
	var err error
	dir := h.checkpointsDir()
	h.checkpoints.busy = true
	h.node.Loop.Go(func() { err = work(dir) }, func() {
		h.checkpoints.busy = false
		done(err)
		h.desktop.Reconcile()
	})
}

func (h *Holding) checkpointsDir() string {
	return path.Join(h.folders.Dir(h.name, h.replicaID), "checkpoints")
}

func (h *Holding) keptDir() string {
	return path.Join(h.checkpointsDir(), strconv.Itoa(h.checkpoints.serial))
}

// pagesFor returns a capacity that holds a checkpoint, and is the disk's own unless that has shrunk since.
func (h *Holding) pagesFor(m *manifest) int {
	return page.Count(max(m.DiskBytes, h.record.Spec.DiskBytes))
}

// snapshotOpener returns a function, which blocks, that opens the checkpoint that is kept now and checks its root.
func (h *Holding) snapshotOpener() func() (*store.Store, error) {
	fs, dir, m := h.folders.cfg.FS, h.keptDir(), *h.checkpoints.kept
	pages := h.pagesFor(&m)
	return func() (*store.Store, error) {
		snapshot, err := store.OpenSnapshot(fs, dir, pages, m.End)
		if err == nil && !snapshot.Tree().Extends(m.Checkpoint.Root) {
			return nil, errors.Join(errHashes, snapshot.Close())
		}
		return snapshot, err
	}
}

// loadCheckpoint finds the latest whose manifest is whole.
func (h *Holding) loadCheckpoint() {
	k, fs := &h.checkpoints, h.folders.cfg.FS
	var kept *manifest
	var serial int
	h.withCheckpoints(func(dir string) (err error) {
		kept, serial, err = latestManifest(fs, dir)
		return err
	}, func(err error) {
		if k.loaded, k.kept, k.serial = true, kept, serial; kept != nil {
			k.written = kept.Checkpoint.At
		} else if err != nil && !errors.Is(err, os.ErrNotExist) {
			h.log.Error("cannot read the standby's checkpoint", "error", err)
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
func (h *Holding) saveCheckpoint() {
	k, fs := &h.checkpoints, h.folders.cfg.FS
	wanted, mark, serial := k.wanted, *k.mark, k.serial+1
	h.restoreMark(wanted)
	if k.wanted, k.mark = nil, nil; k.kept != nil {
		if old := k.kept.Checkpoint; wanted.Epoch < old.Epoch {
			return
		} else if old.At = wanted.At; bytes.Equal(wire.Append(nil, old), wire.Append(nil, wanted)) && wanted.At.Sub(k.written) < rewriteAfter {
			k.kept.Checkpoint.At = wanted.At
			return
		}
	}
	m := &manifest{Checkpoint: *wanted, End: mark.End, DiskBytes: h.diskBytes}
	h.withCheckpoints(func(dir string) error { return writeCheckpoint(fs, path.Join(dir, strconv.Itoa(serial)), mark, m) }, func(err error) {
		switch {
		case err == nil:
			k.kept, k.serial, k.written = m, serial, wanted.At
		case !errors.Is(err, store.ErrTidied):
			h.log.Warn("cannot keep a checkpoint of the standby's disk", "error", err)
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
func (h *Holding) spoiltStandby() bool {
	rec, k := h.record, &h.checkpoints
	return h.replica.Damaged() && h.unlisted && h.standsBy(h.replicaID) && rec.Attempt == nil && rec.Recovery == nil && !h.desktop.Retiring() && k.loaded && !k.busy
}

// emptyStandby wipes the replica (D5), and keeps the checkpoint unless that shares the damage.
func (h *Holding) emptyStandby() {
	dir, keptDir := h.folders.Dir(h.name, h.replicaID), h.keptDir()
	var open func() (*store.Store, error)
	if h.checkpoints.kept != nil {
		open = h.snapshotOpener()
	}
	h.rework("cannot empty a damaged standby", func() error {
		if open != nil {
			if snapshot, err := open(); err == nil {
				_ = snapshot.Close() // it was only read
			} else if errors.Is(err, store.ErrDamaged) || errors.Is(err, errHashes) {
				_ = h.folders.cfg.FS.Remove(path.Join(keptDir, "manifest")) // so that a neighbour's is copied
			}
		}
		return cmp.Or(h.folders.forget(dir), store.Remove(h.folders.cfg.FS, diskDir(dir)))
	})
}
