package copies

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path"
	"reflect"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// labelFile, in a desktop's folder, holds its Label in JSON.
const labelFile = "label"

// A Label says what a desktop's folder holds, so that its disk can be read without a ledger.
type Label struct {
	Name, User string
	ledger.Spec

	// Standby means that the desktop is at another site, so that only a checkpoint here is a disk that it had.
	Standby bool `json:",omitempty"`
}

// ReadLabel reads the label of a desktop's folder.
func ReadLabel(fs vfs.FS, dir string) (*Label, error) {
	data, err := vfs.ReadFile(fs, path.Join(dir, labelFile))
	if err != nil {
		return nil, err
	}
	l := new(Label)
	if err := json.Unmarshal(data, l); err != nil {
		return nil, fmt.Errorf("%s: %w", path.Join(dir, labelFile), err)
	}
	return l, nil
}

// write leaves a label that is up to date as it is.
func (l Label) write(fs vfs.FS, dir string) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	if old, _ := vfs.ReadFile(fs, path.Join(dir, labelFile)); bytes.Equal(old, data) {
		return nil
	}
	return vfs.WriteFile(fs, path.Join(dir, labelFile), data)
}

// labelOf returns the label that follows was, which may be nil. The record of a desktop that has left has no user,
// so its label keeps the one that it left with, until the site hears of another.
func labelOf(rec *ledger.Desktop, was *Label) *Label {
	l := &Label{rec.Name, rec.User, rec.Spec, rec.Presence != ledger.Resident}
	if heard := rec.HandedOver.Handover; l.Standby && was != nil && was.ID == l.ID && (heard.ID != l.ID || heard.User == was.User) {
		l.User = was.User
	}
	return l
}

// syncLabel has the replica's folder labelled, and again when its spec, user or site has changed. Nothing waits for that.
func (h *Holding) syncLabel() {
	rec := h.record
	if h.replica == nil || !h.replica.Usable() || h.replica.Err() != nil || !h.Fits() {
		return
	}
	if h.Copied() && !slices.Contains(rec.Replicas, h.node.Self) {
		return // a new imprint would hide the restore from the next daemon (Q2)
	}
	l := labelOf(rec, h.label)
	if reflect.DeepEqual(l, h.label) {
		return
	}
	h.label = l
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
		}
		if f.unlabelled = f.unlabelled[1:]; len(f.unlabelled) > 0 {
			f.writeLabels()
		}
	})
}
