package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/follow/policy"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

// probeWithin leaves time for a probe's repeats, and for a site's other gateways.
const probeWithin = time.Second

// A driver carries out a policy's orders. Its fields belong to the goroutine of run.
type driver struct {
	*Session
	policy    *policy.Policy
	place     gateway.Place
	entered   cluster.Site
	reports   chan func()
	tasks     sync.WaitGroup
	supersede context.CancelFunc // the latest move
	silence   silence

	wanted      cluster.Site // by the latest move, unless the desktop has moved since
	wantedSince time.Time
}

func newDriver(s *Session, d *apiv1.Desktop) *driver {
	h := &driver{Session: s, reports: make(chan func()), supersede: func() {}}
	h.place = gateway.Place{Site: cluster.Site(d.GetSite()), Epoch: cluster.Epoch(d.GetEpoch())}
	h.policy = policy.New(s.gateway.Sites(), s.gateway.Gateway().Site(), h.place.Site, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	if s.cfg.Stay {
		h.policy.Stay()
	}
	return h
}

func (h *driver) run(ctx context.Context) {
	defer h.tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.located()
	h.enter(h.gateway.Gateway().Site())
	rerouted, watchers := h.tellRoute(), ""
	looks := time.Tick(min(h.cfg.Interval, DefaultInterval)) // word of a brief visit does not outlast a long interval
	heard := pki.IsUserToken(h.cfg.Settings.Token)           // which needs no proof of the first boot
	for ticks := time.Tick(h.cfg.Interval); ; {
		place, changed := h.gateway.Place()
		if place.Reboots > h.place.Reboots || place.Epoch != 0 && !heard {
			heard = true
			h.tasks.Go(func() { _ = h.confirm(ctx) }) // no order reaches another desktop even if this fails
		}
		h.locate(place)
		select {
		case <-ticks:
			h.tick(ctx)
		case <-looks:
			if now := h.gateway.Watchers(); now != watchers {
				watchers = now
				h.notify(Event{Kind: Watched, Operators: now})
			}
		case report := <-h.reports:
			report()
		case <-changed:
		case <-rerouted:
			rerouted = h.tellRoute()
		case <-h.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}

func (h *driver) enter(site cluster.Site) {
	h.entered = site
	h.notify(Event{Kind: Entered, Site: site})
}

// tellRoute returns a channel that is closed when there is another to tell.
func (h *driver) tellRoute() <-chan struct{} {
	route, changed := h.gateway.Route()
	h.notify(Event{Kind: Routed, Gateway: route.Gateway, TCP: route.TCP, Err: route.Failure})
	if site := route.Gateway.Site(); route.Failure != nil && site != h.entered { // which no order has asked for
		h.policy.Using(site)
		h.enter(site)
	}
	return changed
}

func (h *driver) locate(place gateway.Place) {
	if place.Epoch < h.place.Epoch && place.Reboots <= h.place.Reboots {
		return
	}
	was := h.place
	if h.place = place; place.Reboots > was.Reboots {
		h.notify(Event{Kind: Rebooted})
	}
	if place.Site != was.Site {
		h.wanted = ""
		h.policy.DesktopAt(place.Site)
		h.located()
	}
}

func (h *driver) located() {
	h.cfg.keepAddresses(h.gateway.Addresses(h.place.Site))
	h.notify(Event{Kind: Located, Site: h.place.Site})
}

func (h *driver) tick(ctx context.Context) {
	h.listen(ctx)
	h.policy.Know(h.gateway.Sites())
	orders := h.policy.Tick()
	for _, site := range orders.Probe {
		h.tasks.Go(func() { h.probe(ctx, site) })
	}
	if orders.Use != "" {
		h.tasks.Go(func() { h.use(ctx, orders.Use) })
	}
	if orders.Hint != "" {
		h.tasks.Go(func() { h.hint(ctx, orders.Hint) })
	}
	if orders.Move != "" {
		h.supersede()
		latest, cancel := context.WithCancel(ctx)
		h.supersede = cancel
		if h.wanted != orders.Move {
			h.wanted, h.wantedSince = orders.Move, time.Now()
		}
		from, since := h.place.Epoch, h.wantedSince
		h.tasks.Go(func() { h.move(ctx, latest, orders.Move, from, since) })
	}
}

// report has run call f, unless ctx ends first.
func (h *driver) report(ctx context.Context, f func()) {
	select {
	case h.reports <- func() {
		if ctx.Err() == nil {
			f()
		}
	}:
	case <-ctx.Done():
	}
}

func (h *driver) probe(ctx context.Context, site cluster.Site) {
	brief, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	if trip, err := h.gateway.Probe(brief, site); err == nil {
		h.report(ctx, func() { h.policy.Measured(site, trip) })
	} else {
		h.report(ctx, func() { h.policy.Missed(site) })
	}
}

func (h *driver) use(ctx context.Context, site cluster.Site) {
	err := h.gateway.Use(ctx, site)
	h.report(ctx, func() {
		if h.policy.Using(h.gateway.Gateway().Site()); err == nil {
			h.enter(site)
		}
	})
}

// unpinned returns the desktop's revision for an order, unless it is pinned. The cluster would take an admin's following for their decision.
func (h *driver) unpinned(ctx context.Context) (seen string, _ error) {
	found, err := h.api.Again(ctx, h.first)
	if found.GetDesktop().GetPin() != nil {
		err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("desktop %s is pinned by an operator", h.cfg.Desktop))
	}
	return found.GetRevision(), err
}

func (h *driver) hint(ctx context.Context, site cluster.Site) {
	seen, err := h.unpinned(ctx)
	if err == nil {
		_, err = h.api.PrepareMove(ctx, &apiv1.PrepareMoveRequest{Name: h.cfg.Desktop, Site: string(site), Passing: new(true), Seen: seen})
	}
	h.report(ctx, func() {
		if err != nil {
			h.policy.HintDeclined(site, h.ticks(client.RetryAfter(err)))
		} else {
			h.notify(Event{Kind: Hinted, Site: site, RoundTrip: h.policy.RoundTrip(site)})
		}
	})
}

// move asks for a move of the desktop, which was in the given epoch, and sees it to its end.
// Once a later move has been ordered, latest ends. Then all that still matters of this one is whether it arrived.
func (h *driver) move(ctx, latest context.Context, to cluster.Site, from cluster.Epoch, wanted time.Time) {
	var answer *apiv1.RequestMoveResponse
	seen, err := h.unpinned(latest)
	if err == nil {
		answer, err = h.api.RequestMove(latest, &apiv1.RequestMoveRequest{
			Id: client.NewID(), Name: h.cfg.Desktop, To: string(to), Seen: seen, Following: true, Waited: durationpb.New(time.Since(wanted)),
		})
	}
	move := answer.GetMove()
	if err == nil && move.GetState() != apiv1.MoveState_MOVE_STATE_SKIPPED {
		h.report(ctx, func() { h.notify(Event{Kind: Requested, Site: to, RoundTrip: h.policy.RoundTrip(to)}) })
		move, err = h.api.FollowMove(ctx, h.cfg.Desktop, move.GetId(), nil)
	}
	h.report(latest, func() {
		var retry policy.Ticks
		switch move.GetState() {
		case apiv1.MoveState_MOVE_STATE_ARRIVED, apiv1.MoveState_MOVE_STATE_SKIPPED:
			h.arrive(to, from)
			return
		case apiv1.MoveState_MOVE_STATE_REFUSED, apiv1.MoveState_MOVE_STATE_FAILED:
			retry = h.policy.MoveRefused(to)
		default:
			retry = h.policy.MoveDeclined(h.ticks(client.RetryAfter(err)))
		}
		err = cmp.Or(err, errors.New(move.GetReason()))
		h.notify(Event{Kind: Refused, Site: to, Move: move, Err: err, Retry: time.Duration(retry) * h.cfg.Interval})
	})
	if move.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED {
		h.report(ctx, func() { h.notify(Event{Kind: Arrived, Site: to, Move: move}) })
	}
}

func (h *driver) arrive(to cluster.Site, from cluster.Epoch) {
	switch {
	case h.place.Site == to:
	case h.place.Epoch == from: // no packet has come from there yet, and a stopped desktop sends none
		h.locate(gateway.Place{Site: to, Epoch: from + 1, Reboots: h.place.Reboots})
	default: // it has been moved on already
		h.policy.MoveDeclined(0)
	}
}

// ticks rounds up.
func (h *driver) ticks(d time.Duration) policy.Ticks {
	return policy.Ticks((d + h.cfg.Interval - 1) / h.cfg.Interval)
}
