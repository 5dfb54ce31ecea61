// Package source reads the raw and qcow2 files that images are imported from.
package source

import (
	"fmt"
	"io"
	"iter"
	"os"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const maxExtent = 1 << 20

// An Extent is a run of whole blocks, none of them zeros, of at most 1 MiB.
type Extent struct {
	Offset int64
	Data   []byte
}

// A Source is a raw or qcow2 disk to import.
type Source struct {
	file *os.File
	disk disk
}

// A disk is the content of a file, in one format.
type disk interface {
	io.ReaderAt
	Size() int64
	// nextData returns the first range at or after offset that may hold data. It starts at Size if there is none.
	nextData(offset int64) (start, end int64, err error)
}

// Open opens a disk file or a block device, and tells its format by its first bytes.
// It refuses a file that is truncated, needs another file, or has a format that it cannot read.
func Open(path string) (*Source, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0) // a pipe must not block the open
	if err != nil {
		return nil, err
	}
	d, err := openDisk(file)
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &Source{file: file, disk: d}, nil
}

// Size returns the disk's length, rounded up to whole blocks.
func (s *Source) Size() int64 { return roundUp(s.disk.Size()) }

// Close closes the file.
func (s *Source) Close() error { return s.file.Close() }

// Extents yields the disk's data in ascending order, and ends at the first error.
// An extent's Data is valid only until the next is asked for.
func (s *Source) Extents() iter.Seq2[Extent, error] {
	return func(yield func(Extent, error) bool) {
		if err := s.walk(func(e Extent) bool { return yield(e, nil) }); err != nil {
			yield(Extent{}, fmt.Errorf("%s: %w", s.file.Name(), err))
		}
	}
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
