package codec

import (
	"bytes"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// Limits on the changed bytes of a diff.
const (
	smallDiff = 64  // below this, a diff wins however many runs it has
	largeDiff = 512 // from this on, a dictionary wins, because it also finds what has moved
)

// choose decides how a page with content of its own goes, and adds it to d if that is as a diff.
func (d *delta) choose(p *Page, primed bool) kind {
	if k := p.heapKind(); k != whole {
		return k
	}
	if p.Old == nil || page.IsZero(p.Old) && page.Size-bytes.Count(p.Content, []byte{0}) >= largeDiff {
		return inFull(p, false)
	}
	longer, runs := d.with(p.Old, p.Content)
	switch size := len(longer.changes) - len(d.changes); {
	case size < smallDiff, size < largeDiff && runs == 1:
	case size >= largeDiff && primed && inFull(p, primed) == rewritten:
		return rewritten
	case page.Size-p.spliced() < size, !spares(p.Old, p.Content, runs):
		return inFull(p, primed)
	}
	*d = longer
	return diff
}

func inFull(p *Page, primed bool) kind {
	switch {
	case isNoise(p.Content):
		return noise
	case primed && !page.IsZero(p.Old):
		return rewritten
	}
	return whole
}

// spares reports whether at least n words are both unchanged and the first of their value in the page.
// After compression such a word costs about as much as a run of a diff, and a repeated word very little.
func spares(old, now []byte, n int) bool {
	const hashBits = 10
	var seen [1 << hashBits]uint64
	for at := 0; at < page.Size && n > 0; at += wordSize {
		w := word(now, at)
		if slot := &seen[w*0x9E3779B97F4A7C15>>(64-hashBits)]; *slot != w && w != 0 {
			if *slot = w; w == word(old, at) {
				n--
			}
		}
	}
	return n == 0
}

// isNoise reports whether data, apart from any runs of equal words, looks random. It samples words,
// and counts the pairs of equal bytes among them: in noise, one pair in 256.
func isNoise(data []byte) bool {
	const (
		samples = 128
		least   = 24 * wordSize // fewer bytes prove nothing
	)
	limit := func(n int) int { return n * n / 2 / 256 * 3 / 2 }
	var counts [256]uint16
	n, pairs := 0, 0
	stride := max(len(data)/wordSize/samples, 1) * wordSize
	for at := wordSize; at+wordSize <= len(data); at += stride {
		if word(data, at) == word(data, at-wordSize) {
			continue
		}
		for _, b := range data[at : at+wordSize] {
			pairs += int(counts[b])
			counts[b]++
		}
		if n += wordSize; pairs > limit(n+least) {
			return false
		}
	}
	return n >= least && pairs <= limit(n)
}
