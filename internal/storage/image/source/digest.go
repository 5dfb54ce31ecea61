package source

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// QEMU keeps a label when it writes to a file, so the label alone does not show that a chain still reads as its last snapshot. Its digest does.

var errAltered = errors.New("it no longer reads as it did when it was exported, since it or a file beneath it has been written to, as by a boot, or is damaged")

// A digest is the SHA-256 hash of a disk's size, and then of the offset and the bytes of each block that is not zeros.
type digest struct{ hash.Hash }

func newDigest(size int64) digest {
	d := digest{sha256.New()}
	d.number(size)
	return d
}

func (d digest) number(n int64) { d.Write(binary.BigEndian.AppendUint64(nil, uint64(n))) }

func (d digest) add(e Extent) {
	for block := range slices.Chunk(e.Data, page.Size) {
		d.number(e.Offset)
		d.Write(block)
		e.Offset += page.Size
	}
}

func (d digest) String() string { return hex.EncodeToString(d.Sum(nil)) }

func (s *Source) digest(ctx context.Context) (string, error) {
	d := newDigest(s.Size())
	err := s.walk(func(e Extent) bool {
		d.add(e)
		return ctx.Err() == nil
	})
	return d.String(), errors.Join(err, ctx.Err())
}

// Digest returns what belongs in the label of an export that has just been written. It refuses one that lies on a file which has been altered.
func (s *Source) Digest(ctx context.Context) (string, error) {
	own, err := s.digest(ctx)
	if b := s.backing; err == nil && b != nil && b.label.Digest != "" {
		var found string
		if found, err = b.digest(ctx); err == nil && found != b.label.Digest {
			err = fmt.Errorf("%s: %w: begin a new chain with a whole export", b.file.Name(), errAltered)
		}
	}
	return own, err
}

// walkChecked is walk, and ends by comparing an increment with its label. A file that stands alone is a true disk whatever has been done in it.
func (s *Source) walkChecked(yield func(Extent) bool) error {
	if s.backing == nil || s.label.Digest == "" {
		return s.walk(yield)
	}
	d, wanted := newDigest(s.Size()), true
	err := s.walk(func(e Extent) bool {
		d.add(e)
		wanted = yield(e)
		return wanted
	})
	if err == nil && wanted && d.String() != s.label.Digest {
		return fmt.Errorf("%w: to import it as it is now, flatten it with qemu-img convert", errAltered)
	}
	return err
}
