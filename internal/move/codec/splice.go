package codec

import (
	"cmp"
	"encoding/binary"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// A page that goes in full may leave out stretches that the receiver has in other pages. Each is its length, how many
// bytes are sent before it, its source, a signed step from the last one's page, and a signed step from its own
// offset to the offset there. A length of 0 ends the page's list. A source of None is the last layer again.

const (
	shortestSplice = 32
	maxSplices     = page.Size/shortestSplice*(2+2+2*binary.MaxVarintLen32+2) + 1 // bytes, for one page
)

// A Splice is a stretch of a page that the receiver holds elsewhere before the batch.
type Splice struct {
	At, Length int
	From       Ref
	Offset     int // in From
}

// A splicer writes or reads the lists of one batch.
type splicer struct {
	last  int
	layer Source
}

// write appends p's list to dst, and the rest of p to sent.
func (s *splicer) write(dst []byte, sent [][]byte, p *Page) ([]byte, [][]byte) {
	done := 0
	for _, c := range p.Splices {
		dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(c.Length)), uint64(c.At-done))
		source := c.From.Source
		if source == s.layer {
			source = None
		} else if source.IsLayer() {
			s.layer = source
		}
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(source)), int64(c.From.Number)-int64(s.last))
		dst = binary.AppendVarint(dst, int64(c.Offset-c.At))
		sent = append(sent, p.Content[done:c.At])
		done, s.last = c.At+c.Length, int(c.From.Number)
	}
	return append(dst, 0), append(sent, p.Content[done:])
}

// read takes one page's list, and returns it and how many bytes it covers.
func (s *splicer) read(r *reader) (list []Splice, covered int) {
	for done := 0; ; {
		c := Splice{Length: r.number(page.Size - done)}
		if c.Length == 0 {
			return list, covered
		}
		c.At = done + r.number(page.Size-done-c.Length)
		if c.From.Source = cmp.Or(Source(r.number(math.MaxUint32)), s.layer); c.From.Source.IsLayer() {
			s.layer = c.From.Source
		}
		s.last = r.step(s.last, math.MaxUint32)
		c.From.Number, c.Offset = page.Number(s.last), r.step(c.At, page.Size-c.Length)
		if c.Length < shortestSplice || c.From.Source == None || c.From.Source > Memory && !c.From.Source.IsLayer() {
			r.fail("a splice of %d bytes from source %d", c.Length, c.From.Source)
		}
		list, done, covered = append(list, c), c.At+c.Length, covered+c.Length
	}
}

// assemble fills p from its splices and the bytes that were sent.
func assemble(p []byte, list []Splice, sent []byte, held Held) error {
	if len(list) == 0 {
		copy(p, sent)
		return nil
	}
	other := page.Borrow(1)
	defer page.Return(other)
	done, have := 0, Ref{}
	for _, c := range list {
		if c.From != have {
			if err := held.Read(c.From, other); err != nil {
				return err
			}
		}
		sent = sent[copy(p[done:c.At], sent):]
		done, have = c.At+copy(p[c.At:], other[c.Offset:][:c.Length]), c.From
	}
	copy(p[done:], sent)
	return nil
}

func (p *Page) spliced() (bytes int) {
	for _, c := range p.Splices {
		bytes += c.Length
	}
	return bytes
}
