package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const (
	// keysSince is the protocol version from which nodes take signatures.
	keysSince = 5

	// fencesSince is the one from which a site waits out a lost site's lease.
	fencesSince = 5

	// askAgainAfter spares a long list of users a survey for each.
	askAgainAfter = time.Minute
)

// An upgrade is what a Client with a bearer token has heard of its cluster's.
type upgrade struct {
	mu    sync.Mutex // held while it asks
	done  bool
	asked time.Time
}

// issuesKeys reports whether new tokens are to be keys, which no node of protocol version 4 takes.
// A Client that has a key asks nobody, so a node that claims to be old gets no bearer token made.
func (c *Client) issuesKeys(ctx context.Context) (bool, error) {
	u := &c.upgrade
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.done = u.done || pki.IsKey(c.route.token); u.done || time.Since(u.asked) < askAgainAfter {
		return u.done, nil
	}
	listed, err := c.ListCredentials(ctx, new(apiv1.ListCredentialsRequest))
	if u.done = slices.ContainsFunc(listed.GetCredentials(), (*apiv1.Credential).GetSigns); u.done || err != nil {
		return u.done, err
	}
	status, err := c.Status(ctx, new(apiv1.StatusRequest))
	if err != nil {
		return false, err
	}
	u.done = !slices.ContainsFunc(status.GetSites(), func(s *apiv1.Site) bool { return s.GetProtocol() < keysSince })
	u.asked = time.Now()
	return u.done, nil
}

// Fencing returns a Client for recoveries. While only some sites are upgraded it calls the nodes of one of those alone,
// since a repeat of a call might reach another, which would boot the desktop while its lost site still ran it.
func (c *Client) Fencing(ctx context.Context) (*Client, error) {
	status, err := c.Status(ctx, new(apiv1.StatusRequest))
	if err != nil {
		return nil, err
	}
	upgraded := slices.DeleteFunc(slices.Clone(status.GetSites()), func(s *apiv1.Site) bool { return s.GetProtocol() < fencesSince })
	if len(upgraded) == 0 || len(upgraded) == len(status.GetSites()) {
		return c, nil
	}
	if i := slices.IndexFunc(upgraded, func(s *apiv1.Site) bool { return matches(s.GetName(), cluster.Node(status.GetNode())) }); i > 0 {
		upgraded[0], upgraded[i] = upgraded[i], upgraded[0] // which is known to be within reach
	}
	var pinned *Client
	for _, site := range upgraded {
		if pinned, _, err = c.At(ctx, site.GetName()); err == nil {
			r := pinned.route
			r.addresses = slices.Concat(r.addresses, c.listed(ctx, site.GetName()))
			return c.through(r), nil
		}
	}
	return nil, fmt.Errorf("only an upgraded site waits until a lost one has paused its desktops, and none can be reached from here: %w", err)
}
