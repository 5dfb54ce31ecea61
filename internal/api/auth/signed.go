package auth

import (
	"context"
	"fmt"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/digest"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
)

// A signature names one node, one procedure and one request. That node takes it from anybody. Any other takes it only
// from a node that has not been removed, and then also for the reads and the parts that carrying out the request may need.
//
// The first node refuses a signature that is old. So does each later one, if an operator opens something by it.
// Other calls go to many sites at once, and are only reads, or orders that are bound to a revision.

// parts lists the changes that a node may ask of another in its own words, each with the signed calls that allow it.
var parts = map[string][]string{
	apiv1.DriftdeskServiceHoldNameProcedure:         {apiv1.DriftdeskServiceCreateDesktopProcedure, apiv1.DriftdeskServiceAssignDesktopProcedure, apiv1.DriftdeskServiceImportImageProcedure, apiv1.DriftdeskServiceStackImageProcedure, apiv1.DriftdeskServiceCloneSnapshotProcedure},
	apiv1.DriftdeskServiceRecordImageProcedure:      {apiv1.DriftdeskServicePushImageProcedure, apiv1.DriftdeskServiceRemoveImageProcedure},
	apiv1.DriftdeskServiceRecordPauseProcedure:      {apiv1.DriftdeskServicePauseMovesProcedure},
	apiv1.DriftdeskServiceRecordRevocationProcedure: {apiv1.DriftdeskServiceRevokeTokensProcedure},
	apiv1.DriftdeskServiceRecordSightingsProcedure:  {apiv1.DriftdeskServiceDeclareLostProcedure},
	apiv1.DriftdeskServiceRecoverDesktopProcedure:   {apiv1.DriftdeskServiceRecoverDesktopProcedure},
	apiv1.DriftdeskServiceStackImageProcedure:       {apiv1.DriftdeskServiceImportImageProcedure, apiv1.DriftdeskServiceStackImageProcedure, apiv1.DriftdeskServiceCopyCheckpointProcedure, apiv1.DriftdeskServiceCloneSnapshotProcedure},
	apiv1.DriftdeskServiceVerifyLayersProcedure:     {apiv1.DriftdeskServiceVerifyImageProcedure},
}

// checkSignature refuses a signed call that has come by a way or at a time that its signature does not allow.
func (c Caller) checkSignature(r *http.Request, self cluster.Node, view *roster.View, freshness pki.Freshness) error {
	if c.signed == nil {
		return nil
	}
	from := pki.Caller(r.TLS)
	switch {
	case view.Removed(from) || from != "" && view.Removed(c.signed.Node):
		return fault.Unavailable("the call has come through a node that has been removed")
	case from == "" && (c.signed.Node != self || len(c.Via) > 0 || c.Fetch):
		return fault.Errorf(connect.CodeUnauthenticated, "the call was signed for node %.80q, and no node has passed it on to %s", c.signed.Node, self)
	case len(c.Via) == 0 && c.signed.Procedure != r.URL.Path:
		return c.ErrUnsigned(r.URL.Path)
	}
	right, now := rights[r.URL.Path], time.Now()
	if from != "" && (c.IsUser() || !right.opens && !right.uploads) ||
		freshness.Fresh(now, c.signed.At, c.signed.Nonces...) || slices.Contains(c.signed.Nonces, pki.ConnectionNonce(r.TLS)) {
		return nil
	}
	stale := fmt.Errorf("the call was signed at %s, which is %v from the clock of %s", c.signed.At.UTC().Format(time.RFC3339), now.Sub(c.signed.At).Abs().Round(time.Second), self)
	return fault.Detailed(connect.CodeUnavailable, stale, &apiv1.Challenge{Nonce: uint64(freshness.Challenge(now))})
}

// checkRequest refuses a request that the caller's signature does not cover.
func (c Caller) checkRequest(procedure string, request proto.Message) error {
	switch {
	case c.signed == nil:
	case len(c.Via) > 0 && (onlyReads(procedure, request) || c.allowsPart(procedure, request)):
	case c.signed.Procedure != procedure || !digest.Matches(request, c.signed.Digest, c.signed.Blank):
		return c.ErrUnsigned(procedure)
	}
	return nil
}

// Seals reports whether the caller has signed this very request, and left a field of it for no node to fill in.
func (c Caller) Seals(request proto.Message, field string) bool {
	return c.signed != nil && !slices.Contains(c.signed.Blank, field) && digest.Matches(request, c.signed.Digest, c.signed.Blank) &&
		path.Base(c.signed.Procedure)+"Request" == string(proto.MessageName(request).Name())
}

func (c Caller) allowsPart(procedure string, request proto.Message) bool {
	if procedure == apiv1.DriftdeskServiceStackImageProcedure && !c.Fetch {
		return false
	}
	about := digest.About(request)
	return slices.Contains(parts[procedure], c.signed.Procedure) && (about == "" || about == c.signed.About)
}

// onlyReads reports whether a request changes nothing, and shows nothing of what is in a desktop.
func onlyReads(procedure string, request proto.Message) bool {
	switch q := request.(type) {
	case *apiv1.GetRevisionRequest, *apiv1.FindImageRequest, *apiv1.InspectImageRequest:
		return true
	case *apiv1.DeclareLostRequest:
		return !q.GetConfirm()
	}
	return rights[procedure].role == pki.Viewer
}

// ErrUnsigned refuses a request that the signature does not cover.
func (c Caller) ErrUnsigned(procedure string) error {
	return fault.Errorf(connect.CodePermissionDenied, "the caller has signed a call of %.80s, which does not cover this request of %s", path.Base(c.signed.Procedure), path.Base(procedure))
}

// Signatures returns what refuses a request that its signature does not cover.
func Signatures() connect.Interceptor { return signedOnly{} }

// signedOnly applies checkRequest to each call, and to the first request of each stream.
type signedOnly struct{}

func (signedOnly) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := CallerOf(ctx).checkRequest(request.Spec().Procedure, request.Any().(proto.Message)); err != nil {
			return nil, err
		}
		return next(ctx, request)
	}
}

func (signedOnly) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		var first sync.Once
		var verdict error
		return next(ctx, checkedStream{conn, func(request any) error {
			first.Do(func() { verdict = CallerOf(ctx).checkRequest(conn.Spec().Procedure, request.(proto.Message)) })
			return verdict
		}})
	}
}

func (signedOnly) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
