package layer

import (
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/storage/record"
)

// A Span is a run of slots.
type Span struct{ First, Count uint32 }

// Read fills dst, a whole number of pages, with the blocks from first on, each
// checked against its CRC. It calls beneath for each run that the layer lacks.
func (f *File) Read(first page.Number, dst []byte, beneath func(first page.Number, dst []byte) error) error {
	for len(dst) > 0 {
		var count int
		var held bool
		err := f.use(func() (err error) {
			count, held, err = f.readRun(first, dst)
			return err
		})
		if err == nil && !held {
			err = beneath(first, dst[:count*page.Size])
		}
		if err != nil {
			return err
		}
		first, dst = first+page.Number(count), dst[count*page.Size:]
	}
	return nil
}

// readRun measures the run at the start of dst that the layer either holds or lacks, and reads it if held.
func (f *File) readRun(first page.Number, dst []byte) (count int, held bool, err error) {
	limit := len(dst) / page.Size
	slot, e, err := f.seek(first)
	if err != nil || e.Number != first {
		return min(int(e.Number-first), limit), false, err
	}
	for count = 1; count < limit; count++ {
		if e, err = f.entry(slot + count); err != nil {
			return 0, false, err
		}
		if e.Number != first+page.Number(count) {
			break
		}
	}
	return count, true, f.readSlots(slot, dst[:count*page.Size], Entry.hasCRC)
}

// ReadSlots fills dst with the checked content of the slots from first on, which must exist.
func (f *File) ReadSlots(first int, dst []byte) error {
	return f.use(func() error { return f.readSlots(first, dst, Entry.hasHash) })
}

// Match checks data against the hashes of the slots from first on, which must exist.
func (f *File) Match(first int, data []byte) error {
	if err := f.match(first, data, Entry.hasHash); err != nil {
		return f.corrupt(err)
	}
	return nil
}

func (e Entry) hasHash(block []byte) bool { return page.Sum(block) == e.Hash }
func (e Entry) hasCRC(block []byte) bool  { return record.Checksum(block) == e.crc }

// reads are those of all layers, which may be on other disks than the replicas, and than each other.
var reads = vfs.NewReadBound(64, 16)

func (f *File) readSlots(first int, dst []byte, good func(Entry, []byte) bool) error {
	leave := reads.Enter(f.file.Name())
	_, err := f.file.ReadAt(dst, Offset(first))
	if leave(); err != nil {
		return fmt.Errorf("read at offset %d: %w", Offset(first), err)
	}
	if err = f.match(first, dst, good); err != nil { // the damage may be the cache's alone, which no repair would find
		_ = unix.Fadvise(int(f.file.Fd()), 0, 0, unix.FADV_DONTNEED)
	}
	return err
}

func (f *File) match(slot int, data []byte, good func(Entry, []byte) bool) error {
	for block := range slices.Chunk(data, page.Size) {
		e, err := f.entry(slot)
		if err != nil {
			return err
		}
		if !good(e, block) {
			return fmt.Errorf("block %d does not match its hash", e.Number)
		}
		slot++
	}
	return nil
}
