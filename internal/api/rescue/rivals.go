package rescue

import (
	"context"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// ChooseCopy is carried out by the site that is chosen. For a lost one, that is by the site whose copy gives way.
func (s *Rescuer) ChooseCopy(ctx context.Context, q *apiv1.ChooseCopyRequest) (*apiv1.ChooseCopyResponse, error) {
	name := q.GetName()
	if err := field.CheckName("desktop", name); err != nil {
		return nil, err
	}
	chosen, err := field.ParseSite(s.Roster, q.GetSite())
	if err != nil {
		return nil, err
	}
	at := chosen
	if !slices.Contains(s.Fleet.Sites(), chosen) {
		if at, err = s.holderOf(ctx, name); err != nil {
			return nil, err
		}
	}
	if at != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, at, fleet.NoHedge, fleet.Peer.ChooseCopy, q)
	}
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	if d := s.Site.Record(name); d.Presence != ledger.Resident {
		return nil, fmt.Errorf("desktop %s at site %s %w: this site does not have it", name, at, ledger.ErrNoRival)
	} else if chosen == at && !d.Held && len(d.Twins) == 0 { // as for a repeat
		return &apiv1.ChooseCopyResponse{NoUser: d.User == ""}, nil
	}
	if err := s.Ledger.Give(ctx, s.Ledger.Order(ctx, ledger.Choose{Name: name, Site: chosen}, name)); err != nil {
		return nil, err
	}
	waiting := s.awaitSole(ctx, name)
	return &apiv1.ChooseCopyResponse{Recover: chosen != at, Waiting: waiting, NoUser: chosen == at && s.Site.Record(name).User == ""}, nil
}

// holderOf returns a site that has the desktop, and is not lost.
func (s *Rescuer) holderOf(ctx context.Context, name string) (cluster.Site, error) {
	if s.Site.Record(name).Presence == ledger.Resident {
		return s.Self.Site(), nil
	}
	known := s.sightingsAt(ctx, nil, []string{name})
	if i := slices.IndexFunc(known.ByName[name], func(r recovery.Report) bool { return r.Owned }); i >= 0 {
		return known.ByName[name][i].Site, nil
	} else if len(known.Unreachable) > 0 {
		return "", fault.Unavailable("no site that answered has desktop %s, and %s did not", name, prose.Enumerate(known.Unreachable))
	}
	return "", fmt.Errorf("desktop %s %w: see 'driftdesk desktop recover'", name, ledger.ErrNoRival)
}

// awaitSole waits a while for a desktop's other copies to give way, and says what it still waits for.
func (s *Rescuer) awaitSole(ctx context.Context, name string) (waiting string) {
	ctx, cancel := context.WithTimeout(ctx, fleet.SettleWithin)
	defer cancel()
	waiting = "this node is stopping"
	_ = s.Ledger.Until(ctx, name, func() (bool, error) {
		err := s.Ledger.Read(func(state *ledger.State) {
			switch d := state.Desktop(name); {
			case len(d.Twins) > 0:
				waiting = fmt.Sprintf("site %s has yet to give its copy up", d.Twins[0].Site)
			case state.MayBeStale(d):
				waiting = state.ErrIfHeld(d).Error()
			default:
				waiting = ""
			}
		})
		return waiting == "", err
	})
	return waiting
}

// ConfirmRestore takes an operator's word on whether a site whose files were copied has been restored.
func (s *Rescuer) ConfirmRestore(ctx context.Context, q *apiv1.ConfirmRestoreRequest) (*apiv1.ConfirmRestoreResponse, error) {
	site, err := s.Fleet.ChooseSite(q.GetSite())
	switch {
	case err != nil:
		return nil, err
	case q.Restored == nil:
		return nil, fault.Invalid("say whether the site was restored")
	case site != s.Self.Site():
		return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.ConfirmRestore, q)
	}
	answer := new(apiv1.ConfirmRestoreResponse)
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	if err := s.Ledger.Read(func(state *ledger.State) { answer.Tokens = int64(len(state.Suspicion.Tokens)) }); err != nil {
		return nil, err
	}
	return answer, s.Ledger.Give(ctx, s.Ledger.Order(ctx, ledger.Confirm{Restored: q.GetRestored()}, string(site)))
}
