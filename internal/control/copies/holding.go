package copies

import (
	"log/slog"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
	"github.com/driftdesk/driftdesk/internal/control/replica"
)

// A Desktop is what a Holding needs of the rest of the node's part in its desktop.
type Desktop interface {
	// Reconcile leads to a call of Follow and the Sync methods, now or as soon as those under way have ended.
	Reconcile()

	// OpenReplica opens the replica for the record that was last followed.
	OpenReplica(dir, spillDir, markPath string) *replica.Replica

	// Writer returns the replica's writer, if it is of the term that this node should write in.
	Writer() *replica.Writer

	// InStep returns this node and then the live replicas that Writer keeps up to date.
	InStep() []cluster.Member

	// Retiring reports whether a process whose desktop has moved away may still read the replica.
	Retiring() bool

	// Asked returns when a source first asked for its latest cutover to this node, if one has.
	Asked() (clock.Time, bool)

	// ProposeThen submits c unless an earlier command is in flight, and calls applied if c is known to have been.
	ProposeThen(c ledger.Command, applied func())
}

// A Holding is what a node has of one name's disk: a replica, and for a standby a checkpoint.
type Holding struct {
	node    *port.Node
	folders *Folders
	desktop Desktop
	name    string
	log     *slog.Logger
	record  *ledger.Desktop // as last followed

	replica     *replica.Replica
	replicaID   string // the Spec.ID that it belongs to
	diskBytes   int64  // the DiskBytes that it was opened with
	unlisted    bool   // the ledger has been told that it is damaged
	label       *Label // that its folder has been given
	checkpoints checkpoints

	labelledUndo uint64 // of the rollback that its folder is known to name
}

// Hold begins a holding, with no replica yet. A name has one at a time.
func (f *Folders) Hold(name string, d Desktop) *Holding {
	h := &Holding{node: f.node, folders: f, desktop: d, name: name, log: f.node.Log.With("desktop", name), record: f.node.State().Desktop(name)}
	f.holdings[name] = h
	return h
}

// End ends a holding that has no replica.
func (h *Holding) End() { delete(h.folders.holdings, h.name) }

// Replica returns the one that is open, in whatever state, or nil.
func (h *Holding) Replica() *replica.Replica { return h.replica }

// ID returns that of the desktop which the replica belongs to. The name may have gone to another since.
func (h *Holding) ID() string { return h.replicaID }

// Fits reports whether the replica was opened for the desktop, and the size of disk, that the record now has.
func (h *Holding) Fits() bool {
	return h.replicaID == h.record.Spec.ID && h.diskBytes == h.record.Spec.DiskBytes
}

// Follow takes the name's latest record, which the Sync methods then act on.
func (h *Holding) Follow(rec *ledger.Desktop) {
	was := h.record
	h.record = rec
	h.noteDeparture(was)
}

// SyncReplica opens, closes or gives up the replica, as the record asks, and keeps its folder labelled.
func (h *Holding) SyncReplica() {
	h.syncReplica()
	h.syncLabel()
}

func (h *Holding) syncReplica() {
	rec := h.record
	wanted := slices.Contains(rec.Copies(), h.node.Self.Node)
	switch {
	case h.replica == nil:
		if wanted && !h.folders.removing[h.folders.Dir(h.name, rec.Spec.ID)] {
			h.openReplica()
		}
	case h.spoiltStandby():
		h.emptyStandby()
	case h.replica.Damaged() && wanted && !h.unlisted: // even if it is not listed, since a listing may be on its way
		r := h.replica
		h.desktop.ProposeThen(ledger.Unlist{Name: h.name}, func() { h.unlisted = h.replica == r })
	case h.salvageDue():
		h.salvage()
	case h.checkpoints.busy:
	case h.replica.Damaged() || (!wanted || h.replicaID != rec.Spec.ID) && !h.desktop.Retiring():
		r, dir, doubt := h.replica, h.folders.Dir(h.name, h.replicaID), ledger.Damaged
		if !wanted || h.replicaID != rec.Spec.ID {
			doubt = h.node.State().Doubts(h.node.Self.Node, h.name, h.replicaID)
		}
		h.replica, h.unlisted, h.label, h.checkpoints, h.folders.removing[dir] = nil, false, nil, checkpoints{}, true
		h.desktop.Reconcile()
		r.Close(func() { h.folders.remove(rec, dir, doubt) })
	case h.diskBytes != rec.Spec.DiskBytes && !h.desktop.Retiring(): // it has grown, and is opened again
		r, dir := h.replica, h.folders.Dir(h.name, h.replicaID)
		h.replica, h.folders.removing[dir] = nil, true
		id := h.replicaID
		r.Close(func() { h.folders.reopen(h.name, id) })
	}
}

func (h *Holding) openReplica() {
	if h.replicaID, h.diskBytes = h.record.Spec.ID, h.record.Spec.DiskBytes; h.label == nil {
		h.labelledUndo = 0
	}
	dir := h.folders.Dir(h.name, h.replicaID)
	h.replica = h.desktop.OpenReplica(diskDir(dir), h.folders.spillDir(dir), h.folders.markPath(dir))
}

// rework closes the replica, repeats work on its folder off the loop until that succeeds, and opens it again.
func (h *Holding) rework(failure string, work func() error) {
	r, id := h.replica, h.replicaID
	h.replica, h.unlisted, h.checkpoints, h.folders.removing[h.folders.Dir(h.name, id)] = nil, false, checkpoints{}, true
	var try func()
	try = func() {
		var err error
		h.node.Loop.Go(func() { err = work() }, func() {
			if err != nil {
				h.log.Error(failure, "error", err)
				h.node.Loop.After(retryRemoval, try)
				return
			}
			h.folders.reopen(h.name, id)
		})
	}
	r.Close(try)
}
