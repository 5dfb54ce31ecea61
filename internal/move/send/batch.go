package send

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	// A long round encodes this far ahead of the link, which then stays full through pages that come to almost nothing.
	reserveTime = 400 * time.Millisecond

	// loadRate is how many bytes a second a receiver puts into a process.
	loadRate = 512 << 20

	// encodingCores leaves room, within two cores, for reading, hashing, splices and the shadow.
	encodingCores = 0.6
)

func (t *transfer) sendBatch(v protocol.Volume, numbers []page.Number, ahead bool) error {
	var reserve int64
	if t.plan.holding {
		reserve = int64(float64(t.flow.Status().Rate) * reserveTime.Seconds())
	}
	if err := t.session.room(reserve); err != nil {
		return err
	}
	if t.plan.holding {
		if err := t.await(t.session.ctx); err != nil { // pages that wait for the link in a batch only grow stale there
			return err
		}
	}
	planned := len(numbers)
	if t.plan.holding {
		numbers = t.cold(v, numbers, ahead) // more is known of them than when the round began
	}
	splice := t.splicer()
	based, own := t.based(v, numbers)
	pages, err := t.take(v, own)
	if err != nil {
		return err
	}
	splice(v, pages)
	for _, p := range based {
		t.theirs.set(v, p.Number, p.Hash)
	}
	remembered := make(chan struct{})
	defer close(remembered)
	defer t.remember(v, pages) // while they are encoded
	t.plan.lacking -= len(numbers)
	load := !ahead && !t.loading && t.nearEnd()
	t.loading = t.loading || load
	left, expected, rate := t.plan.left(), int64(float64(planned)*t.plan.perPage[v]), t.capacity()
	most := t.mostEffort(ahead)
	if ahead || len(numbers) == planned {
		t.flow.Revise(-expected)
	} else {
		t.flow.Revise(-int64(float64(len(numbers)) * t.plan.perPage[v]))
	}
	return t.session.send(func(seq uint64) []byte {
		st := protocol.Step{Seq: seq, Load: load, Batches: []protocol.Batch{{Volume: v, Data: t.encode(pages.pages, rate, most)}}}
		if len(based) > 0 { // second, since the others may refer to what these replace
			st.Batches = append(st.Batches, protocol.Batch{Volume: v, Data: codec.Encode(nil, based, codec.Fast)})
		}
		frame := protocol.Frames.Frame(st)
		t.session.workers.Go(func() {
			<-remembered
			pages.release()
		})
		t.flow.Revise(int64(len(frame)))
		t.spent[v].add(len(numbers), len(frame))
		t.update(func(p *Progress) { p.BytesLeft, p.BytesSent = left, p.BytesSent+int64(len(frame)) })
		return frame
	})
}

// based sets apart the pages of memory that were blocks of the image at the last scan. A long round
// sends those without reading them again: if one has changed since, the next scan will show it.
func (t *transfer) based(v protocol.Volume, numbers []page.Number) (based []codec.Page, own []page.Number) {
	if v != protocol.Memory || !t.plan.holding {
		return nil, numbers
	}
	for _, n := range numbers {
		h := t.ours[protocol.Memory].Get(n)
		if block, ok := t.image.Find(h); ok {
			based = append(based, codec.Page{Number: n, Hash: h, Same: codec.Ref{Source: codec.Base, Number: block}})
		} else {
			own = append(own, n)
		}
	}
	return based, own
}

// mostEffort bounds the level of the next batch. The higher ones take long to start, and save a move too little near its end.
// The highest has tables of 90 MB, which a small refresh is not worth.
func (t *transfer) mostEffort(ahead bool) codec.Level {
	switch left := onLink(t.plan.bytes(), t.capacity()); {
	case !ahead && t.forecast.short():
		return codec.Urgent
	case !ahead && left < 2*time.Second:
		return codec.Good
	case left < 2*time.Second:
		return codec.Better
	}
	return codec.Best
}

// encode spends as much time on a batch as still keeps the link full, up to the given level.
func (m *Mover) encode(pages []codec.Page, rate int64, most codec.Level) []byte {
	level := most
	if most != codec.Urgent {
		level = min(most, m.governor.Level(float64(rate), encodingCores))
	}
	if level == codec.Better || level == codec.Best {
		m.encoders <- struct{}{}
		defer func() { <-m.encoders }()
	}
	start := time.Now()
	data := codec.Encode(nil, pages, level)
	m.governor.Observe(level, len(data), time.Since(start))
	return data
}

// take packs pages for the next batch, and from then on counts them as the receiver's.
func (t *transfer) take(v protocol.Volume, numbers []page.Number) (*parcel, error) {
	p, err := t.pack(t.session.ctx, &t.theirs, v, numbers)
	if err != nil {
		return nil, err
	}
	for i, n := range numbers {
		t.theirs.set(v, n, p.hashes[i])
	}
	return p, nil
}

// remember keeps sent pages to make their next diffs against.
func (t *transfer) remember(v protocol.Volume, p *parcel) {
	if v == protocol.Memory && t.aimed().first {
		t.shadow.Put(p.numbers, p.hashes, p.content)
	}
}

// nearEnd reports whether the receiver should start to load the memory, to have it ready when the rest has been sent.
func (t *transfer) nearEnd() bool {
	return onLink(t.plan.bytes()+t.plan.later, t.capacity()) < time.Second+onLink(t.record.Spec.MemoryBytes, loadRate)
}
