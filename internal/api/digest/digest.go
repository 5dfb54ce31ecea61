// Package digest hashes a request for its signature. The hash is of the message and not of its bytes,
// so it holds through each node that decodes the request and passes it on.
package digest

import (
	"bytes"
	"context"
	"crypto/sha256"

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
	case *apiv1.TakeSnapshotRequest, *apiv1.CloneSnapshotRequest:
		defaulted = append(defaulted, "request_id")
	case *apiv1.IssueTokenRequest:
		defaulted = append(defaulted, "name")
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

// A Subject holds the request of a call, or the first of a stream, by the time that its headers are sent.
type Subject struct{ Request proto.Message }

type subjectKey struct{}

// With returns the context for a call.
func With(ctx context.Context, s *Subject) context.Context {
	return context.WithValue(ctx, subjectKey{}, s)
}

// From is Of for the Subject of a context. It returns nothing if there is none.
func From(ctx context.Context) (sum []byte, blank []string) {
	if s, _ := ctx.Value(subjectKey{}).(*Subject); s != nil && s.Request != nil {
		return Of(s.Request)
	}
	return nil, nil
}
