package rescue

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
)

// ListLostDesktops lists the desktops of lost sites, with what each could be recovered from.
func (s *Rescuer) ListLostDesktops(ctx context.Context, q *apiv1.ListLostDesktopsRequest) (*apiv1.ListLostDesktopsResponse, error) {
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	lost := s.Ledger.LostSites()
	answer := &apiv1.ListLostDesktopsResponse{LostSites: field.Texts(lost)}
	s.Site.Do(func() { answer.Refusal = FenceRefusal(s.Site.Agent) })
	if site := cluster.Site(q.GetSite()); slices.Contains(lost, site) {
		lost = []cluster.Site{site}
	} else if site != "" {
		_, err := field.ParseSite(s.Roster, q.GetSite())
		if err == nil && q.GetAsIfLost() {
			known := s.sightingsAt(ctx, []cluster.Site{site}, nil)
			theirs := slices.DeleteFunc(known.Lost(), func(d recovery.Lost) bool { return d.Site != site })
			answer.Desktops, answer.UnreachableSites = field.Map(theirs, describeLost), field.Texts(known.Unreachable)
			return answer, nil
		} else if err == nil && slices.Contains(lost, ledger.Nowhere) {
			err = fault.Errorf(connect.CodeFailedPrecondition, "site %s has not been declared lost; for the desktops that a ledger has forgotten, leave --site out", site)
		}
		return nil, cmp.Or(err, fault.Errorf(connect.CodeFailedPrecondition, "site %s has not been declared lost: %s", site, recovery.Ways(string(site), recovery.DeclareAndWait)))
	}
	if len(lost) > 0 {
		known := s.sightingsAt(ctx, lost, nil)
		answer.Desktops, answer.UnreachableSites = s.planLost(ctx, known, known.Lost()...), field.Texts(known.Unreachable)
		s.noteLackedLayers(ctx, answer.GetDesktops())
	}
	return answer, nil
}

// ErrIfRecoverable refuses a new desktop the name of a lost one that has a standby, which it would displace (R2), or snapshots, which it would hide.
// Only a name that its registrar has at a lost site costs a question to every site.
func (s *Rescuer) ErrIfRecoverable(ctx context.Context, name string) error {
	lost := s.Ledger.LostSites()
	if len(lost) == 0 {
		return nil
	}
	var registrar cluster.Site
	s.Site.Do(func() { registrar = s.Site.Agent.State().Registrar(name) })
	answer, err := s.ListSightings(ctx, &apiv1.ListSightingsRequest{Site: string(registrar), Names: []string{name}})
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(answer.GetSightings(), func(seen *apiv1.Sighting) bool {
		return !seen.GetErased() && slices.Contains(lost, cluster.Site(seen.GetDesktop().GetSite()))
	}) {
		return nil
	}
	known := s.sightingsAt(ctx, lost, []string{name})
	err = known.ErrIfRecoverable()
	if refusal, ok := errors.AsType[*recovery.RefusalError](err); ok && !refusal.Unheard {
		return connect.NewError(connect.CodeAlreadyExists, err)
	} else if err != nil || len(known.Lost()) == 0 {
		return fault.Coded(err)
	}
	keepers, err := s.snapshotKeepers(ctx, name, known.Lost()[0].ID)
	if len(keepers) > 0 {
		return fault.Errorf(connect.CodeAlreadyExists, "the name is taken: desktop %s was lost, and has snapshots at %s: see 'driftdesk snapshot list %[1]s', "+
			"clone or export any that you want, and then run 'driftdesk desktop recover %[1]s --discard'", name, prose.Enumerate(keepers))
	}
	return err
}

// snapshotKeepers returns the sites that have snapshots of a lost desktop. No ledger that is left knows them.
func (s *Rescuer) snapshotKeepers(ctx context.Context, name, id string) ([]cluster.Site, error) {
	return loop.Await(ctx, s.Site.Real, func(done func([]cluster.Site, error)) {
		s.Site.Agent.Snapshots().Keepers(snapshots.Desktop{Name: name, ID: id}, func(keepers, silent []cluster.Site) {
			if len(silent) > 0 {
				done(nil, fault.Unavailable("%s, which did not answer, may have snapshots of desktop %s", prose.Enumerate(silent), name))
			} else {
				done(keepers, nil)
			}
		})
	})
}

// RecoverDesktop goes to a node that has the checkpoint, and to the next that has the same if that one's is unsound or it is away.
// The name's registrar grants only one of the recoveries that this may leave under way (R3).
func (s *Rescuer) RecoverDesktop(ctx context.Context, q *apiv1.RecoverDesktopRequest) (answer *apiv1.RecoverDesktopResponse, err error) {
	d := q.GetDesktop()
	if d.GetSite() != string(ledger.Nowhere) {
		err = field.CheckName("site", d.GetSite())
	}
	if err := cmp.Or(field.CheckName("desktop", d.GetName()), err); err != nil {
		return nil, err
	}
	if err := cmp.Or(s.Ledger.CatchUp(ctx), s.errIfLostMayRun(ctx, recoveryWaits)); err != nil {
		return nil, fault.Coded(err)
	}
	switch {
	case q.GetDiscard():
		return s.discardAtKeeper(ctx, q)
	case len(d.GetCheckpoints()) == 0:
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s has no checkpoint to be recovered from", d.GetName())
	case d.GetCheckpoints()[0].GetEarlierUser() != "" && !q.GetOtherUser():
		c := d.GetCheckpoints()[0]
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s would give %s the files of its earlier user %s: add --other-user to allow that, or boot a copy that is nobody's with --as",
			d.GetName(), c.GetUser(), c.GetEarlierUser())
	}
	if answer, err = s.recoverFromAny(ctx, q, true); connect.CodeOf(fault.Coded(err)) == connect.CodeDataLoss && !q.GetOnlySound() {
		return s.recoverFromAny(ctx, q, false) // a rotten block is a lesser loss than the desktop
	}
	return answer, err
}

func (s *Rescuer) recoverFromAny(ctx context.Context, q *apiv1.RecoverDesktopRequest, onlySound bool) (answer *apiv1.RecoverDesktopResponse, err error) {
	d := q.GetDesktop()
	best := d.GetCheckpoints()[0]
	var away error
	for _, c := range d.GetCheckpoints() {
		if c.GetRoot() != best.GetRoot() {
			continue
		}
		if node := cluster.Node(c.GetNode()); node == s.Self {
			answer, err = s.recoverHere(ctx, d, c, onlySound)
		} else {
			one := proto.CloneOf(q)
			one.Desktop.Checkpoints, one.OnlySound = []*apiv1.Checkpoint{c}, onlySound
			answer, err = fleet.AtNode(ctx, s.Fleet, node, fleet.Peer.RecoverDesktop, one)
		}
		if code := connect.CodeOf(fault.Coded(err)); err == nil || code != connect.CodeDataLoss && code != connect.CodeUnavailable {
			return answer, err
		} else if code == connect.CodeUnavailable {
			away = err
		}
	}
	return nil, cmp.Or(away, err) // a node that is away may have it sound
}

func (s *Rescuer) recoverHere(ctx context.Context, lost *apiv1.LostDesktop, c *apiv1.Checkpoint, onlySound bool) (*apiv1.RecoverDesktopResponse, error) {
	root, err := page.ParseHash(c.GetRoot())
	if err != nil {
		return nil, fault.Invalid("the checkpoint's root: %.200s", err.Error())
	}
	d, err := s.decide(ctx, lost, false, func() (ledger.Recover, error) {
		if layers := s.Site.Record(lost.GetName()).Spec.Layers; !s.Maintainer.Holds(layers) && len(s.MissingImages(ctx, []*apiv1.Image{{Layers: field.Texts(layers)}})) > 0 {
			return ledger.Recover{}, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s could not boot, since no node that answers has all the layers under its disk: "+
				"start a node that has them, or import the same disk again as an image", lost.GetName())
		}
		var adopt ledger.Adopt
		s.Site.Do(func() { adopt = s.Site.Agent.Copies().Adoption(lostOf(lost).Sighting()) })
		if err := s.Ledger.Commit(ctx, adopt); err != nil {
			return ledger.Recover{}, err
		}
		return loop.Await(ctx, s.Site.Real, func(done func(ledger.Recover, error)) {
			s.Site.Agent.Copies().RollBack(lost.GetName(), lost.GetId(), root, onlySound, done)
		})
	})
	if err != nil {
		return nil, err
	}
	if d.Presence != ledger.Resident || d.Spec.ID != lost.GetId() {
		return nil, errDecided(d.Name)
	}
	if err := s.Desktops.AssignRecovered(ctx, d); err != nil {
		return nil, err
	}
	if d.Host.Node != s.Self || d.Deletion != nil { // the host alone knows how its boot goes
		answer, err := s.Desktops.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: d.Name, WithDeleted: true})
		return &apiv1.RecoverDesktopResponse{Desktop: answer.GetDesktop()}, err
	}
	desktop, err := s.Desktops.Booted(ctx, d.Name)
	return &apiv1.RecoverDesktopResponse{Desktop: desktop}, err
}

// discardAtKeeper goes to a site that has a standby, or else snapshots. That has every other such site erase its own.
func (s *Rescuer) discardAtKeeper(ctx context.Context, q *apiv1.RecoverDesktopRequest) (*apiv1.RecoverDesktopResponse, error) {
	d := proto.CloneOf(q.GetDesktop())
	keepers, err := s.snapshotKeepers(ctx, d.GetName(), d.GetId())
	able := d.GetStandbySites()
	if d.StandbySites = slices.Concat(able, field.Texts(keepers)); len(able) == 0 {
		able = field.Texts(keepers)
	}
	switch {
	case err != nil:
		return nil, err
	case len(keepers) > 0 && d.GetSnapshot() == nil:
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s has snapshots at %s that the plan did not show, so nothing was done: read it again", d.GetName(), prose.Enumerate(keepers))
	case len(able) == 0:
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s has no standby, and its name is free already", d.GetName())
	case slices.Contains(able, string(s.Self.Site())):
		return new(apiv1.RecoverDesktopResponse), s.discard(ctx, d)
	}
	site, err := s.Fleet.ChooseSite(able[0])
	if err != nil {
		return nil, err
	}
	return fleet.AtSite(ctx, s.Fleet, site, fleet.NoHedge, fleet.Peer.RecoverDesktop, q)
}

func (s *Rescuer) discard(ctx context.Context, lost *apiv1.LostDesktop) error {
	d, err := s.decide(ctx, lost, true, func() (ledger.Recover, error) {
		known := s.sightingsAt(ctx, s.Ledger.LostSites(), []string{lost.GetName()})
		return ledger.Recover{Sighting: lostOf(lost).Sighting(), Recovery: ledger.Recovery{Discard: true}}, known.ErrIfAside(lost.GetName(), lost.GetId())
	})
	if err == nil && d.Presence != ledger.Deleted {
		err = errDecided(d.Name)
	}
	return err
}

func errDecided(name string) error {
	return fault.Errorf(connect.CodeFailedPrecondition, "desktop %s is no longer lost: it has moved on, or another order has recovered or discarded it", name)
}

// decide records the command that prepare returns, unless a repeat of the call has. It returns the record
// once the name's registrar has answered, and the other sites have had a while to hear of the outcome.
func (s *Rescuer) decide(ctx context.Context, lost *apiv1.LostDesktop, discard bool, prepare func() (ledger.Recover, error)) (d *ledger.Desktop, _ error) {
	name := lost.GetName()
	if err := s.Ledger.CatchUp(ctx); err != nil {
		return nil, err
	}
	if d = s.Site.Record(name); d.Recovery != nil && d.Recovery.Discard != discard {
		return nil, fault.Errorf(connect.CodeFailedPrecondition, "desktop %s is already being %s", name, prose.Either(discard, "recovered", "discarded"))
	} else if d.Recovery == nil && d.Presence == ledger.Away {
		c, err := prepare()
		c.Recovery.KeepFor = s.Ledger.KeepDeleted()
		for _, site := range s.Roster.Sites() {
			if slices.Contains(lost.GetStandbySites(), string(site)) {
				c.Recovery.Standbys = append(c.Recovery.Standbys, site)
			}
		}
		if err == nil {
			err = s.Ledger.Apply(ctx, c, name)
		}
		if err != nil {
			return nil, err
		}
	}
	began := time.Now()
	err := s.Ledger.Until(ctx, name, func() (bool, error) {
		if d = s.Site.Record(name); d.Recovery != nil && time.Since(began) > fleet.SettleWithin {
			return false, fault.Passing(fmt.Errorf("desktop %s will be %s once its name's registrar agrees, for which every site must have heard of the loss, and waited out its lease: see 'driftdesk status'",
				name, prose.Either(discard, "discarded", "recovered")))
		}
		return d.Recovery == nil && (len(d.Tell) == 0 || time.Since(began) > local.EraseWithin), nil
	})
	return d, err
}

// noteLackedLayers marks the lost desktops that could not boot.
func (s *Rescuer) noteLackedLayers(ctx context.Context, lost []*apiv1.LostDesktop) {
	var stacks []*apiv1.Image
	for _, d := range lost {
		if kept := d.GetCheckpoints(); len(kept) > 0 {
			stacks = append(stacks, &apiv1.Image{Name: d.GetName(), Layers: kept[0].GetLayers()})
		}
	}
	missing := s.MissingImages(ctx, stacks)
	for _, d := range lost {
		d.LacksLayers = slices.ContainsFunc(missing, func(stack *apiv1.Image) bool { return stack.GetName() == d.GetName() })
	}
}
