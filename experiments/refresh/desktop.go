package main

import (
	"bytes"
	"iter"
	"path/filepath"
	"time"

	"github.com/driftdesk/driftdesk/experiments/internal/mapped"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/trace"
	"github.com/driftdesk/driftdesk/internal/move/codec"
)

// A version is some content of a page. It is never changed, so standbys and batches can share it.
type version struct {
	hash    page.Hash
	content []byte
}

var zeros = &version{page.Zero, make([]byte, page.Size)}

// versionOf shares the content of any block that the disk has had, since much of a memory is copies of those.
func (d *desktop) versionOf(volume codec.Source, content []byte) *version {
	if page.IsZero(content) {
		return zeros
	}
	hash := page.Sum(content)
	if n, ok := d.based[hash]; ok {
		return d.image[n]
	}
	v := d.written[hash]
	if v == nil {
		v = &version{hash, bytes.Clone(content)}
	}
	if volume == codec.Disk {
		d.written[hash] = v
	}
	return v
}

// volumes has the pages of the memory and of the disk.
type volumes [codec.Memory + 1][]*version

// A desktop plays a recording.
type desktop struct {
	volumes
	image   []*version
	based   map[page.Hash]page.Number
	written map[page.Hash]*version
	uses    []byte

	// Pages with this use or a higher one become zeros, as if the guest had reported them.
	reported trace.Use

	followers []func(until time.Duration) (more bool, err error)
}

func openDesktop(dir string, reported trace.Use) (*desktop, error) {
	t, err := trace.Open(dir)
	if err != nil {
		return nil, err
	}
	d := &desktop{written: map[page.Hash]*version{}, based: map[page.Hash]page.Number{}, uses: make([]byte, trace.UseMapPages(t.Pages())*page.Size), reported: reported}
	if err := d.mapImage(filepath.Join(dir, trace.BaseFile)); err != nil {
		return nil, err
	}
	d.volumes[codec.Disk] = append([]*version(nil), d.image...)
	for range t.Pages() {
		d.volumes[codec.Memory] = append(d.volumes[codec.Memory], zeros)
	}
	into := func(volume codec.Source) func(trace.Step) {
		return func(s trace.Step) { d.volumes[volume][s.Page] = d.versionOf(volume, s.Content) }
	}
	d.follow(t.Memory(), into(codec.Memory))
	d.follow(t.DiskSteps(), into(codec.Disk))
	d.follow(t.UseMapSteps(), func(s trace.Step) { copy(d.uses[s.Page.Offset():], s.Content) })
	d.follow(t.Steps(0), into(codec.Memory))
	_, err = d.advance(0)
	return d, err
}

func (d *desktop) mapImage(path string) error {
	image, err := mapped.File(path)
	if err != nil {
		return err
	}
	for n := range len(image) / page.Size {
		v := zeros
		if content := page.At(image, n); !page.IsZero(content) {
			v = &version{page.Sum(content), content}
			d.based[v.hash] = page.Number(n)
		}
		d.image = append(d.image, v)
	}
	return nil
}

func (d *desktop) follow(steps iter.Seq2[trace.Step, error], apply func(trace.Step)) {
	next, _ := iter.Pull2(steps) // which ends with the program
	step, err, more := next()
	d.followers = append(d.followers, func(until time.Duration) (bool, error) {
		for ; more && err == nil && step.At <= until; step, err, more = next() {
			apply(step)
		}
		return more, err
	})
}

// advance plays the recording up to a time, and reports whether its memory has more steps.
func (d *desktop) advance(until time.Duration) (more bool, err error) {
	for _, follow := range d.followers {
		if more, err = follow(until); err != nil {
			return false, err
		}
	}
	for n := range d.volumes[codec.Memory] {
		if trace.Use(d.uses[n]) >= d.reported {
			d.volumes[codec.Memory][n] = zeros
		}
	}
	return more, nil
}

// differing returns the pages in which two copies of a volume differ.
func differing(a, b []*version) (numbers []page.Number) {
	for n := range a {
		if a[n] != b[n] && a[n].hash != b[n].hash {
			numbers = append(numbers, page.Number(n))
		}
	}
	return numbers
}
