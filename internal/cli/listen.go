package cli

import (
	"context"
	"errors"
	"net"

	"github.com/driftdesk/driftdesk/internal/user/local"
)

// listenLocally listens at the address of --listen.
func listenLocally(ctx context.Context, address string) (net.Listener, error) {
	listener, err := local.Listen(ctx, address)
	if errors.As(err, new(local.AddressError)) {
		return nil, exitf(exitUsage, "--listen %w", err)
	}
	return listener, err
}
