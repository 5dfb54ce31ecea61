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
// and Sync saves the flash as it was at one moment. The caller syncs soon, and before anything that the guest does later is stored or sent.
type Store struct {
	Disk     nbd.Device // all of it
	Past     Past
	Template []byte // the variables of a new machine
	Owner    Owner
	FreshTPM bool // another owner's is disregarded

	// Changed is signalled when there is something to sync.
	Changed chan struct{}

	syncing sync.Mutex // guards saved and loaded
	saved   state
	loaded  bool

	mu      sync.Mutex // guards the rest
	pending []write
	tpm     []byte // as it was last noted

	// How many changes have been noted, how many of those the guest may take for done, and how many are on the disk.
	noted, confirmed, stored uint64
}

type write struct {
	off  int64
	data []byte
}

// Boot returns the variables, and the TPM's state unless that is new.
// It leaves out deleted records, since the firmware takes minutes to do that once its store is full.
func (s *Store) Boot(ctx context.Context) (variables, tpm []byte, _ error) {
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.load(ctx); err != nil {
		return nil, nil, err
	}
	next, _, err := s.saved.renewal(readerAt{ctx, s.Disk})
	variables, packed := next.pack()
	if err != nil || !packed {
		return s.saved.variables, s.saved.tpm, err
	}
	s.Write(variables, 0)
	return variables, s.saved.tpm, nil
}

// Outdated reports whether the guest has installed a loader that the firmware will start only after another Boot.
func (s *Store) Outdated(ctx context.Context) (bool, error) {
	if err := s.Sync(ctx); err != nil {
		return false, err
	}
	s.syncing.Lock()
	saved := s.saved
	s.syncing.Unlock()
	_, renewed, err := saved.renewal(readerAt{ctx, s.Disk})
	return renewed, err
}

type readerAt struct {
	ctx context.Context
	nbd.Device
}

func (r readerAt) ReadAt(p []byte, off int64) (int, error) {
	return len(p), r.Device.ReadAt(r.ctx, p, off)
}

func (s *Store) load(ctx context.Context) (err error) {
	if s.loaded {
		return nil
	}
	if s.saved, err = load(ctx, s.Disk, s.Past, s.Template); err != nil {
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
	s.pending, s.noted = append(s.pending, writes...), s.noted+1
	chans.Signal(s.Changed)
}

// Confirm is called before the guest is told that the changes so far are done, unless they have been synced.
func (s *Store) Confirm() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.confirmed = s.noted
}

// Owes reports whether the guest may know of a change that is not on the disk.
func (s *Store) Owes() bool {
	confirmed, stored := s.progress()
	return confirmed > stored
}

func (s *Store) progress() (confirmed, stored uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.confirmed, s.stored
}

func (s *Store) unsaved() (writes []write, tpm []byte, changes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pending, s.tpm, s.noted - s.stored
}

// Sync returns once every change so far is on the disk. After an error they are still to be synced.
func (s *Store) Sync(ctx context.Context) error {
	if _, _, changes := s.unsaved(); changes == 0 {
		return nil
	}
	s.syncing.Lock()
	defer s.syncing.Unlock()
	if err := s.load(ctx); err != nil {
		return err
	}
	writes, tpm, changes := s.unsaved()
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
	s.pending, s.stored = s.pending[len(writes):], s.stored+changes
	return nil
}
