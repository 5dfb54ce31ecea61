// Package local listens where only this user of this machine can connect.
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

// Listen takes a loopback HOST:PORT, or the path of a unix socket.
// Accept calls refused with the reason for each connection that it turns away.
func Listen(ctx context.Context, address string, refused func(error)) (net.Listener, error) {
	host, _, err := net.SplitHostPort(address)
	switch {
	case strings.Trim(address, "0123456789") == "":
		return nil, AddressError{fmt.Errorf("needs a host as well as a port, as in 127.0.0.1:%s", cmp.Or(address, "8080"))}
	case err != nil || strings.Contains(address, "/"):
		return listenPrivately(ctx, address)
	case host != "localhost" && !net.ParseIP(host).IsLoopback():
		return nil, AddressError{fmt.Errorf("%s is not a loopback address, and connections to it have no authentication", address)}
	}
	return listenOnLoopback(ctx, address, refused)
}
