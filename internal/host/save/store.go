// Package save keeps the memory of sleeping desktops on a node's disk.
//
// A save is one file, which never changes and is named by the root of its memory's hash tree. Nothing in it is trusted:
// its table must give that root, and each page that is read must have the table's hash. So any copy of a save is as good
// as another, and a page that has rotted in one is taken from the next. Files are read and written past the page cache,
// and nothing stays open, so a save takes no RAM.
package save

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/copies"
)

var (
	// ErrGone means that every node that was asked has answered, and their copies do not make up the save even together.
	// A node that is silent, or whose disk gives an error, may yet have it, and never causes this.
	ErrGone = errors.New("no sound copy of the saved memory is left")

	// ErrNoRoom means that a save would have left too little of the disk for its node's desktops, snapshots and standbys.
	ErrNoRoom = errors.New("the disk has no room for the saved memory")
)

// A Key names a save.
type Key struct {
	Name, ID string    // of the desktop
	Root     page.Hash // of the memory, in which a page of zeros is Absent
}

func (k Key) file() string { return copies.Folder(k.Name, k.ID) + "." + k.Root.String() }

// keyOf undoes file. It fails for a draft.
func keyOf(file string) (k Key, err error) {
	desktop, root := copies.SplitFolder(file)
	k.Name, k.ID = copies.SplitFolder(desktop)
	k.Root, err = page.ParseHash(root)
	return k, err
}

// Pages are a memory. Read puts the i'th of the given pages, which are ascending, in dst(i), and returns their hashes.
// An Absent page is zeros. A page that has been lost reads as Absent.
type Pages interface {
	Tree() *hashtree.Tree
	Read(numbers []page.Number, dst func(i int) []byte) []page.Hash
}

// Config says what a Store works with.
type Config struct {
	Self cluster.Node
	Dir  string // for the store alone
	Log  *slog.Logger

	// KeptFree, unless it is nil, returns how much of a file system of some size must stay free, so that the node gives up nothing else for a save.
	// A fifth of it is slack.
	KeptFree func(size int64) int64

	// Dial opens a stream to another node's Serve.
	Dial func(context.Context, cluster.Node) (net.Conn, error)
}

// A Store is a node's saves. Its methods block, and are safe for concurrent use.
type Store struct {
	cfg   Config
	space func(dir string) (size, free int64, _ error)
	local func(Key) (file, error)

	claiming sync.Mutex
	claimed  atomic.Int64 // by drafts, and not yet written
}

// Open removes the drafts that a crash has left.
func Open(cfg Config) (*Store, error) {
	if err := vfs.EnsureDir(vfs.OS, cfg.Dir); err != nil {
		return nil, err
	}
	names, err := vfs.OS.List(cfg.Dir)
	for _, name := range names {
		if strings.HasSuffix(name, draftSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(cfg.Dir, name)))
		}
	}
	s := &Store{cfg: cfg, space: vfs.Space}
	s.local = s.openLocal
	return s, err
}

// List returns the saves that this node has a file of, sound or not. It returns none while the folder cannot be read.
func (s *Store) List() (keys []Key) {
	names, _ := vfs.OS.List(s.cfg.Dir)
	for _, name := range names {
		if k, err := keyOf(name); err == nil {
			keys = append(keys, k)
		}
	}
	return keys
}

// Remove durably removes this node's copy, if it has one. Those who are reading it can finish.
func (s *Store) Remove(k Key) error {
	path, err := s.path(k)
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return vfs.OS.SyncDir(s.cfg.Dir)
}

func (s *Store) path(k Key) (string, error) {
	if file := k.file(); filepath.Base(file) == file {
		return filepath.Join(s.cfg.Dir, file), nil
	}
	return "", fmt.Errorf("%q and %q are no desktop's name and ID", k.Name, k.ID)
}
