package fleet

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

const (
	// Silence is counted in hails and not in time, so that a stall of this node is not held against a site.
	hailEvery = 50 * time.Millisecond

	// A site is down once it has missed mostHails since another answered, or fewestHails if manySites have.
	mostHails, fewestHails, manySites = 14, 7, 8

	// A miss counts as this many among manySites, if the site has not been heard since an earlier question.
	stillSilent = 3

	// A question waits this long to learn which of a site's nodes is alive.
	chooseWithin = 3 * hailEvery
)

// answerers are the nodes that have answered during one call, by site. Its later questions go to them first, since they are alive and connected.
type answerers struct{ sync.Map }

type answerersKey struct{}

// WithAnswerers makes the context of a call that remembers which nodes have answered it.
func WithAnswerers(ctx context.Context) context.Context {
	return context.WithValue(ctx, answerersKey{}, new(answerers))
}

// answerersOf remembers none for a stream, which may outlast them.
func answerersOf(ctx context.Context) *answerers {
	known, _ := ctx.Value(answerersKey{}).(*answerers)
	return cmp.Or(known, new(answerers))
}

type patienceKey struct{}

// Patiently gives every site its whole AnswerWithin. It is for a call whose sites have just answered.
func Patiently(ctx context.Context) context.Context {
	return context.WithValue(ctx, patienceKey{}, true)
}

// UnlessDown wraps one question to many sites, so that it gives up within a second on those that are off, cut off or paused.
// A daemon answers a hail however long its calls take, so a site that is only slow keeps its whole AnswerWithin.
// One whose link has just become slow is left out, so nothing may be concluded from an answer without its list of silent sites.
func UnlessDown[T any](f *Fleet, ask func(context.Context, cluster.Site) (T, error)) func(context.Context, cluster.Site) (T, error) {
	var alive atomic.Int64
	return func(ctx context.Context, site cluster.Site) (T, error) {
		if site == f.Self.Site() || len(f.Roster.Sites()) < 3 || ctx.Value(patienceKey{}) != nil { // with two, no other can be alive
			return ask(ctx, site)
		}
		var hailing sync.WaitGroup
		defer hailing.Wait()
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		down, hailed := fault.Unavailable("no node of site %s answers", site), make(chan struct{})
		count := sync.OnceFunc(func() { alive.Add(1) })
		hailing.Go(func() {
			defer close(hailed)
			if f.answersHails(ctx, site, &alive) {
				count()
			} else {
				cancel(down)
			}
		})
		if _, known := answerersOf(ctx).Load(site); !known {
			_ = clock.Pause(ctx, chooseWithin, hailed) // if ctx has ended, ask says so
		}
		answer, err := ask(ctx, site)
		if err == nil {
			count()
		} else if errors.Is(context.Cause(ctx), down) {
			err = down
		}
		return answer, err
	}
}

// answersHails gives up only once another site is alive, since until then the fault may be this node's, which a detour will mend.
func (f *Fleet) answersHails(ctx context.Context, site cluster.Site, alive *atomic.Int64) bool {
	for missed := 0; ctx.Err() == nil && missed < mostHails && (missed < fewestHails || alive.Load() < manySites); {
		once, cancel := context.WithTimeout(ctx, hailEvery)
		node, err := f.Hail(once, site)
		if cancel(); err == nil {
			answerersOf(ctx).LoadOrStore(site, node)
			return true
		}
		if alive.Load() >= manySites && errors.Is(err, roster.ErrStillSilent) {
			missed += stillSilent
		} else if alive.Load() > 0 && !errors.Is(err, roster.ErrNotDue) {
			missed++
		}
	}
	return false
}
