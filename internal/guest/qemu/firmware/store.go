package firmware

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

// tpmFile is where swtpm keeps what outlasts a power cut. It replaces the file in one step.
const tpmFile = "tpm2-00.permall"

// A Store is between one QEMU and the area. It is safe for concurrent use.
//
// The firmware writes its flash a byte at a time, which is too many for a replicated write each. So Write only notes them,
// and Sync saves the flash as it was at one moment. The caller syncs soon, and before anything that the guest does later is stored.
type Store struct {
	Disk       nbd.Device // all of it
	FormerEnds []int64    // the sizes that it has had before, oldest first
	Template   []byte     // the variables of a new machine
	TPMDir     string
	Owner      Owner
	FreshTPM   bool // another owner's is disregarded

	// Changed is signalled when there is something to sync.
	Changed chan struct{}

	syncing sync.Mutex // guards saved and loaded
	saved   state
	loaded  bool

	mu      sync.Mutex // guards the rest
	pending []write
	owed    uint64 // how many changes have not been saved
}

type write struct {
	off  int64
	data []byte
}

// Boot gives the TPM its state, and returns the variables.
func (s *Store) Boot(ctx context.Context) ([]byte, error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.load(ctx); err != nil || len(s.saved.tpm) == 0 {
		return s.saved.variables, err
	}
	return s.saved.variables, os.WriteFile(filepath.Join(s.TPMDir, tpmFile), s.saved.tpm, 0o600)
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
func (s *Store) Write(p []byte, off int64) { s.note(write{off, bytes.Clone(p)}) }

// Touch says that the TPM's state may have changed.
func (s *Store) Touch() { s.note() }

func (s *Store) note(writes ...write) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pending, s.owed = append(s.pending, writes...), s.owed+1
	chans.Signal(s.Changed)
}

func (s *Store) unsaved() ([]write, uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending, s.owed
}

// Sync returns once every change so far is on the disk. After an error they are still to be synced.
func (s *Store) Sync(ctx context.Context) error {
	if _, owed := s.unsaved(); owed == 0 {
		return nil
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.load(ctx); err != nil {
		return err
	}
	writes, owed := s.unsaved()
	next := state{s.saved.serial + 1, s.Owner, bytes.Clone(s.saved.variables), s.saved.tpm}
	for _, w := range writes {
		copy(next.variables[w.off:], w.data)
	}
	if tpm, err := os.ReadFile(filepath.Join(s.TPMDir, tpmFile)); err == nil {
		next.tpm = tpm
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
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
