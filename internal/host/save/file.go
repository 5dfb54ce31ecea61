package save

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/vfs"
)

// A file is one node's copy of a save. It is safe for concurrent use.
type file interface {
	// read takes whole pages that page.Borrow has lent, and the offset of one. It fails with errDamaged past the end.
	read(p []byte, offset int64) error
	Close() error
}

// calls keeps a disk that hangs from taking a thread for each stretch.
var calls = vfs.NewBound(64, 16)

type localFile struct{ *os.File }

func (s *Store) openLocal(k Key) (file, error) {
	path, err := s.path(k)
	if err != nil {
		return nil, err
	}
	f, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errMissing
	} else if err != nil {
		return nil, err
	}
	return direct(f), nil
}

var errMissing = fmt.Errorf("%w: there is no such file", errDamaged)

// direct goes past the page cache, which would hide rot, cost a copy, and fill the RAM that a sleep is to free.
func direct(f *os.File) localFile {
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETFL, unix.O_DIRECT) // refused by a file system in memory, which has nothing past its cache
	return localFile{f}
}

func (f localFile) read(p []byte, offset int64) error {
	defer calls.Enter(f.Name())()
	if size, err := vfs.Adopt(f.File).Size(); err == nil && offset+int64(len(p)) > size { // a direct read of a part of a page is an error of another kind
		return fmt.Errorf("%w: it has been cut short", errDamaged)
	}
	_, err := f.ReadAt(p, offset)
	return err
}

func (f localFile) write(p []byte, offset int64) error {
	defer calls.Enter(f.Name())()
	_, err := f.WriteAt(p, offset)
	return err
}
