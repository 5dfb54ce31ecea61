package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/storage/image"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// An Export is the saving of a disk from a desktop's folder that no daemon uses. It needs no cluster, and changes nothing in the data folder.
type Export struct {
	Folder string   // in a data folder's aside or desktops
	Layers []string // folders to look for layers in, besides that data folder's

	// Image is a raw disk that stands in for the layers, for a folder that has no label.
	Image string
}

// Exported says what an Export has found.
type Exported struct {
	Label  *site.Label // nil if the folder has none
	Whole  bool        // its lists of blocks are sound
	Rotten int         // blocks, for which the image's were taken
}

// To writes the disk to an empty raw file.
func (e Export) To(ctx context.Context, f *os.File) (got Exported, err error) {
	if got.Label, err = site.ReadLabel(vfs.OS, e.Folder); err != nil && e.Image == "" {
		return got, fmt.Errorf("the folder does not say which image it lies on, so give that with --image: %w", err)
	}
	base, size, closeBase, err := e.openBase(got.Label)
	if err != nil {
		return got, err
	}
	defer closeBase()
	overlay, whole, err := site.OpenCopy(vfs.OS, e.Folder, size)
	if err != nil {
		return got, err
	}
	defer overlay.Close()
	got.Whole = whole
	block := make([]byte, page.Size)
	for n := page.Number(0); n.Offset() < size && err == nil; n++ {
		var hashes []page.Hash
		hashes, err = overlay.Read(n, block)
		_, rotten := errors.AsType[*store.RotError](err)
		if rotten {
			got.Rotten++
		}
		if rotten || err == nil && hashes[0] == page.Absent {
			err = base(n, block)
		}
		if err == nil && [page.Size]byte(block) != [page.Size]byte{} {
			_, err = f.WriteAt(block, n.Offset())
		}
		err = errors.Join(err, ctx.Err())
	}
	return got, errors.Join(err, f.Truncate(size))
}

// openBase returns a reader of the blocks beneath the overlay, and the disk's size.
func (e Export) openBase(label *site.Label) (read func(page.Number, []byte) error, size int64, done func(), _ error) {
	if e.Image != "" {
		return openRaw(e.Image, label)
	}
	folder, err := filepath.Abs(e.Folder)
	if err != nil {
		return nil, 0, nil, err
	}
	layers := e.Layers
	own := filepath.Join(folder, "..", "..", "layers")
	if _, err := os.Stat(own); !errors.Is(err, fs.ErrNotExist) {
		layers = append([]string{own}, layers...)
	}
	scratch, err := os.MkdirTemp("", "driftdesk-export-") // a library tidies its own folder, and only reads the others
	if err != nil {
		return nil, 0, nil, err
	}
	defer os.RemoveAll(scratch)
	library, err := image.OpenLibrary(scratch, layers...)
	if err != nil {
		return nil, 0, nil, err
	}
	stack, err := library.Open(label.Layers)
	if err != nil {
		return nil, 0, nil, fmt.Errorf("%w; name a folder that has it with --layers, or give the image with --image", err)
	}
	return stack.Read, label.DiskBytes, func() {}, nil
}

func openRaw(path string, label *site.Label) (read func(page.Number, []byte) error, size int64, done func(), _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, nil, err
	}
	if size, err = f.Seek(0, io.SeekEnd); err != nil {
		return nil, 0, nil, errors.Join(err, f.Close())
	}
	if size = int64(page.Count(size)) * page.Size; label != nil {
		size = label.DiskBytes
	}
	return func(n page.Number, block []byte) error {
		clear(block)
		if _, err := f.ReadAt(block, n.Offset()); !errors.Is(err, io.EOF) {
			return err
		}
		return nil
	}, size, func() { f.Close() }, nil
}
