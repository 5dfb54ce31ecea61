package record

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// Open opens the log at path, creating it if it is missing, and passes its
// records to visit in order. It drops a torn tail, and fails with ErrDamaged if
// a synced head is bad or missing. Once it returns, all that it visited is durable.
func Open(fs vfs.FS, path string, visit func(Record) error) (*Log, error) {
	return openAndRecover(fs, path, visit, false)
}

// Resume is Open, but leaves it to the first Sync to make what it visited durable, and to drop a torn tail.
func Resume(fs vfs.FS, path string, visit func(Record) error) (*Log, error) {
	return openAndRecover(fs, path, visit, true)
}

func openAndRecover(fs vfs.FS, path string, visit func(Record) error, lazily bool) (*Log, error) {
	l, watermark, err := open(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		return Create(fs, path)
	}
	if err != nil {
		return nil, err
	}
	if err = l.replay(watermark, visit); err == nil {
		err = l.recover(visit)
	}
	if l.resumed = err == nil && lazily; err == nil && !l.resumed {
		err = l.settle()
	}
	return l.opened(err)
}

// OpenSealed opens a log on which Seal has succeeded. It writes nothing, and reads no record.
func OpenSealed(fs vfs.FS, path string) (*Log, error) {
	l, _, err := open(fs, path)
	if err != nil {
		return nil, err
	}
	l.synced, l.end, l.refusal = l.size, l.size, errSealed
	return l, nil
}

// OpenPrefix opens a log that may still be growing, and visits its records up to end, which must be durable. It writes nothing.
func OpenPrefix(fs vfs.FS, path string, end int64, visit func(Record) error) (*Log, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	l := &Log{fs: fs, path: path, file: file, end: Start, size: end, refusal: errSealed}
	return l.opened(l.replay(end, visit))
}

// Create makes a log that holds the given heads, in place of any file at path.
// It is atomic and durable.
func Create(fs vfs.FS, path string, heads ...[]byte) (*Log, error) {
	content := make([]byte, Start)
	for _, head := range heads {
		var err error
		if content, err = appendRecord(content, head); err != nil {
			return nil, err
		}
	}
	size := int64(len(content))
	copy(content, encodePreamble(size))
	if err := vfs.WriteFile(fs, path, content); err != nil {
		return nil, err
	}
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	return &Log{fs: fs, path: path, file: file, vouched: size, synced: size, end: size, size: size}, nil
}

// open returns a log that has yet to be replayed.
func open(fs vfs.FS, path string) (l *Log, watermark int64, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, 0, err
	}
	l = &Log{fs: fs, path: path, file: file, end: Start}
	if l.size, err = file.Size(); err == nil {
		watermark, err = readPreamble(file, l.size)
	}
	l, err = l.opened(err)
	return l, watermark, err
}

// opened returns l if err is nil, and otherwise closes it.
func (l *Log) opened(err error) (*Log, error) {
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open log %s: %w", l.path, err), l.Close())
	}
	return l, nil
}

// replay visits the records that are known to be durable.
func (l *Log) replay(watermark int64, visit func(Record) error) error {
	for l.synced = watermark; l.end < watermark; {
		r, err := readRecord(l.file, l.end, watermark)
		if err != nil {
			return err
		}
		if err := visit(r); err != nil {
			return err
		}
		l.end = r.End
	}
	return nil
}

// recover visits the whole records past the watermark.
func (l *Log) recover(visit func(Record) error) error {
	for {
		r, err := l.rewriteNext()
		if errors.Is(err, errTorn) {
			return nil
		}
		if err != nil {
			return err
		}
		if err := visit(r); err != nil {
			return err
		}
		l.end = r.End
	}
}

// settle drops what follows the records, and syncs. It syncs the folder too, since an earlier Create may not have.
func (l *Log) settle() error {
	l.resumed = false
	if err := l.trimAndSync(); err != nil {
		return err
	}
	return l.fs.SyncDir(filepath.Dir(l.path))
}

// rewriteNext checks the record at l.end, and writes it again in
// place. A sync alone would not make it durable: if an earlier sync failed, the
// kernel still shows the record, but has marked its pages clean.
func (l *Log) rewriteNext() (Record, error) {
	buffer := new([]byte)
	r, err := readUnsynced(l.file, l.end, l.size, buffer)
	if err == nil {
		_, err = l.file.WriteAt(*buffer, l.end)
	}
	return r, err
}

// Synced returns a log's file as it is now, up to its last sync, and that length. It reads the same however much another process appends.
// A sync that ends during the call can make it fail with ErrDamaged.
func Synced(file *os.File) (io.Reader, int64, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	watermark, err := readPreamble(file, info.Size())
	if err != nil {
		return nil, 0, err
	}
	return io.MultiReader(bytes.NewReader(encodePreamble(watermark)), io.NewSectionReader(file, Start, watermark-Start)), watermark, nil
}
