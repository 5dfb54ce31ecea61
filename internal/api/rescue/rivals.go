package rescue

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// ChooseCopy is carried out by the site that is chosen. For a lost one, that is by the site whose copy gives way.
func (s *Rescuer) ChooseCopy(ctx context.Context, q *apiv1.ChooseCopyRequest) (*apiv1.ChooseCopyResponse, error) {
	name, chosen := q.GetName(), cluster.Site(q.GetSite())
	at, err := s.chooser(ctx, q)
	if err != nil {
		return nil, err
	}
	if at != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, at, fleet.NoHedge, fleet.Peer.ChooseCopy, q)
	}
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	if d := s.Site.Record(name); d.Presence != ledger.Resident {
		return nil, errNotHeld(name, at)
	} else if chosen == at && !d.Held && len(d.Twins) == 0 { // as for a repeat
		return &apiv1.ChooseCopyResponse{NoUser: d.User == ""}, nil
	}
	if err := s.Ledger.Change(ctx, q, ledger.Choose{Name: name, Site: chosen}); err != nil {
		return nil, err
	}
	waiting := s.awaitSole(ctx, name)
	return &apiv1.ChooseCopyResponse{Recover: chosen != at, Waiting: waiting, NoUser: chosen == at && s.Site.Record(name).User == ""}, nil
}

// chooser returns the site that carries a choice out.
func (s *Rescuer) chooser(ctx context.Context, q *apiv1.ChooseCopyRequest) (cluster.Site, error) {
	if err := field.CheckName("desktop", q.GetName()); err != nil {
		return "", err
	}
	chosen, err := field.ParseSite(s.Roster, q.GetSite())
	if err != nil || slices.Contains(s.Fleet.Sites(), chosen) {
		return chosen, err
	}
	return s.holderOf(ctx, q.GetName())
}

// ChoiceRevision binds a choice to the copy at that site. Looking the desktop up by its name might find the other.
func (s *Rescuer) ChoiceRevision(ctx context.Context, q *apiv1.GetRevisionRequest) (*apiv1.GetRevisionResponse, error) {
	at, err := s.chooser(ctx, q.GetChoice())
	if err != nil {
		return nil, err
	} else if at != s.Self.Site() {
		return fleet.AtSite(ctx, s.Fleet, at, fleet.HedgeAfter, fleet.Peer.GetRevision, q)
	} else if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	d := s.Site.Record(q.GetChoice().GetName())
	if d.Presence != ledger.Resident {
		return nil, errNotHeld(d.Name, at)
	}
	return &apiv1.GetRevisionResponse{Revision: revision.Of(d)}, nil
}

func errNotHeld(name string, at cluster.Site) error {
	return fmt.Errorf("desktop %s at site %s %w: this site does not have it", name, at, ledger.ErrNoRival)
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
	word := ledger.Confirm{Restored: q.GetRestored()}
	unread := s.Ledger.Read(func(state *ledger.State) {
		tokens, left := word.Concerns(state)
		answer.Tokens, answer.Left, err = int64(len(tokens)), left, cmp.Or(revision.ErrIfSuspectedAnew(q, state), word.ErrIfUntrue(state))
	})
	if err := cmp.Or(unread, err); err != nil {
		return nil, err
	}
	return answer, s.Ledger.Set(ctx, q, word, string(site))
}
