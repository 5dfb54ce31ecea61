package copies

import (
	"cmp"
	"path"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
)

// imprintFile, in a desktop's folder, holds a mark.Imprint of itself.
const imprintFile = "imprint"

// Copied reports whether the daemon found files in the replica's folder that the last one did not write, as after a restore.
func (h *Holding) Copied() bool {
	return slices.Contains(h.folders.copied, Folder(h.name, h.replicaID))
}

// copied reports whether a desktop's folder has an imprint that does not fit. It blocks.
func copied(fs vfs.FS, dir string) bool {
	name := path.Join(dir, imprintFile)
	content, _ := vfs.ReadFile(fs, name)
	return len(content) == mark.ImprintSize && slices.Max(content) != 0 && !mark.ReadImprint(content).Fits(fs, name)
}

// imprint gives a desktop's folder an imprint that fits, unless it has one. It blocks.
func imprint(fs vfs.FS, dir string) error {
	name := path.Join(dir, imprintFile)
	if content, _ := vfs.ReadFile(fs, name); len(content) == mark.ImprintSize && mark.ReadImprint(content).Fits(fs, name) {
		return nil
	}
	f, err := fs.Create(name)
	if err != nil {
		return err
	}
	defer f.Close()
	return cmp.Or(mark.WriteImprint(f), f.Sync())
}
