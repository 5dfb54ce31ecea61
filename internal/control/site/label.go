package site

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"path"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// labelFile, in a desktop's folder, holds its Label in JSON.
const labelFile = "label"

// A Label says what a desktop's folder holds, so that its disk can be read without a ledger.
type Label struct {
	Name, User string
	ledger.Spec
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

// syncLabel has the replica's folder labelled, and again when its disk has grown or its user has changed. Nothing waits for that.
func (d *desktop) syncLabel() {
	rec := d.record
	if d.replica == nil || !d.replica.Usable() || d.replica.Err() != nil || !d.replicaFits() {
		return
	}
	if l := d.label; l != nil && l.ID == rec.Spec.ID && l.DiskBytes == rec.Spec.DiskBytes && (rec.User == "" || l.User == rec.User) {
		return
	}
	d.label = &Label{d.name, rec.User, rec.Spec}
	if d.agent.unlabelled = append(d.agent.unlabelled, *d.label); len(d.agent.unlabelled) == 1 {
		d.agent.writeLabels()
	}
}

// writeLabels writes one at a time, so that a node with thousands to write leaves its disk to its desktops.
func (a *Agent) writeLabels() {
	l := a.unlabelled[0]
	dir := a.Dir(l.Name, l.ID)
	var err error
	a.cfg.Loop.Go(func() { err = cmp.Or(imprint(a.cfg.FS, dir), l.write(a.cfg.FS, dir)) }, func() {
		if d := a.desktops[l.Name]; err != nil && d != nil {
			a.cfg.Loop.After(retryRemoval, func() { d.label = nil; d.reconcile() })
		}
		if a.unlabelled = a.unlabelled[1:]; len(a.unlabelled) > 0 {
			a.writeLabels()
		}
	})
}
