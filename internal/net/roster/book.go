package roster

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The file is a byte of format, and then the entries as a CBOR array. It lies
// with the node's keys, so that a node whose data is lost still knows its cluster.
const (
	fileName = "roster"
	format   = 1
)

// A Book is one node's copy of the entries. It is safe for concurrent use.
type Book struct {
	trust  *pki.Trust
	path   string
	roster cluster.Roster
	view   atomic.Pointer[View]

	mu      sync.Mutex // orders changes, and guards unsaved
	unsaved bool
}

// Write saves a new node's first entries in the folder of its keys.
func Write(dir string, entries [][]byte) error {
	return vfs.WriteFile(vfs.OS, filepath.Join(dir, fileName), wire.Append([]byte{format}, entries))
}

// Open reads the entries that are in the folder of a node's keys, and checks every one.
func Open(dir string, trust *pki.Trust) (*Book, error) {
	b := &Book{trust: trust, path: filepath.Join(dir, fileName)}
	data, err := os.ReadFile(b.path)
	if err != nil {
		return nil, err
	}
	if err := b.load(data); err != nil {
		return nil, fmt.Errorf("the roster %s is damaged or another cluster's, and a copy of any other node's will do: %w", b.path, err)
	}
	return b, nil
}

func (b *Book) load(data []byte) error {
	if len(data) == 0 || data[0] != format {
		return fmt.Errorf("not in format %d, the only one that this release reads", format)
	}
	var entries [][]byte
	if err := wire.Decode(data[1:], &entries); err != nil {
		return err
	}
	b.publish(nil)
	_, err := b.merge(entries)
	return err
}

// View returns what the book says now.
func (b *Book) View() *View { return b.view.Load() }

// Roster returns the nodes' part of the book, which follows its changes.
func (b *Book) Roster() *cluster.Roster { return &b.roster }

// add takes entries, or none of them if any is not the cluster's. They take effect even if they cannot
// be saved, since a full disk must not let a removed node in. Each later call then tries to save them again.
func (b *Book) add(entries [][]byte) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	changed, err := b.merge(entries)
	if b.unsaved = b.unsaved || changed; !b.unsaved {
		return err
	}
	if failure := Write(filepath.Dir(b.path), b.View().except(nil)); failure != nil {
		return errors.Join(err, fmt.Errorf("save the roster: %w", failure))
	}
	b.unsaved = false
	return err
}

func (b *Book) merge(entries [][]byte) (changed bool, err error) {
	old, fresh := b.View(), map[entryID]entry{}
	for _, signed := range entries {
		if _, known := old.entries[idOf(signed)]; known {
			continue
		}
		e, err := openEntry(b.trust, signed)
		if err != nil {
			return false, fmt.Errorf("an entry is %w", err)
		}
		fresh[e.id] = e
	}
	if len(fresh) == 0 {
		return false, nil
	}
	maps.Copy(fresh, old.entries)
	b.publish(fresh)
	close(old.Stale)
	return true, nil
}

// publish changes the roster first, so that it is never behind the view.
func (b *Book) publish(entries map[entryID]entry) {
	view := newView(entries)
	m := view.membership()
	m.Warrants = view.warrants(b.trust)
	b.roster.Set(m)
	b.view.Store(view)
}
