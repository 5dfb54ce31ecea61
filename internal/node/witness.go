package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
)

const witnessFile = "witness"

// A witness shows that the data folder is as an earlier daemon left it (X2). That is so if the machine
// has not rebooted, and a file that dies with the machine matches one in that very folder.
type witness struct {
	incarnation cluster.Incarnation
	intact      bool
	attested    atomic.Bool
	generation  uint64 // of the machine, as the daemon started

	lock  *os.File
	place string // this boot and this folder, with its time of birth, since a new folder often gets an old one's inode
	paths [2]string
}

// openWitness takes the data folder for this daemon alone.
func openWitness(dataDir, runDir string) (*witness, error) {
	if err := vfs.EnsureDir(vfs.OS, runDir); err != nil {
		return nil, err
	}
	boot, err := clock.Boot()
	if err != nil {
		return nil, err
	}
	lock, err := lockDataFolder(dataDir)
	if err != nil {
		return nil, err
	}
	var stat unix.Statx_t
	if err := unix.Statx(int(lock.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &stat); err != nil {
		lock.Close()
		return nil, fmt.Errorf("stat %s: %w", dataDir, err)
	}
	w := &witness{
		lock: lock, place: fmt.Sprintf("%s %d:%d %d %d.%09d", boot, stat.Dev_major, stat.Dev_minor, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec),
		paths: [2]string{filepath.Join(dataDir, witnessFile), filepath.Join(runDir, witnessFile)},
	}
	if err := w.noteGeneration(); err != nil {
		lock.Close()
		return nil, err
	}
	onDisk, _ := os.ReadFile(w.paths[0])
	inMemory, _ := os.ReadFile(w.paths[1])
	_, _ = fmt.Sscan(string(onDisk), &w.incarnation)
	if w.intact = bytes.Equal(onDisk, w.text()) && bytes.Equal(inMemory, onDisk); !w.intact {
		w.incarnation = cluster.Incarnation(rand.Uint64() | 1)
		_ = os.Remove(w.paths[1]) // if it stays, it matches nothing that this daemon writes
	}
	return w, nil
}

// generations counts the times that the machine has been loaded from a snapshot, or else says why it cannot.
var generations = sync.OnceValues(func() (func() uint64, error) { return clock.Generations(clock.VMClock) })

func generation() uint64 {
	count, _ := generations() // the daemon logs the error
	return count()
}

// noteGeneration retracts the witness of a machine that has been loaded from a snapshot since an earlier daemon started (D9).
func (w *witness) noteGeneration() error {
	w.generation = generation()
	path, now := w.generationFile()
	switch was, err := os.ReadFile(path); {
	case bytes.Equal(was, now):
		return nil
	case err == nil:
		if err := w.retract(); err != nil {
			return err
		}
	}
	return vfs.WriteFile(vfs.OS, path, now)
}

func (w *witness) generationFile() (path string, content []byte) {
	return filepath.Join(filepath.Dir(w.paths[1]), "generation"), fmt.Appendln(nil, w.generation)
}

// putBack reports whether that has happened since this daemon started.
func (w *witness) putBack() bool { return generation() != w.generation }

var errFolderReplaced = errors.New("the data folder has been removed, replaced or unmounted while the daemon ran")

// check fails if the data folder is no longer the one that this daemon has locked.
func (w *witness) check() error {
	named, err := os.Stat(w.lock.Name())
	if errors.Is(err, os.ErrNotExist) {
		return errFolderReplaced
	}
	if locked, other := w.lock.Stat(); err == nil && other == nil && !os.SameFile(named, locked) {
		return errFolderReplaced
	}
	return nil // a disk that fails is reported by those who write to it
}

func (w *witness) text() []byte { return fmt.Appendf(nil, "%d %s\n", w.incarnation, w.place) }

// attest lets a later daemon go on in this incarnation.
func (w *witness) attest(fs vfs.FS) error {
	if !w.intact {
		for _, path := range w.paths {
			if err := vfs.WriteFile(fs, path, w.text()); err != nil {
				return err
			}
		}
	}
	w.attested.Store(true)
	return nil
}

// renew attests again if the run folder has been emptied. It first leaves word of that, since a later daemon cannot find a guest from before until that has made its folder again.
func (w *witness) renew() error {
	if path, content := w.generationFile(); missing(path) {
		if err := vfs.WriteFile(vfs.OS, path, content); err != nil {
			return err
		}
	}
	if !missing(w.paths[1]) || !w.attested.Load() {
		return nil
	}
	if err := vfs.WriteFile(vfs.OS, w.emptiedPath(), nil); err != nil {
		return err
	}
	return vfs.WriteFile(vfs.OS, w.paths[1], w.text())
}

func missing(path string) bool {
	_, err := os.Stat(path)
	return errors.Is(err, os.ErrNotExist)
}

func (w *witness) emptiedPath() string { return filepath.Join(filepath.Dir(w.paths[1]), "emptied") }

// outwaitLostGuests returns once each guest that has lost its folder has made another, or cannot be running, so that its desktop may boot again (L2).
func (w *witness) outwaitLostGuests(ctx context.Context) error {
	if missing(w.emptiedPath()) {
		return nil
	}
	if err := clock.Sleep(ctx, consensus.Lease+consensus.Lease/20); err != nil {
		return err
	}
	return os.Remove(w.emptiedPath())
}

// retract gives the next daemon a new incarnation.
func (w *witness) retract() error { return os.RemoveAll(w.paths[1]) }

func (w *witness) close() { w.lock.Close() }
