package copies

import (
	"cmp"
	"errors"
	"math"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/mark"
)

// imprintFile, in the data folder and in each desktop's, holds a mark.Imprint of itself.
const imprintFile = "imprint"

// Copied reports whether the daemon found files in the replica's folder that the last one did not write, as after a restore.
func (h *Holding) Copied() bool {
	return slices.Contains(h.folders.copied, Folder(h.name, h.replicaID))
}

// Restored reports whether the data folder has been put back or copied since a daemon last joined its site on it.
func (f *Folders) Restored() bool { return f.restored }

// Announced reports whether it was MarkRestored that has made it so.
func (f *Folders) Announced() bool { return f.announced }

// spoiled is the imprint that fits no file.
var spoiled = mark.Imprint{File: math.MaxUint64, At: time.Unix(0, 0)}.Append(nil)

// isSpoiled blocks.
func isSpoiled(fs vfs.FS, dir string) bool {
	content, _ := vfs.ReadFile(fs, path.Join(dir, imprintFile))
	return slices.Equal(content, spoiled)
}

// copied reports whether a folder has an imprint that does not fit. It blocks.
func copied(fs vfs.FS, dir string) bool {
	has, fits := Imprinted(fs, dir)
	return has && !fits
}

// Imprinted reports whether a folder has an imprint, and whether that fits. It blocks.
func Imprinted(fs vfs.FS, dir string) (has, fits bool) {
	name := path.Join(dir, imprintFile)
	content, _ := vfs.ReadFile(fs, name)
	has = len(content) == mark.ImprintSize && slices.Max(content) != 0
	return has, has && mark.ReadImprint(content).Fits(fs, name)
}

// Imprint gives a folder an imprint that fits, unless it has one. It blocks.
func Imprint(fs vfs.FS, dir string) error {
	if _, fits := Imprinted(fs, dir); fits {
		return nil
	}
	f, err := fs.Create(path.Join(dir, imprintFile))
	if err != nil {
		return err
	}
	defer f.Close()
	return cmp.Or(mark.WriteImprint(f), f.Sync())
}

// SpoilImprint gives a folder an imprint that fits no file. It blocks.
func SpoilImprint(fs vfs.FS, dir string) error {
	return vfs.WriteFile(fs, path.Join(dir, imprintFile), spoiled)
}

// MarkRestored makes a data folder count as a copy until its daemon has joined, and each desktop's in it until the ledger has listed that again. It blocks.
func MarkRestored(fs vfs.FS, dataDir string) error {
	if err := SpoilImprint(fs, dataDir); err != nil {
		return err
	}
	desktops := path.Join(dataDir, desktopsFolder)
	folders, err := fs.List(desktops)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, folder := range folders {
		if _, listing := fs.List(path.Join(desktops, folder)); err == nil && !errors.Is(listing, syscall.ENOTDIR) {
			err = SpoilImprint(fs, path.Join(desktops, folder))
		}
	}
	return err
}

// RenewImprints keeps a change of owner or of dates, while this daemon has joined and has the desktops' replicas open, from passing for a restore later.
func (f *Folders) RenewImprints(names []string) {
	var dirs []string
	for _, name := range names {
		if h := f.holdings[name]; h != nil && h.label != nil && h.replica != nil && h.replica.Usable() {
			dirs = append(dirs, f.Dir(name, h.replicaID))
		}
	}
	if f.renewing || f.imprint == nil {
		return
	}
	f.renewing = true
	next := f.imprint
	f.node.Loop.Go(func() {
		if next(f.cfg.FS, f.cfg.Dir) == nil {
			next = renewImprint
		}
		for _, dir := range dirs {
			_ = renewImprint(f.cfg.FS, dir) // the next round tries again
		}
	}, func() { f.renewing, f.imprint = false, next })
}

// renewImprint makes an imprint fit that has only been touched, and leaves one that is another file. It blocks.
func renewImprint(fs vfs.FS, dir string) error {
	name := path.Join(dir, imprintFile)
	content, err := vfs.ReadFile(fs, name)
	if len(content) != mark.ImprintSize || mark.ReadImprint(content).Fits(fs, name) {
		return err
	}
	f, err := fs.Open(name)
	if err != nil {
		return err
	}
	defer f.Close()
	if id, err := f.Identity(); err != nil || id.Number != mark.ReadImprint(content).File {
		return err
	}
	return cmp.Or(mark.WriteImprint(f), f.Sync())
}
