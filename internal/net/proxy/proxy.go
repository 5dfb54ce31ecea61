// Package proxy gets a client's TCP connections out of a network whose only way out is an HTTP proxy.
package proxy

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// directFor is how long a direct connection has before the proxy is tried as well.
const directFor = 200 * time.Millisecond

// Dial is resolve.System's, but also tries the proxy that HTTPS_PROXY and NO_PROXY name.
// It tries both ways each time, since a laptop keeps its environment when it leaves the office.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}}) // fails only for plain HTTP
	if proxy == nil || network != "tcp" {
		return resolve.System.Dial(ctx, network, address)
	}
	var direct, proxied error
	conn, err := parallel.Race[bool, net.Conn]{
		Stagger: directFor, Discard: func(spare net.Conn) { spare.Close() },
		Try: func(ctx context.Context, byProxy bool, _ func()) (conn net.Conn, _ error) {
			if byProxy {
				conn, proxied = through(ctx, proxy, address)
				return conn, proxied
			}
			conn, direct = resolve.System.Dial(ctx, network, address)
			return conn, direct
		},
	}.Run(ctx, []bool{false, true})
	if err != nil && proxied != nil {
		err = fmt.Errorf("%w; through the proxy %s: %w", direct, proxy.Host, proxied)
	}
	return conn, err
}

// through is for protocols in which the client speaks first.
func through(ctx context.Context, proxy *url.URL, address string) (net.Conn, error) {
	port, known := map[string]string{"http": "80", "https": "443"}[proxy.Scheme]
	if !known {
		return nil, fmt.Errorf("its scheme is %s, and must be http or https", proxy.Scheme)
	}
	if proxy.Host == "http:" || proxy.Host == "https:" { // net/http puts a second scheme before an address that it cannot parse
		return nil, errors.New("HTTPS_PROXY is malformed: in a password, write # as %23, / as %2F and ? as %3F")
	}
	conn, err := resolve.System.Dial(ctx, "tcp", net.JoinHostPort(proxy.Hostname(), cmp.Or(proxy.Port(), port)))
	if err != nil {
		return nil, err
	}
	if proxy.Scheme == "https" {
		conn = tls.Client(conn, &tls.Config{ServerName: proxy.Hostname()})
	}
	keep := context.AfterFunc(ctx, func() { conn.Close() })
	if err = connect(conn, proxy.User, address); !keep() {
		err = ctx.Err()
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

func connect(conn net.Conn, user *url.Userinfo, address string) error {
	request := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		request.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := request.Write(conn); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), request) //nolint:bodyclose // the body is the connection
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("it answers %d %s", response.StatusCode, http.StatusText(response.StatusCode))
	}
	return err
}
