// Package source reads the raw and qcow2 files that images are imported from.
package source

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/lima-vm/go-qcow2reader/image/qcow2"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/storage/image/layer"
	written "github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
)

const maxExtent = 1 << 20

// An Extent is a run of whole blocks, none of them zeros, of at most 1 MiB.
type Extent struct {
	Offset int64
	Data   []byte
}

// A Format is how a file holds a disk.
type Format string

// The formats that Open takes.
const (
	Detect Format = ""    // qcow2 if it has that header, and otherwise raw, unless it is something else or is truncated
	Raw    Format = "raw" // whatever the bytes are
	Qcow2  Format = "qcow2"
)

// A Source is a raw or qcow2 disk to import.
type Source struct {
	file    *os.File
	opened  os.FileInfo
	written string // by then, if it is a device
	disk    disk
	changes []string
	doubt   string
	ragged  bool

	label   written.Label
	above   []*Source // the files that lie on it; nil if it may have no backing file
	backing *Source
}

// A disk is the content of a file, in one format.
type disk interface {
	io.ReaderAt
	Size() int64
	// nextData returns the first range at or after offset that may hold data. It starts at Size if there is none.
	nextData(offset int64) (start, end int64, err error)
}

// Open opens a disk file or a block device.
// It refuses a file that is truncated, needs another file, is in use, or has a format that it cannot read.
func Open(path string, format Format) (*Source, error) { return openFile(path, format, nil) }

func openFile(path string, format Format, above []*Source) (*Source, error) {
	// A pipe must not block the open. O_EXCL claims a block device, and means nothing for a file.
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK|unix.O_EXCL, 0)
	if errors.Is(err, unix.EBUSY) {
		return nil, fmt.Errorf("%s is mounted or otherwise in use: release it first, or import a snapshot of it", path)
	} else if err != nil {
		return nil, err
	}
	s := &Source{file: file, above: above}
	if err := s.open(format); err != nil {
		s.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if size := s.disk.Size(); size != s.Size() {
		s.changes = append(s.changes, fmt.Sprintf("the disk grows from %d to %d bytes, with zeros, to be whole blocks of 4 KiB", size, s.Size()))
	}
	return s, nil
}

func (s *Source) open(format Format) (err error) {
	if s.opened, err = s.file.Stat(); err != nil {
		return err
	}
	device := s.opened.Mode().Type() == os.ModeDevice
	if !s.opened.Mode().IsRegular() && !device {
		return errors.New("an image must be a regular file or a block device")
	}
	if s.written = deviceWrites(s.file, s.opened); writtenByQEMU(s.file) {
		return errors.New("QEMU has it open for writing: shut that virtual machine down first")
	}
	size, err := s.file.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if err := layer.CheckSize(size); err != nil {
		return err
	}
	content := io.NewSectionReader(s.file, 0, size)
	head := make([]byte, min(size, headSize))
	if _, err := content.ReadAt(head, 0); err != nil {
		return err
	}
	s.disk = &rawDisk{content, s.file, device}
	switch {
	case format == Raw:
		return nil
	case has(head, 0, qcow2.Magic) && format == Detect && strings.EqualFold(filepath.Ext(s.file.Name()), ".raw"):
		return errors.New("it is named as a raw disk and has a qcow2 header: say which it is with --format")
	case has(head, 0, qcow2.Magic):
		return s.openQcow2(content)
	case format == Qcow2:
		return errors.New("it has no qcow2 header")
	}
	return s.checkRaw(head)
}

// writtenByQEMU looks for the lock by which QEMU's programs tell each other that they may write to an image.
func writtenByQEMU(file *os.File) bool {
	const writePermission = 101 // the byte that is locked
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: writePermission, Len: 1}
	return unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}

// deviceWrites returns the kernel's counts of the sectors that were written to a block device and discarded from it, or else nothing.
// A write through another of its names, or by a driver, changes no time that Stat shows.
func deviceWrites(file *os.File, info os.FileInfo) string {
	if info.Mode().Type() != os.ModeDevice {
		return ""
	}
	_ = file.Sync() // so that what waits in the cache is counted
	const written, discarded = 6, 13
	device := info.Sys().(*syscall.Stat_t).Rdev
	stat, _ := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(device), unix.Minor(device)))
	if fields := strings.Fields(string(stat)); len(fields) > discarded {
		return fields[written] + " " + fields[discarded]
	}
	return ""
}

// Changes says how the disk that is imported differs from the file, in a sentence for each way.
func (s *Source) Changes() []string { return s.changes }

// Doubt says why the file may not be a disk at all, or is empty.
func (s *Source) Doubt() string { return s.doubt }

// Size returns the disk's length, rounded up to whole blocks.
func (s *Source) Size() int64 { return roundUp(s.disk.Size()) }

// SHA256 returns the hash of the file's own bytes, whatever its format. Extents fails if the file changes afterwards.
func (s *Source) SHA256(ctx context.Context) ([]byte, error) {
	if s.backing != nil {
		return nil, errors.New("the file lies on others, which its SHA-256 hash would not cover: check each with sha256sum")
	}
	hash, content := sha256.New(), io.NewSectionReader(s.file, 0, math.MaxInt64)
	for ctx.Err() == nil {
		if _, err := io.CopyN(hash, content, maxExtent); errors.Is(err, io.EOF) {
			return hash.Sum(nil), nil
		} else if err != nil {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// Close closes the files.
func (s *Source) Close() (err error) {
	for ; s != nil; s = s.backing {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

// Extents yields the disk's data in ascending order, and ends at the first error.
// An extent's Data is valid only until the next is asked for.
func (s *Source) Extents() iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		wanted := true
		err := s.walkChecked(func(e Extent) bool {
			wanted = yield(e, nil)
			return wanted
		})
		if err == nil && wanted {
			err = s.checkUnchanged()
		}
		if err != nil {
			yield(Extent{}, fmt.Errorf("%s: %w", s.file.Name(), err))
		}
	}
}

// checkUnchanged finds a file that was being downloaded, or used, while it was read.
func (s *Source) checkUnchanged() error {
	now, err := s.file.Stat()
	if err == nil && (now.Size() != s.opened.Size() || !now.ModTime().Equal(s.opened.ModTime()) || deviceWrites(s.file, now) != s.written) {
		return errors.New("the file changed while it was read: import it once nothing writes to it")
	}
	if err == nil && s.backing != nil {
		return s.backing.checkUnchanged()
	}
	return err
}

func (s *Source) walk(yield func(Extent) bool) error {
	buf := make([]byte, maxExtent)
	for offset := int64(0); offset < s.disk.Size(); {
		start, end, err := s.disk.nextData(offset)
		if err != nil || start >= s.disk.Size() {
			return err
		}
		for offset = start - start%page.Size; offset < end; {
			window := buf[:min(maxExtent, roundUp(end)-offset)]
			want := int(min(int64(len(window)), s.disk.Size()-offset))
			if n, err := s.disk.ReadAt(window[:want], offset); n < want {
				return fmt.Errorf("the image is truncated or damaged at offset %d: %w", offset+int64(n), err)
			}
			clear(window[want:])
			if !yieldRuns(offset, window, yield) {
				return nil
			}
			offset += int64(len(window))
		}
	}
	return nil
}

// yieldRuns yields the parts of window that lie between blocks of zeros.
func yieldRuns(offset int64, window []byte, yield func(Extent) bool) bool {
	for start := 0; start < len(window); start += page.Size {
		end := start
		for end < len(window) && !page.IsZero(window[end:end+page.Size]) {
			end += page.Size
		}
		if end > start && !yield(Extent{Offset: offset + int64(start), Data: window[start:end]}) {
			return false
		}
		start = end
	}
	return true
}

func roundUp(size int64) int64 { return int64(page.Count(size)) * page.Size }
