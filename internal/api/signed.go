package api

import (
	"context"
	"net/http"
	"path"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/digest"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A signature names one node, one procedure and one request. That node takes it from anybody. Any other takes it only
// from a node that has not been removed, and then also for the reads and the parts that carrying out the request may need.

// openingSlack is pki.ClockSlack for an operator's call that opens something, and is so worth repeating to a thief.
const openingSlack = 10 * time.Minute

// parts lists the changes that a node may ask of another in its own words, each with the signed calls that allow it.
var parts = map[string][]string{
	apiv1.DriftdeskServiceRecordImageProcedure:      {apiv1.DriftdeskServicePushImageProcedure, apiv1.DriftdeskServiceRemoveImageProcedure},
	apiv1.DriftdeskServiceRecordPauseProcedure:      {apiv1.DriftdeskServicePauseMovesProcedure},
	apiv1.DriftdeskServiceRecordRevocationProcedure: {apiv1.DriftdeskServiceRevokeTokensProcedure},
	apiv1.DriftdeskServiceRecordSightingsProcedure:  {apiv1.DriftdeskServiceDeclareLostProcedure},
	apiv1.DriftdeskServiceRecoverDesktopProcedure:   {apiv1.DriftdeskServiceRecoverDesktopProcedure},
	apiv1.DriftdeskServiceStackImageProcedure:       {apiv1.DriftdeskServiceImportImageProcedure, apiv1.DriftdeskServiceStackImageProcedure, apiv1.DriftdeskServiceCloneSnapshotProcedure},
	apiv1.DriftdeskServiceVerifyLayersProcedure:     {apiv1.DriftdeskServiceVerifyImageProcedure},
}

func (s *server) GetCapabilities(ctx context.Context, _ *apiv1.GetCapabilitiesRequest) (*apiv1.GetCapabilitiesResponse, error) {
	return &apiv1.GetCapabilitiesResponse{SignedCalls: s.takesKeys(ctx), Addresses: s.contacts()}, nil
}

// takesKeys reports whether no node is known to speak protocol version 3.
func (s *server) takesKeys(ctx context.Context) bool {
	var version int
	s.Site.Do(func() { version = s.Site.Agent.State().Version })
	return version != ledger.Version4-1 && !s.BesideOlder(ctx)
}

// checkSignature refuses a signed call that has come by a way or at a time that its signature does not allow.
func (s *server) checkSignature(c caller, r *http.Request) error {
	if c.signed == nil {
		return nil
	}
	from := pki.Caller(r.TLS)
	switch view := s.Members.View(); {
	case view.Removed(from) || from != "" && view.Removed(c.signed.Node):
		return unavailable("the call has come through a node that has been removed")
	case from == "" && (c.signed.Node != s.self || len(c.via) > 0 || c.fetch):
		return errorf(connect.CodeUnauthenticated, "the call was signed for node %.80q, and no node has passed it on to %s", c.signed.Node, s.self)
	case len(c.via) == 0 && c.signed.Procedure != r.URL.Path:
		return errUnsigned(c, r.URL.Path)
	}
	slack := pki.ClockSlack
	if right := rights[r.URL.Path]; !c.isUser() && (right.opens || right.uploads) {
		slack = openingSlack
	}
	if err := pki.CheckDate(c.signed.At, time.Now(), slack); err != nil {
		return errorf(connect.CodeUnauthenticated, "at %s, %w", s.self, err)
	}
	return nil
}

// checkRequest refuses a request that the caller's signature does not cover.
func (c caller) checkRequest(procedure string, request proto.Message) error {
	switch {
	case c.signed == nil:
	case len(c.via) > 0 && (onlyReads(procedure, request) || slices.Contains(parts[procedure], c.signed.Procedure)):
	case c.signed.Procedure != procedure || !digest.Matches(request, c.signed.Digest, c.signed.Blank):
		return errUnsigned(c, procedure)
	}
	return nil
}

// onlyReads reports whether a request changes nothing, and shows nothing of what is in a desktop.
func onlyReads(procedure string, request proto.Message) bool {
	switch q := request.(type) {
	case *apiv1.GetRevisionRequest, *apiv1.FindImageRequest, *apiv1.InspectImageRequest:
		return true
	case *apiv1.SignInRequest:
		return q.GetName() == ""
	case *apiv1.DeclareLostRequest:
		return !q.GetConfirm()
	}
	return rights[procedure].role == pki.Viewer
}

func errUnsigned(c caller, procedure string) error {
	return errorf(connect.CodePermissionDenied, "the caller has signed a call of %.80s, which does not cover this request of %s", path.Base(c.signed.Procedure), path.Base(procedure))
}

// signedOnly applies checkRequest to each call, and to the first request of each stream.
type signedOnly struct{}

func (signedOnly) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := callerOf(ctx).checkRequest(request.Spec().Procedure, request.Any().(proto.Message)); err != nil {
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
			first.Do(func() { verdict = callerOf(ctx).checkRequest(conn.Spec().Procedure, request.(proto.Message)) })
			return verdict
		}})
	}
}

func (signedOnly) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}
