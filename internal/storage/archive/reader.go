package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// openFiles lacks those that are missing.
type openFiles map[serial]vfs.File

func (a *Archive) openFiles(files []file) (openFiles, error) {
	open := openFiles{}
	for _, f := range files {
		if handle, err := a.fs.Open(a.path(f.Serial)); err == nil {
			open[f.Serial] = handle
		} else if !errors.Is(err, os.ErrNotExist) {
			open.close()
			return nil, err
		}
	}
	return open, nil
}

func (o openFiles) close() {
	for _, f := range o {
		_ = f.Close() // it was only read
	}
}

// read fails with io.EOF if the file is short or missing.
func (o openFiles) read(at extent, data []byte) error {
	if o[at.file] == nil {
		return io.EOF
	}
	_, err := o[at.file].ReadAt(data, int64(at.offset))
	return err
}

// A Reader reads one moment, whatever becomes of the archive meanwhile. It is safe for concurrent use.
type Reader struct {
	tree  *hashtree.Tree
	files openFiles
	maps  []func() ([]entry, error) // each is read when it is first needed
}

// Read opens a moment. The caller closes it.
func (a *Archive) Read(id ID) (*Reader, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	chain := a.index.Chain[:a.index.find(id)+1]
	if len(chain) == 0 {
		return nil, ErrNoMoment
	}
	r, err := a.openChain(chain)
	if err != nil {
		return nil, err
	}
	tree := a.tip
	if tree == nil || len(chain) < len(a.index.Chain) || tree.Pages() != chain[len(chain)-1].Pages {
		if tree, err = treeOf(chain, func(i int) ([]entry, error) { return r.maps[i]() }); err != nil {
			r.Close()
			return nil, err
		}
	}
	r.tree = tree.Clone()
	return r, nil
}

// openChain returns a reader that has no tree. The caller holds mu.
func (a *Archive) openChain(chain []step) (r *Reader, err error) {
	r, files := new(Reader), slices.Clone(a.index.Files)
	for _, s := range chain {
		files = append(files, file{Serial: s.Map})
		r.maps = append(r.maps, sync.OnceValues(func() ([]entry, error) { return r.readMap(s, a.path(s.Map)) }))
	}
	r.files, err = a.openFiles(files)
	return r, err
}

func (r *Reader) readMap(s step, path string) ([]entry, error) {
	data := make([]byte, mapSize(s.Entries))
	if err := r.files.read(extent{file: s.Map}, data); errors.Is(err, io.EOF) {
		data = nil
	} else if err != nil {
		return nil, err
	}
	body, err := unchecked(data, path)
	if err != nil {
		return nil, err
	}
	return decodeMap(body)
}

// Tree returns the moment's hashes, which must not be changed.
func (r *Reader) Tree() *hashtree.Tree { return r.tree }

// Next returns the first page from n on that the moment holds.
func (r *Reader) Next(n page.Number) (page.Number, bool) { return r.tree.Next(n) }

// Read fills dst with one page as a store does, and returns its hash.
func (r *Reader) Read(n page.Number, dst []byte) ([]page.Hash, error) {
	blocks, err := r.Get([]page.Number{n})
	if err != nil {
		return nil, err
	}
	return []page.Hash{blocks[0].Hash}, blocks[0].Unpack(dst)
}

// Get returns the given pages as a store does. With an error, it returns those before the one that it could not read.
func (r *Reader) Get(numbers []page.Number) ([]store.Block, error) {
	blocks := make([]store.Block, 0, len(numbers))
	for _, n := range numbers {
		b := store.Block{Number: n, Hash: r.tree.Get(n)}
		if hasData(b.Hash) {
			e, err := r.find(n)
			if err != nil {
				return blocks, err
			}
			if e.hash != b.Hash {
				return blocks, &store.RotError{Number: n, Hash: b.Hash}
			}
			if b, err = r.block(e); err != nil {
				return blocks, err
			}
		}
		blocks = append(blocks, b)
	}
	return blocks, nil
}

// block fails only with a *store.RotError.
func (r *Reader) block(e entry) (store.Block, error) {
	b := store.Block{Number: e.number, Hash: e.hash}
	if !hasData(e.hash) {
		return b, nil
	}
	b.Data = make([]byte, e.length)
	if err := r.files.read(e.extent, b.Data); err != nil || record.Checksum(b.Data) != e.checksum || b.IsRotten() {
		return b, errors.Join(&store.RotError{Number: e.number, Hash: e.hash}, err)
	}
	return b, nil
}

func (r *Reader) find(n page.Number) (entry, error) {
	for _, read := range slices.Backward(r.maps) {
		entries, err := read()
		if err != nil {
			return entry{}, err
		}
		if i, found := slices.BinarySearchFunc(entries, n, byNumber); found {
			return entries[i], nil
		}
	}
	return entry{}, fmt.Errorf("%w: no map has page %d", ErrDamaged, n)
}

// Close closes the reader's files. No call may be in progress.
func (r *Reader) Close() { r.files.close() }
