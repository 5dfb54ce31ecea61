//go:build !linux

package local

import (
	"context"
	"fmt"
	"net"
)

// listenPrivately refuses, since only on Linux can a socket's file be private from its first moment.
func listenPrivately(_ context.Context, path string) (net.Listener, error) {
	return nil, AddressError{fmt.Errorf("%s is no HOST:PORT, and a unix socket needs Linux", path)}
}
