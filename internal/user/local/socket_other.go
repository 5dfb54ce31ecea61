//go:build !linux

package local

import (
	"context"
	"errors"
	"fmt"
	"net"
)

// listenOnLoopback refuses, since only Linux is asked whose a connection is.
func listenOnLoopback(context.Context, string, func(error)) (net.Listener, error) {
	return nil, errors.New("keeping other users from a loopback port needs Linux")
}

// listenPrivately refuses, since only on Linux can a socket's file be private from its first moment.
func listenPrivately(_ context.Context, path string) (net.Listener, error) {
	return nil, AddressError{fmt.Errorf("%s is no HOST:PORT, and a unix socket needs Linux", path)}
}
