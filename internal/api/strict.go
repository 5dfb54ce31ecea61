package api

import (
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// strictJSON has a handler refuse JSON in which a slip could make a call do more than was meant.
// The binary form stays lenient: it has no names to misspell, and nodes of two releases speak it to each other.
func strictJSON() connect.Option {
	return connect.WithOptions(connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")))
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
}

func checkScope(m protoreflect.Message) error {
	scope, ok := scopes[m.Descriptor().Name()]
	if fields := m.Descriptor().Fields(); ok && m.Has(fields.ByName(scope.field)) == m.Has(fields.ByName(scope.flag)) {
		return fmt.Errorf(`give either a value for %q or else %q: true, and not both`, scope.field, scope.flag)
	}
	return nil
}
