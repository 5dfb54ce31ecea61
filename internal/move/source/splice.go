package source

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// NoSplices is a rate for Mirror.Take.
const NoSplices = 0

// SpliceRate returns a link's rate, or NoSplices if the search for them would take more time than it saves there.
func SpliceRate(rate int64) int64 {
	if rate > 400*policy.Mbit {
		return NoSplices
	}
	return rate
}

const (
	spliceChunk = 256 // pages

	// On a faster link, a page goes sooner than it is recoded, or coded as a heap.
	fastestRecoded = 200 * policy.Mbit
)

// The search for a page may take as long as so many bytes hold the link, which is about what a real one comes to if it is not found.
// A batch that has had its time goes as it is, so a busy machine sends more and does not wait.
var searchWorth = [...]int64{protocol.Disk: page.Size, protocol.Memory: 768}

// splice finds stretches of the pages in published layers, in the image and in what the receiver holds now.
// The disk counts for memory too, since a file that has been downloaded also lies in buffers, at other offsets.
func (m *Mirror) splice(p *Parcel, rate int64) {
	if m.ReadsHeaps && rate <= fastestRecoded {
		codec.AllowHeaps(p.pages)
	}
	s, wanted := m.source, 0
	for i := range p.pages {
		if p.pages[i].HasContent() {
			wanted++
		}
	}
	anchors, began, matcher, recodes := make([]codec.Anchors, len(p.pages)), time.Now(), m.matcher(p), p.recodes(rate)
	_ = parallel.Chunks(len(p.pages), spliceChunk, func(from, to int) error {
		if time.Since(began) > policy.OnLink(int64(wanted)*searchWorth[p.volume]+p.recoded.Load(), rate) {
			return nil
		}
		if recodes {
			p.recoded.Add(int64(matcher.Recode(p.pages[from:to])))
		}
		copy(anchors[from:], matcher.Match(p.pages[from:to]))
		return nil
	})
	if index := s.indexes[p.volume].Load(); index != nil {
		for i, found := range anchors {
			if found != nil {
				index.Add(codec.Ref{Source: protocol.SourceOf(p.volume), Number: p.numbers[i]}, found)
			}
		}
	}
}

func (m *Mirror) matcher(p *Parcel) codec.Matcher {
	s := m.source
	matcher := codec.Matcher{Hints: p.view.Hints, Read: func(ref codec.Ref, dst []byte) bool {
		switch ref.Source {
		case codec.Base:
			return ref.Number.Offset() < s.image.Size() && s.image.Read(ref.Number, dst) == nil
		case codec.Disk:
			return m.Covers(protocol.Disk) && s.readHeld(m.theirs.trees, protocol.Disk, ref.Number, dst)
		case codec.Memory:
			return m.Covers(protocol.Memory) && s.readHeld(m.theirs.trees, protocol.Memory, ref.Number, dst)
		}
		return p.view.Read(ref, dst)
	}}
	for v := range s.indexes {
		if index := s.indexes[v].Load(); index != nil {
			matcher.Indexes = append(matcher.Indexes, index.Index)
		}
	}
	return matcher
}

func (p *Parcel) recodes(rate int64) bool {
	return p.volume == protocol.Disk && rate <= fastestRecoded && p.view.HasDeflated()
}

// readHeld reads any page as a receiver holds it, and reports whether that version is still at hand.
func (s *Source) readHeld(held protocol.Trees, v protocol.Volume, n page.Number, dst []byte) bool {
	if int(n) >= held[v].Pages() || held[v].Get(n) == page.Absent {
		return false
	}
	if v == protocol.Disk {
		return s.readVersion(n, held[v].Get(n), dst)
	}
	return s.shadow.read([]page.Number{n}, func(int) []byte { return dst })[0] == held[v].Get(n)
}

func (s *Source) readVersion(n page.Number, h page.Hash, dst []byte) bool {
	defer s.overlay.Reading()()
	return s.overlay.Store().ReadVersion(n, h, dst)
}
