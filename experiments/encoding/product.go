package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/experiments/internal/cpu"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// A use is one way to call the product's codec.
type use struct {
	level     codec.Level
	batch     int                                     // pages with content
	prepare   func(*sample, []codec.Page) (extra int) // changes the pages first, at the cost of so many bytes
	decode    bool                                    // time Decode instead
	unchecked bool                                    // the sample lacks what Decode would read
}

func options() []option {
	var all []option
	add := func(u use, note string) {
		all = append(all, option{fmt.Sprintf("codec: %v, %d pages%s", u.level, u.batch, note), u.measure})
	}
	for level := range codec.Urgent {
		for _, batch := range []int{64, 256, 1024, 4096} {
			add(use{level: level, batch: batch}, "")
		}
		add(use{level: level, batch: 1024, prepare: useSplices, unchecked: true}, ", splices")
	}
	add(use{level: codec.Urgent, batch: codec.MaxPages}, "")
	add(use{level: codec.Urgent, batch: codec.MaxPages, decode: true}, ", timing Decode")
	add(use{level: codec.Better, batch: 1024, decode: true}, ", timing Decode")
	add(use{level: codec.Better, batch: 1024, prepare: forgetOld}, ", no Old")
	add(use{level: codec.Better, batch: 1024, prepare: forgetMemory}, ", no references to memory")
	add(use{level: codec.Better, batch: 1024, prepare: useSimilar}, similarNote)
	return append(all, sketches()...)
}

func forgetOld(_ *sample, pages []codec.Page) int {
	for i := range pages {
		pages[i].Old = nil
	}
	return 0
}

func forgetMemory(_ *sample, pages []codec.Page) int {
	for i := range pages {
		if pages[i].Same.Source == codec.Memory {
			pages[i].Same = codec.Ref{}
		}
	}
	return 0
}

func useSimilar(s *sample, pages []codec.Page) int {
	for i := range pages {
		if similar := s.similar[pages[i].Number]; similar != nil {
			pages[i].Old = similar
		}
	}
	const refSize = 3
	return refSize * len(s.similar)
}

func (u use) clock() time.Duration {
	if u.decode || u.level == codec.Urgent {
		return time.Duration(time.Now().UnixNano())
	}
	return cpu.Time()
}

func (u use) measure(s *sample) (size int, took time.Duration, err error) {
	pages := slices.Clone(s.pages)
	if u.prepare != nil {
		size = u.prepare(s, pages)
	}
	for len(pages) > 0 {
		end := 0
		for full := 0; end < min(len(pages), codec.MaxPages) && full < u.batch; end++ {
			if pages[end].HasContent() {
				full++
			}
		}
		held := holding(pages[:end])
		start := u.clock()
		data := codec.Encode(nil, pages[:end], u.level)
		encoded := u.clock()
		if _, err := codec.Decode(data, int(pages[end-1].Number)+1, held); err != nil && !u.unchecked {
			return 0, 0, err
		}
		if u.decode {
			took += u.clock() - encoded
		} else {
			took += encoded - start
		}
		size, pages = size+len(data), pages[end:]
	}
	return size, took, nil
}

// A receiver holds all that one batch counts on.
type receiver struct {
	refs map[codec.Ref][]byte
	olds map[page.Number][]byte
}

// holding also gives up a reference to a page that another in the batch needs in its other version.
func holding(pages []codec.Page) receiver {
	r := receiver{map[codec.Ref][]byte{}, map[page.Number][]byte{}}
	for i, p := range pages {
		r.olds[p.Number] = p.Old
		if other := r.refs[p.Same]; other != nil && !slices.Equal(other, p.Content) {
			pages[i].Same = codec.Ref{}
		} else if p.Same.Source != codec.None {
			r.refs[p.Same] = p.Content
		}
	}
	return r
}

func (r receiver) Read(ref codec.Ref, dst []byte) error {
	copy(dst, r.refs[ref])
	return nil
}

func (r receiver) Old(n page.Number, dst []byte) error {
	copy(dst, r.olds[n])
	return nil
}
