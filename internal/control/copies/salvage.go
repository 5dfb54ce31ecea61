package copies

import (
	"cmp"
	"errors"
	"path"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// When every replica has been damaged, an operator's leave finds only those that were begun again (X5).
// The host then fills its own with what can be read of the copies that it has set aside, before it writes.

func (h *Holding) salvageDue() bool {
	rec := h.record
	return rec.Salvaged != 0 && rec.Floor == store.Position{} && rec.HostedBy(h.node.Self) &&
		h.replica.Usable() && h.Fits() && h.replica.Writer() == nil && h.replica.Held() == store.Position{} &&
		h.folders.salvaged[Folder(h.name, h.replicaID)] != rec.Epoch && len(h.damagedCopies()) > 0
}

// damagedCopies returns those of the desktop that are aside, the latest first.
func (h *Holding) damagedCopies() []asideCopy {
	found := slices.DeleteFunc(slices.Clone(h.folders.asides.kept), func(c asideCopy) bool {
		return c.Name != h.name || c.ID != h.replicaID || c.Doubt != ledger.Damaged
	})
	slices.SortFunc(found, func(a, b asideCopy) int {
		return cmp.Or(cmp.Compare(b.epoch, a.epoch), cmp.Compare(b.folder, a.folder))
	})
	return found
}

func (h *Holding) salvage() {
	fs, dir, pages, damaged := h.folders.cfg.FS, h.folders.Dir(h.name, h.replicaID), page.Count(h.diskBytes), h.damagedCopies()
	h.folders.salvaged[path.Base(dir)] = h.record.Epoch
	h.log.Warn("no sound copy of the disk is left, so the desktop boots from what can be read of a damaged one")
	h.rework("cannot store what is left of a damaged copy", func() error {
		s, err := store.Open(fs, diskDir(dir), pages)
		if err != nil {
			return err
		}
		for _, c := range damaged {
			if left, _, unreadable := store.Salvage(fs, diskDir(path.Join(h.folders.asides.dir(), c.folder)), pages); unreadable != nil {
				h.log.Error("cannot read a damaged copy", "folder", c.folder, "error", unreadable)
			} else {
				err = errors.Join(err, s.Take(left), left.Close())
			}
		}
		return errors.Join(err, s.Close())
	})
}
