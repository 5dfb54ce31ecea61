package fleet

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// AtSigner calls here if this node holds the cluster's key, and otherwise passes the call on to the nodes that have held it.
// The node named by except is not asked. On success this node's roster has the change, unless it has just lost touch.
func AtSigner[Request, Response any](ctx context.Context, f *Fleet, except cluster.Node,
	call method[Request, Response], request Request, here func(roster.Signer) (Response, error),
) (response Response, err error) {
	signer, err := f.Members.Signer()
	if err == nil && f.Self != except {
		return here(signer)
	}
	if auth.CallerOf(ctx).Sign {
		return response, fault.Unavailable("%w", err)
	}
	signers := slices.DeleteFunc(f.Members.View().Signers(), func(n cluster.Node) bool { return n == f.Self || n == except })
	const advice = "run 'driftdesk key restore' on a node that can be reached"
	if len(signers) == 0 {
		return response, fault.Errorf(connect.CodeFailedPrecondition, "no node that could sign this holds the cluster's key: %s, and is to stay", advice)
	}
	// Signers are asked one at a time, so that one request is not signed by two.
	response, err = race(ctx, signers, NoHedge, func(ctx context.Context, node cluster.Node) (Response, error) {
		response, err := AtNode(ctx, f, node, call, request, auth.SignHeader)
		if err == nil && f.Self != except {
			ctx, cancel := context.WithTimeout(ctx, AnswerWithin)
			defer cancel()
			_ = f.Members.Pull(ctx, node) // gossip makes up for a failure
		}
		return response, err
	})
	if connect.CodeOf(err) == connect.CodeUnavailable && !client.IsChallenge(err) {
		err = fault.Unavailable("this needs the cluster's key, which is out of reach at %s (%s): wait, or %s", prose.Enumerate(signers), client.Message(err), advice)
	}
	return response, err
}
