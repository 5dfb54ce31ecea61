package snapshots

import (
	"fmt"
	"path"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
)

// DirName is the folder in a node's data folder that has its albums.
const DirName = "snapshots"

// A Folder is an album that is read without a daemon.
type Folder struct {
	Snapshots []Snapshot // newest first

	album
}

// OpenFolder changes nothing in it.
func OpenFolder(fs vfs.FS, dir string) (f *Folder, err error) {
	f = new(Folder)
	if f.archive, err = archive.Open(fs, dir, ""); err != nil {
		return nil, fmt.Errorf("open the snapshots in %s: %w", dir, err)
	}
	f.Name, f.ID = copies.SplitFolder(path.Base(dir))
	f.adopt(f.archive.Contents())
	f.Snapshots = f.held
	return f, nil
}

// Read opens one of the snapshots, and says what it is of. The caller closes it.
func (f *Folder) Read(s Snapshot) (*archive.Reader, *copies.Label, error) {
	label := &copies.Label{Name: f.Name, User: s.User, Spec: f.note.Spec}
	label.DiskBytes = s.DiskBytes
	r, err := f.archive.Read(s.ID)
	return r, label, err
}
