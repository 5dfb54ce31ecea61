package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
)

// An Effort bounds the time that the encoder may spend on a batch.
type Effort uint8

// The efforts, from least to most.
const (
	Hurried Effort = iota
	Ordinary
	Thorough
	Utmost
	Dense // at both ends, and far too slow to keep the link full: see HasTime
)

// A Round sizes the batches of one pass over what a receiver lacks.
type Round struct {
	Capacity int64 // of the link, in bytes a second
	Memory   int64 // the desktop's, in bytes
	Ahead    bool  // nobody waits for it
	Long     bool  // it leaves out the pages that keep changing
	Dense    bool  // its batches take that effort, if they repay it
	Short    bool  // as Move.Short says
	Stored   bool  // its pages go as they are stored: see Line.Outruns

	size int // pages, of the next batch
}

const (
	storedBatch = 256      // pages, which stay in a core's own cache from their reading to their packing
	mostReserve = 16 << 20 // bytes
)

// LongRound reports whether a move's round of so many bytes is worth holding the hot pages back from.
func LongRound(bytes, capacity int64) bool { return bytes >= carried(capacity, holdHotFor) }

// NearEnd reports whether the receiver should start to load the memory, to have it ready when the rest has been sent.
func NearEnd(left, memory, capacity int64) bool {
	return OnLink(left, capacity) < loadLead+OnLink(memory, loadRate)
}

// Batch returns how many pages to send next, if each takes so many bytes on the link.
// A long round's first batch is small, so that the link starts at once.
func (r *Round) Batch(perPage float64) int {
	if r.Stored {
		return storedBatch
	}
	fitting := int(float64(carried(r.Capacity, batchTime)) / max(perPage, 1))
	if !r.Long {
		return min(max(fitting, leastBatch), MostBatch)
	}
	most := MostBatch
	if r.Ahead {
		most = min(most, page.Count(r.Memory)/aheadBatchPart)
	}
	size := max(r.size, leastBatch)
	r.size = min(2*size, most)
	return max(min(size, fitting), leastBatch)
}

// Reserve returns how many encoded bytes may wait for a link that grants the given rate.
func (r *Round) Reserve(rate int64) int64 {
	if !r.Long {
		return 0
	}
	return min(carried(rate, reserveTime), mostReserve)
}

// Effort returns the most for the next batch. The higher ones take long to start, and save a move too little near its end.
// The highest has tables of 90 MB, which a small refresh is not worth.
func (r *Round) Effort(left int64) Effort {
	switch little := OnLink(left, r.Capacity) < utmostFrom; {
	case !r.Ahead && r.Short:
		return Hurried
	case !r.Ahead && little:
		return Ordinary
	case little:
		return Thorough
	}
	return Utmost
}

// Samples returns how many of so many pages to encode, to estimate their cost.
func Samples(pages int) int { return min(pages, max(pages/samplePart, leastSamples), mostSamples) }

// A Price is what each of some pages took on the link, when a sample was last encoded.
type Price struct {
	PerPage float64
	Pages   int
	At      time.Time
}

// Holds reports whether the price may stand for so many pages now, while their transfer waits.
func (p Price) Holds(now time.Time, pages int) bool {
	return p.PerPage > 0 && now.Sub(p.At) < priceLife && !apart(int64(pages), int64(p.Pages))
}

// Recent reports whether the round that was planned at a time still shows what the next one's pages cost.
func Recent(now, planned time.Time) bool { return now.Sub(planned) <= recently }
