package logbook

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/base/wire"
)

// A logbook is written to two files in turn, so that a power cut spares the one of which others have heard.
// A rename would take two syncs, and have files vanish under a backup every second. Each is:
//
//	| the hash of the rest | a leaf, in CBOR |
type leaf struct {
	Turn    uint64
	Entries Entries
	Formers formers `cbor:",omitempty"`
}

type files struct {
	fs      vfs.FS
	dir     string
	formers formers // as they were read, or are to be written next
	turn    uint64  // of the last leaf that was read, or written whole
	synced  bool    // that one is durable, which a daemon that was killed may not have seen to
	named   [2]bool // each file's name is known to be durable
}

func (f *files) path(turn uint64) string { return path.Join(f.dir, fmt.Sprint("logbook-", turn%2)) }

// openFiles returns the entries of the later file that is sound. It blocks.
func openFiles(fs vfs.FS, dir string) (*files, Entries) {
	f := &files{fs: fs, dir: dir}
	var last leaf
	for turn := range uint64(2) {
		content, _ := vfs.ReadFile(fs, f.path(turn))
		if l := decode(content); l.Turn > last.Turn {
			last = l
		}
	}
	f.turn, f.formers = last.Turn, last.Formers
	return f, last.Entries
}

func (l leaf) encode() []byte {
	body := wire.Append(nil, l)
	sum := page.Sum(body)
	return append(sum[:], body...)
}

// decode returns the zero leaf for content that is torn or damaged.
func decode(content []byte) (l leaf) {
	const head = len(page.Hash{})
	if len(content) < head {
		return leaf{}
	}
	if sum := page.Sum(content[head:]); !bytes.Equal(sum[:], content[:head]) || wire.Decode(content[head:], &l) != nil {
		return leaf{}
	}
	return l
}

// write blocks. After an error the last leaf is still whole.
func (f *files) write(entries Entries) error {
	if err := f.syncLast(); err != nil {
		return err
	}
	next := leaf{f.turn + 1, entries, f.formers}
	file, err := f.fs.Open(f.path(next.Turn))
	if err != nil {
		f.named[next.Turn%2] = false
		if file, err = f.fs.Create(f.path(next.Turn)); err != nil {
			return err
		}
	}
	defer file.Close()
	content := next.encode()
	if _, err := file.WriteAt(content, 0); err != nil {
		return err
	}
	if err := cmp.Or(file.Truncate(int64(len(content))), file.Sync()); err != nil {
		return err
	}
	if !f.named[next.Turn%2] {
		if err := f.fs.SyncDir(f.dir); err != nil {
			return err
		}
	}
	f.turn, f.synced, f.named[next.Turn%2] = next.Turn, true, true
	return nil
}

func (f *files) syncLast() error {
	if f.synced {
		return nil
	}
	file, err := f.fs.Open(f.path(f.turn))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}
