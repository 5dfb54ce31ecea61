package copies

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"reflect"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// LabelFile holds the Label of a desktop's folder, in JSON.
const LabelFile = "label"

// A Label says what a desktop's folder holds, so that its disk can be read without a ledger.
type Label struct {
	Name, User string
	ledger.Spec

	// Standby means that the desktop is at another site, so that only a checkpoint here is a disk that it had.
	Standby bool `json:",omitempty"`

	Rollback Rewriting `json:",omitzero"`
}

// A Rewriting is the latest rollback of a disk. It stays on the label, since a replica may lag behind its end.
type Rewriting struct {
	Undo        uint64        // the snapshot of the disk as it was
	From, Until cluster.Epoch // Until is zero while it is under way
}

// A foundRewriting is what a label said as the daemon started.
type foundRewriting struct {
	Rewriting
	written store.Term // last, as the replica was opened
}

// Mixes reports whether a disk at the position may be partly rolled back.
func (r Rewriting) Mixes(at store.Position) bool {
	return r.Undo != 0 && at.Term.Epoch >= r.From && (r.Until == 0 || at.Term.Epoch < r.Until)
}

// rewritingOf returns what follows was on the label of a replica that is at the position.
func rewritingOf(rec *ledger.Desktop, was Rewriting, at store.Position) Rewriting {
	r := Rewriting{rec.Rollback.Undo, rec.Rollback.From, rec.Rollback.Until}
	switch {
	case rec.Presence != ledger.Resident:
		return Rewriting{}
	case r.Until == 0 && !rec.RollingBack(): // a ledger in protocol version 6 keeps no epochs
		if was.Undo != 0 && was.Until == 0 {
			was.Until = rec.Epoch
		}
		return was
	case was.Undo == r.Undo || was.Mixes(at): // it has yet to get past the one before
		r.From = min(r.From, was.From)
	}
	return r
}

// rewriting returns what the replica's label is to say. A rollback that the ledger has forgotten stays on it until the replica is written again.
func (h *Holding) rewriting() Rewriting {
	rec, at, folder := h.record, h.replica.Stamp().Position, Folder(h.name, h.replicaID)
	was := cmp.Or(h.label, new(Label)).Rollback
	if found, ok := h.folders.rewritings[folder]; ok {
		found.written, was = cmp.Or(found.written, at.Term), found.Rewriting
		forgotten := was.Undo != rec.Rollback.Undo && !rec.RollingBack()
		if forgotten && found.written == at.Term && was.Mixes(at) {
			return was
		} else if forgotten {
			was = Rewriting{}
		}
	}
	return rewritingOf(rec, was, at)
}

// HalfRolledBack reports whether the last write of the replica, which must be usable, may have been a rollback's.
func (h *Holding) HalfRolledBack() bool { return h.rewriting().Mixes(h.replica.Stamp().Position) }

// AwaitsLabel reports whether the replica must take no write yet, since its folder does not say that it is being rolled back.
func (h *Holding) AwaitsLabel() bool {
	return h.record.RollingBack() && h.labelled() && h.labelledUndo != h.record.Rollback.Undo
}

// labelled reports whether the replica's folder is to have a label. A new imprint on a copy would hide the restore from the next daemon (Q2).
func (h *Holding) labelled() bool {
	return h.replica != nil && h.replica.Usable() && h.replica.Err() == nil && h.Fits() && (!h.Copied() || slices.Contains(h.record.Replicas, h.node.Self))
}

// ReadLabel reads the label of a desktop's folder.
func ReadLabel(fs vfs.FS, dir string) (*Label, error) {
	data, err := vfs.ReadFile(fs, path.Join(dir, LabelFile))
	if err != nil {
		return nil, err
	}
	l := new(Label)
	if err := json.Unmarshal(data, l); err != nil {
		return nil, fmt.Errorf("%s: %w", path.Join(dir, LabelFile), err)
	}
	return l, nil
}

// write leaves a label that is up to date as it is.
func (l Label) write(fs vfs.FS, dir string) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	if old, _ := vfs.ReadFile(fs, path.Join(dir, LabelFile)); bytes.Equal(old, data) {
		return nil
	}
	return vfs.WriteFile(fs, path.Join(dir, LabelFile), data)
}

// labelOf returns the label that follows was, which may be nil. The record of a desktop that has left has no user,
// so its label keeps the one that it left with, until the site hears of another.
func labelOf(rec *ledger.Desktop, was *Label) *Label {
	l := &Label{Name: rec.Name, User: rec.User, Spec: rec.Spec, Standby: rec.Presence != ledger.Resident}
	if heard := rec.HandedOver.Handover; l.Standby && was != nil && was.ID == l.ID && (heard.ID != l.ID || heard.User == was.User) {
		l.User = was.User
	}
	return l
}

// syncLabel has the replica's folder labelled, and again when its spec, user or site has changed. Only a rollback waits for that.
func (h *Holding) syncLabel() {
	if !h.labelled() {
		return
	}
	l := labelOf(h.record, h.label)
	l.Rollback = h.rewriting()
	if reflect.DeepEqual(l, h.label) {
		return
	}
	h.label = l
	if found := h.folders.rewritings[Folder(h.name, h.replicaID)]; found != nil && found.Rewriting != l.Rollback {
		delete(h.folders.rewritings, Folder(h.name, h.replicaID))
	}
	if h.folders.unlabelled = append(h.folders.unlabelled, *h.label); len(h.folders.unlabelled) == 1 {
		h.folders.writeLabels()
	}
}

// writeLabels writes one at a time, so that a node with thousands to write leaves its disk to its desktops.
func (f *Folders) writeLabels() {
	l := f.unlabelled[0]
	dir := f.Dir(l.Name, l.ID)
	var err error
	f.node.Loop.Go(func() { err = cmp.Or(Imprint(f.cfg.FS, dir), l.write(f.cfg.FS, dir)) }, func() {
		if h := f.holdings[l.Name]; err != nil && h != nil {
			f.node.Loop.After(retryRemoval, func() { h.label = nil; h.desktop.Reconcile() })
		} else if h != nil && h.label != nil && h.label.Rollback.Undo == l.Rollback.Undo && h.labelledUndo != l.Rollback.Undo {
			h.labelledUndo = l.Rollback.Undo
			f.node.Loop.After(0, h.desktop.Reconcile)
		}
		if f.unlabelled = f.unlabelled[1:]; len(f.unlabelled) > 0 {
			f.writeLabels()
		}
	})
}
