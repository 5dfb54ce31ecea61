// Package archive keeps earlier moments of a store, at the cost of the blocks that the store has since replaced.
//
// An archive is a folder. Its moments form a chain, in the order in which they were added, and each has a map of the
// pages in which it differs from the one before. A map gives each page's hash, and where its data lies:
//
//	index   a CRC-32C, and then the chain and the list of files in CBOR; replacing it commits a change
//	N       a map, a hard link to one of the store's segments, or a pack, which is blocks' data end to end
//
// So adding a moment that the store has copies no data, unless the two are on different volumes. Links alone would in time cost a whole disk for each moment,
// since compaction moves the blocks that have not changed to new segments. Settle therefore points the maps to those,
// and packs only what the store no longer has. An archive needs nothing from its store's folder, and outlives it.
package archive

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

const version = 1

// IndexName is the file that names all the others. Each is whole before it does, so whoever copies a folder that is in use opens this one first.
const IndexName = "index"

// The errors that callers can act on.
var (
	ErrDamaged  = record.ErrDamaged
	ErrNoMoment = errors.New("the archive has no such moment")
	ErrRemoved  = errors.New("the archive has been removed")
)

// An ID names a moment. It is never zero.
type ID uint64

func (id ID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// A Moment is one state of a store.
type Moment struct {
	ID    ID
	Label []byte // for its owner to describe it
}

type index struct {
	Version int
	Note    []byte
	Chain   []step
	Files   []file
}

// A step is a link of the chain. Once its moment has been dropped its ID is zero, until Settle merges it into the next.
type step struct {
	Moment
	Pages   int
	Root    page.Hash
	Map     serial
	Entries int
}

// A serial names a file of the folder.
type serial uint32

// A file holds blocks' data.
type file struct {
	Serial  serial
	Segment string `cbor:",omitempty"` // its name in the store's folder, unless it is known to be the archive's alone
	Size    int64  `cbor:",omitempty"` // if it is
}

func (x index) clone() index {
	x.Chain, x.Files = slices.Clone(x.Chain), slices.Clone(x.Files)
	return x
}

// ownBytes returns the size of the files that the store is known not to share.
func (x index) ownBytes() (bytes int64) {
	for _, f := range x.Files {
		bytes += f.Size
	}
	return bytes
}

func (x index) find(id ID) int {
	return slices.IndexFunc(x.Chain, func(s step) bool { return s.ID == id && id != 0 })
}

// An Archive is safe for concurrent use, and all its methods block. It keeps no file open.
// After an error it is as it was, although a crash may yet show the change.
type Archive struct {
	fs            vfs.FS
	dir, storeDir string

	mu      sync.Mutex
	index   index
	serials serial         // the last given out
	tip     *hashtree.Tree // of the chain's last step, or nil if that has yet to be read
	drafts  []*Draft
	removed bool
	afresh  bool // the next moment is to share no block with the earlier ones

	unsettled int64 // bytes of linked segments that the store has given up
	loose     bool  // the last pass of Settle left a file to be packed again
}

// Open opens the archive, in dir, of the store in storeDir. The folder is made by the first change.
// With ErrDamaged it returns an archive that is empty, and whose first change replaces the damaged one.
func Open(fs vfs.FS, dir, storeDir string) (*Archive, error) {
	a := &Archive{fs: fs, dir: dir, storeDir: storeDir, index: index{Version: version}}
	names, err := fs.List(dir)
	if errors.Is(err, os.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return nil, err
	}
	for _, name := range names {
		a.serials = max(a.serials, serialOf(name))
	}
	if !slices.Contains(names, IndexName) {
		return a, nil
	}
	var x index
	body, err := a.readChecked(path.Join(dir, IndexName))
	if errors.Is(err, ErrDamaged) {
		return a, err
	} else if err = cmp.Or(err, wire.Decode(body, &x)); err != nil {
		return nil, err
	}
	if x.Version != version {
		return nil, fmt.Errorf("archive %s has format version %d, and this program reads only %d", dir, x.Version, version)
	}
	a.index = x
	return a, nil
}

func serialOf(name string) serial {
	n, _ := strconv.ParseUint(name, 10, 32)
	return serial(n)
}

func (a *Archive) path(n serial) string { return path.Join(a.dir, strconv.Itoa(int(n))) }

// Contents is what an archive holds.
type Contents struct {
	Moments []Moment
	Note    []byte

	// Blocks is the bytes that the store did not share at the last call of Settle, and Maps those that describe the moments.
	Blocks, Maps int64
}

// Contents returns what the archive holds now.
func (a *Archive) Contents() Contents {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := Contents{Note: a.index.Note, Blocks: a.unsettled + a.index.ownBytes()}
	for _, s := range a.index.Chain {
		if c.Maps += int64(s.Entries) * entrySize; s.ID != 0 {
			c.Moments = append(c.Moments, s.Moment)
		}
	}
	return c
}

// Amend drops moments, whose space is freed by Settle, and replaces the note, which is the owner's own.
func (a *Archive) Amend(drop []ID, note []byte) error { return a.AmendOn(a.fs, drop, note) }

// AmendOn is Amend, but writes the index through another view of the archive's file system.
func (a *Archive) AmendOn(fs vfs.FS, drop []ID, note []byte) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	x := a.index.clone()
	for i, s := range x.Chain {
		if slices.Contains(drop, s.ID) {
			x.Chain[i].Moment = Moment{}
		}
	}
	if x.Note = note; !slices.ContainsFunc(x.Chain, func(s step) bool { return s.ID != 0 }) {
		x.Chain, x.Files = nil, nil
	}
	err := a.commitOn(fs, x)
	if errors.Is(err, syscall.ENOSPC) { // a draft that a crash ended may have filled the volume
		a.sweep()
		err = a.commitOn(fs, x)
	}
	return err
}

// Quarantine follows an error that has shown damage. The next moment will need no block of the earlier ones,
// and those are dropped which a damaged map has left unreadable.
func (a *Archive) Quarantine() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.afresh = true
	for i, s := range a.index.Chain {
		if _, err := a.readMap(s); errors.Is(err, ErrDamaged) {
			x := a.index.clone()
			if x.Chain = x.Chain[:i]; i == 0 {
				x.Files = nil
			}
			return a.commit(x)
		}
	}
	return nil
}

// Remove durably deletes the archive, which then refuses every change. It may be called again after an error.
func (a *Archive) Remove() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.removed, a.index, a.tip = true, index{}, nil
	if _, err := a.fs.List(a.dir); err == nil { // the index goes first, so that it never names a file that is gone
		if err := cmp.Or(a.fs.RemoveAll(path.Join(a.dir, IndexName)), a.fs.SyncDir(a.dir)); err != nil {
			return err
		}
	}
	return cmp.Or(a.fs.RemoveAll(a.dir), vfs.EnsureDir(a.fs, path.Dir(a.dir)), a.fs.SyncDir(path.Dir(a.dir)))
}

// commit makes x the index, and removes the files that nothing names. The caller holds mu, and has synced each new file.
func (a *Archive) commit(x index) error { return a.commitOn(a.fs, x) }

func (a *Archive) commitOn(fs vfs.FS, x index) error {
	if err := a.ensureDir(); err != nil {
		return err
	}
	if err := a.fs.SyncDir(a.dir); err != nil {
		return err
	}
	if err := vfs.WriteFile(fs, path.Join(a.dir, IndexName), checked(wire.Append(make([]byte, crc32.Size), x))); err != nil {
		return err
	}
	if a.index = x; a.tip != nil && (len(x.Chain) == 0 || x.Chain[len(x.Chain)-1].Root != a.tip.Root()) {
		a.tip = nil
	}
	if len(x.Files) == 0 {
		a.unsettled = 0
	}
	a.removeUnnamed(x)
	return nil
}

// sweep removes what changes that failed have left, and needs no room. One of them may have replaced the stored index, so that is heeded too.
func (a *Archive) sweep() {
	names, err := a.fs.List(a.dir)
	if err != nil || a.removed || a.fs.SyncDir(a.dir) != nil {
		return
	}
	var stored index
	if slices.Contains(names, IndexName) {
		if body, err := a.readChecked(path.Join(a.dir, IndexName)); err != nil || wire.Decode(body, &stored) != nil {
			return
		}
	}
	a.removeUnnamed(a.index, stored)
}

// removeUnnamed spares the files of the indexes, and of open drafts.
func (a *Archive) removeUnnamed(indexes ...index) {
	named := map[serial]bool{}
	for _, x := range indexes {
		for _, s := range x.Chain {
			named[s.Map] = true
		}
		for _, f := range x.Files {
			named[f.Serial] = true
		}
	}
	for _, d := range a.drafts {
		for _, f := range d.files {
			named[f.Serial] = true
		}
	}
	names, _ := a.fs.List(a.dir)
	for _, name := range names {
		if name != IndexName && !named[serialOf(name)] {
			_ = a.fs.Remove(path.Join(a.dir, name)) // or the next change does
		}
	}
}

func (a *Archive) ensureDir() error {
	if a.removed {
		return ErrRemoved
	}
	if len(a.index.Chain) > 0 {
		return nil
	}
	return a.fs.MkdirAll(a.dir)
}

// checked puts the checksum of the rest in data's first bytes.
func checked(data []byte) []byte {
	binary.LittleEndian.PutUint32(data, record.Checksum(data[crc32.Size:]))
	return data
}

func (a *Archive) readChecked(path string) ([]byte, error) {
	data, err := vfs.ReadFile(a.fs, path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	return unchecked(data, path)
}

func unchecked(data []byte, path string) ([]byte, error) {
	if len(data) < crc32.Size || binary.LittleEndian.Uint32(data) != record.Checksum(data[crc32.Size:]) {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	return data[crc32.Size:], nil
}
