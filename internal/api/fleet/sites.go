package fleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

const (
	// AnswerWithin is how long a site has to answer a question before it is reported as unreachable.
	AnswerWithin = 4 * time.Second

	// HedgeAfter is how long a node has to answer a question before the next is asked too. It covers a new connection.
	HedgeAfter = 600 * time.Millisecond

	// NoHedge is for work that one node should do, and that may take long.
	NoHedge = time.Duration(1<<63 - 1)
)

// ChooseSite reads the name of a site that may be called. An empty one means this node's.
func (f *Fleet) ChooseSite(name string) (cluster.Site, error) {
	site, err := field.ParseSite(f.Roster, cmp.Or(name, string(f.Self.Site())))
	if err == nil && !slices.Contains(f.Sites(), site) {
		err = fmt.Errorf("site %s was %w", site, ledger.ErrLost)
	}
	return site, err
}

// ChooseSites is ChooseSite for a call in which an empty name means every site.
func (f *Fleet) ChooseSites(name string) ([]cluster.Site, error) {
	if name == "" {
		return f.Sites(), nil
	}
	site, err := f.ChooseSite(name)
	return []cluster.Site{site}, err
}

// Sites returns the sites that have not been declared lost, sorted.
func (f *Fleet) Sites() []cluster.Site {
	sites := slices.Clone(f.Roster.Sites())
	f.Site.Do(func() {
		sites = slices.DeleteFunc(sites, func(site cluster.Site) bool { return f.Site.Agent.State().LostSites[site] })
	})
	return sites
}

// nodesToAsk returns a site's, the call's answerer first and then in random order.
func (f *Fleet) nodesToAsk(ctx context.Context, site cluster.Site) []cluster.Node {
	nodes := slices.Clone(f.Roster.Nodes(site))
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	answerer, _ := answerersOf(ctx).Load(site)
	if i := slices.IndexFunc(nodes, func(n cluster.Node) bool { return n == answerer }); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return nodes
}

// AtSite passes a call on to the nodes of another site, until one of them answers.
func AtSite[Request, Response any](ctx context.Context, f *Fleet, site cluster.Site, hedge time.Duration,
	call method[Request, Response], request Request,
) (Response, error) {
	run := race[Response]
	if _, isOrder := any(request).(client.Order); isOrder {
		run = raceOrder[Response]
	}
	response, err := run(ctx, f.nodesToAsk(ctx, site), hedge, func(ctx context.Context, node cluster.Node) (Response, error) {
		response, err := AtNode(ctx, f, node, call, request)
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

// raceOrder is race, but passes on no refusal once a node has taken the order and not answered. Its sender repeats it, and so knows of the doubt.
func raceOrder[T any](ctx context.Context, nodes []cluster.Node, hedge time.Duration, try func(context.Context, cluster.Node) (T, error)) (T, error) {
	var unanswered atomic.Bool
	answer, err := race(ctx, nodes, hedge, func(ctx context.Context, node cluster.Node) (T, error) {
		answer, err := try(ctx, node)
		if client.MayHaveActed(err) && !connect.IsWireError(err) {
			unanswered.Store(true)
		}
		return answer, err
	})
	if unanswered.Load() && client.Refused(err) {
		err = fault.Unavailable("one node took the order and did not answer, and then another said: %s", client.Message(err))
	}
	return answer, err
}

// ListAt is AtSite for a list of one site's things. A node that names its own site as unreachable has not answered.
func ListAt[Request any, Response interface{ GetUnreachableSites() []string }](ctx context.Context, f *Fleet, site cluster.Site,
	call method[Request, Response], request Request,
) (Response, error) {
	return AtSite(ctx, f, site, HedgeAfter, func(p Peer, ctx context.Context, request Request) (Response, error) {
		answer, err := call(p, ctx, request)
		if len(answer.GetUnreachableSites()) > 0 {
			err = NoQuorum(site)
		}
		return answer, err
	}, request)
}

// NoQuorum is the error of a site whose nodes answer, but cannot read their ledger.
func NoQuorum(site cluster.Site) error { return fault.Unavailable("site %s has no quorum", site) }

// Forming says why a site can do nothing yet, if it has nodes but has never had enough.
func (f *Fleet) Forming(site cluster.Site) error {
	if len(f.Roster.Founders(site)) > 0 {
		return nil
	}
	nodes := f.Members.View().Nodes(site)
	if len(nodes) == 0 {
		return nil
	}
	return fault.Errorf(connect.CodeFailedPrecondition, "site %s is still forming: it has %d of the %d nodes it needs, and 'driftdesk invite %[1]s/NAME' adds one", site, len(nodes), cluster.MinNodes)
}

// FormingSites describes the sites that are forming, or only the one that is named.
func (f *Fleet) FormingSites(name string) (sites []*apiv1.Site) {
	for _, site := range f.Members.View().Forming() {
		if err := f.Forming(site); err != nil && site == cmp.Or(cluster.Site(name), site) {
			sites = append(sites, &apiv1.Site{Name: string(site)})
			client.AddAlarms(sites[len(sites)-1], alarm.Alarm{Kind: alarm.SiteForming, Subjects: []string{string(site)}, Text: client.Message(err)})
		}
	}
	return sites
}

// NeighboursWithin is how long an observation waits for the other nodes of its site. It is less than fleet.HedgeAfter.
const NeighboursWithin = 400 * time.Millisecond

// ChooseTarget is ChooseSite for a site or a node.
func (f *Fleet) ChooseTarget(target string) (cluster.Site, cluster.Node, error) {
	site, node, err := field.ParseTarget(f.Roster, target)
	if err == nil {
		_, err = f.ChooseSite(string(site))
	}
	return site, node, err
}
