package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// answerWithin is how long a site has to answer a question before it is reported as unreachable.
	answerWithin = 4 * time.Second

	// hedgeAfter is how long a node has to answer a question before the next is asked too. It covers a new connection.
	hedgeAfter = 600 * time.Millisecond

	// noHedge is for work that one node should do, and that may take long.
	noHedge = time.Duration(1<<63 - 1)
)

// chooseSite reads the name of a site that may be called. An empty one means this node's.
func (s *server) chooseSite(name string) (cluster.Site, error) {
	site, err := field.ParseSite(s.Roster, cmp.Or(name, string(s.self.Site())))
	if err == nil && !slices.Contains(s.sites(), site) {
		err = fmt.Errorf("site %s was %w", site, ledger.ErrLost)
	}
	return site, err
}

// chooseSites is chooseSite for a call in which an empty name means every site.
func (s *server) chooseSites(name string) ([]cluster.Site, error) {
	if name == "" {
		return s.sites(), nil
	}
	site, err := s.chooseSite(name)
	return []cluster.Site{site}, err
}

// sites returns the sites that have not been declared lost, sorted.
func (s *server) sites() []cluster.Site {
	sites := slices.Clone(s.Roster.Sites())
	s.Site.Do(func() {
		sites = slices.DeleteFunc(sites, func(site cluster.Site) bool { return s.Site.Agent.State().LostSites[site] })
	})
	return sites
}

// nodesToAsk returns a site's, the call's answerer first and then in random order.
func (s *server) nodesToAsk(ctx context.Context, site cluster.Site) []cluster.Node {
	nodes := slices.Clone(s.Roster.Nodes(site))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	answerer, _ := answerersOf(ctx).Load(site)
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n == answerer }); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}

// atSite passes a call on to the nodes of another site, until one of them answers.
func atSite[Request, Response any](ctx context.Context, s *server, site cluster.Site, hedge time.Duration,
	call method[Request, Response], request Request,
) (Response, error) {
	response, err := race(ctx, s.nodesToAsk(ctx, site), hedge, func(ctx context.Context, node cluster.Node) (Response, error) {
		response, err := atNode(ctx, s, node, call, request)
		if err == nil {
			answerersOf(ctx).Store(site, node)
		}
		return response, err
	})
	if connect.CodeOf(err) == connect.CodeUnavailable && !connect.IsWireError(err) { // the site may be silent only from here
		err = fault.TryAnother(connect.NewError(connect.CodeUnavailable, errors.New(client.Message(err))))
	}
	return response, err
}

// listAt is atSite for a list of one site's things. A node that names its own site as unreachable has not answered.
func listAt[Request any, Response interface{ GetUnreachableSites() []string }](ctx context.Context, s *server, site cluster.Site,
	call method[Request, Response], request Request,
) (Response, error) {
	return atSite(ctx, s, site, hedgeAfter, func(p peer, ctx context.Context, request Request) (Response, error) {
		answer, err := call(p, ctx, request)
		if len(answer.GetUnreachableSites()) > 0 {
			err = noQuorum(site)
		}
		return answer, err
	}, request)
}

func noQuorum(site cluster.Site) error { return fault.Unavailable("site %s has no quorum", site) }
