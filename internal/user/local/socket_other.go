//go:build !linux

package local

import (
	"context"
	"fmt"
	"net"

	"github.com/driftdesk/driftdesk/internal/user/local/owned"
)

func listenOnLoopback(ctx context.Context, address string, refused func(error)) (net.Listener, error) {
	return owned.Listen(ctx, address, refused)
}

// listenPrivately refuses, since only on Linux can a socket's file be private from its first moment.
func listenPrivately(_ context.Context, path string) (net.Listener, error) {
	return nil, AddressError{fmt.Errorf("%s is no HOST:PORT, and a unix socket needs Linux", path)}
}
