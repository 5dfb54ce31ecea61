package receive

import (
	"context"

	"github.com/driftdesk/driftdesk/internal/base/pace"
)

// A pipeline is the steps of a session that are being applied side by side. It belongs to the session's goroutine, but for fail.
type pipeline struct {
	flights  flights
	own      chan struct{} // the place that the session always has
	answered chan struct{} // closed once the latest step, and so each before it, has been answered or has failed
	stop     context.CancelCauseFunc
}

func newPipeline(stop context.CancelCauseFunc) pipeline {
	p := pipeline{own: make(chan struct{}, 1), answered: make(chan struct{}), stop: stop}
	close(p.answered)
	return p
}

// enter waits for a place for one more step. The node's spare places bound its buffers, and are not used while desktops have to wait.
func (p *pipeline) enter(ctx context.Context, spare chan struct{}) (leave func(), _ error) {
	if len(p.own) == 0 || float64(len(spare)+2) > pace.Share() {
		spare = nil
	}
	select {
	case p.own <- struct{}{}:
		return func() { <-p.own }, nil
	case spare <- struct{}{}:
		return func() { <-spare }, nil
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// fail ends the session, unless err is nil.
func (p *pipeline) fail(err error) {
	if err != nil {
		p.stop(err)
	}
}

// drain waits until every step so far has been applied.
func (p *pipeline) drain(ctx context.Context) error {
	select {
	case <-p.answered:
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
