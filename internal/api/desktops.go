package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// troubleAfter is how long a boot must keep failing to be reported. It covers the host's next try.
const troubleAfter = 2 * time.Second

func (s *server) GetDesktop(ctx context.Context, q *apiv1.GetDesktopRequest) (*apiv1.GetDesktopResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.GetDesktop, q, func() (*apiv1.GetDesktopResponse, error) {
		if err := s.views.AwaitVerdict(ctx, q.GetName()); err != nil {
			return nil, err
		}
		v, err := s.views.View(q.GetName())
		if err != nil && (!errors.Is(err, ledger.ErrDeleted) || !q.GetWithDeleted()) {
			return nil, err
		}
		d := forCaller(ctx, s.views.Describe(v))
		if d.Outlook = s.outlook(v); auth.CallerOf(ctx).IsUser() {
			d.Outlook.StaysBecause = "" // which may name operators and nodes
		}
		s.Site.Do(func() {
			if r := s.Site.Agent.Replica(v.Name); r != nil {
				d.OverlayBytes = uint64(r.Store().Bytes())
			}
		})
		d.HeldFlows, d.Firmware = s.heldElsewhere(v.Name), firmwareInForce(ctx, s.Site, s.Depot, v, d)
		return &apiv1.GetDesktopResponse{Desktop: d, Revision: revision.Of(v.Desktop)}, nil
	})
}

// forCaller takes out of a description, which may be nil, what a user is not shown.
func forCaller(ctx context.Context, d *apiv1.Desktop) *apiv1.Desktop {
	if d != nil && auth.CallerOf(ctx).IsUser() {
		d.Tokens, d.Pin = nil, anonymous(d.GetPin())
		for _, m := range d.GetMoves() {
			if !m.GetByUser() || m.GetBy() != d.GetUser() {
				m.By = ""
			}
		}
	}
	return d
}

func (s *server) StartDesktop(ctx context.Context, q *apiv1.StartDesktopRequest) (*apiv1.StartDesktopResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.StartDesktop, q, func() (*apiv1.StartDesktopResponse, error) {
		if err := s.powerOn(ctx, q); err != nil {
			return nil, err
		}
		d, err := s.Booted(ctx, q.GetName())
		return &apiv1.StartDesktopResponse{Desktop: forCaller(ctx, d)}, err
	})
}

func (s *server) RestartDesktop(ctx context.Context, q *apiv1.RestartDesktopRequest) (*apiv1.RestartDesktopResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.RestartDesktop, q, func() (*apiv1.RestartDesktopResponse, error) {
		if err := s.local.Change(ctx, q, ledger.PowerCycle{Name: q.GetName(), Token: auth.CallerOf(ctx).ID}); err != nil {
			return nil, err
		}
		d, err := s.Booted(ctx, q.GetName())
		return &apiv1.RestartDesktopResponse{Desktop: forCaller(ctx, d)}, err
	})
}

// Booted waits until the desktop has booted, or a later call has stopped it. That takes as long as fetching its layers does.
func (s *server) Booted(ctx context.Context, name string) (*apiv1.Desktop, error) {
	well := time.Now()
	v, err := s.views.Follow(ctx, name, func(v describe.View) (bool, error) {
		switch {
		case v.Started || v.Stopped:
			return true, nil
		case v.Hosting.Trouble == nil && v.Withheld == nil:
			well = time.Now()
		case time.Since(well) > troubleAfter:
			return false, s.errNotBooted(name, cmp.Or(v.Withheld, v.Hosting.Trouble))
		}
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	return s.views.Describe(v), nil
}

// errNotBooted is never a refusal, whatever the trouble, since the order has taken effect.
func (s *server) errNotBooted(name string, trouble error) error {
	return fault.Unavailable("desktop %s cannot boot on %s, which keeps trying: %v", name, s.self, trouble)
}

func (s *server) StopDesktop(ctx context.Context, q *apiv1.StopDesktopRequest) (*apiv1.StopDesktopResponse, error) {
	began := time.Now()
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.StopDesktop, q, func() (*apiv1.StopDesktopResponse, error) {
		if err := s.shutDown(ctx, q, began); err != nil {
			return nil, err
		}
		if err := s.local.Change(ctx, q, ledger.SetPower{Name: q.GetName()}); err != nil {
			return nil, err
		}
		// A host ends the process as it applies the change. Any other node knows of that once the new epoch has begun.
		v, err := s.views.Follow(ctx, q.GetName(), func(v describe.View) (bool, error) {
			return v.Started || !v.Stopped || v.Hosting.Epoch != 0 && v.Overlap == 0, nil
		})
		if err != nil {
			return nil, err
		}
		return &apiv1.StopDesktopResponse{Desktop: s.views.Describe(v)}, nil
	})
}

// heldElsewhere is empty unless this node runs the desktop.
func (s *server) heldElsewhere(desktop string) (flows []*apiv1.HeldFlow) {
	for _, f := range s.Exchange.FlowsOf(desktop) {
		if f.Node != s.self {
			flows = append(flows, &apiv1.HeldFlow{Protocol: prose.Either(f.UDP(), "udp", "tcp"), To: f.To().String(), GuestPort: uint32(f.GuestPort), Node: string(f.Node)})
		}
	}
	return flows
}
