package layer

import (
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A File is an open layer, safe for concurrent use. Whatever happens to the file
// afterwards, it gives right answers or a *CorruptError.
//
// It has no Close: the garbage collector releases the descriptor,
// so that a layer can be replaced while readers are still inside it.
type File struct {
	name    page.Hash
	file    *os.File
	info    fs.FileInfo
	trailer trailer
	index   []byte // never mapped: a page fault on a hung disk would hold up the garbage collector, and so every goroutine
	rotten  atomic.Bool
}

// Open opens the file at path and checks its index against name. It reads no block.
func Open(path string, name page.Hash) (_ *File, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			file.Close()
		}
	}()
	f := &File{name: name, file: file}
	if f.info, err = file.Stat(); err != nil {
		return nil, err
	}
	if err := f.checkIndex(); err != nil {
		return nil, f.corrupt(err)
	}
	f.index = make([]byte, IndexSize(f.Blocks())) // only now does the name vouch for the size
	if _, err := io.ReadFull(f.Index(), f.index); err != nil {
		return nil, f.corrupt(err)
	}
	return f, nil
}

// checkIndex hashes the very bytes that it took the trailer from.
func (f *File) checkIndex() (err error) {
	size := f.info.Size()
	if size < trailerSize {
		return errors.New("the file is truncated")
	}
	tail := make([]byte, trailerSize)
	if _, err := f.file.ReadAt(tail, size-trailerSize); err != nil {
		return err
	}
	if f.trailer, err = parseTrailer(tail, size); err != nil {
		return err
	}
	sum := sha256.New()
	if _, err := io.CopyN(sum, f.Index(), IndexSize(f.Blocks())-trailerSize); err != nil {
		return err
	}
	sum.Write(tail)
	if page.Hash(sum.Sum(nil)) != f.name {
		return errors.New("its index does not match its name")
	}
	return nil
}

// Pages returns the length of the disk that the layer describes.
func (f *File) Pages() int { return int(f.trailer.Pages) }

// Blocks returns how many blocks the layer holds.
func (f *File) Blocks() int { return int(f.trailer.Blocks) }

// Parent names the layer that this one was made on, or is page.Absent.
func (f *File) Parent() page.Hash { return f.trailer.Parent }

// Index returns the index as it is on disk now, unchecked.
func (f *File) Index() io.Reader {
	return io.NewSectionReader(f.file, Offset(f.Blocks()), IndexSize(f.Blocks()))
}

// Changed reports whether info describes another file than was opened, or one
// that has been written since, or whether a read or a lookup has met damage.
func (f *File) Changed(info fs.FileInfo) bool {
	return f.rotten.Load() || !os.SameFile(f.info, info) ||
		f.info.Size() != info.Size() || !f.info.ModTime().Equal(info.ModTime())
}

func (f *File) corrupt(cause error) error { return &CorruptError{Layer: f.name, Cause: cause} }
