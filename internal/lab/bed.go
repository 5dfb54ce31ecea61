package lab

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
	"github.com/driftdesk/driftdesk/internal/lab/network"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const (
	startLimit = 2 * time.Minute  // for the cluster to be ready
	callLimit  = 10 * time.Second // for one node to answer one call
	retryDelay = 50 * time.Millisecond
)

var errAllFaulty = errors.New("every node of the site has a fault")

// A bed is a cluster as a run sees it.
type bed interface {
	Nodes(cluster.Site) []cluster.Node
	Snapshot(cluster.Node) error
	Usage(cluster.Node) (testbed.Usage, error)
	api(cluster.Node) api
	signIn(_ context.Context, admin api, _ *desktop) (door, error)
	setShaped(bool) error
	stats() (network.Stats, error)
	inject(strike) (testbed.Undo, error)
}

// An api is one node's.
type api interface {
	apiv1.DriftdeskServiceClient
	FollowMove(ctx context.Context, desktop, id string, update func(*apiv1.Move)) (*apiv1.Move, error)
	Import(ctx context.Context, name, parent string, source client.Source) (*apiv1.Image, error)
	NewUserToken(ctx context.Context, user string, life time.Duration) (config.Client, *apiv1.IssueTokenResponse, error)
}

// An observer gives desktops their orders, as a probe.Observer does.
type observer interface {
	Expect(name string, setup probe.Setup) error
	SetProfile(name string, p workload.Profile) error
	SetFine(name string, on bool) error
	Churn(ctx context.Context, name string, memoryPercent, overlayPercent float64) error
	Spread(name string, s workload.Spread) error
	Patch(ctx context.Context, name string, p workload.Patch) error
	ReadBack(ctx context.Context, name string) error
}

// call repeats an attempt until it succeeds or is refused, or ctx ends. Each
// attempt goes to the next node, among those with no fault, of the site that site then names.
func (r *run) call(ctx context.Context, site func() cluster.Site, attempt func(api) error) error {
	for {
		err := errAllFaulty
		if nodes := slices.DeleteFunc(r.bed.Nodes(site()), r.faults.active); len(nodes) > 0 {
			err = attempt(r.bed.api(nodes[r.turn.Add(1)%uint64(len(nodes))]))
		}
		if err == nil || client.Refused(err) {
			return err
		}
		if cause := clock.Sleep(ctx, retryDelay); cause != nil {
			return fmt.Errorf("%w; the last answer was: %w", cause, err)
		}
	}
}

// ask is call for a unary method, which must be safe to repeat.
func ask[Request, Response any](ctx context.Context, r *run, site func() cluster.Site,
	method func(api, context.Context, Request) (Response, error), request Request,
) (response Response, err error) {
	if err := r.asking.Acquire(ctx, 1); err != nil {
		return response, err
	}
	defer r.asking.Release(1)
	err = r.call(ctx, site, func(node api) (err error) {
		ctx, cancel := context.WithTimeout(ctx, callLimit)
		defer cancel()
		response, err = method(node, ctx, request)
		return err
	})
	return response, err
}

// A realBed is a testbed. On loopback it has no links to shape or count.
type realBed struct{ *testbed.Cluster }

func (b realBed) api(node cluster.Node) api { return b.Client(node) }

func (b realBed) setShaped(shaped bool) error {
	if links, err := b.Network(); err == nil {
		return links.SetShaped(shaped)
	}
	return nil
}

func (b realBed) stats() (network.Stats, error) {
	if links, err := b.Network(); err == nil {
		return links.Stats()
	}
	return network.Stats{}, nil
}

func (b realBed) inject(s strike) (testbed.Undo, error) {
	if hit := map[scenario.Kind]func(cluster.Node) (testbed.Undo, error){
		scenario.Kill: b.Kill, scenario.PowerLoss: b.PowerLoss, scenario.Wipe: b.Wipe, scenario.Rollback: b.Rollback,
		scenario.Pause: b.Pause, scenario.KillDaemon: b.KillDaemon, scenario.PauseDaemon: b.PauseDaemon, scenario.DiskFull: b.FillDisk,
		scenario.SlowDisk: func(node cluster.Node) (testbed.Undo, error) { return b.SlowDisk(node, s.Sync) },
	}[s.Kind]; hit != nil {
		return hit(s.node)
	}
	links, err := b.Network()
	if err != nil {
		return nil, err
	}
	hit := links.IsolateSite
	switch s.Kind {
	case scenario.IsolateNode:
		return links.IsolateNode(s.node)
	case scenario.Cut:
		return links.Cut(s.sites[0], s.sites[1])
	case scenario.CutOneWay:
		return links.CutOneWay(s.sites[0], s.sites[1])
	case scenario.SlowLink:
		hit = func(site cluster.Site) (testbed.Undo, error) { return links.SlowLink(site, s.Mbit) }
	}
	undos := make([]testbed.Undo, len(s.sites))
	for i, site := range s.sites {
		if undos[i], err = hit(site); err != nil {
			return nil, err
		}
	}
	return func() (err error) {
		for _, undo := range undos {
			err = errors.Join(err, undo())
		}
		return err
	}, nil
}
