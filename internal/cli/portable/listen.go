package portable

import (
	"context"
	"errors"
	"net"

	"github.com/driftdesk/driftdesk/internal/user/local"
)

// Listen listens at the address of --listen.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	listener, err := local.Listen(ctx, address)
	if errors.As(err, new(local.AddressError)) {
		return nil, Exitf(ExitUsage, "--listen %w", err)
	}
	return listener, err
}
