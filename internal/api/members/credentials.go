package members

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/base/lifetime"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

const (
	maxCredentialLife    = 2 * 366 * 24 * time.Hour
	minSecret, maxSecret = 26, 64
)

// IssueCredential has a signer issue one to an operator.
func (s *Registry) IssueCredential(ctx context.Context, q *apiv1.IssueCredentialRequest) (*apiv1.IssueCredentialResponse, error) {
	by := auth.CallerOf(ctx).Name
	o := pki.Operator{Name: q.GetOperator(), Role: pki.Role(q.GetRole()), Expires: q.GetExpires().AsTime().Truncate(time.Second), Secret: q.GetSecret()}
	if err := o.Check(); err != nil {
		return nil, fault.Invalid("%w", err)
	}
	if life := time.Until(o.Expires); life <= 0 || life > maxCredentialLife {
		return nil, fault.Invalid("a credential must expire within two years from now")
	}
	if key := q.GetPublicKey(); len(key) > 0 {
		if copy(o.Holder[:], key); len(key) != len(o.Holder) || !o.Signs() || o.Secret != "" {
			return nil, fault.Invalid("the public key must be an Ed25519 key of %d bytes, and come with no secret", len(o.Holder))
		}
	} else if len(o.Secret) < minSecret || len(o.Secret) > maxSecret {
		return nil, fault.Invalid("the secret must be %d to %d random letters", minSecret, maxSecret)
	}
	given, err := revision.GivenAt(q)
	if err != nil {
		return nil, err
	}
	answer, err := fleet.AtSigner(ctx, s.Fleet, "", fleet.Peer.IssueCredential, q, func(signer roster.Signer) (*apiv1.IssueCredentialResponse, error) {
		token, c, err := signer.Issue(o, by, given)
		if err != nil {
			return nil, err
		}
		s.Log.Info("an operator issued a credential", "operator", by, "to", o.Name, "role", o.Role, "id", c.ID)
		s.Ledger.Note(ctx, "operator.issue", o.Name, string(o.Role)+", credential "+string(c.ID))
		return &apiv1.IssueCredentialResponse{Credential: s.describeCredentials(c)[0], Token: token}, nil
	})
	if err != nil {
		return nil, err
	}
	if answer.Addresses = s.Fleet.Contacts(); len(answer.Addresses) == 0 { // no site has formed
		answer.Addresses = []string{s.Members.View().Members[s.Self].API}
	}
	return answer, nil
}

// ListCredentials lists those in this node's roster.
func (s *Registry) ListCredentials(context.Context, *apiv1.ListCredentialsRequest) (*apiv1.ListCredentialsResponse, error) {
	all := slices.Collect(maps.Values(s.Members.View().Credentials))
	return &apiv1.ListCredentialsResponse{Credentials: s.describeCredentials(all...)}, nil
}

// RevokeCredentials has a signer end them, or else bars them at this site.
func (s *Registry) RevokeCredentials(ctx context.Context, q *apiv1.RevokeCredentialsRequest) (*apiv1.RevokeCredentialsResponse, error) {
	by := auth.CallerOf(ctx).Name
	given, err := revision.GivenAt(q)
	if err = cmp.Or(field.CheckName("operator", q.GetOperator()), err); err != nil {
		return nil, err
	} else if q.GetHereOnly() {
		return s.bar(ctx, q)
	}
	ctx, end := lifetime.Outlast(ctx) // the caller's own credential may end long before all sites have heard
	defer end()
	return fleet.AtSigner(ctx, s.Fleet, "", fleet.Peer.RevokeCredentials, q, func(signer roster.Signer) (*apiv1.RevokeCredentialsResponse, error) {
		ended, err := signer.Revoke(q.GetOperator(), pki.CredentialID(q.GetId()), by, given)
		if err != nil {
			return nil, err
		}
		s.Log.Info("an operator revoked credentials", "operator", by, "of", q.GetOperator(), "count", len(ended))
		s.Ledger.Note(ctx, "operator.revoke", q.GetOperator(), q.GetId())
		return &apiv1.RevokeCredentialsResponse{Credentials: s.describeCredentials(ended...), UnreachableSites: s.spreadRoster(ctx)}, nil
	})
}

// describeCredentials sorts by operator, and then oldest first.
func (s *Registry) describeCredentials(all ...roster.Credential) (described []*apiv1.Credential) {
	slices.SortFunc(all, func(a, b roster.Credential) int {
		return cmp.Or(cmp.Compare(a.Operator, b.Operator), a.At.Compare(b.At))
	})
	revoked, barred := s.Members.View().Revoked, s.barred()
	for _, c := range all {
		_, here := barred[c.ID]
		described = append(described, &apiv1.Credential{
			Id: string(c.ID), Operator: c.Operator, Role: string(c.Role), State: field.TokenState(revoked[c.ID] || here, c.Expires),
			Issued: timestamppb.New(c.At), IssuedBy: c.By, Expires: timestamppb.New(c.Expires), Signs: c.Signs,
		})
	}
	return described
}
