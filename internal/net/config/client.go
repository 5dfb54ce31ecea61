package config

import (
	"cmp"
	"context"
	"errors"
	"net"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/proxy"
)

// A Client is all that an operator needs to call the API. Its file refers to no
// other, so it can be copied to any machine, and is as secret as its token.
type Client struct {
	API       []string   `toml:"api"`                 // hosts and ports of nodes; any of them can answer
	Authority *pki.Trust `toml:"authority,multiline"` // its APIClientTLS checks the node that answers
	Token     string     `toml:"token"`               // a pki.Key, or a bearer token

	// Link is the address of the users' page. It is for people to read, and is written as a comment. It holds no key, since browsers keep addresses.
	Link string `toml:"link,omitempty,commented"`

	// Via maps nodes' own addresses to those at which this client reaches them, as through forwarded ports.
	Via map[string]string `toml:"via,omitempty"`
}

// Dial connects to a node's address, by TCP or UDP.
func (c Client) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return proxy.Dial(ctx, network, cmp.Or(c.Via[address], address))
}

// LoadClient reads a client's settings.
func LoadClient(path string) (Client, error) {
	var c Client
	err := load(path, &c, func([]byte) error { return c.check() })
	return c, err
}

func (c *Client) check() error {
	switch {
	case len(c.API) == 0:
		return errors.New("api is missing: list the HOST:PORT of at least one node")
	case c.Authority == nil || *c.Authority == pki.Trust{}:
		return errors.New("authority is missing: give the cluster's certificate in PEM")
	case c.Token == "":
		return errors.New("token is missing")
	}
	for _, address := range c.Via {
		if err := cluster.CheckAddress("via", address); err != nil {
			return err
		}
	}
	for _, address := range c.API {
		if err := cluster.CheckAddress("api", address); err != nil {
			return err
		}
	}
	return nil
}
