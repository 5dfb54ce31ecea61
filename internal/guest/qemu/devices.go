package qemu

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/zstd"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

const (
	streamBuffer = 256 << 10

	// plainHead is how much of a skeleton stays as it is when the whole does not fit.
	plainHead = 128 << 10
)

// devices holds what QEMU writes when it migrates all but the RAM: its devices' registers, and the pages of its ROMs
// and video memory. In that stream, a page that turns to zeros shifts all that follow. So here each page has a slot
// of its own, and one that has not changed since the last save costs a transfer nothing.
//
// The skeleton is the rest of the stream. It takes about 100 KiB, and 48 KiB more, nearly all zeros, for each disk request
// that was put off. It is compressed only if it would not fit, since the release before this one reads no other form.
type devices struct {
	length uint64 // of the skeleton's plain part
	packed uint64 // the length of the zstd frame that follows that part, and holds the rest
	_      [page.Size - 16]byte

	skeleton [mib]byte
	slots    [(videoMemory + mib) / page.Size]slot
}

type slot = [page.Size]byte

// slot goes on into more, for a machine that has more of such pages.
func (d *devices) slot(i int, more []slot) *slot {
	if i < len(d.slots) {
		return &d.slots[i]
	}
	return &more[i-len(d.slots)]
}

// store takes in a stream. After an error, what d holds is of no use.
func (d *devices) store(stream io.Reader, more ...slot) error {
	skeleton := packer{room: len(d.skeleton)}
	var content [page.Size]byte
	in := bufio.NewReaderSize(stream, streamBuffer)
	err := sift(in, &skeleton, len(d.slots)+len(more), func(i int) error {
		_, err := io.ReadFull(in, content[:])
		if kept := d.slot(i, more); content != *kept { // a write would have it hashed again
			*kept = content
		}
		return err
	})
	if err = errors.Join(err, skeleton.close()); err != nil {
		return err
	}
	if size := len(skeleton.plain) + skeleton.packed.Len(); size > len(d.skeleton) {
		return fmt.Errorf("it takes %d bytes besides video memory, and there is room for %d", size, len(d.skeleton))
	}
	d.length = uint64(copy(d.skeleton[:], skeleton.plain))
	d.packed = uint64(copy(d.skeleton[d.length:], skeleton.packed.Bytes()))
	return nil
}

func (d *devices) plain() []byte { return d.skeleton[:min(d.length, uint64(len(d.skeleton)))] }

// replay writes the stream that was stored, once edit has had a copy of the skeleton's plain part.
func (d *devices) replay(stream io.Writer, edit func(plain []byte), more ...slot) error {
	plain := bytes.Clone(d.plain())
	edit(plain)
	packed := d.skeleton[len(plain):]
	packed = packed[:min(d.packed, uint64(len(packed)))]
	rest, err := zstd.NewReader(bytes.NewReader(packed), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(mib))
	if err != nil {
		return err
	}
	defer rest.Close()
	out := bufio.NewWriterSize(stream, streamBuffer)
	err = sift(bufio.NewReader(io.MultiReader(bytes.NewReader(plain), rest)), out, len(d.slots)+len(more), func(i int) error {
		_, err := out.Write(d.slot(i, more)[:])
		return err
	})
	return errors.Join(err, out.Flush())
}

// A packer keeps what is written to it as it is. Once that outgrows its room, it compresses all but the plainHead.
type packer struct {
	room    int
	plain   []byte
	packed  bytes.Buffer
	encoder *zstd.Encoder // into packed
}

func (p *packer) Write(b []byte) (_ int, err error) {
	if p.encoder != nil {
		return p.encoder.Write(b)
	}
	if p.plain = append(p.plain, b...); len(p.plain) <= p.room {
		return len(b), nil
	}
	p.encoder, err = zstd.NewWriter(&p.packed, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(mib))
	if err == nil {
		_, err = p.encoder.Write(p.plain[plainHead:])
		p.plain = p.plain[:plainHead]
	}
	return len(b), err
}

func (p *packer) close() error {
	if p.encoder == nil {
		return nil
	}
	return p.encoder.Close()
}

// The stream's pages are in the parts of its "ram" section, with numbers in big-endian order:
//
//	…  ramSection  total|flags:8  (name  length:8  address:8)…  records  (footer:5  kind:1  id:4  records)…  …
//	records = (offset|flags:8  [name]  (fill:1 | content:4096))…  flagEnd:8
//	name    = length:1  text
const (
	ramSection = "\x03ram\x00\x00\x00\x00\x00\x00\x00\x04"

	flagBits      = page.Size - 1
	flagFilled    = 0x02
	flagPage      = 0x08
	flagEnd       = 0x10
	flagSameBlock = 0x20

	sectionPart = 2
	sectionEnd  = 3
)

// sift copies a stream, but leaves the content of each of its first pages to a function. What it does never
// depends on that content, and it copies whatever it does not understand. So it is its own inverse on any input.
func sift(in *bufio.Reader, out io.Writer, slots int, content func(slot int) error) error {
	s := sieve{in: in, out: out}
	s.header()
	for slot, more := 0, true; more && slot < slots && s.err == nil; {
		switch flags := s.number(8) & flagBits; flags &^ flagSameBlock {
		case flagFilled, flagPage:
			if flags&flagSameBlock == 0 {
				s.name()
			}
			if flags&flagFilled != 0 {
				s.pass(1)
			} else if s.err == nil {
				if err := content(slot); err != nil {
					return err
				}
			}
			slot++
		case flagEnd:
			s.pass(5)
			kind := s.number(1)
			s.pass(4)
			more = kind == sectionPart || kind == sectionEnd
		default:
			more = false
		}
	}
	if s.err != nil && !errors.Is(s.err, io.EOF) {
		return s.err
	}
	_, err := in.WriteTo(out)
	return err
}

// A sieve copies what it reads. After an error it reads zeros.
type sieve struct {
	in  *bufio.Reader
	out io.Writer
	err error
}

// header passes all that comes before the first record.
func (s *sieve) header() {
	for s.err == nil {
		next, _ := s.in.Peek(len(ramSection)) // pass meets any error
		if string(next) == ramSection {
			break
		}
		s.pass(1)
	}
	s.pass(len(ramSection))
	for left := int64(s.number(8) &^ flagBits); left > 0 && s.err == nil; s.pass(8) {
		s.name()
		left -= int64(s.number(8))
	}
}

func (s *sieve) name() { s.pass(int(s.number(1))) }

func (s *sieve) number(size int) uint64 {
	var wide [8]byte
	copy(wide[8-size:], s.pass(size))
	return binary.BigEndian.Uint64(wide[:])
}

func (s *sieve) pass(size int) (passed []byte) {
	if s.err == nil {
		passed, s.err = s.in.Peek(size)
	}
	if s.err != nil {
		return nil
	}
	_, _ = s.in.Discard(size) // they are in its buffer
	_, s.err = s.out.Write(passed)
	return passed
}
