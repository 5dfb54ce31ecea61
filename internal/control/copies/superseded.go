package copies

import (
	"cmp"
	"path"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// superseded reports whether the checkpoint that is kept may be later than the disk that its desktop went on from, and has yet to be set aside (R8).
func (h *Holding) superseded() bool {
	k := &h.checkpoints
	return k.kept.undoneBy(h.record) || k.wanted != nil && k.kept.undoneBy(k.wanted)
}

// undoneBy reports whether a checkpoint, which may be nil, must be set aside before the desktop or its next checkpoint takes its place.
func (m *manifest) undoneBy(successor interface{ Undid(ledger.Checkpoint) bool }) bool {
	return m != nil && !m.Shelved && successor.Undid(m.Checkpoint)
}

// trace passes a desktop's descent on to the site's other nodes, through the ledger. It reports whether that is yet to be done.
func (f *Folders) trace(c ledger.Trace, done func()) bool {
	if !c.IsNews(f.node.State()) {
		return false
	}
	if !f.tracing[c.Name] {
		f.tracing[c.Name] = true
		f.node.Propose(c, func(error) {
			delete(f.tracing, c.Name)
			done()
		})
	}
	return true
}

// restoreMark gives a new checkpoint the mark that is known here, if it is from a later epoch.
// A desktop loses its mark at a site in protocol version 2, and its every checkpoint would be set aside.
func (h *Holding) restoreMark(c *ledger.Checkpoint) {
	if mark := h.record.Rewound; c.Epoch > mark {
		c.Rewound = max(c.Rewound, mark)
	}
}

// shelveCheckpoint sets links to the checkpoint's files aside, and then lets it be replaced like any other.
func (h *Holding) shelveCheckpoint() {
	k, fs, rec, from := &h.checkpoints, h.folders.cfg.FS, h.record, h.keptDir()
	own := h.folders.Dir(h.name, h.replicaID)
	staged := path.Join(own, "shelving", path.Base(own))
	m := *k.kept
	m.Shelved = true
	var moved *asideCopy
	h.withCheckpoints(func(string) error {
		to := path.Join(staged, "checkpoints", path.Base(from))
		files, err := fs.List(from)
		err = cmp.Or(err, fs.RemoveAll(staged), fs.MkdirAll(to))
		for _, file := range files {
			err = cmp.Or(err, fs.Link(path.Join(from, file), path.Join(to, file)))
		}
		if err = cmp.Or(err, fs.SyncDir(to)); err != nil {
			return err
		}
		label := *rec
		label.Spec.DiskBytes, label.User = max(m.DiskBytes, rec.Spec.DiskBytes), m.Checkpoint.Access.User
		if moved, err = h.folders.asides.move(staged, ledger.Later, &label); err != nil {
			return err
		}
		return m.write(fs, from)
	}, func(err error) {
		if moved != nil {
			h.folders.asides.add(*moved)
		}
		if err == nil {
			k.kept = &m
			return
		}
		h.log.Error("cannot set aside a checkpoint that may be later than its desktop's disk, and will keep trying", "error", err)
		k.busy = true
		h.node.Loop.After(retryRemoval, func() {
			k.busy = false
			h.desktop.Reconcile()
		})
	})
}

// holdsLater is superseded for a folder that is to go, as after an eviction or on a node that was down. It blocks.
func (f *Folders) holdsLater(rec *ledger.Desktop, dir string) bool {
	if path.Base(dir) != Folder(rec.Name, rec.Spec.ID) || rec.Presence == ledger.Deleted {
		return false
	}
	m, _, _ := latestManifest(f.cfg.FS, path.Join(dir, "checkpoints"))
	return m.undoneBy(rec)
}
