// Package local listens where no other machine can connect.
package local

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
)

// An AddressError is a fault of the address itself, and not of the machine.
type AddressError struct{ error }

// Listen takes a loopback HOST:PORT, or the path of a unix socket that only this user can open.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	host, _, err := net.SplitHostPort(address)
	switch {
	case strings.Trim(address, "0123456789") == "":
		return nil, AddressError{fmt.Errorf("needs a host as well as a port, as in 127.0.0.1:%s", cmp.Or(address, "8080"))}
	case err != nil || strings.Contains(address, "/"):
		return listenPrivately(ctx, address)
	case host != "localhost" && !net.ParseIP(host).IsLoopback():
		return nil, AddressError{fmt.Errorf("%s is not a loopback address, and connections to it have no authentication", address)}
	}
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}
