package main

import (
	"bytes"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/driftdesk/driftdesk/experiments/internal/mapped"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

const windowsPerAge = 4

// A sample is what one transfer has to send.
type sample struct {
	pages   []codec.Page
	similar map[page.Number][]byte // for some pages, the most similar one that the receiver has by then
	splices map[page.Number][]codec.Splice
}

// A window is a stretch of the trace, and the pages that have changed in it as they were before.
type window struct {
	column   int
	from, to time.Duration
	old      map[page.Number][]byte
}

type desktop struct {
	memory []byte
	onDisk map[uint64]codec.Ref // by a hash that is only good enough for an experiment
	blocks *likeness
	search bool
}

// replay returns the first visit, and then some samples for each age. Only with search do they have similar pages.
func replay(dir string, length time.Duration, ages []time.Duration, search bool) ([][]*sample, error) {
	t, err := trace.Open(dir)
	if err != nil {
		return nil, err
	}
	d := desktop{memory: make([]byte, t.Pages()*page.Size), onDisk: map[uint64]codec.Ref{}, blocks: newLikeness(), search: search}
	if err := d.addImage(filepath.Join(dir, trace.BaseFile)); err != nil {
		return nil, err
	}
	for step, err := range t.DiskSteps() {
		if err != nil {
			return nil, err
		}
		if index(d.onDisk, step.Content, codec.Ref{Source: codec.Disk, Number: step.Page}) && search {
			d.blocks.add(bytes.Clone(step.Content))
		}
	}
	empty, zeros := map[page.Number][]byte{}, make([]byte, page.Size)
	for step, err := range t.Memory() {
		if err != nil {
			return nil, err
		}
		copy(d.at(step.Page), step.Content)
		empty[step.Page] = zeros
	}
	columns := make([][]*sample, 1+len(ages))
	columns[0] = []*sample{d.since(empty)}

	var open []*window
	for i, age := range ages {
		count := min(length/age, windowsPerAge)
		for n := range count {
			to := (length / count * (n + 1)).Truncate(time.Second)
			open = append(open, &window{column: 1 + i, from: to - age, to: to, old: map[page.Number][]byte{}})
		}
	}
	closeBefore := func(now time.Duration) {
		open = slices.DeleteFunc(open, func(w *window) bool {
			if w.to < now {
				columns[w.column] = append(columns[w.column], d.since(w.old))
			}
			return w.to < now
		})
	}
	for step, err := range t.Steps(0) {
		if err != nil {
			return nil, err
		}
		if closeBefore(step.At); len(open) == 0 {
			break
		}
		for _, w := range open {
			if w.from < step.At && w.old[step.Page] == nil {
				w.old[step.Page] = bytes.Clone(d.at(step.Page))
			}
		}
		copy(d.at(step.Page), step.Content)
	}
	closeBefore(length + 1)
	return columns, nil
}

func (d *desktop) at(n page.Number) []byte { return page.At(d.memory, int(n)) }

func (d *desktop) addImage(path string) error {
	data, err := mapped.File(path)
	if err != nil {
		return err
	}
	for n := range len(data) / page.Size {
		if block := page.At(data, n); index(d.onDisk, block, codec.Ref{Source: codec.Base, Number: page.Number(n)}) && d.search {
			d.blocks.add(block)
		}
	}
	return nil
}

// index notes where content lies, and reports whether it is new.
func index(refs map[uint64]codec.Ref, content []byte, ref codec.Ref) bool {
	hash := xxh3.Hash(content)
	_, known := refs[hash]
	if !known {
		refs[hash] = ref
	}
	return !known
}

// since returns what it takes to refresh a copy that has these old pages, and is otherwise current.
// A page may refer to any that was sent before it, as if that had been in an earlier batch.
func (d *desktop) since(old map[page.Number][]byte) *sample {
	held, search := map[uint64]codec.Ref{}, d.search && len(old) >= similarFrom
	var like *likeness
	if search {
		like = newLikeness()
	}
	for n := range page.Number(len(d.memory) / page.Size) {
		content := old[n]
		if content == nil {
			content = d.at(n)
		}
		if index(held, content, codec.Ref{Source: codec.Memory, Number: n}) && search {
			like.add(content)
		}
	}
	s := &sample{similar: map[page.Number][]byte{}}
	for _, n := range slices.Sorted(maps.Keys(old)) {
		now := bytes.Clone(d.at(n))
		if bytes.Equal(now, old[n]) {
			continue
		}
		p := codec.Page{Number: n, Hash: page.Sum(now), Content: now, Old: old[n], Same: d.onDisk[xxh3.Hash(now)]}
		if p.Same.Source == codec.None && !index(held, now, codec.Ref{Source: codec.Memory, Number: n}) {
			p.Same = held[xxh3.Hash(now)]
		}
		if p.HasContent() && search {
			if match := closest(p, d.blocks, like); match != nil {
				s.similar[n] = bytes.Clone(match)
			}
			like.add(now)
		}
		s.pages = append(s.pages, p)
	}
	if len(old) >= similarFrom {
		s.splices = d.findSplices(s.pages, old)
	}
	return s
}
