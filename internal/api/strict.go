package api

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/auth"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// strictJSON has a handler refuse JSON in which a slip could make a call do more than was meant.
// The binary form has no names to misspell, and nodes of two releases speak it to each other, so it may have unknown fields.
func strictJSON() connect.Option {
	return connect.WithOptions(connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
}

// strictScopes holds the binary form to checkScope too, once the upgrade has ended: the commands of protocol version 5 leave the flag out.
// A call that a node passes on has been judged by the first.
func strictScopes(upgraded func() bool) connect.UnaryInterceptorFunc {
	return func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			if q, ok := request.Any().(*apiv1.IssueTokenRequest); ok && q.GetPlan() { // which changes nothing
				return next(ctx, request)
			}
			if err := checkScope(request.Any().(proto.Message).ProtoReflect()); err != nil && request.Header().Get(auth.ViaHeader) == "" && upgraded() {
				return nil, fault.Invalid("%v; a driftdesk command that gets this answer needs upgrading", err)
			}
			return next(ctx, request)
		}
	}
}

// upgraded reports whether this site's ledger is in protocol version 6.
func (s *server) upgraded() (is bool) {
	s.Site.Do(func() { is = s.Site.Agent.State().Version >= ledger.Version6 })
	return is
}

// A jsonCodec is its own name in a content type.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.Marshal(message.(proto.Message))
}

func (jsonCodec) Unmarshal(text []byte, message any) error {
	m := message.(proto.Message)
	if err := protojson.Unmarshal(text, m); err != nil {
		return err
	}
	return checkScope(m.ProtoReflect())
}

// scopes has the orders that do most when a field is empty, each with the flag by which its sender says that this is meant.
var scopes = map[protoreflect.Name]struct{ field, flag protoreflect.Name }{
	"AssignDesktopRequest":     {"user", "nobody"},
	"IssueTokenRequest":        {"name", "all"},
	"PauseMovesRequest":        {"site", "all"},
	"PushImageRequest":         {"sites", "all"},
	"RemoveImageRequest":       {"site", "all"},
	"RevokeCredentialsRequest": {"id", "all"},
	"RevokeTokensRequest":      {"token_id", "all"},
	"SetSettingRequest":        {"site", "all"},
}

func checkScope(m protoreflect.Message) error {
	scope, ok := scopes[m.Descriptor().Name()]
	if fields := m.Descriptor().Fields(); ok && m.Has(fields.ByName(scope.field)) == m.Has(fields.ByName(scope.flag)) {
		return fmt.Errorf(`give either a value for %q or else %q: true, and not both`, scope.field, scope.flag)
	}
	return nil
}
