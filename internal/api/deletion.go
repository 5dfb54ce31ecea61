package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/census"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func (s *server) DeleteDesktop(ctx context.Context, q *apiv1.DeleteDesktopRequest) (*apiv1.DeleteDesktopResponse, error) {
	trash := ledger.Trash{Name: q.GetName(), For: s.local.KeepDeleted()}
	if keep := q.GetKeep(); keep != nil {
		if trash.For, trash.Renew = keep.AsDuration(), true; !keep.IsValid() || trash.For < 0 {
			return nil, fault.Invalid("a desktop cannot be kept for %v", trash.For)
		}
	}
	answer, err := fleet.AtDesktop(ctx, s.fleet, fleet.Peer.DeleteDesktop, q, func() (*apiv1.DeleteDesktopResponse, error) {
		d, err := s.latestRecord(ctx, trash.Name)
		switch {
		case err != nil:
		case trash.For == 0 && (trash.Renew || d.Deletion == nil): // the epoch refuses it if another deletion comes first
			erased, err := s.erase(ctx, q, d, ledger.Delete{Name: d.Name, Epoch: d.Epoch})
			return &apiv1.DeleteDesktopResponse{Waiting: erased.GetWaiting(), UnreachableSites: erased.GetUnreachableSites()}, err
		default:
			if trash.Epoch = d.Epoch; d.Deletion == nil {
				err = s.errIfUnrecordable(ctx, q, d)
			}
			if err == nil {
				err = s.local.Change(ctx, q, trash)
			}
		}
		if err != nil {
			return nil, err
		}
		v, err := s.views.AnyView(trash.Name)
		if err != nil {
			return nil, err
		} else if v.Deletion == nil {
			return nil, fault.Errorf(connect.CodeAborted, "desktop %s was deleted, and has just been restored", trash.Name)
		}
		return &apiv1.DeleteDesktopResponse{Deletion: describe.Deletion(v.Deletion), UnreachableSites: s.awaitHeard(ctx, d)}, nil
	})
	if trash.For == 0 && s.erasedSince(ctx, q, err) {
		erased, err := s.erasureOf(ctx, trash.Name)
		return &apiv1.DeleteDesktopResponse{Waiting: erased.GetWaiting(), UnreachableSites: erased.GetUnreachableSites()}, err
	}
	return answer, err
}

func (s *server) RestoreDesktop(ctx context.Context, q *apiv1.RestoreDesktopRequest) (*apiv1.RestoreDesktopResponse, error) {
	return fleet.AtDesktop(ctx, s.fleet, fleet.Peer.RestoreDesktop, q, func() (*apiv1.RestoreDesktopResponse, error) {
		was, err := s.latestRecord(ctx, q.GetName())
		if err == nil {
			err = s.local.Change(ctx, q, ledger.Undelete{Name: was.Name, Epoch: was.Epoch})
		}
		var notice string
		if now := s.Site.Record(q.GetName()); err == nil && now.User != "" && !now.AssignedSinceRestore() { // a repeat changes nothing
			notice, err = s.assignRestored(ctx, now)
		}
		d, err := s.views.DescribeAfter(q.GetName(), err)
		return &apiv1.RestoreDesktopResponse{Desktop: d, Notice: notice}, err
	})
}

func (s *server) EraseDesktop(ctx context.Context, q *apiv1.EraseDesktopRequest) (*apiv1.EraseDesktopResponse, error) {
	answer, err := fleet.AtDesktop(ctx, s.fleet, fleet.Peer.EraseDesktop, q, func() (*apiv1.EraseDesktopResponse, error) {
		d, err := s.latestRecord(ctx, q.GetName())
		if err != nil {
			return nil, err
		}
		return s.erase(ctx, q, d, ledger.Erase{Name: d.Name, Epoch: d.Epoch})
	})
	if s.erasedSince(ctx, q, err) {
		return s.erasureOf(ctx, q.GetName())
	}
	return answer, err
}

// erasedSince reports whether an order has failed because the desktop that its sender saw has been erased, as by a try whose answer was lost.
// If the name has another desktop by now, only a repeat is taken so. A first try is late, and its sender must hear that the new one is untouched.
func (s *server) erasedSince(ctx context.Context, q client.DesktopOrder, err error) bool {
	if call, ok := connect.CallInfoForHandlerContext(ctx); ok && call.RequestHeader().Get(client.RepeatHeader) != "" && client.Overtaken(fault.Coded(err)) {
		id, _, _ := revision.SeenDesktop(q)
		now, err := s.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: q.GetName(), WithDeleted: true})
		r, _ := revision.Parse(now.GetRevision())
		return err == nil && id != "" && r != nil && !slices.Contains(slices.Collect(maps.Keys(r.Counts)), id)
	}
	return q.GetSeen() != "" && errors.Is(err, directory.ErrNotFound) && !errors.Is(err, directory.ErrRecoverable)
}

// erasureOf returns the copies of an erased desktop that are left. A site that does not answer may have some.
func (s *server) erasureOf(ctx context.Context, name string) (*apiv1.EraseDesktopResponse, error) {
	all, err := s.listDeleted(ctx, new(apiv1.ListDeletedRequest), name)
	left := &apiv1.Erasure{Desktop: name, Sites: all.GetUnreachableSites()}
	var unheard []string
	for _, e := range all.GetWaiting() {
		if e.GetDesktop() == name {
			unheard = append(unheard, e.GetUnheardSites()...)
			left.Site, left.Since = e.GetSite(), e.GetSince()
			left.Nodes, left.Sites = append(left.Nodes, e.GetNodes()...), append(left.Sites, e.GetSites()...)
		}
	}
	if left.Sites = slices.Compact(slices.Sorted(slices.Values(left.GetSites()))); len(left.GetNodes())+len(left.GetSites()) == 0 {
		left = nil
	}
	return &apiv1.EraseDesktopResponse{Waiting: left, UnreachableSites: unheard}, err
}

// latestRecord returns a resident, deleted or not, with every change that has been made to it here.
func (s *server) latestRecord(ctx context.Context, name string) (*ledger.Desktop, error) {
	if err := s.local.CatchUp(ctx); err != nil {
		return nil, err
	}
	v, err := s.views.AnyView(name)
	return v.Desktop, err
}

// erase applies a command that ends a desktop, and returns the copies that are still left after a while.
// The site goes on telling a registrar that is cut off, and the name is taken until then.
func (s *server) erase(ctx context.Context, q removal, d *ledger.Desktop, c ledger.DesktopOrder) (*apiv1.EraseDesktopResponse, error) {
	name, id := d.Name, d.Spec.ID
	if _, onlyIfDeleted := c.(ledger.Erase); d.Deletion != nil || !onlyIfDeleted { // or the ledger has a better reason to refuse
		if err := s.errIfUnrecordable(ctx, q, d); err != nil {
			return nil, err
		}
	}
	if err := s.local.Change(ctx, q, c); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, local.EraseWithin)
	defer cancel()
	waiting := &apiv1.Erasure{Desktop: name, Site: string(s.self.Site()), Sites: []string{string(s.self.Site())}} // if the daemon is ending
	_ = s.local.Until(ctx, name, func() (done bool, _ error) {
		s.Site.Do(func() {
			state := s.Site.Agent.State()
			if e, ok := state.Erasure(name, id); ok {
				waiting = describeErasure(state, e)
			} else {
				waiting, done = nil, len(state.Desktop(name).Tell) == 0
			}
		})
		return done, nil
	})
	return &apiv1.EraseDesktopResponse{Waiting: waiting, UnreachableSites: s.awaitHeard(ctx, d)}, nil
}

// awaitHeard waits a while for a deletion to outlive this site, and returns the sites that it still waits for.
func (s *server) awaitHeard(ctx context.Context, d *ledger.Desktop) []string {
	if s.rescue.StaleTwin(ctx, d) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, local.EraseWithin)
	defer cancel()
	unheard := []cluster.Site{s.self.Site()} // if the daemon is ending
	look := func() { unheard = s.Site.Agent.State().Unheard(d.Name, d.Spec.ID) }
	for s.Site.Do(look); len(unheard) > 0 && clock.Sleep(ctx, local.LookEvery) == nil; {
		s.Site.Do(look)
	}
	return field.Texts(unheard)
}

// nameKept returns the refusal of a name that a deleted desktop still has, or else nil.
func (s *server) nameKept(ctx context.Context, name string) error {
	if _, err := s.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name}); connect.CodeOf(fault.Coded(err)) == connect.CodeNotFound {
		return fault.Errorf(connect.CodeAlreadyExists, "the name is taken: %s", client.Message(err))
	}
	return nil
}

func (s *server) ListDeleted(ctx context.Context, q *apiv1.ListDeletedRequest) (*apiv1.ListDeletedResponse, error) {
	return s.listDeleted(ctx, q, "")
}

// listDeleted may leave out the sites that have nothing of a name, unless that is empty.
func (s *server) listDeleted(ctx context.Context, q *apiv1.ListDeletedRequest, name string) (*apiv1.ListDeletedResponse, error) {
	sites, err := s.fleet.ChooseSites(q.GetSite())
	if err != nil {
		return nil, err
	}
	all := new(apiv1.ListDeletedResponse)
	for i, r := range fleet.Gather(ctx, sites, fleet.AnswerWithin, fleet.UnlessDown(s.fleet, func(ctx context.Context, site cluster.Site) (*apiv1.ListDeletedResponse, error) {
		if site == s.self.Site() {
			return s.deleted(ctx)
		}
		if has, err := s.fleet.Poll(ctx, site, directory.Poll{Name: name}); err != nil || has.None {
			return nil, err
		}
		return fleet.ListAt(ctx, s.fleet, site, fleet.Peer.ListDeleted, &apiv1.ListDeletedRequest{Site: string(site)})
	})) {
		all.Desktops, all.Waiting = append(all.Desktops, r.Value.GetDesktops()...), append(all.Waiting, r.Value.GetWaiting()...)
		if all.SetAside = append(all.SetAside, r.Value.GetSetAside()...); r.Err != nil {
			all.UnreachableSites = append(all.UnreachableSites, string(sites[i]))
		}
	}
	all.Desktops = census.Latest(all.GetDesktops())
	slices.SortStableFunc(all.Waiting, func(a, b *apiv1.Erasure) int { return cmp.Compare(a.GetDesktop(), b.GetDesktop()) })
	return all, nil
}

// deleted is this site's part of ListDeleted. An empty list says that every copy is gone, so it reads no state that lags.
func (s *server) deleted(ctx context.Context) (*apiv1.ListDeletedResponse, error) {
	if err := s.local.CatchUp(ctx); err != nil {
		return nil, err
	}
	answer := new(apiv1.ListDeletedResponse)
	for _, v := range s.views.Residents(func(d *ledger.Desktop) bool { return d.Deletion != nil }) {
		answer.Desktops = append(answer.Desktops, s.views.Describe(v))
	}
	return answer, s.local.Read(func(state *ledger.State) {
		answer.SetAside = describe.Aside(state)
		for _, e := range state.ErasuresOf(func(ledger.Erasure) bool { return true }) {
			answer.Waiting = append(answer.Waiting, describeErasure(state, e))
		}
	})
}

func describeErasure(state *ledger.State, e ledger.Erasure) *apiv1.Erasure {
	return &apiv1.Erasure{
		Desktop: e.Name, Site: string(state.Site), Since: timestamppb.New(e.Since), Nodes: field.Texts(e.Nodes), Sites: field.Texts(e.Sites),
		UnheardSites: field.Texts(state.Unheard(e.Name, e.ID)),
	}
}
