package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/host/disk"
	"github.com/driftdesk/driftdesk/internal/storage/archive"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// An Export is the saving of a disk from a desktop's folder that no daemon uses. It needs no cluster, and changes nothing in the data folder.
type Export struct {
	Folder string   // in a data folder's aside, desktops or snapshots
	Layers []string // folders to look for layers in, besides that data folder's

	// Snapshot is the name or the ID of one in a folder of snapshots.
	Snapshot string

	// Image, unless it is nil, is the disk that the desktop was made from. It stands in for a layer that is missing, or for all if there is no label.
	Image *image.Source

	// Size is that of a disk which had been grown, if there is no label to say so.
	Size int64

	// Unchecked builds on Image although there is no label to compare it with.
	Unchecked bool
}

// Exported says what an Export has found.
type Exported struct {
	Label  *copies.Label // nil if the folder has none
	Whole  bool          // its lists of blocks are sound, and it was not catching up
	Rotten int           // blocks, for which the image's were taken
	Zeroed int           // blocks of the image that have no good copy

	// Position tells which of a site's replicas is the latest. A host's disk may lag behind its peers'.
	Position store.Position

	// Checkpoint takes its place for a standby's, whose position says nothing of the desktop.
	Checkpoint *ledger.Checkpoint

	// Snapshot does so too.
	Snapshot *snapshots.Snapshot

	// Undo, unless it is zero, means that a rollback may have rewritten only a part of the disk. It is the snapshot from just before.
	Undo snapshots.ID
}

// To writes the disk to an empty raw file.
func (e Export) To(ctx context.Context, f *os.File) (got Exported, err error) {
	open := e.openCopy
	if _, err := os.Stat(filepath.Join(e.Folder, archive.IndexName)); err == nil || e.Snapshot != "" {
		open = e.openSnapshot
	}
	overlay, closeOverlay, err := open(&got)
	if err != nil {
		return got, err
	}
	defer closeOverlay()
	scratch, err := os.MkdirTemp(filepath.Dir(f.Name()), ".driftdesk-export-") // a library tidies its own folder, and only reads the others
	if err != nil {
		return got, err
	}
	defer os.RemoveAll(scratch)
	base, err := e.openBase(ctx, scratch, got.Label)
	if err != nil {
		return got, err
	}
	size := max(base.Size(), int64(page.Count(e.Size))*page.Size)
	if got.Label != nil {
		size = max(size, got.Label.DiskBytes)
	}
	if _, beyond := overlay.Next(page.Number(page.Count(size))); beyond {
		return got, fmt.Errorf("the disk has writes beyond %s, so it had been grown: give its size with --size", show.Bytes(uint64(size)))
	}
	block := make([]byte, page.Size)
	for n := range disk.Held(base, overlay, size) {
		var hashes []page.Hash
		hashes, err = overlay.Read(n, block)
		_, rotten := errors.AsType[*store.RotError](err)
		if rotten {
			got.Rotten++
		}
		if rotten || err == nil && hashes[0] == page.Absent {
			err = base.Read(n, block)
		}
		if _, rotten := errors.AsType[*image.CorruptError](err); rotten {
			got.Zeroed, err = got.Zeroed+1, nil
			continue
		}
		if err == nil && !page.IsZero(block) {
			_, err = f.WriteAt(block, n.Offset())
		}
		if err = errors.Join(err, ctx.Err()); err != nil {
			return got, err
		}
	}
	return got, f.Truncate(size)
}

func (e Export) openCopy(got *Exported) (_ disk.Overlay, closeIt func(), err error) {
	if got.Label, err = copies.ReadLabel(vfs.Reading, e.Folder); err != nil && (e.Image == nil || !e.Unchecked) {
		return nil, nil, fmt.Errorf("the folder does not say which image it lies on, and any other would corrupt the disk, so give the right one with --image and --unchecked: %w", err)
	}
	c, err := copies.OpenCopy(vfs.Reading, e.Folder, hashtree.MaxPages*page.Size)
	if err != nil {
		return nil, nil, err
	}
	got.Whole, got.Position, got.Checkpoint = c.Whole, c.Stamp().Position, c.Checkpoint
	if l := got.Label; l != nil && c.Checkpoint == nil && l.Rollback.Mixes(got.Position) {
		got.Undo = snapshots.ID(l.Rollback.Undo)
	}
	return c.Store, func() { _ = c.Close() }, nil // it was only read
}

func (e Export) openSnapshot(got *Exported) (_ disk.Overlay, closeIt func(), err error) {
	dir, err := filepath.Abs(e.Folder)
	if err != nil {
		return nil, nil, err
	}
	folder, err := snapshots.OpenFolder(vfs.Reading, dir)
	if err != nil {
		return nil, nil, err
	} else if len(folder.Snapshots) == 0 {
		return nil, nil, fmt.Errorf("%s has no snapshots: a desktop's are in a folder of the data folder's %q", e.Folder, snapshots.DirName)
	}
	named := slices.DeleteFunc(slices.Clone(folder.Snapshots), func(s snapshots.Snapshot) bool { return s.Name != e.Snapshot && s.ID.String() != e.Snapshot })
	if len(named) != 1 {
		rows, list := [][]string{{"SNAPSHOT", "ID", "TAKEN", "USER"}}, new(strings.Builder)
		for _, s := range folder.Snapshots {
			rows = append(rows, []string{s.Name, s.ID.String(), show.Time(timestamppb.New(s.At)), s.User})
		}
		show.Table(list, rows)
		return nil, nil, fmt.Errorf("give --snapshot the name or the ID of just one of these:\n%s", strings.TrimSpace(list.String()))
	}
	r, label, err := folder.Read(named[0])
	if err != nil {
		return nil, nil, fmt.Errorf("this copy of the snapshot cannot be read, so take another node's: %w", err)
	}
	got.Label, got.Whole, got.Snapshot = label, true, &named[0]
	return r, r.Close, nil
}

// openBase returns the blocks beneath the overlay. With a label they are always those of its layers, which go by their hashes.
func (e Export) openBase(ctx context.Context, scratch string, label *copies.Label) (*image.Image, error) {
	folder, err := filepath.Abs(e.Folder)
	if err != nil {
		return nil, err
	}
	folders := e.Layers
	own := filepath.Join(folder, "..", "..", "layers")
	if _, err := os.Stat(own); !errors.Is(err, fs.ErrNotExist) {
		folders = append([]string{own}, folders...)
	}
	library, err := image.OpenLibrary(scratch, folders...)
	if err != nil {
		return nil, err
	}
	if label == nil {
		layers, err := importOnto(library, nil, e.Image)
		if err != nil {
			return nil, err
		}
		return library.Open(layers)
	}
	advice := "name a folder that has it with --layers, or give the image with --image"
	lacking := -1
	for i, layer := range slices.Backward(label.Layers) {
		if !linkSound(ctx, scratch, folders, layer) {
			lacking = i
		}
	}
	if lacking >= 0 && e.Image != nil {
		if _, err := importOnto(library, label.Layers[:lacking], e.Image); err != nil {
			return nil, err
		}
		advice = "the file that --image names is not that layer, so name a folder that has it with --layers"
	}
	stack, err := library.Open(label.Layers)
	if err != nil {
		return nil, fmt.Errorf("%w; %s", err, advice)
	}
	return stack, nil
}

// linkSound has scratch lead to the first good copy of a layer, and reports whether there is one.
func linkSound(ctx context.Context, scratch string, folders []string, layer page.Hash) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		library, err := image.OpenLibrary(scratch, folder)
		if err != nil || library.Verify(ctx, layer) != nil {
			return false
		}
		path, err := filepath.Abs(image.LayerPath(folder, layer))
		return err == nil && os.Symlink(path, image.LayerPath(scratch, layer)) == nil
	})
}

func importOnto(library *image.Library, parent []page.Hash, disk *image.Source) ([]page.Hash, error) {
	importer, err := library.Import(disk.Size(), parent)
	if err != nil {
		return nil, err
	}
	defer importer.Abort()
	for extent, err := range disk.Extents() {
		if err == nil {
			err = importer.Write(extent.Offset, extent.Data)
		}
		if err != nil {
			return nil, err
		}
	}
	return importer.Commit()
}
