package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// At returns a Client that calls only one node, for calls whose meaning depends on the node
// that takes them. It is the first of c's nodes that can be reached and matches target: a
// site, a node as SITE/NAME, or if empty, any. If that node is not ready to serve, and another of its site is, it is that one.
// If c has none, it looks in the roster. The two Clients share their Transport.
func (c *Client) At(ctx context.Context, target string) (pinned *Client, node cluster.Node, err error) {
	err = c.repeat(ctx, func(func()) error {
		found, err := c.find(ctx, target)
		if (err != nil || found.unready) && target != "" {
			if more := c.listed(ctx, target); len(more) > 0 {
				if other, failure := newClient(route{c.route.transport, c.route.token, more}, 0).find(ctx, target); err != nil || failure == nil && !other.unready {
					found, err = other, failure
				}
			}
		}
		if err == nil {
			pinned, node = c.through(route{c.route.transport, c.route.token, []string{found.address}}), found.node
		}
		return err
	})
	return pinned, node, err
}

// listed returns the addresses that the roster has for a site or a node, or none if it cannot be read.
func (c *Client) listed(ctx context.Context, target string) (addresses []string) {
	answer, _ := newClient(c.route, 0).ListMembers(ctx, new(apiv1.ListMembersRequest))
	for _, m := range answer.GetMembers() {
		if m.GetState() != apiv1.MemberState_MEMBER_STATE_REMOVED && matches(target, cluster.Node(m.GetName())) {
			addresses = append(addresses, m.GetApi())
		}
	}
	return addresses
}

func matches(target string, node cluster.Node) bool {
	return target == "" || target == string(node) || target == string(node.Site())
}

// Near returns a Client that calls a desktop's present host before c's other nodes, which
// spares a stream the hop through one. It returns c itself if that node cannot be found.
func (c *Client) Near(ctx context.Context, desktop string) *Client {
	answer, err := newClient(c.route, 0).GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: desktop})
	if err != nil {
		return c
	}
	host, err := c.find(ctx, answer.GetDesktop().GetHost())
	if err != nil {
		return c
	}
	near := c.route
	near.addresses = append([]string{host.address}, slices.DeleteFunc(slices.Clone(near.addresses), func(a string) bool { return a == host.address })...)
	return c.through(near)
}

// A sighting is the name in the certificate at an address.
type sighting struct {
	address string
	node    cluster.Node
	unready bool
	err     error
}

func (c *Client) find(ctx context.Context, target string) (sighting, error) {
	var wg sync.WaitGroup
	defer wg.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	sightings := make([]chan sighting, len(c.route.addresses))
	for i, address := range c.route.addresses {
		sightings[i] = make(chan sighting, 1)
		wg.Go(func() { sightings[i] <- c.route.transport.identify(ctx, address) })
	}
	var errs []error
	var first sighting
	for _, next := range sightings {
		s := <-next
		if s.err != nil {
			errs = append(errs, s.err)
		} else if matches(target, s.node) {
			if s.unready = target != string(s.node) && c.unready(ctx, s.address); !s.unready {
				return s, nil
			}
			first, target = cmp.Or(first, s), string(s.node.Site())
		}
	}
	switch {
	case first.unready:
		return first, nil
	case ctx.Err() != nil:
		return sighting{}, ctx.Err()
	case len(errs) == len(sightings):
		return sighting{}, unreachable(errs)
	case len(errs) > 0:
		return sighting{}, connect.NewError(connect.CodeUnavailable, fmt.Errorf("no node of %q can be reached: %w", target, errs[0]))
	}
	return sighting{}, connect.NewError(connect.CodeNotFound, fmt.Errorf("none of this client's addresses belongs to %q", target))
}

// The paths that need no token.
const (
	LivePath  = "/livez"
	ReadyPath = "/readyz" // answers 503 while a node is not ready to serve
)

func (c *Client) unready(ctx context.Context, address string) bool {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://driftdesk"+ReadyPath, http.NoBody)
	if err != nil {
		return true
	}
	response, err := route{c.route.transport, c.route.token, []string{address}}.Do(request)
	if err != nil {
		return true
	}
	defer response.Body.Close()
	return response.StatusCode == http.StatusServiceUnavailable
}

func (t *Transport) identify(ctx context.Context, address string) sighting {
	conn, err := t.dial(ctx, address)
	if err != nil {
		return sighting{err: err}
	}
	defer conn.Close()
	return sighting{address: address, node: pki.Peer(conn.ConnectionState())}
}
