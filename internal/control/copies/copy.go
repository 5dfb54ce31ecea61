package copies

import (
	"cmp"
	"path"
	"strconv"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// A Copy is an overlay that has been opened for reading.
type Copy struct {
	*store.Store
	Whole      bool               // or else blocks may be old
	Checkpoint *ledger.Checkpoint // if it is one; its position is then only its standby's
}

// OpenCopy opens the best overlay in a desktop's folder that no daemon uses, for reading: its checkpoint if it has a sound one, since
// a standby's own disk is a mixture of moments, and otherwise what is left of that disk.
func OpenCopy(fs vfs.FS, dir string, diskBytes int64) (best Copy, err error) {
	folders, _ := fs.List(path.Join(dir, "checkpoints"))
	newest := 0
	for _, folder := range folders {
		at := path.Join(dir, "checkpoints", folder)
		serial, _ := strconv.Atoi(folder)
		m, err := readManifest(fs, at)
		if err != nil || serial <= newest {
			continue
		}
		if s, err := store.OpenSnapshot(fs, at, page.Count(diskBytes), m.End); err == nil {
			if best.Store != nil {
				_ = best.Close() // it was only read
			}
			best, newest = Copy{s, true, &m.Checkpoint}, serial
		}
	}
	if best.Store != nil {
		return best, nil
	}
	s, whole, err := store.Salvage(fs, diskDir(dir), page.Count(diskBytes))
	return Copy{s, whole && len(folders) == 0, nil}, err
}

// removeDurably removes the checkpoints of a desktop that has arrived. One that a power cut brought back would be taken for the better copy.
func (f *Folders) removeDurably(dir string) error {
	return cmp.Or(f.cfg.FS.RemoveAll(dir), f.cfg.FS.SyncDir(path.Dir(dir)))
}
