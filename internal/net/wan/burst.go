package wan

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const (
	// maxOutage is the longest total loss of packets that a burst is sure to survive.
	maxOutage = 10 * time.Millisecond

	// longLossRun is how many packets in a row a burst can lose with no spare parity, unless they last longer than an outage.
	longLossRun = 4 * usualLossRun

	// That takes as many parity shards, however small the message. So a small one is cut
	// finer, into up to fineShards of at least fineShard bytes, and its parity shrinks with them.
	fineShard  = 100
	fineShards = 16

	// Spare parity takes at most this part of the rate.
	sparePart = 4

	// maxCatchUp bounds how much a sender that ran late puts on the link at once.
	maxCatchUp = 10 * time.Millisecond

	// shardOverhead is what the link carries for each shard beside the shard, IPv4 and UDP included.
	shardOverhead = 20 + 8 + packetOverhead + layoutSize
)

func (l layout) finer() layout { return l.withData(min(l.size/fineShard, fineShards)) }

// Pacing says how a burst is sent.
type Pacing struct {
	Rate int // bytes a second on the link, headers included

	// Spare adds parity for a total outage. That can be twice the message, so it is for
	// one that nothing follows, whose loss the recipient could not notice.
	Spare bool
}

// A schedule says when each shard of a burst leaves. The data and
// the parity for ordinary losses are prompt: they go at the full rate.
type schedule struct {
	layout
	prompt              int // shards
	promptGap, spareGap time.Duration
}

// newSchedule makes the spare parity as much as an outage can take of the burst. If that is more than twice
// the data, twice the data will do: it is spread over two outages' time, so half of it outlasts the one.
func newSchedule(size int, p Pacing) schedule {
	l := newLayout(size).finer()
	gap := max(time.Second*time.Duration(l.shardSize+shardOverhead)/time.Duration(p.Rate), 1)
	outage := int(maxOutage/gap) + 1
	run := min(longLossRun, outage)
	s := schedule{layout: l.withParity(run), promptGap: gap}
	if s.prompt = s.shards(); p.Spare {
		s.layout = l.withParity(run + min(outage, 2*l.dataShards()))
		s.spareGap = max(sparePart*gap, 2*maxOutage/time.Duration(max(s.shards()-s.prompt, 1)))
	}
	return s
}

// departure returns how long after the first shard the given one leaves.
func (s schedule) departure(shard int) time.Duration {
	prompt := min(shard, s.prompt)
	return time.Duration(prompt)*s.promptGap + time.Duration(shard-prompt)*s.spareGap
}

// BurstLoad returns how long a Burst of the given size holds up the next to the same node.
func BurstLoad(size, bytesPerSecond int) time.Duration {
	if size <= 0 || bytesPerSecond <= 0 {
		return 0
	}
	s := newSchedule(size, Pacing{Rate: bytesPerSecond})
	return s.departure(s.prompt)
}

// Burst sends one message on the Datagram lane, and then its parity. Bursts to one node take turns,
// so that together they keep to the rate. Cancel ctx once the recipient answers, to save the rest.
func (t *Transport) Burst(ctx context.Context, to cluster.Node, payload []byte, pacing Pacing) error {
	if pacing.Rate <= 0 {
		return fmt.Errorf("burst to %s: a rate of %d bytes a second is not above zero", to, pacing.Rate)
	}
	p, err := t.recipient(to, Datagram, len(payload))
	if err == nil {
		err = t.burst(ctx, p, payload, newSchedule(len(payload), pacing))
	}
	if err != nil {
		return fmt.Errorf("burst to %s: %w", to, err)
	}
	return nil
}

func (t *Transport) burst(ctx context.Context, to *peer, payload []byte, s schedule) error {
	parity := sync.OnceValues(func() ([][]byte, error) { return s.parityShards(payload) })
	var encoder sync.WaitGroup
	defer encoder.Wait()
	encoder.Go(func() { _, _ = parity() })

	message, prefix, via := to.sealer.nextMessage(), s.encode(), to.way.use().via
	send := func(i int) error {
		var shard []byte
		if i < s.dataShards() {
			shard = s.dataShard(payload, i)
		} else if shards, err := parity(); err == nil {
			shard = shards[i-s.dataShards()]
		} else {
			return err
		}
		hop, packet := to.through(via, to.sealer.seal(kindShard, message, i, prefix, shard))
		return t.writePacket(ctx, hop, packet)
	}
	var err error
	select {
	case to.turn <- struct{}{}:
		err = pace(ctx, 0, s.prompt, s.promptGap, send)
		<-to.turn
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return err
	}
	if s.shards() > s.prompt {
		cmp.Or(via, to).width.sound()
	}
	return pace(ctx, s.prompt, s.shards(), s.spareGap, send)
}

// pace sends a range of shards, one in each gap. Departures count from the start, so
// a timer that fires late does not lower the rate.
func pace(ctx context.Context, first, end int, gap time.Duration, send func(shard int) error) error {
	due := time.Now()
	for i := first; i < end; i, due = i+1, due.Add(gap) {
		if wait := time.Until(due); wait > 0 {
			_ = clock.Sleep(ctx, wait)
		} else if -wait > maxCatchUp {
			due = due.Add(-wait - maxCatchUp)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		if err := send(i); err != nil {
			return err
		}
	}
	return nil
}
