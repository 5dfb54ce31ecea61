package receive

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A flight is a batch that is being applied beside others. The copy ends up as if they had been applied in turn, by two rules:
// a batch reads a page only once each earlier one that has it is written, and it is written only once those
// earlier ones are that share a page with it, and those that may read its pages have done so.
type flight struct {
	codec.Outline
	source  codec.Source // as references name its volume
	earlier []*flight    // that had not landed when it set out

	decoded chan struct{} // it reads no more
	landed  chan struct{} // it is written, or has failed
}

// flights lists a session's, oldest first. One goroutine at a time may use it.
type flights []*flight

func (all *flights) add(v protocol.Volume, o codec.Outline) *flight {
	*all = slices.DeleteFunc(*all, func(f *flight) bool { return chans.Closed(f.landed) })
	f := &flight{Outline: o, source: protocol.SourceOf(v), earlier: slices.Clone(*all), decoded: make(chan struct{}), landed: make(chan struct{})}
	*all = append(*all, f)
	return f
}

func (f *flight) writes(ref codec.Ref) bool {
	if !f.spans(ref.Source, ref.Number, ref.Number) {
		return false
	}
	_, found := slices.BinarySearch(f.Numbers, ref.Number)
	return found
}

// spans reports whether any page from first to last lies between the batch's ends. The batches of a round lie one after another.
func (f *flight) spans(source codec.Source, first, last page.Number) bool {
	return source == f.source && len(f.Numbers) > 0 && f.Numbers[0] <= last && first <= f.Numbers[len(f.Numbers)-1]
}

func (f *flight) sharesAPageWith(e *flight) bool {
	return len(e.Numbers) > 0 && f.spans(e.source, e.Numbers[0], e.Numbers[len(e.Numbers)-1]) &&
		slices.ContainsFunc(e.Numbers, func(n page.Number) bool { return f.writes(codec.Ref{Source: e.source, Number: n}) })
}

// await returns once a page may be read.
func (f *flight) await(ref codec.Ref) {
	for _, e := range f.earlier {
		if e.writes(ref) {
			<-e.landed
		}
	}
}

// clear says that the batch reads no more, and returns once it may be written.
func (f *flight) clear() {
	close(f.decoded)
	for _, e := range f.earlier {
		if f.sharesAPageWith(e) {
			<-e.landed
		} else if e.Open || slices.ContainsFunc(e.Copies, f.writes) {
			<-e.decoded
		}
	}
	f.earlier = nil
}

// land follows clear.
func (f *flight) land() { close(f.landed) }

// inTurn is what a flight's decoder reads through.
type inTurn struct {
	codec.Held
	*flight
}

func (t inTurn) Old(n page.Number, dst []byte) error {
	t.await(codec.Ref{Source: t.source, Number: n})
	return t.Held.Old(n, dst)
}

func (t inTurn) Read(ref codec.Ref, dst []byte) error {
	t.await(ref)
	return t.Held.Read(ref, dst)
}
