package firmware

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// A Store is between one QEMU and the area. It is safe for concurrent use.
//
// The firmware writes its flash a byte at a time, which is too many for a replicated write each. So Write only notes them,
// and Sync saves the flash as it was at one moment. The caller syncs soon, and before anything that the guest does later is stored.
type Store struct {
	Disk       nbd.Device // all of it
	FormerEnds []int64    // the sizes that it has had before, oldest first
	Template   []byte     // the variables of a new machine
	Owner      Owner
	FreshTPM   bool // another owner's is disregarded

	// Changed is signalled when there is something to sync.
	Changed chan struct{}

	syncing sync.Mutex // guards saved and loaded
	saved   state
	loaded  bool

	mu      sync.Mutex // guards the rest
	pending []write
	tpm     []byte // as it was last noted
	owed    uint64 // how many changes have not been saved
}

type write struct {
	off  int64
	data []byte
}

// Boot returns the variables, and the TPM's state unless that is new.
func (s *Store) Boot(ctx context.Context) (variables, tpm []byte, err error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	err = s.load(ctx)
	return s.saved.variables, s.saved.tpm, err
}

func (s *Store) load(ctx context.Context) (err error) {
	if s.loaded {
		return nil
	}
	if s.saved, err = load(ctx, s.Disk, s.FormerEnds, s.Template); err != nil {
		return err
	}
	if len(s.saved.variables) != len(s.Template) {
		return fmt.Errorf("the desktop has %d bytes of firmware variables, and this node's firmware takes %d", len(s.saved.variables), len(s.Template))
	}
	if s.FreshTPM && s.saved.owner != s.Owner {
		s.saved.tpm = nil
	}
	s.loaded = true
	return nil
}

// Write changes the variables, within the Template's length.
func (s *Store) Write(p []byte, off int64) { s.note(nil, write{off, bytes.Clone(p)}) }

// NoteTPM takes the TPM's present state. An empty one changes nothing.
func (s *Store) NoteTPM(state []byte) { s.note(state) }

func (s *Store) note(tpm []byte, writes ...write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(tpm) > 0 {
		s.tpm = tpm
	}
	s.pending, s.owed = append(s.pending, writes...), s.owed+1
	chans.Signal(s.Changed)
}

func (s *Store) unsaved() (writes []write, tpm []byte, owed uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending, s.tpm, s.owed
}

// Sync returns once every change so far is on the disk. After an error they are still to be synced.
func (s *Store) Sync(ctx context.Context) error {
	if _, _, owed := s.unsaved(); owed == 0 {
		return nil
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.load(ctx); err != nil {
		return err
	}
	writes, tpm, owed := s.unsaved()
	next := state{s.saved.serial + 1, s.Owner, bytes.Clone(s.saved.variables), s.saved.tpm}
	for _, w := range writes {
		copy(next.variables[w.off:], w.data)
	}
	if tpm != nil {
		next.tpm = tpm
	}
	if !bytes.Equal(next.variables, s.saved.variables) || !bytes.Equal(next.tpm, s.saved.tpm) {
		if err := next.write(ctx, s.Disk, s.Disk.Size()-AreaBytes); err != nil {
			s.loaded = false // the write may have been made
			return err
		}
		s.saved = next
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending, s.owed = s.pending[len(writes):], s.owed-owed
	return nil
}
