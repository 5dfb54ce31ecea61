package api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/digest"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestASignatureCoversItsOwnRequestAndForANodeItsParts(t *testing.T) {
	procedure := func(q proto.Message) string {
		return procedures()[strings.TrimSuffix(string(proto.MessageName(q).Name()), "Request")]
	}
	const nobody, aNode, anybody = 0, 1, 2
	for _, c := range []struct {
		signed, sent proto.Message
		from         int
	}{
		{&apiv1.ExportDiskRequest{Name: "a"}, &apiv1.ExportDiskRequest{Name: "a"}, anybody},
		{&apiv1.ExportDiskRequest{Name: "a"}, &apiv1.ExportDiskRequest{Name: "b"}, nobody},
		{&apiv1.GetDesktopRequest{Name: "a"}, &apiv1.ExportDiskRequest{Name: "a"}, nobody},
		{&apiv1.IssueCredentialRequest{PublicKey: []byte{1}}, &apiv1.IssueCredentialRequest{PublicKey: []byte{2}}, nobody},
		{&apiv1.IssueTokenRequest{TokenId: "a"}, &apiv1.IssueTokenRequest{TokenId: "b"}, nobody},
		{&apiv1.StopDesktopRequest{Name: "a"}, &apiv1.StopDesktopRequest{Name: "a", Seen: "2"}, anybody},
		{&apiv1.StopDesktopRequest{Name: "a", Seen: "1"}, &apiv1.StopDesktopRequest{Name: "a", Seen: "2"}, nobody},
		{&apiv1.DeclareLostRequest{Target: "a"}, &apiv1.DeclareLostRequest{Target: "a", Confirm: true}, nobody},
		{&apiv1.DeclareLostRequest{Target: "a", Confirm: true}, &apiv1.DeclareLostRequest{Target: "a"}, aNode},
		{&apiv1.StatusRequest{}, &apiv1.ListDesktopsRequest{}, aNode},
		{&apiv1.StatusRequest{}, &apiv1.RecordImageRequest{Remove: true}, nobody},
		{&apiv1.RemoveImageRequest{}, &apiv1.RecordImageRequest{Remove: true}, aNode},
	} {
		call := &pki.Call{Procedure: procedure(c.signed)}
		call.Digest, call.Blank = digest.Of(c.signed)
		direct := caller{signed: call}.checkRequest(procedure(c.sent), c.sent)
		passed := caller{signed: call, via: []cluster.Node{"a/1"}}.checkRequest(procedure(c.sent), c.sent)
		require.Equal(t, [2]bool{c.from >= anybody, c.from >= aNode}, [2]bool{direct == nil, passed == nil}, "%T{%[1]v} as %T{%[2]v}", c.signed, c.sent)
	}
}
