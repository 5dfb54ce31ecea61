package fleet

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// A Result is one answer, or why there is none.
type Result[T any] struct {
	Value T
	Err   error
}

// Gather asks the sites, or about the names, at once, and returns their results in the same order.
func Gather[Name ~string, T any](ctx context.Context, sites []Name, within time.Duration, ask func(context.Context, Name) (T, error)) []Result[T] {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	results := make([]Result[T], len(sites))
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() {
			value, err := ask(ctx, site)
			if errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded {
				err = fault.Unavailable("no node of site %s answered within %v", site, within)
			}
			results[i] = Result[T]{value, err}
		})
	}
	asking.Wait()
	return results
}

// Glean is Gather for answers that only add detail to something that is true without them. It leaves out those that have not come.
func Glean[Name ~string, T any](ctx context.Context, sites []Name, within time.Duration, ask func(context.Context, Name) (T, error)) (answers []T) {
	for _, r := range Gather(ctx, sites, within, ask) {
		if r.Err == nil {
			answers = append(answers, r.Value)
		}
	}
	return answers
}

// Collect joins the lists of the sites that answer, and names those that do not.
func Collect[T any](ctx context.Context, sites []cluster.Site, ask func(context.Context, cluster.Site) ([]T, error)) (all []T, unreachable []string) {
	all, unreachable, _ = CollectOrder(ctx, sites, ask)
	return all, unreachable
}

// CollectOrder is Collect for an order. If a site refuses that as late, it also returns the refusal.
func CollectOrder[T any](ctx context.Context, sites []cluster.Site, ask func(context.Context, cluster.Site) ([]T, error),
) (all []T, unreachable []string, late error) {
	for i, r := range Gather(ctx, sites, AnswerWithin, ask) {
		if all = append(all, r.Value...); client.Overtaken(fault.Coded(r.Err)) {
			late = r.Err
		} else if r.Err != nil {
			unreachable = append(unreachable, string(sites[i]))
		}
	}
	return all, unreachable, late
}

// List is Collect for a list that this node makes itself for its own site.
func List[T any](ctx context.Context, f *Fleet, sites []cluster.Site, here func(context.Context) ([]T, error),
	there func(context.Context, cluster.Site) ([]T, error),
) (all []T, unreachable []string) {
	return Collect(ctx, sites, UnlessDown(f, func(ctx context.Context, site cluster.Site) ([]T, error) {
		if site == f.Self.Site() {
			return here(ctx)
		}
		return there(ctx, site)
	}))
}

// race returns the first result that is not UNAVAILABLE, or else the last. It tries each node
// once the one before has failed or has had the hedge to itself, and returns once all tries have.
func race[T any](ctx context.Context, nodes []cluster.Node, hedge time.Duration, try func(context.Context, cluster.Node) (T, error)) (T, error) {
	r, err := parallel.Race[cluster.Node, Result[T]]{
		Stagger: hedge, Discard: func(Result[T]) {},
		Try: func(ctx context.Context, node cluster.Node, _ func()) (r Result[T], err error) {
			if r.Value, r.Err = try(ctx, node); connect.CodeOf(r.Err) == connect.CodeUnavailable && !client.IsChallenge(r.Err) {
				err = r.Err
			}
			return r, err
		},
	}.Run(ctx, nodes)
	return r.Value, cmp.Or(r.Err, err)
}
