package api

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
func (s *server) ChooseCopy(ctx context.Context, q *apiv1.ChooseCopyRequest) (*apiv1.ChooseCopyResponse, error) {
	name := q.GetName()
	if err := field.CheckName("desktop", name); err != nil {
		return nil, err
	}
	chosen, err := field.ParseSite(s.Roster, q.GetSite())
	if err != nil {
		return nil, err
	}
	at := chosen
	if !slices.Contains(s.fleet.Sites(), chosen) {
		if at, err = s.holderOf(ctx, name); err != nil {
			return nil, err
		}
	}
	if at != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, at, fleet.NoHedge, fleet.Peer.ChooseCopy, q)
	}
	if err := s.local.CatchUp(ctx); err != nil {
		return nil, err
	}
	if d := s.Site.Record(name); d.Presence != ledger.Resident {
		return nil, fmt.Errorf("desktop %s at site %s %w: this site does not have it", name, at, ledger.ErrNoRival)
	} else if chosen == at && !d.Held && len(d.Twins) == 0 { // as for a repeat
		return &apiv1.ChooseCopyResponse{NoUser: d.User == ""}, nil
	}
	if err := s.local.Give(ctx, s.local.Order(ctx, ledger.Choose{Name: name, Site: chosen}, name)); err != nil {
		return nil, err
	}
	waiting := s.awaitSole(ctx, name)
	return &apiv1.ChooseCopyResponse{Recover: chosen != at, Waiting: waiting, NoUser: chosen == at && s.Site.Record(name).User == ""}, nil
}

// holderOf returns a site that has the desktop, and is not lost.
func (s *server) holderOf(ctx context.Context, name string) (cluster.Site, error) {
	if s.Site.Record(name).Presence == ledger.Resident {
		return s.self.Site(), nil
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
func (s *server) awaitSole(ctx context.Context, name string) (waiting string) {
	ctx, cancel := context.WithTimeout(ctx, fleet.SettleWithin)
	defer cancel()
	waiting = "this node is stopping"
	_ = s.local.Until(ctx, name, func() (bool, error) {
		err := s.local.Read(func(state *ledger.State) {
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

// twinTroubles says what keeps a resident from being its desktop's only copy. Until it is overdue, that is only what waits for an operator.
func twinTroubles(state *ledger.State, d *ledger.Desktop, overdue bool) (troubles []string) {
	const choose = "'driftdesk desktop choose NAME SITE'"
	lost, left := state.LeftForLost(d)
	if left {
		troubles = append(troubles, fmt.Sprintf("a restore has brought back copies of these, which had left for the lost site %s, so they are held "+
			"(run %s with this site to go on from them, or with that one to recover from a checkpoint)", lost, choose))
	}
	for _, twin := range d.Twins {
		switch rival, confirmed := d.Rival(twin.Site); {
		case left && twin.Site == lost:
		case rival.Loses && overdue:
			troubles = append(troubles, fmt.Sprintf("this site's copies of these were chosen, and site %s has yet to give its own up", twin.Site))
		case confirmed && !rival.Loses, !confirmed && twin.Site == d.Contested:
			runs := "neither site's can be used"
			if confirmed && !d.Rivalled {
				runs = "only this site's can be used"
			} else if confirmed && !rival.Rivalled {
				runs = "only that site's can be used"
			}
			troubles = append(troubles, fmt.Sprintf("site %s has these desktops too, left by a restore, and each disk may have writes that the other lacks, so %s "+
				"(keep one with %s, which sets the other's disk aside)", twin.Site, runs, choose))
		case overdue:
			troubles = append(troubles, fmt.Sprintf("site %s may have desktops of the same names, left by a restore or a recovery "+
				"(if it answers and that lasts, export the one that you do not want and erase it, with a client file that lists only its own site's nodes)", twin.Site))
		}
	}
	return troubles
}
