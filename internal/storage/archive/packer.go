package archive

import (
	"errors"
	"os"
	"path"
	"slices"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

const (
	maxPack = 16 << 20

	// syncEvery leaves the disk little to flush when a desktop's write needs it.
	syncEvery = 1 << 20
)

// A packer gives blocks their places in the folder, for one change of the index. Its caller holds mu.
type packer struct {
	*Archive
	files  []file            // that those places are in
	links  map[string]serial // by the path of a segment in the view that is open
	pack   int               // one more than the index in files of the pack that is being filled
	buffer []byte            // its end, which has yet to be written
}

// link returns where the folder has the data of a block of the store.
func (p *packer) link(at store.Location) (extent, error) {
	n, ok := p.links[at.Path]
	if !ok {
		f, err := p.linkSegment(at.Path)
		if err != nil {
			return extent{}, err
		}
		n, p.links[at.Path], p.files = f.Serial, f.Serial, append(p.files, f)
	}
	return extent{n, at.Offset, at.Checksum, at.Length}, nil
}

// take is link, but copies the block if the folder is on another volume than the store. It is durable after flush.
func (p *packer) take(at store.Location, segments map[string]vfs.File) (extent, error) {
	if segments[at.Path] == nil {
		e, err := p.link(at)
		if !errors.Is(err, syscall.EXDEV) {
			return e, err
		}
		f, err := p.fs.Open(at.Path)
		if err != nil {
			return extent{}, err
		}
		segments[at.Path] = f
	}
	data := make([]byte, at.Length)
	if _, err := segments[at.Path].ReadAt(data, int64(at.Offset)); err != nil {
		return extent{}, err
	}
	return p.put(data, at.Checksum)
}

func (p *packer) linkSegment(segment string) (file, error) {
	for _, f := range slices.Concat(p.index.Files, p.files) {
		if f.Segment == path.Base(segment) {
			if _, shared, err := p.inspect(f); shared || err != nil {
				return f, err
			}
		}
	}
	p.serials++
	return file{Serial: p.serials, Segment: path.Base(segment)}, p.fs.Link(segment, p.path(p.serials))
}

// inspect returns a linked file's size, and whether the store still has it. One that is missing counts as empty.
func (a *Archive) inspect(f file) (size int64, shared bool, err error) {
	open, err := a.fs.Open(a.path(f.Serial))
	if errors.Is(err, os.ErrNotExist) {
		return 0, false, nil
	} else if err != nil {
		return 0, false, err
	}
	defer open.Close()
	if size, err = open.Size(); err == nil {
		shared, err = open.At(path.Join(a.storeDir, f.Segment))
	}
	return size, shared, err
}

// put adds data to a pack. It is durable after flush. After an error the packer is of no use.
func (p *packer) put(data []byte, checksum uint32) (extent, error) {
	full := p.pack == 0 || p.files[p.pack-1].Size >= maxPack
	if full || len(p.buffer) >= syncEvery {
		if err := p.flush(); err != nil {
			return extent{}, err
		}
	}
	if full {
		p.serials++
		p.files = append(p.files, file{Serial: p.serials})
		p.pack = len(p.files)
	}
	pack := &p.files[p.pack-1]
	at := extent{pack.Serial, uint32(pack.Size), checksum, uint16(len(data))}
	pack.Size, p.buffer = pack.Size+int64(len(data)), append(p.buffer, data...)
	return at, nil
}

func (p *packer) flush() error {
	if len(p.buffer) == 0 {
		return nil
	}
	pack, open := p.files[p.pack-1], p.fs.Open
	offset := pack.Size - int64(len(p.buffer))
	if offset == 0 {
		open = p.fs.Create
	}
	f, err := open(p.path(pack.Serial))
	if err != nil {
		return err
	}
	err, p.buffer = writeSynced(f, p.buffer, offset), nil
	return errors.Join(err, f.Close())
}

func writeSynced(f vfs.File, data []byte, offset int64) error {
	for part := range slices.Chunk(data, 2*syncEvery) {
		if _, err := f.WriteAt(part, offset); err != nil {
			return err
		}
		if err := f.Sync(); err != nil {
			return err
		}
		offset += int64(len(part))
	}
	return nil
}

// listIn adds the packer's files to an index.
func (p *packer) listIn(x *index) {
	for _, f := range p.files {
		if !slices.ContainsFunc(x.Files, func(other file) bool { return other.Serial == f.Serial }) {
			x.Files = append(x.Files, f)
		}
	}
}
