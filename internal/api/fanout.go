package api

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

type result[T any] struct {
	value T
	err   error
}

// gather asks the sites, or about the names, at once, and returns their results in the same order.
func gather[Name ~string, T any](ctx context.Context, sites []Name, within time.Duration, ask func(context.Context, Name) (T, error)) []result[T] {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	results := make([]result[T], len(sites))
	var asking sync.WaitGroup
	for i, site := range sites {
		asking.Go(func() {
			value, err := ask(ctx, site)
			if errors.Is(err, context.DeadlineExceeded) || connect.CodeOf(err) == connect.CodeDeadlineExceeded {
				err = fault.Unavailable("no node of site %s answered within %v", site, within)
			}
			results[i] = result[T]{value, err}
		})
	}
	asking.Wait()
	return results
}

// collect joins the lists of the sites that answer, and names those that do not.
func collect[T any](ctx context.Context, sites []cluster.Site, ask func(context.Context, cluster.Site) ([]T, error)) (all []T, unreachable []string) {
	all, unreachable, _ = collectOrder(ctx, sites, ask)
	return all, unreachable
}

// collectOrder is collect for an order. If a site refuses that as late, it also returns the refusal.
func collectOrder[T any](ctx context.Context, sites []cluster.Site, ask func(context.Context, cluster.Site) ([]T, error),
) (all []T, unreachable []string, late error) {
	for i, r := range gather(ctx, sites, answerWithin, ask) {
		if all = append(all, r.value...); client.Overtaken(fault.Coded(r.err)) {
			late = r.err
		} else if r.err != nil {
			unreachable = append(unreachable, string(sites[i]))
		}
	}
	return all, unreachable, late
}

// list is collect for a list that this node makes itself for its own site.
func list[T any](ctx context.Context, s *server, sites []cluster.Site, here func(context.Context) ([]T, error),
	there func(context.Context, cluster.Site) ([]T, error),
) (all []T, unreachable []string) {
	return collect(ctx, sites, unlessDown(s, func(ctx context.Context, site cluster.Site) ([]T, error) {
		if site == s.self.Site() {
			return here(ctx)
		}
		return there(ctx, site)
	}))
}

// race returns the first result that is not UNAVAILABLE, or else the last. It tries each node
// once the one before has failed or has had the hedge to itself, and returns once all tries have.
func race[T any](ctx context.Context, nodes []cluster.Node, hedge time.Duration, try func(context.Context, cluster.Node) (T, error)) (T, error) {
	r, err := parallel.Race[cluster.Node, result[T]]{
		Stagger: hedge, Discard: func(result[T]) {},
		Try: func(ctx context.Context, node cluster.Node, _ func()) (r result[T], err error) {
			if r.value, r.err = try(ctx, node); connect.CodeOf(r.err) == connect.CodeUnavailable && !client.IsChallenge(r.err) {
				err = r.err
			}
			return r, err
		},
	}.Run(ctx, nodes)
	return r.value, cmp.Or(r.err, err)
}
