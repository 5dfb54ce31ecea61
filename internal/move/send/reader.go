package send

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// mostAhead is how many batches a node's rounds read ahead for each core. The kernel may set any one aside for
// as long as several take, and the others should go on meanwhile.
const mostAhead = 4

// A reader cuts a round into batches, and reads them. For a link that outruns zstd it reads several at once, ahead of their turns.
type reader struct {
	transfer    *transfer
	round       policy.Round
	paced       bool
	all, unread source.Pages
	ahead       []*batch
	racing      bool // it is counted in encoder.racing
}

// A batch is some pages of one volume, on their way to a step.
type batch struct {
	volume  protocol.Volume
	round   policy.Round // as it was then
	planned int          // pages, with those that have turned out to be hot

	read   chan struct{} // closed once the rest is set
	based  []codec.Page
	parcel *source.Parcel
	err    error
}

// next returns the next batch, once it has been read. There must be one.
func (r *reader) next() *batch {
	t := r.transfer
	r.round.Capacity = t.capacity()
	r.round.Stored = t.session.Version() >= ledger.Version6 && t.flow.MayOutrun() && t.flow.Line().Outruns(t.session.Backlog())
	for width := r.width(); len(r.ahead) < width && r.unread.Len() > 0; {
		b, numbers := r.cut()
		r.ahead = append(r.ahead, b)
		go r.read(b, numbers)
	}
	b := r.ahead[0]
	r.ahead = r.ahead[1:]
	<-b.read
	return b
}

// width returns how many batches to have under way.
func (r *reader) width() int {
	if !r.round.Stored || !r.transfer.flow.Line().Fast() {
		return 1
	}
	racing := &r.transfer.sender.mover.encoder.racing
	if !r.racing {
		r.racing = true
		racing.Add(1)
	}
	all := min(float64(mostAhead*cap(r.transfer.sender.mover.encoder.reading)), pace.Share())
	return max(int(all)/int(racing.Load()), 1)
}

// cut takes the disk first. On a fast line the two go side by side, since one waits for three disks and the other for cores.
func (r *reader) cut() (*batch, []page.Number) {
	left := func(v protocol.Volume) float64 { return float64(len(r.unread[v])) / float64(max(len(r.all[v]), 1)) }
	v := protocol.Disk
	if left(v) == 0 || r.racing && left(protocol.Memory) > left(v) {
		v = protocol.Memory
	}
	n := min(len(r.unread[v]), r.round.Batch(r.transfer.plan.perPage[v]))
	if r.paced && pace.Share() < busyBelow {
		n = min(n, busyBatch)
	}
	numbers := r.unread[v][:n:n]
	r.unread[v] = r.unread[v][n:]
	slices.Sort(numbers) // the round may have been arranged
	return &batch{volume: v, round: r.round, planned: n, read: make(chan struct{})}, numbers
}

func (r *reader) read(b *batch, numbers []page.Number) {
	defer close(b.read)
	t, s := r.transfer, r.transfer.sender
	read := s.source.Read
	if b.round.Stored {
		read = s.source.ReadStored
		s.mover.encoder.reading <- struct{}{}
		defer func() { <-s.mover.encoder.reading }()
	}
	if b.round.Long {
		numbers = s.source.Select(b.volume, numbers, t.plan.sends) // more is known of them than when the round began
		if b.volume == protocol.Memory {
			b.based, numbers = s.mirror.Based(numbers)
		}
	}
	b.parcel, b.err = read(t.session.Context(), b.volume, numbers)
}

// close waits for the batches that were read in vain.
func (r *reader) close() {
	for _, b := range r.ahead {
		<-b.read
	}
	if r.racing {
		r.transfer.sender.mover.encoder.racing.Add(-1)
	}
}
