package codec

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// Decode rebuilds a batch for a memory or disk of limit pages, and hashes each page. Its error
// is ErrMalformed, ErrMismatch or one of held's, and comes with an empty Batch.
//
// It allocates a few pages for each in the batch, and keeps no reference to data.
func Decode(data []byte, limit int, held Held) (Batch, error) {
	d := decoder{in: reader{rest: data}, held: held}
	defer func() { giveBack(d.rooms...) }()
	want, err := d.readHead(limit)
	if err != nil {
		return Batch{}, err
	}
	if err := d.readContent(); err != nil {
		return Batch{}, err
	}
	b, err := d.rebuild()
	if err != nil {
		return Batch{}, err
	}
	got := digest(len(b.Numbers), func(i int) (page.Number, page.Hash) { return b.Numbers[i], b.Hashes[i] })
	if !bytes.Equal(got[:], want) {
		return Batch{}, ErrMismatch
	}
	return b, nil
}

type decoder struct {
	in      reader
	held    Held
	dense   bool
	streams [denseStreams]reader
	rooms   [][]byte // borrowed for them
	entries []entry
	recipes []recipe
	counts  [kindCount]int
}

// An entry says how to rebuild one page.
type entry struct {
	number      page.Number
	kind        kind
	source      Source // of a reference
	target      int    // of a reference or a twin
	shape, data []byte // begin with a diff's shape, and with its changes or the page in full
	splices     []Splice
}

// readStreams unpacks the next streams, from first on, each of at most so many bytes.
func (d *decoder) readStreams(dictionary []byte, first int, limits ...int) error {
	var all []frame
	for i, limit := range limits {
		room, frames := readStream(&d.in, first+i, limit)
		d.streams[first+i].rest, d.rooms, all = room, append(d.rooms, room), append(all, frames...)
	}
	if d.in.err != nil {
		return d.in.err
	}
	return unpackAll(all, dictionary)
}

// readHead reads up to the end of the index, and returns the digest.
func (d *decoder) readHead(limit int) ([]byte, error) {
	v := d.in.number(math.MaxInt)
	if d.dense = v == denseVersion; v != version && !d.dense {
		d.in.fail("version %d, but only %d and %d are known", v, version, denseVersion)
	}
	count := d.in.number(min(limit, MaxPages))
	want := d.in.take(digestSize)
	return want, d.readIndex(count, limit)
}

// readIndex finds each page's number, kind and target.
func (d *decoder) readIndex(count, limit int) error {
	if err := d.readStreams(nil, gaps, count*binary.MaxVarintLen32, count, 2*count*binary.MaxVarintLen32); err != nil {
		return err
	}
	d.entries = make([]entry, count)
	var last [kindCount]int
	var layer Source
	for i, next := 0, 0; i < count; i, next = i+1, next+1 {
		next += d.streams[gaps].number(min(limit-1, math.MaxUint32) - next)
		k := kind(d.streams[kinds].number(int(kindCount) - 1))
		source := Source(k)
		switch k {
		case modelled, remodelled:
			if !d.dense {
				d.streams[kinds].fail("a modelled page in a batch that is not dense")
			}
		case fromLayer:
			if layer = Source(d.streams[targets].step(int(layer), math.MaxUint32)); !layer.IsLayer() {
				d.streams[targets].fail("source %d is not a layer", layer)
			}
			source = layer
			fallthrough
		case fromBase, fromDisk, fromMemory:
			last[k] = d.streams[targets].step(last[k], math.MaxUint32)
		case twin:
			last[k] = d.streams[targets].step(last[k], i-1)
		}
		d.entries[i] = entry{number: page.Number(next), kind: k, source: source, target: last[k]}
		d.counts[k]++
	}
	return finish(&d.streams[gaps], &d.streams[kinds], &d.streams[targets])
}

// readContent finds each page's share of the other streams.
func (d *decoder) readContent() error {
	dictionary, err := d.dictionary()
	if err != nil {
		return err
	}
	size := func(k kind) int { return d.counts[k] * page.Size }
	full := d.counts[whole] + d.counts[rewritten] + d.counts[noise] + d.counts[modelled] + d.counts[remodelled] + d.counts[heaped] + d.counts[reheaped]
	if err := d.readStreams(dictionary, shapes, d.counts[diff]*maxShape, size(diff), full*maxSplices, size(whole)+size(rewritten), size(noise)); err != nil {
		return err
	}
	var lists splicer
	inFull := func(e *entry, stream int) {
		list, covered := lists.read(&d.streams[splices])
		e.splices, e.data = list, d.streams[stream].take(page.Size-covered)
	}
	for i := range d.entries {
		switch e := &d.entries[i]; e.kind {
		case diff:
			e.shape, e.data = d.streams[shapes].rest, d.streams[changes].rest
			patch(nil, &d.streams[shapes], &d.streams[changes])
		case whole, rewritten:
			inFull(e, wholes)
		case noise:
			inFull(e, noises)
		case modelled, remodelled, heaped, reheaped:
			e.splices, _ = lists.read(&d.streams[splices])
		}
	}
	if err := d.streams[splices].err; err != nil {
		return err
	}
	if d.dense {
		if err := d.readModelled(); err != nil {
			return err
		}
	}
	if err := d.readHeaps(); err != nil {
		return err
	}
	d.recipes = readRecipes(&d.in, len(d.entries))
	return finish(&d.in, &d.streams[shapes], &d.streams[changes], &d.streams[splices], &d.streams[wholes], &d.streams[noises])
}

func (d *decoder) dictionary() ([]byte, error) {
	var numbers []page.Number
	for _, e := range d.entries {
		if e.kind == rewritten {
			numbers = append(numbers, e.number)
		}
	}
	olds := make([]byte, len(numbers)*page.Size)
	return olds, eachPage(len(numbers), func(i int) error {
		if err := d.held.Old(numbers[i], page.At(olds, i)); err != nil {
			return fmt.Errorf("read the old version of page %d: %w", numbers[i], err)
		}
		return nil
	})
}

func (d *decoder) rebuild() (Batch, error) {
	count := len(d.entries)
	b := Batch{Numbers: make([]page.Number, count), Hashes: make([]page.Hash, count), Content: page.Borrow(count)}
	err := eachPage(count, func(i int) (err error) {
		b.Numbers[i] = d.entries[i].number
		if b.Hashes[i], err = d.entries[i].fill(page.At(b.Content, i), d.held); err != nil {
			return fmt.Errorf("rebuild page %d: %w", b.Numbers[i], err)
		}
		return nil
	})
	if err == nil && len(d.recipes) > 0 {
		err = cook(b, d.recipes, d.held)
	}
	for i, e := range d.entries {
		if e.kind == twin {
			b.Hashes[i] = b.Hashes[e.target]
			copy(page.At(b.Content, i), page.At(b.Content, e.target))
		}
	}
	return b, err
}

// fill rebuilds the page in p, and returns its hash. It leaves a twin for later.
func (e *entry) fill(p []byte, held Held) (_ page.Hash, err error) {
	switch e.kind {
	case absent, twin:
		clear(p)
		return page.Absent, nil
	case zero:
		clear(p)
		return page.Zero, nil
	case fromBase, fromDisk, fromMemory, fromLayer:
		err = held.Read(Ref{e.source, page.Number(e.target)}, p)
	case diff:
		err = held.Old(e.number, p)
		patch(p, &reader{rest: e.shape}, &reader{rest: e.data})
	default:
		err = assemble(p, e.splices, e.data, held)
	}
	return page.Sum(p), err
}

func eachPage(count int, do func(i int) error) error {
	return parallel.Chunks(count, chunkPages, func(from, to int) error {
		for i := from; i < to; i++ {
			if err := do(i); err != nil {
				return err
			}
		}
		return nil
	})
}
