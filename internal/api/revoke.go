package api

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/consensus"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// maxRevokedIDs bounds one request. A revocation of all a user's tokens needs none of them to hold.
const maxRevokedIDs = 256

// catchUpWithin is how long a node has to confirm a revocation before its lease is waited out instead.
const catchUpWithin = fleet.HedgeAfter / 3

// RevokeTokens goes round the sites twice. The first round ends the tokens wherever it can. The second leaves each site
// that answered owing the news to those that did not, and adds the IDs that were found, which are all that a gateway knows.
// For all of a user's tokens that news is a sweep, by which a silent site finds the rest.
// It returns once each node of the sites that answered has heard, or has no lease to act under.
func (s *server) RevokeTokens(ctx context.Context, q *apiv1.RevokeTokensRequest) (*apiv1.RevokeTokensResponse, error) {
	return s.revokeAt(ctx, s.fleet.Sites(), q)
}

func (s *server) revokeAt(ctx context.Context, sites []cluster.Site, q *apiv1.RevokeTokensRequest) (*apiv1.RevokeTokensResponse, error) {
	ctx, began := fleet.Patiently(ctx), time.Now()
	seen, err := revision.Parse(q.GetSeen())
	if err = cmp.Or(field.RequireUser(q.GetUser()), err, errIfMayNotRemove(ctx, s.guard, q.GetLeft())); err != nil {
		return nil, err
	}
	given := cmp.Or(seen, &revision.Revision{At: began}).At
	// An order that was held up spares the tokens that have been issued since. A prompt one trusts no clock, and spares none.
	all, late := q.GetTokenId() == "", time.Since(given) > bindWithin
	record := &apiv1.RecordRevocationRequest{User: q.GetUser()}
	if all {
		record.Before = timestamppb.New(given)
	} else if _, err := parseTokenID(q.GetTokenId()); err != nil {
		return nil, err
	} else {
		record.TokenIds = []string{q.GetTokenId()}
	}
	found, unreachable, err := s.recordAt(ctx, sites, record)
	if err != nil {
		return nil, err
	}
	inForce := time.Now().Add(found.GetLeaseLeft().AsDuration())
	var spared bool
	other := func(t *apiv1.Token) bool {
		if !all {
			return t.GetId() != q.GetTokenId()
		}
		later := late && seen.Precedes(t)
		spared = spared || later && t.GetState() == apiv1.TokenState_TOKEN_STATE_LIVE
		return later
	}
	tokens := slices.DeleteFunc(tokensOf(found.GetDesktops(), found.GetTokens()...), other)
	if all || len(tokens) == 0 { // a desktop that was moving may have been in no site's answer
		later := s.listUser(ctx, field.Without(sites, unreachable), q.GetUser())
		unreachable = append(unreachable, later.GetUnreachableSites()...)
		tokens = slices.DeleteFunc(tokensOf(slices.Concat(found.GetDesktops(), later.GetDesktops()), slices.Concat(found.GetTokens(), later.GetTokens())...), other)
	}
	if all && len(tokens)+len(unreachable) == 0 {
		if err := s.errIfMisspelt(ctx, sites, q.GetUser()); err != nil {
			return nil, err
		}
	}
	known := len(tokens) > 0 || len(unreachable) > 0 || all && s.mayHaveDesktop(ctx, sites, q.GetUser())
	if all {
		record.Endorsements = map[string][]byte{}
		for _, t := range tokens[max(len(tokens)-maxRevokedIDs, 0):] {
			t.State, record.TokenIds = apiv1.TokenState_TOKEN_STATE_REVOKED, append(record.TokenIds, t.GetId())
			record.Endorsements[t.GetId()] = t.GetEndorsement()
		}
		record.Sweep = rand.Uint64() | 1
		if late {
			began = given
		} else if q.GetLeft() {
			user := s.namesakes(ctx, q.GetUser(), unreachable...)
			if known = known || len(user.unseen) > 0 || user.latest > 0; known || len(user.silent) > 0 {
				record.Successor = user.next
			}
		}
	}
	var removed bool
	for again := all || len(unreachable) > 0; again; { // a site that fails only now is owed the news too
		record.TellSites, record.SweepAge = unreachable, durationpb.New(time.Since(began))
		recorded, failed, err := s.recordAt(ctx, field.Without(sites, unreachable), record)
		if err != nil {
			return nil, err
		}
		unreachable, again, removed = slices.Concat(unreachable, failed), len(failed) > 0, recorded.GetRemoved()
	}
	switch {
	case spared && len(tokens) == 0:
		return nil, fmt.Errorf("user %s %w, and has only tokens that were issued since: none was revoked", q.GetUser(), ledger.ErrOvertaken)
	case all && late && q.GetLeft(): // the name may mean someone else by now
		return nil, fault.Detailed(connect.CodeFailedPrecondition, fmt.Errorf("the order was held up, so user %s has lost their tokens but is not removed: repeat it", q.GetUser()), new(apiv1.Overtaken))
	case known || len(unreachable) > 0:
	case all:
		return nil, fault.Errorf(connect.CodeNotFound, "no desktop lists a token of user %s", q.GetUser())
	default:
		return nil, fault.Errorf(connect.CodeNotFound, "no desktop of user %s lists token %s, which is now revoked whoever has it", q.GetUser(), q.GetTokenId())
	}
	return &apiv1.RevokeTokensResponse{Tokens: tokens, UnreachableSites: unreachable, Removed: removed}, clock.Sleep(ctx, time.Until(inForce))
}

// errIfMayNotRemove keeps the revocation that also removes the user from a helpdesk, and from an admin who may have been revoked.
func errIfMayNotRemove(ctx context.Context, guard *auth.Guard, removes bool) error {
	if !removes {
		return nil
	} else if !auth.CallerOf(ctx).Role.Allows(pki.Admin) {
		return fault.Errorf(connect.CodePermissionDenied, "only an admin may remove a user, and 'driftdesk token revoke' ends their tokens")
	}
	return guard.AsAdmin(ctx)
}

// mayHaveDesktop counts deleted desktops too.
func (s *server) mayHaveDesktop(ctx context.Context, sites []cluster.Site, user string) bool {
	found := s.listAs(ctx, sites, &apiv1.ListDesktopsRequest{User: user, NamesOnly: true, WithDeleted: true})
	return len(found.GetDesktops())+len(found.GetUnreachableSites()) > 0
}

// recordAt joins the sites' answers, and fails only if none confirms.
func (s *server) recordAt(ctx context.Context, sites []cluster.Site, q *apiv1.RecordRevocationRequest,
) (all *apiv1.RecordRevocationResponse, unreachable []string, err error) {
	answers, unreachable := fleet.Collect(ctx, sites, func(ctx context.Context, site cluster.Site) (_ []*apiv1.RecordRevocationResponse, err error) {
		var answer *apiv1.RecordRevocationResponse
		q := proto.CloneOf(q)
		if q.Site = string(site); site == s.self.Site() {
			answer, err = s.RecordRevocation(ctx, q)
		} else {
			answer, err = fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.RecordRevocation, q)
		}
		return []*apiv1.RecordRevocationResponse{answer}, err
	})
	if len(unreachable) == len(sites) {
		return nil, nil, fault.Unavailable("no site has confirmed the revocation")
	}
	all = &apiv1.RecordRevocationResponse{Removed: true}
	for _, answer := range answers {
		all.Removed = all.GetRemoved() && answer.GetRemoved()
		all.Desktops, all.Tokens = append(all.Desktops, answer.GetDesktops()...), append(all.Tokens, answer.GetTokens()...)
		all.LeaseLeft = durationpb.New(max(all.GetLeaseLeft().AsDuration(), answer.GetLeaseLeft().AsDuration()))
	}
	return all, unreachable, nil
}

func (s *server) RecordRevocation(ctx context.Context, q *apiv1.RecordRevocationRequest) (*apiv1.RecordRevocationResponse, error) {
	site, err := s.fleet.ChooseSite(q.GetSite())
	if err = cmp.Or(err, field.RequireUser(q.GetUser()), errIfMayNotRemove(ctx, s.guard, q.GetSuccessor() != 0)); err != nil {
		return nil, err
	}
	if site != s.self.Site() {
		return fleet.AtSite(ctx, s.fleet, site, fleet.HedgeAfter, fleet.Peer.RecordRevocation, q)
	}
	revoke, err := s.parseRevocation(q, auth.CallerOf(ctx).Warrant(q))
	if err != nil {
		return nil, err
	}
	if c := auth.CallerOf(ctx); c.IsSigned() && len(c.Via) > 0 { // a node has put it in its own words
		if revoke.Revocations = slices.DeleteFunc(revoke.Revocations, s.groundless); len(revoke.Revocations) == 0 {
			return nil, c.ErrUnsigned(apiv1.DriftdeskServiceRecordRevocationProcedure)
		}
	}
	if order := s.local.Order(ctx, revoke, q.GetUser()); (q.GetSweep() != 0 || len(q.GetTellSites()) > 0) && s.hasRecorded(order.Event) {
		err = s.local.Commit(ctx, revoke) // a later round of one command
	} else {
		err = s.local.Give(ctx, order)
	}
	if err != nil {
		return nil, err
	}
	leasesEnd, answer := time.Now().Add(consensus.Lease*21/20), new(apiv1.RecordRevocationResponse) // with L2's margin
	if !s.allCaughtUp(ctx, q.GetUser()) {
		answer.LeaseLeft = durationpb.New(time.Until(leasesEnd))
	}
	answer.Desktops, err = s.residents(ctx, &apiv1.ListDesktopsRequest{User: q.GetUser()})
	answer.Tokens = s.recordedTokens(q.GetUser())
	s.Site.Do(func() {
		answer.Removed = q.GetSuccessor() != 0 && s.Site.Agent.State().Generations[q.GetUser()] >= q.GetSuccessor()
	})
	return answer, err
}

func (s *server) groundless(r ledger.Revocation) (groundless bool) {
	s.Site.Do(func() { groundless = !s.Site.Agent.State().Believes(r, s.Roster, time.Now()) })
	return groundless
}

// hasRecorded reports whether one of the site's latest orders is just like e.
func (s *server) hasRecorded(e ledger.Event) (found bool) {
	const latest = 1000
	s.Site.Do(func() {
		orders := s.Site.Agent.State().Events.Orders
		found = slices.ContainsFunc(orders[max(len(orders)-latest, 0):], func(o ledger.Event) bool {
			return o.Action == e.Action && o.Subject == e.Subject && o.By == e.By
		})
	})
	return found
}

// allCaughtUp reports whether every node of this site that may hold a lease has every change that this one has.
// A node catches up before it lists a user's desktops.
func (s *server) allCaughtUp(ctx context.Context, user string) bool {
	others := slices.Clone(s.Roster.Nodes(s.self.Site()))
	s.Site.Do(func() {
		others = slices.DeleteFunc(others, func(n cluster.Node) bool { return n == s.self || s.Site.Agent.State().Nodes[n].Health >= ledger.Gone })
	})
	q := &apiv1.ListDesktopsRequest{Site: string(s.self.Site()), User: user, NamesOnly: true}
	return !slices.ContainsFunc(fleet.Gather(ctx, others, catchUpWithin, func(ctx context.Context, node cluster.Node) (*apiv1.ListDesktopsResponse, error) {
		return fleet.AtNode(ctx, s.fleet, node, fleet.Peer.ListDesktops, q)
	}), func(r fleet.Result[*apiv1.ListDesktopsResponse]) bool {
		return r.Err != nil || len(r.Value.GetUnreachableSites()) > 0
	})
}

func (s *server) parseRevocation(q *apiv1.RecordRevocationRequest, warrant *cluster.Warrant) (revoke ledger.Revoke, err error) {
	var grounds *ledger.SignedOrder
	if warrant != nil {
		grounds = &ledger.SignedOrder{Warrant: warrant}
	}
	if len(q.GetTokenIds()) > maxRevokedIDs {
		return revoke, fault.Invalid("one call may revoke %d tokens, not %d", maxRevokedIDs, len(q.GetTokenIds()))
	}
	for _, text := range q.GetTokenIds() {
		id, err := parseTokenID(text)
		if err != nil {
			return revoke, err
		}
		revoke.Revocations = append(revoke.Revocations, ledger.Revocation{Token: id, Grounds: grounds.For(q.GetEndorsements()[text])})
	}
	if before := q.GetBefore(); before != nil {
		if !before.IsValid() || time.Until(before.AsTime()) > pki.MaxUserTokenLife {
			return revoke, fault.Invalid("the revocation's time is out of range")
		}
		revoke.Revocations = append(revoke.Revocations, ledger.Revocation{User: q.GetUser(), Before: before.AsTime(), Successor: q.GetSuccessor(), Grounds: grounds})
	}
	if q.GetSweep() != 0 {
		sweep := ledger.Sweep{ID: q.GetSweep(), User: q.GetUser(), Age: q.GetSweepAge().AsDuration()}
		revoke.Revocations = append(revoke.Revocations, ledger.Revocation{Sweep: sweep, Before: time.Now(), Grounds: grounds})
	}
	for _, site := range s.Roster.Sites() {
		if slices.Contains(q.GetTellSites(), string(site)) {
			revoke.Tell = append(revoke.Tell, site)
		}
	}
	return revoke, nil
}
