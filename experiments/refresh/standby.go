package main

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/policy"
)

var zeros = make([]byte, page.Size)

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

// A standby follows a recorded desktop. Pages are replaced and never changed, so batches can share them.
type standby struct {
	image []byte
	sender
	held    map[codec.Ref][]byte // where it differs from zeros and the image
	lacking map[codec.Ref][]byte
	where   map[uint64]codec.Ref // by a hash that is only good enough for an experiment; checked before use
	index   *codec.Index
}

// A sender's fields are the ways in which it differs from the product's.
type sender struct{ noDiskSplices, diskDiffs, memoryFirst bool }

// replay calls use with the batches of a first visit at the trace's start, and then with those of a refresh after each interval.
func (how sender) replay(dir string, every, until time.Duration, use func(at time.Duration, batches []*batch) error) error {
	t, err := trace.Open(dir)
	if err != nil {
		return err
	}
	s, err := newStandby(filepath.Join(dir, trace.BaseFile), t.Pages())
	if err != nil {
		return err
	}
	s.sender = how
	followers := []func(time.Duration) (bool, error){s.follow(codec.Memory, t.Memory()), s.follow(codec.Disk, t.DiskSteps()), s.follow(codec.Memory, t.Steps(0))}
	for at, more := time.Duration(0), true; more && at <= until; at += every {
		for _, follow := range followers {
			if more, err = follow(at); err != nil {
				return err
			}
		}
		if err := use(at, s.refresh()); err != nil {
			return err
		}
	}
	return nil
}

func newStandby(image string, pages int) (*standby, error) {
	file, err := os.Open(image)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	s := &standby{held: map[codec.Ref][]byte{}, lacking: map[codec.Ref][]byte{}, where: map[uint64]codec.Ref{}, index: codec.NewIndex(pages)}
	if s.image, err = unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED); err != nil {
		return nil, fmt.Errorf("map %s: %w", image, err)
	}
	for n := range len(s.image) / page.Size {
		s.where[xxh3.Hash(page.At(s.image, n))] = codec.Ref{Source: codec.Base, Number: page.Number(n)}
	}
	return s, nil
}

// follow returns what takes a volume's steps up to a time, and reports whether there are more.
func (s *standby) follow(volume codec.Source, steps iter.Seq2[trace.Step, error]) func(time.Duration) (bool, error) {
	next, _ := iter.Pull2(steps) // which ends with the program
	step, err, more := next()
	return func(until time.Duration) (bool, error) {
		for ; more && err == nil && step.At <= until; step, err, more = next() {
			s.lacking[codec.Ref{Source: volume, Number: step.Page}] = bytes.Clone(step.Content)
		}
		return more, err
	}
}

func (s *standby) at(ref codec.Ref) []byte {
	if content, ok := s.held[ref]; ok {
		return content
	}
	if ref.Source == codec.Memory {
		return zeros
	}
	return page.At(s.image, int(ref.Number))
}

// refresh does what a sender's long round does, but for holding the hot pages back.
func (s *standby) refresh() (batches []*batch) {
	maps.DeleteFunc(s.lacking, func(ref codec.Ref, content []byte) bool { return bytes.Equal(content, s.at(ref)) })
	lacking := map[codec.Source][]page.Number{}
	for ref, content := range s.lacking {
		lacking[ref.Source] = append(lacking[ref.Source], ref.Number)
		if same := s.find(content); ref.Source == codec.Memory && same.Source == codec.Base {
			s.index.Add(same, codec.AnchorsOf(content))
		}
	}
	order := []codec.Source{codec.Disk, codec.Memory}
	if s.memoryFirst {
		slices.Reverse(order)
	}
	for _, volume := range order {
		slices.Sort(lacking[volume])
		for numbers := range slices.Chunk(lacking[volume], policy.MostBatch) {
			batches = append(batches, s.take(volume, numbers))
		}
	}
	clear(s.lacking)
	return batches
}

func (s *standby) find(content []byte) codec.Ref {
	if ref, ok := s.where[xxh3.Hash(content)]; ok && bytes.Equal(s.at(ref), content) {
		return ref
	}
	return codec.Ref{}
}

func (s *standby) take(volume codec.Source, numbers []page.Number) *batch {
	b := &batch{volume: volume, held: map[codec.Ref][]byte{}}
	read := func(ref codec.Ref) []byte {
		b.held[ref] = s.at(ref)
		return b.held[ref]
	}
	anchors := make([]codec.Anchors, len(numbers))
	for i, n := range numbers {
		ref := codec.Ref{Source: volume, Number: n}
		p := codec.Page{Number: n, Hash: page.Sum(s.lacking[ref]), Content: s.lacking[ref]}
		if p.Hash != page.Zero {
			if p.Same = s.find(p.Content); p.HasContent() {
				if _, own := s.held[ref]; volume == codec.Memory || s.diskDiffs || !own || page.IsZero(s.at(ref)) {
					p.Old = read(ref)
				}
				anchors[i] = s.index.Match(&p, func(ref codec.Ref, dst []byte) bool { return copy(dst, read(ref)) > 0 })
			} else {
				read(p.Same)
			}
		}
		b.pages = append(b.pages, p)
	}
	for i, p := range b.pages {
		ref := codec.Ref{Source: volume, Number: p.Number}
		if s.held[ref] = p.Content; p.Same.Source != codec.Base {
			s.where[xxh3.Hash(p.Content)] = ref
		}
		if volume == codec.Memory || !s.noDiskSplices {
			s.index.Add(ref, anchors[i])
		}
	}
	return b
}
