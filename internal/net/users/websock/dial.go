//go:build !js

package websock

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"net/url"

	"github.com/coder/websocket"
)

// Dial returns the stream at a path of the node at an address.
func Dial(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error), trust *tls.Config, address, path string) (net.Conn, error) {
	transport := &http.Transport{DialContext: dial, TLSClientConfig: trust}
	defer transport.CloseIdleConnections()
	//nolint:bodyclose // the body is the socket
	socket, _, err := websocket.Dial(ctx, "wss://"+address+path, &websocket.DialOptions{HTTPClient: &http.Client{Transport: transport}})
	if cause, ok := errors.AsType[*url.Error](err); ok {
		return nil, cause.Err
	} else if err != nil {
		return nil, err
	}
	return Stream(socket), nil
}
