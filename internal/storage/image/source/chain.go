package source

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sort"

	"github.com/lima-vm/go-qcow2reader/image/qcow2"

	written "github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
)

// maxChain bounds the files that are open at once. It allows for a year of daily increments.
const maxChain = 500

var errBacked = errors.New("the qcow2 image has a backing file: flatten it with qemu-img convert")

// OpenChain is Open for a file that may lie on other qcow2 files, as an increment does.
//
// A header can name any file that the caller may read, such as another user's disk. So the two files' labels
// must agree on the hash of the backing file's content, which only somebody who has that disk can know.
func OpenChain(path string, format Format) (*Source, error) {
	return openFile(path, format, []*Source{})
}

// Label returns what an export has written into the file's header, if anything.
func (s *Source) Label() written.Label { return s.label }

func labelOf(image *qcow2.Qcow2) (label written.Label) {
	for _, e := range image.HeaderExtensions {
		if text, ok := e.Data.([]byte); ok && e.Type == written.LabelExtension && json.Unmarshal(text, &label) != nil {
			return written.Label{}
		}
	}
	return label
}

// unbacked hides a header's backing file from the library.
type unbacked struct{ io.ReaderAt }

func (u unbacked) ReadAt(p []byte, off int64) (int, error) {
	const from, to = 8, 20
	n, err := u.ReaderAt.ReadAt(p, off)
	clear(p[min(max(from-off, 0), int64(n)):min(max(to-off, 0), int64(n))])
	return n, err
}

func (s *Source) openBacking(file *io.SectionReader, h *qcow2.HeaderFieldsV2) (err error) {
	const maxName = 1023
	if s.label.BackingContent == "" {
		return errBacked
	}
	if h.BackingFileSize == 0 || h.BackingFileSize > maxName {
		return errors.New("the qcow2 header is damaged")
	}
	raw := make([]byte, h.BackingFileSize)
	if err := readAt(file, h.BackingFileOffset, raw); err != nil {
		return err
	}
	name := string(raw)
	switch {
	case slices.ContainsFunc(s.above, func(other *Source) bool { return os.SameFile(other.opened, s.opened) }):
		return errors.New("its chain of backing files goes round")
	case len(s.above)+1 >= maxChain:
		return fmt.Errorf("the chain has over %d files: flatten it with qemu-img convert", maxChain)
	}
	path := name
	if !filepath.IsAbs(name) {
		folder, err := filepath.EvalSymlinks(filepath.Dir(s.file.Name())) // since ".." leaves the folder that a link leads to
		if err != nil {
			return err
		}
		path = filepath.Join(folder, name)
	}
	if s.backing, err = openFile(path, Qcow2, append(s.above, s)); err != nil && len(s.above) == 0 {
		return fmt.Errorf("it lies on a file that cannot be read: %w", err)
	} else if err != nil {
		return err
	}
	if s.backing.label.Content != s.label.BackingContent {
		return fmt.Errorf("%s is not the export that it was made on", path)
	}
	return nil
}

// A span is a range of a disk's bytes.
type span struct{ start, end int64 }

// A backedDisk is a qcow2 file with its backing file, which may be of another size.
type backedDisk struct {
	qcow2Disk
	own     []span // ascending
	backing disk

	asked int64 // the last offset that backing was asked about, which is slow
	found span
}

// ownFrom returns the first of the file's own spans that ends after the offset.
func (d *backedDisk) ownFrom(offset int64) span {
	if i := sort.Search(len(d.own), func(i int) bool { return d.own[i].end > offset }); i < len(d.own) {
		return span{max(d.own[i].start, offset), d.own[i].end}
	}
	return span{d.Size(), d.Size()}
}

// ReadAt takes only ranges within the disk.
func (d *backedDisk) ReadAt(p []byte, off int64) (done int, _ error) {
	for done < len(p) {
		at := off + int64(done)
		var from io.ReaderAt
		own := d.ownFrom(at)
		end := own.start
		if own.start == at {
			from, end = d.qcow2Disk, own.end
		} else if at < d.backing.Size() {
			from, end = d.backing, min(end, d.backing.Size())
		}
		part := p[done:min(int64(len(p)), end-off)]
		if len(part) == 0 {
			return done, io.EOF
		} else if from == nil {
			clear(part)
		} else if n, err := from.ReadAt(part, at); n < len(part) {
			return done + n, err
		}
		done += len(part)
	}
	return done, nil
}

func (d *backedDisk) nextData(offset int64) (start, end int64, err error) {
	own := d.ownFrom(offset)
	if offset >= d.backing.Size() {
		return own.start, own.end, nil
	}
	if offset < d.asked || offset >= d.found.end {
		if d.found.start, d.found.end, err = d.backing.nextData(offset); err != nil {
			return 0, 0, err
		}
		d.asked = offset
	}
	if start = max(d.found.start, offset); start >= min(d.backing.Size(), d.Size()) || start > own.start {
		return own.start, own.end, nil
	}
	return start, min(d.found.end, d.Size()), nil
}
