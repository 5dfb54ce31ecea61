package send

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/move/source"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A round waits for the disk's index for at most this part of the time that its blocks would hold the link.
// A move waits for the longer one only if what has been indexed by then shows that some have merely shifted.
const studyPartOfMove, studyPartAtMost = 16, 2

// prepareSplices readies a long round to be made from what the receiver holds.
func (t *transfer) prepareSplices(ctx context.Context, ahead bool) {
	mirror, p := t.sender.mirror, &t.plan
	mirror.ReadsHeaps = t.session.Version() >= ledger.Version6
	for v := range protocol.Volumes {
		if len(p.todo[v]) == 0 || v == protocol.Memory && !ahead && t.nearEnd() {
			continue
		}
		bytes := int64(float64(len(p.todo[v])) * p.perPage[v])
		studied := mirror.Study(v, p.todo[v], bytes)
		outlasts := func(part int64) bool {
			select {
			case <-studied:
			case <-ctx.Done():
			case <-time.After(policy.OnLink(bytes/part, t.capacity())):
				return true
			}
			return false
		}
		if v == protocol.Disk && (ahead || outlasts(studyPartOfMove) && mirror.HasShifted(ctx, p.todo[v])) {
			outlasts(studyPartAtMost)
		}
		p.todo[v] = mirror.Arrange(v, p.todo[v])
	}
}

// price returns what one of the pages takes on the link in a long round.
func (t *transfer) price(ctx context.Context, v protocol.Volume, numbers []page.Number) (float64, error) {
	return t.sender.mirror.Price(ctx, v, numbers, t.spliceRate(!t.flow.MayOutrun()))
}

// countSplices takes what splices will spare off the plan, once that is known to be for a long round.
func (t *transfer) countSplices(ctx context.Context) error {
	if t.spliceRate(!t.flow.MayOutrun()) == source.NoSplices {
		return nil
	}
	p, plain := &t.plan, t.plan.bytes()
	for v := range protocol.Volumes {
		price, err := t.price(ctx, v, p.todo[v])
		if err != nil {
			return err
		}
		p.perPage[v] = min(p.perPage[v], price)
	}
	p.spliced = plain - p.bytes()
	return nil
}

// spliceRate returns the rate for source.Mirror.Take.
func (t *transfer) spliceRate(splices bool) int64 {
	rate := t.capacity()
	if line := t.flow.Line().Rate(); line > 0 && t.flow.MayOutrun() { // it may be far slower than it is said to be
		rate = line
	}
	if !splices {
		return source.NoSplices
	}
	return source.SpliceRate(rate)
}
