package auth

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// The headers of a call that a node has passed on. They give no right that the token does not.
const (
	// ViaHeader has one value for each node that the call has been through, in order.
	ViaHeader = "Driftdesk-Via"

	// FetchHeader makes StackImage fetch the layers to the node that serves it, and name nothing.
	FetchHeader = "Driftdesk-Fetch"

	// SignHeader keeps a node that turns out not to hold the cluster's key from passing the call on again.
	SignHeader = "Driftdesk-Sign"
)

// A Caller is who made a call, and how it came here.
type Caller struct {
	pki.Operator // empty for a user, and for a node that is joining
	ID           pki.TokenID
	Address      string    // the host that the call came from
	token        string    // if the caller has handed it over
	signature    string    // otherwise
	signed       *pki.Call // what that says
	Via          []cluster.Node
	FromNode     bool // as its TLS has shown
	Fetch        bool
	Sign         bool
	Found        *directory.Located // where the check of a user's token found the desktop, until routing has used that
}

// IsUser reports whether the token is no operator's.
func (c Caller) IsUser() bool { return !c.ID.IsOperator() }

type callerKey struct{}

// CallerOf returns the caller of a call that has passed the guard.
func CallerOf(ctx context.Context) Caller { return ctx.Value(callerKey{}).(Caller) }

// WithCaller makes the context of a call.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// WithBearer makes the context of the calls that a node makes for itself, with a token.
func WithBearer(ctx context.Context, token string) context.Context {
	return WithCaller(ctx, Caller{token: token})
}

// IsSigned reports whether the call came with a signature, and so with no token.
func (c Caller) IsSigned() bool { return c.signed != nil }

// Invitation returns the token of a node that is joining.
func (c Caller) Invitation() string { return c.token }

// OnBehalf returns the context and the client with which to pass the call on to a node.
func (c Caller) OnBehalf(ctx context.Context, peers *client.Transport, node cluster.Node, address string) (context.Context, apiv1.DriftdeskServiceClient) {
	ctx = client.Sealing(ctx, func(q client.Order) bool { return c.Seals(q, "seen") })
	return client.OnBehalf(ctx, c.signature), peers.Client(c.token, node, address)
}

// Endorse returns the caller's signature of a token, or the one that it came with.
func (c Caller) Endorse(q *apiv1.IssueTokenRequest, id pki.TokenID) cluster.Endorsement {
	switch key, notKey := pki.ParseKey(c.token); {
	case c.signed != nil || q.GetHandedOn():
		return q.GetEndorsement()
	case notKey == nil:
		return key.Endorse(q.GetUser(), id)
	}
	return cluster.Endorse(c.Key(), q.GetUser(), id)
}

// Warrant returns the caller's for the order of which a request is a part, or nil if their credential cannot sign.
func (c Caller) Warrant(part proto.Message) *cluster.Warrant {
	if c.signed != nil {
		return c.signed.Warrant
	} else if key, err := pki.ParseKey(c.token); err == nil {
		return client.Warrant(key, part)
	}
	return nil
}

// ProveLoss returns the caller's signature of a site's loss, or the one that was given with the call.
func (c Caller) ProveLoss(site cluster.Site, given []byte) (proof cluster.Proof) {
	if c.signed != nil {
		copy(proof[:], given)
	} else if key, err := pki.ParseKey(c.token); err == nil {
		proof = key.ProveLoss(site)
	} else {
		proof = cluster.ProveLoss(c.Key(), site)
	}
	return proof
}
