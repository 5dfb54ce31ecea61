// Package digest hashes a request for its signature. The hash is of the message and not of its bytes,
// so it holds through each node that decodes the request and passes it on.
package digest

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// Of returns a request's digest, and the fields that this leaves for nodes to fill in.
func Of(request proto.Message) (sum []byte, blank []string) {
	defaulted := []string{"seen"}
	switch request.(type) {
	case *apiv1.CreateDesktopRequest:
		defaulted = append(defaulted, "request_id", "site", "guest")
	case *apiv1.IssueTokenRequest:
		defaulted, blank = append(defaulted, "name"), []string{"all"}
	case *apiv1.CancelMoveRequest:
		defaulted = append(defaulted, "id")
	case *apiv1.RequestMoveRequest:
		blank = []string{"id"} // a user's request may join an earlier one
	}
	m := request.ProtoReflect()
	for _, name := range defaulted {
		if f := field(m, name); f != nil && !m.Has(f) {
			blank = append(blank, name)
		}
	}
	return without(request, blank), blank
}

// Matches reports whether a request is the one for which Of returned these.
func Matches(request proto.Message, sum []byte, blank []string) bool {
	return bytes.Equal(without(request, blank), sum)
}

func without(request proto.Message, blank []string) []byte {
	m := proto.Clone(request).ProtoReflect()
	for _, name := range blank {
		if f := field(m, name); f != nil && m.Has(f) {
			m.Clear(f)
		}
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.Marshal(m.Interface()) // a request that fails here can be neither sent nor received
	sum := sha256.Sum256(encoded)
	return sum[:]
}

func field(m protoreflect.Message, name string) protoreflect.FieldDescriptor {
	return m.Descriptor().Fields().ByName(protoreflect.Name(name))
}

// About returns what an order has in common with the calls that carry it out, although a node puts those in its own words.
func About(request proto.Message) string {
	switch q := request.(type) {
	case *apiv1.RecordImageRequest:
		return q.GetImage().GetName()
	case *apiv1.ImportImageRequest:
		return q.GetHeader().GetName()
	case *apiv1.PushImageRequest, *apiv1.RemoveImageRequest, *apiv1.StackImageRequest, *apiv1.CloneSnapshotRequest:
		return q.(interface{ GetName() string }).GetName()
	case *apiv1.CopyCheckpointRequest:
		return q.GetImage()
	case *apiv1.RecoverDesktopRequest:
		return fmt.Sprint(q.GetDesktop().GetName(), " ", q.GetDesktop().GetId(), " ", q.GetDiscard())
	case *apiv1.RevokeTokensRequest, *apiv1.RecordRevocationRequest:
		return q.(interface{ GetUser() string }).GetUser()
	case *apiv1.PauseMovesRequest, *apiv1.RecordPauseRequest:
		return fmt.Sprint(q.(interface{ GetPaused() bool }).GetPaused())
	}
	return ""
}
