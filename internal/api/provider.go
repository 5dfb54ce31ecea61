package api

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/net/sso"
)

// maxProvider bounds the settings, which every roster keeps for good.
const maxProvider = 32 << 10

func (s *server) SetProvider(ctx context.Context, q *apiv1.SetProviderRequest) (*apiv1.SetProviderResponse, error) {
	given, err := givenAt(q)
	if err != nil {
		return nil, err
	}
	var p *sso.Provider
	if !q.GetOff() {
		p = &sso.Provider{
			Issuer: q.GetIssuer(), ClientID: q.GetClientId(), CA: q.GetCa(), Scopes: q.GetScopes(), UserClaim: q.GetUserClaim(), GroupsClaim: q.GetGroupsClaim(),
			Users: q.GetUsers(), Viewers: q.GetViewers(), Helpdesk: q.GetHelpdesk(), Admins: q.GetAdmins(), Recheck: q.GetRecheck().AsDuration(), Life: q.GetLife().AsDuration(),
		}
		if err := p.Check(); err != nil {
			return nil, invalid("%w", err)
		}
		if size := proto.Size(q); size > maxProvider {
			return nil, invalid("the settings take %d bytes, and may take %d: give only the provider's own authority", size, maxProvider)
		}
	}
	return atSigner(ctx, s, "", peer.SetProvider, q, func(signer roster.Signer) (*apiv1.SetProviderResponse, error) {
		if p != nil {
			if !s.takesKeys(ctx) {
				return nil, errorf(connect.CodeFailedPrecondition, "single sign-on needs this release on every node: finish the upgrade first")
			}
			if _, err := p.Discover(ctx); err != nil {
				return nil, errorf(connect.CodeFailedPrecondition, "node %s cannot %v", s.self, err)
			}
		}
		if err := signer.Federate(p, callerOf(ctx).Name, given); err != nil {
			return nil, err
		}
		s.note(ctx, prose.Either(p == nil, "sso.off", "sso.set"), q.GetIssuer(), "")
		return new(apiv1.SetProviderResponse), nil
	})
}

// serveProvider tells anyone where to sign in.
func (s *server) serveProvider(w http.ResponseWriter, r *http.Request) {
	entry := s.Members.View().ProofOfProvider()
	if entry == nil {
		http.NotFound(w, r)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(entry) // the client asks again
}

func (s *server) providerAlarm() []string {
	if !s.SignIns.Unreachable() {
		return nil
	}
	return []string{fmt.Sprintf("%s cannot reach the sign-in provider, so sign-ins go on without its word; to end one, run 'driftdesk token revoke' or 'driftdesk operator revoke'", s.self)}
}

func (s *server) GetCapabilities(ctx context.Context, _ *apiv1.GetCapabilitiesRequest) (*apiv1.GetCapabilitiesResponse, error) {
	return &apiv1.GetCapabilitiesResponse{SignedCalls: s.takesKeys(ctx), Addresses: s.contacts()}, nil
}

// takesKeys reports whether no node is known to speak protocol version 3.
func (s *server) takesKeys(ctx context.Context) bool {
	var version int
	s.Site.Do(func() { version = s.Site.Agent.State().Version })
	return version != ledger.Version6-1 && !s.BesideOlder(ctx)
}
