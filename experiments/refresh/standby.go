package main

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// order is that in which a round sends the volumes.
var order = []codec.Source{codec.Disk, codec.Memory}

// pages lists some pages of each volume.
type pages [codec.Memory + 1][]page.Number

// A batch is what a sender would give the codec, with all that the receiver would read to decode it.
type batch struct {
	volume codec.Source
	pages  []codec.Page
	held   map[codec.Ref][]byte
}

func (b *batch) Read(ref codec.Ref, dst []byte) error {
	if copy(dst, b.held[ref]) == 0 {
		return fmt.Errorf("the receiver was not expected to read %v", ref)
	}
	return nil
}

func (b *batch) Old(n page.Number, dst []byte) error {
	return b.Read(codec.Ref{Source: b.volume, Number: n}, dst)
}

// A standby is a copy of a desktop, and what its sender knows of it.
type standby struct {
	of *desktop
	sender
	held  volumes
	where map[page.Hash]codec.Ref // checked before use
	index *codec.Index            // from the first round
}

// A sender's fields are the ways in which it differs from the product's, so each is off but to measure what that difference is worth.
// journal/dense-coder.md and journal/heap-coder.md have the results.
type sender struct{ noDiskSplices, diskDiffs, noHeaps bool }

// newStandby returns the one that a desktop leaves behind, or else that of a site which has only the image.
func newStandby(d *desktop, how sender, firstVisit bool) *standby {
	s := &standby{of: d, sender: how, where: map[page.Hash]codec.Ref{}}
	s.held[codec.Base], s.held[codec.Disk] = d.image, slices.Clone(d.image)
	s.held[codec.Memory] = slices.Repeat([]*version{zeros}, len(d.volumes[codec.Memory]))
	for volume, numbers := range s.lacking() {
		for _, n := range numbers {
			if !firstVisit {
				s.set(codec.Ref{Source: codec.Source(volume), Number: n}, d.volumes[volume][n])
			}
		}
	}
	return s
}

func (s *standby) at(ref codec.Ref) *version { return s.held[ref.Source][ref.Number] }

func (s *standby) set(ref codec.Ref, v *version) {
	if old := s.at(ref).hash; s.where[old] == ref {
		delete(s.where, old)
	}
	if _, known := s.where[v.hash]; !known {
		s.where[v.hash] = ref
	}
	s.held[ref.Source][ref.Number] = v
}

func (s *standby) find(h page.Hash) codec.Ref {
	if n, ok := s.of.based[h]; ok {
		return codec.Ref{Source: codec.Base, Number: n}
	}
	return s.where[h]
}

func (s *standby) lacking() (lacking pages) {
	for _, volume := range order {
		lacking[volume] = differing(s.of.volumes[volume], s.held[volume])
	}
	return lacking
}

// round does what a sender's long round does.
func (s *standby) round(todo pages) (batches []*batch) {
	if s.index == nil {
		s.fillIndex()
	}
	for _, volume := range order {
		for numbers := range slices.Chunk(todo[volume], policy.MostBatch) {
			batches = append(batches, s.take(volume, numbers))
		}
	}
	return batches
}

func (s *standby) fillIndex() {
	s.index = codec.NewIndex(len(s.held[codec.Memory]))
	for n, v := range s.of.volumes[codec.Memory] {
		ref := codec.Ref{Source: codec.Memory, Number: page.Number(n)}
		if same := s.find(v.hash); same.Source == codec.Base {
			ref = same
		}
		if v != zeros && s.at(ref).hash == v.hash {
			s.index.Add(ref, codec.AnchorsOf(v.content))
		}
	}
}

// pack describes pages by what the standby holds, without splices.
func (s *standby) pack(volume codec.Source, numbers []page.Number) *batch {
	b := &batch{volume: volume, held: map[codec.Ref][]byte{}}
	for _, n := range numbers {
		ref, v := codec.Ref{Source: volume, Number: n}, s.of.volumes[volume][n]
		p := codec.Page{Number: n, Hash: v.hash, Content: v.content}
		if v != zeros {
			p.Same = s.find(v.hash)
		}
		switch old := s.at(ref); {
		case p.Same.Source != codec.None:
			b.held[p.Same] = s.at(p.Same).content
		case volume == codec.Memory || s.diskDiffs || old == zeros || s.find(old.hash).Source == codec.Base:
			p.Old, b.held[ref] = old.content, old.content
		}
		b.pages = append(b.pages, p)
	}
	return b
}

// take packs pages with splices, and from then on counts them as the standby's.
func (s *standby) take(volume codec.Source, numbers []page.Number) *batch {
	b := s.pack(volume, numbers)
	read := func(ref codec.Ref, dst []byte) bool {
		v := s.at(ref)
		b.held[ref] = v.content
		copy(dst, v.content)
		return ref.Source != codec.Disk || v.hash == s.of.volumes[codec.Disk][ref.Number].hash // a sender keeps no old blocks
	}
	if !s.noHeaps {
		codec.AllowHeaps(b.pages)
	}
	anchors := make([]codec.Anchors, len(numbers))
	for i := range b.pages {
		if b.pages[i].HasContent() {
			anchors[i] = s.index.Match(&b.pages[i], read)
		}
	}
	for i, n := range numbers {
		ref := codec.Ref{Source: volume, Number: n}
		if s.set(ref, s.of.volumes[volume][n]); volume == codec.Memory || !s.noDiskSplices {
			s.index.Add(ref, anchors[i])
		}
	}
	return b
}

// price returns what the pages take on the link, from a sample as a sender's is.
func (s *standby) price(volume codec.Source, numbers []page.Number) int64 {
	sample := make([]page.Number, policy.Samples(len(numbers)))
	for i := range sample {
		sample[i] = numbers[(2*i+1)*len(numbers)/(2*len(sample))]
	}
	return int64(len(codec.Encode(nil, s.pack(volume, sample).pages, codec.Fast)) * len(numbers) / max(len(sample), 1))
}
