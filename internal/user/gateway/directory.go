package gateway

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/resolve"
)

// The gateways are listed again this often, and sooner while the list seems to be out of date.
const listEvery, listSoonest = 5 * time.Minute, 3 * time.Second

// A directory has each site's gateways. It is never changed once it is in use.
type directory map[cluster.Site][]*apiv1.Gateway

// list replaces the gateways of each site that has any. So the site of the channel in use always has some.
func (c *Client) list(ctx context.Context) error {
	listed, err := c.cfg.API.ListGateways(ctx, &apiv1.ListGatewaysRequest{Name: c.cfg.Desktop})
	if err != nil {
		return err
	}
	fresh, all := directory{}, maps.Clone(*c.gateways.Load())
	for _, g := range listed.GetGateways() {
		site := cluster.Node(g.GetNode()).Site()
		fresh[site] = append(fresh[site], g)
		resolve.System.Learn(g.GetAddress()) // so that it can take over while the name server is away
	}
	maps.Copy(all, fresh)
	c.gateways.Store(&all)
	return nil
}

// keepListed backs off while listing does not help, as with a desktop that is stopped.
func (c *Client) keepListed() {
	for listed, wait := time.Now(), listSoonest; clock.Sleep(c.life, time.Second) == nil; {
		stale := c.seemsStale()
		if !stale {
			wait = listSoonest
		}
		if since := time.Since(listed); since > listEvery || stale && since > wait {
			_ = c.list(c.life) // the old list serves meanwhile
			listed, wait = time.Now(), min(2*wait, time.Minute)
		}
	}
}

func (c *Client) seemsStale() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	isHost := func(g *apiv1.Gateway) bool { return g.GetNode() == string(c.host) }
	return clock.Now().Sub(c.session.Heard()) > listSoonest || c.host != "" && !slices.ContainsFunc((*c.gateways.Load())[c.host.Site()], isHost)
}
