package gateway

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
)

// race returns the first success among gateways or sites, or a refusal of the token, which every other would repeat.
func race[Option, Result any](ctx context.Context, options []Option, stagger time.Duration,
	try func(ctx context.Context, option Option, promising func()) (Result, error), discard func(Result),
) (Result, error) {
	return parallel.Race[Option, Result]{Stagger: stagger, Try: try, Discard: discard, Final: ErrRevoked}.Run(ctx, options)
}
