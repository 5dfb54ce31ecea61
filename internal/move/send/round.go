package send

import (
	"context"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const (
	// A batch should hold the link for about batchTime. A round's first is small, so that the link starts at once.
	batchTime  = 50 * time.Millisecond
	leastBatch = 128 // pages
	mostBatch  = 2048

	// Copying ahead goes on all day, so its batches are at most this part of the memory, and their buffers small beside it.
	aheadPart = 256

	// fastLink is more, in bytes a second, than a core can encode for.
	fastLink = 64 << 20

	// A move holds back pages that keep changing while the others would take at least this long.
	holdHotFor = 100 * time.Millisecond

	// A volume's cost is estimated by encoding up to this many of its pages, unless a short round has just shown it.
	mostSamples = 256
	leastSample = 24
	recently    = 200 * time.Millisecond
)

// copying holds a round back on a machine that is overloaded, where the link is too fast to.
var copying = parallel.Chore{Crowd: 2, LongestRest: 250 * time.Millisecond}

// A plan is one round's work.
type plan struct {
	made    time.Time
	todo    [protocol.Volumes][]page.Number
	perPage [protocol.Volumes]float64 // bytes on the link
	lacking int                       // pages, hot ones included
	later   int64                     // bytes on the link for the hot pages
	holding bool                      // hot pages wait
}

func (p *plan) bytes() int64 {
	return int64(float64(len(p.todo[protocol.Disk]))*p.perPage[protocol.Disk] + float64(len(p.todo[protocol.Memory]))*p.perPage[protocol.Memory])
}

func (p *plan) pages() int { return len(p.todo[protocol.Disk]) + len(p.todo[protocol.Memory]) }

// survey scans the desktop, and plans a round.
func (t *transfer) survey(ctx context.Context) (err error) {
	if err := t.checkpoint(ctx); err != nil {
		return err
	}
	if t.ours, err = t.scan(t.forecast.short()); err != nil {
		return err
	}
	theirs, last := t.mirrored(), t.plan
	all := plan{made: time.Now(), todo: t.differences(theirs)}
	if all.lacking = all.pages(); theirs == &t.theirs && t.aimed().move == "" {
		defer t.noteLag()
	}
	for v, numbers := range all.todo {
		if all.perPage[v] = t.spent[v].perPage(); time.Since(last.made) > recently || last.holding || all.perPage[v] == 0 {
			if all.perPage[v], err = t.estimate(ctx, theirs, protocol.Volume(v), numbers); err != nil {
				return err
			}
		}
		t.spent[v].reset()
	}
	ahead, cold := t.aimed().move == "", all
	least := int64(float64(t.capacity()) * holdHotFor.Seconds())
	if t.plan = all; !ahead && all.bytes() < least {
		return nil
	}
	for v, numbers := range all.todo {
		if cold.todo[v] = t.cold(protocol.Volume(v), slices.Clone(numbers), ahead); ahead && len(cold.todo[v]) < len(numbers) {
			if cold.perPage[v], err = t.estimate(ctx, theirs, protocol.Volume(v), cold.todo[v]); err != nil {
				return err
			}
		}
	}
	if ahead || cold.bytes() >= least {
		cold.holding, cold.later = true, max(all.bytes()-cold.bytes(), 0)
		t.plan = cold
	}
	return nil
}

func (t *transfer) differences(theirs *mirror) (todo [protocol.Volumes][]page.Number) {
	for v := range protocol.Volumes {
		if t.sends(v) {
			todo[v] = slices.Collect(hashtree.Diff(t.ours[v], theirs.trees[v]))
		}
	}
	return todo
}

// capacity returns the path's rate, as the schedulers have it or else as this site's operator does.
func (t *transfer) capacity() int64 {
	if s := t.flow.Status(); s.Known {
		return s.Capacity
	}
	return t.Link.Policy().Rate
}

// estimate returns what a page costs on the link, from an even sample.
func (t *transfer) estimate(ctx context.Context, theirs *mirror, v protocol.Volume, numbers []page.Number) (float64, error) {
	sample := make([]page.Number, min(len(numbers), min(max(len(numbers)/32, leastSample), mostSamples)))
	if len(sample) == 0 {
		return 0, nil
	}
	for i := range sample {
		sample[i] = numbers[(2*i+1)*len(numbers)/(2*len(sample))]
	}
	p, err := t.pack(ctx, theirs, v, sample)
	if err != nil {
		return 0, err
	}
	defer p.release()
	return float64(len(codec.Encode(nil, p.pages, codec.Fast))) / float64(len(sample)), nil
}

// round sends what is planned. It stops early if a copy ahead becomes a move, which plans differently.
func (t *transfer) round() error {
	t.want()
	t.log.Debug("a round begins", "pages", t.plan.pages(), "bytes", t.plan.bytes(), "later", t.plan.later, "loaded", t.forecast.loaded, "freeze", t.forecast.freeze())
	ahead := t.beginRound().MoveID == ""
	size, most := leastBatch, mostBatch
	if ahead {
		most = min(most, page.Count(t.record.Spec.MemoryBytes)/aheadPart)
	}
	for v := range protocol.Volumes {
		for len(t.plan.todo[v]) > 0 && ahead == (t.aimed().move == "") {
			fitting := int(float64(t.capacity()) * batchTime.Seconds() / max(t.plan.perPage[v], 1))
			n := min(len(t.plan.todo[v]), max(min(size, fitting), leastBatch))
			if !t.plan.holding {
				n = min(len(t.plan.todo[v]), max(fitting, leastBatch), mostBatch)
			}
			numbers := t.plan.todo[v][:n:n]
			t.plan.todo[v], size = t.plan.todo[v][n:], min(2*size, most)
			began := time.Now()
			if err := t.sendBatch(v, numbers, ahead); err != nil {
				return err
			}
			if t.capacity() > fastLink && t.plan.pages() > leastBatch && t.opened.IsZero() {
				copying.Rest(began)
			}
		}
	}
	return t.session.flush()
}
