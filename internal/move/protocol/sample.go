package protocol

import (
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
)

const sampleSize = 127 // a prime, so as not to fall in step with a program's layout

// A Sample is the hashes of a few pages that are spread evenly over a memory.
type Sample []page.Hash

// TakeSample returns one of a memory of so many pages.
func TakeSample(pages int, hash func(page.Number) page.Hash) Sample {
	s := make(Sample, min(sampleSize, pages))
	for i := range s {
		s[i] = hash(s.number(i, pages))
	}
	return s
}

func (s Sample) number(i, pages int) page.Number { return page.Number(i * pages / len(s)) }

// Resembles reports whether most of what a copy holds is likely to be in the memory still.
func (s Sample) Resembles(held *hashtree.Tree) bool {
	var same, other int
	for i, h := range s {
		switch held.Get(s.number(i, held.Pages())) {
		case page.Absent:
		case h:
			same++
		default:
			other++
		}
	}
	return same > other
}
