package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A sync that grows the file must write its metadata too, which doubles the
// wait. So a run of small syncs lays zeros ahead for its next records to
// overwrite: a quarter of what the run has written, which keeps the cost away
// from bulk writes and from tiny logs.
const (
	smallSync  = 32 << 10
	maxRunway  = 256 << 10
	runwayPart = 4
)

var (
	zeros [maxRunway]byte

	errSealed = errors.New("the log is sealed")
)

// A Log is an open log file. It is for one goroutine at a time, except that
// ReadAt, and once it is sealed Summary, may run beside anything but Close.
//
// A crash keeps every record appended before the last Sync or Flush, and some prefix of
// the rest. After a write or sync fails, the log refuses to change until it is
// opened again.
type Log struct {
	fs   vfs.FS
	path string
	file vfs.File

	// vouched <= synced <= end <= size.
	vouched int64 // the watermark that is known to be durable
	synced  int64 // the end of the durable records
	end     int64 // the end of all records
	size    int64 // the end of the zeros after them

	smallRun int64 // bytes made durable by small syncs since the last large one
	resumed  bool  // and not synced since
	refusal  error // why the log may not change
}

// Append adds a record whose body, if any, is the given parts joined.
// The body ends at End.
func (l *Log) Append(head []byte, body ...[]byte) error {
	if l.resumed { // a record must not be written over a torn tail that a crash could bring back
		_ = l.Flush()
	}
	if l.refusal != nil {
		return l.refusal
	}
	size := Overhead + len(head)
	for _, part := range body {
		size += len(part)
	}
	room := page.Borrow(page.Count(int64(min(size, MaxSize)))) // by size, or small records would keep large buffers alive
	defer page.Return(room)
	record, err := appendRecord(room[:0], head, body...)
	if err != nil {
		return err
	}
	if _, err := l.file.WriteAt(record, l.end); err != nil {
		return l.fail(err)
	}
	l.end += int64(len(record))
	l.size = max(l.size, l.end)
	return nil
}

// Sync makes all records durable, and then the watermark, so that their loss would be damage. It costs nothing if they already are.
func (l *Log) Sync() error {
	was := l.synced
	if err := l.Flush(); err != nil || l.vouched == l.synced {
		return err
	}
	if l.synced == was && l.fail(l.writeWatermark()) != nil { // again, since a sync of it may have failed
		return l.refusal
	}
	l.vouched = l.synced
	return l.fail(l.file.Sync())
}

// Flush is the first half of Sync, for records that nobody has been promised. If they rot after a power cut, they may pass for torn.
func (l *Log) Flush() error {
	if l.resumed && l.refusal == nil {
		return l.fail(l.settle())
	}
	if l.refusal != nil || l.synced == l.end {
		return l.refusal
	}
	if err := l.layRunway(); err != nil {
		return l.fail(err)
	}
	return l.fail(l.sync())
}

// layRunway extends the zeros if another sync like this one would run past them.
func (l *Log) layRunway() error {
	unsynced := l.end - l.synced
	if unsynced > smallSync {
		l.smallRun = 0
		return nil
	}
	l.smallRun += unsynced
	length := min(l.smallRun/runwayPart, maxRunway)
	if l.size-l.end >= unsynced || length < 2*unsynced {
		return nil
	}
	n, err := l.file.WriteAt(zeros[:length], l.size)
	l.size += int64(n)
	return err
}

// sync syncs the file and then raises the watermark.
func (l *Log) sync() error {
	if err := l.file.Sync(); err != nil || l.synced == l.end {
		return err
	}
	l.synced = l.end
	return l.writeWatermark()
}

func (l *Log) writeWatermark() error {
	_, err := l.file.WriteAt(encodePreamble(l.synced), 0)
	return err
}

// trimAndSync makes the file end, durably, where its records do.
func (l *Log) trimAndSync() error {
	if l.size > l.end {
		if err := l.file.Truncate(l.end); err != nil {
			return err
		}
		l.size = l.end
	}
	return l.sync()
}

// Seal ends the log with a summary, and syncs it. It can still be read, and opened by OpenSealed.
// To Open, the summary is a record like any other.
func (l *Log) Seal(summary []byte) error {
	if err := l.Append(summary, binary.LittleEndian.AppendUint64(nil, uint64(l.end))); err != nil {
		return err
	}
	if err := l.trimAndSync(); err != nil {
		return l.fail(err)
	}
	l.refusal = errSealed
	return nil
}

// Rename durably gives the log another name in its folder.
func (l *Log) Rename(path string) error {
	if err := l.fs.Rename(l.path, path); err != nil {
		return err
	}
	file, err := l.fs.Open(path) // so that its errors have the new name
	if err != nil {
		return err
	}
	err = l.file.Close()
	l.path, l.file = path, file
	return errors.Join(err, l.fs.SyncDir(filepath.Dir(path)))
}

// fail makes err, unless it is nil, the answer to every later change.
func (l *Log) fail(err error) error {
	if err != nil {
		l.refusal = fmt.Errorf("log %s takes no writes until it is reopened: %w", l.path, err)
	}
	return l.refusal
}

// Summary returns the last record of a sealed log, and reads no other.
func (l *Log) Summary() (Record, error) {
	pointer := make([]byte, pointerSize)
	if err := readAt(l.file, pointer, l.end-pointerSize); err != nil {
		return Record{}, fmt.Errorf("read log %s: %w", l.path, err)
	}
	offset := int64(min(binary.LittleEndian.Uint64(pointer), uint64(l.end)))
	r, err := readRecord(l.file, offset, l.end)
	if err == nil && (r.Body != l.end-pointerSize || r.End != l.end) {
		err = badRecord(offset)
	}
	if err != nil {
		return Record{}, fmt.Errorf("read the summary of log %s: %w", l.path, err)
	}
	return r, nil
}

// Record returns the record at an offset.
func (l *Log) Record(offset int64) (Record, error) { return readRecord(l.file, offset, l.end) }

// ReadAt fills p with bodies in place, unchecked.
func (l *Log) ReadAt(p []byte, offset int64) error { return readAt(l.file, p, offset) }

// At reports whether the file at path is still this log's, and has not been overwritten with an earlier state of itself.
func (l *Log) At(path string) (bool, error) {
	size, err := l.file.Size()
	if err != nil || size < l.end {
		return false, err
	}
	if l.refusal == nil {
		if watermark, err := readPreamble(l.file, size); err == nil && watermark < l.synced {
			return false, nil
		}
	}
	return l.file.At(path)
}

// End returns the offset after the last record.
func (l *Log) End() int64 { return l.end }

// Size returns the length of the file.
func (l *Log) Size() int64 { return l.size }

// Close closes the file without syncing it.
func (l *Log) Close() error { return l.file.Close() }
