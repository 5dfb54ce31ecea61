package auth

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/digest"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/roster"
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
		{&apiv1.RemoveImageRequest{Name: "a"}, &apiv1.RecordImageRequest{Remove: true, Image: &apiv1.Image{Name: "b"}}, nobody},
		{&apiv1.StackImageRequest{Name: "a"}, &apiv1.StackImageRequest{Name: "a", Layers: []string{"other"}}, nobody},
		{&apiv1.RevokeTokensRequest{User: "a"}, &apiv1.RecordRevocationRequest{User: "a"}, aNode},
		{&apiv1.RevokeTokensRequest{User: "a"}, &apiv1.RecordRevocationRequest{User: "b"}, nobody},
		{&apiv1.PauseMovesRequest{}, &apiv1.RecordPauseRequest{Paused: true}, nobody},
		{&apiv1.AssignDesktopRequest{}, &apiv1.HoldNameRequest{Name: "a"}, aNode},
	} {
		call := &pki.Call{Procedure: procedure(c.signed), About: digest.About(c.signed)}
		call.Digest, call.Blank = digest.Of(c.signed)
		direct := Caller{signed: call}.checkRequest(procedure(c.sent), c.sent)
		passed := Caller{signed: call, Via: []cluster.Node{"a/1"}}.checkRequest(procedure(c.sent), c.sent)
		require.Equal(t, [2]bool{c.from >= anybody, c.from >= aNode}, [2]bool{direct == nil, passed == nil}, "%T{%[1]v} as %T{%[2]v}", c.signed, c.sent)
	}
}

func TestOnlyAFieldThatTheSignerLeftBlankMayBeFilledIn(t *testing.T) {
	q := new(apiv1.ConfirmRestoreRequest)
	call := &pki.Call{Procedure: apiv1.DriftdeskServiceConfirmRestoreProcedure}
	call.Digest, call.Blank = digest.Of(q)
	require.False(t, Caller{}.Seals(q, "seen"))
	require.False(t, Caller{signed: call}.Seals(q, "seen"))
	call.Blank = nil // as from 9656ac03
	require.True(t, Caller{signed: call}.Seals(q, "seen"))
	require.False(t, Caller{signed: call}.Seals(new(apiv1.StopDesktopRequest), "seen"), "a node's own words")
}

// A lateNode checks signatures as if they had been made an hour earlier.
type lateNode struct {
	apiv1.UnimplementedDriftdeskServiceHandler
	onward *client.Client // nil at the last
}

func (n lateNode) AssignDesktop(ctx context.Context, q *apiv1.AssignDesktopRequest) (*apiv1.AssignDesktopResponse, error) {
	if n.onward == nil {
		return new(apiv1.AssignDesktopResponse), nil
	}
	return n.onward.AssignDesktop(client.OnBehalf(ctx, CallerOf(ctx).signature), q)
}

func (n lateNode) start(t *testing.T, id *pki.Identity) (address string) {
	_, handler := apiv1.NewDriftdeskServiceHandler(n, connect.WithInterceptors(signedOnly{}))
	freshness := pki.NewFreshness()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		c, err := admit(id.Trust(), r)
		if err == nil {
			c.signed.At = c.signed.At.Add(-time.Hour)
			err = c.checkSignature(r, id.Node(), new(roster.View), freshness)
		}
		if err != nil {
			_ = connect.NewErrorWriter().Write(w, r, err)
			return
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, c)))
	}))
	server.TLS, server.EnableHTTP2 = id.APIServerTLS(), true
	server.StartTLS()
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestAWrongClockStopsNoCallButAnOldSignatureOpensNothing(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	first, err := authority.Issue("a/1")
	require.NoError(t, err)
	last, err := authority.Issue("b/1")
	require.NoError(t, err)
	token, err := authority.NewOperatorToken(pki.Operator{Name: "ana", Role: pki.Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	dial := new(net.Dialer).DialContext
	onward := client.NewTransport(authority.Trust(), dial).As(first).Client("", "b/1", lateNode{}.start(t, last))
	address := lateNode{onward: onward}.start(t, first)
	api := client.New(config.Client{API: []string{address}, Authority: authority.Trust(), Token: token})
	stranger := client.NewTransport(authority.Trust(), dial).Client("", "a/1", address)
	defer api.Close()

	q := &apiv1.AssignDesktopRequest{Name: "a", Seen: "1"}
	_, err = api.AssignDesktop(t.Context(), q)
	require.NoError(t, err)

	key, err := pki.ParseKey(token)
	require.NoError(t, err)
	old := pki.Call{Node: "a/1", Procedure: apiv1.DriftdeskServiceAssignDesktopProcedure, At: time.Now()}
	old.Digest, old.Blank = digest.Of(q)
	for _, repeater := range []*client.Client{onward, stranger} {
		_, err = repeater.AssignDesktop(client.OnBehalf(t.Context(), key.SignCall(old)), q)
		repeater.Close()
		require.ErrorContains(t, err, "from the clock of")
	}
}

func TestASignedCloneLetsNodesFetchOnlyItsOwnLayers(t *testing.T) {
	q := &apiv1.CloneSnapshotRequest{Source: "old", Snapshot: "s", Name: "new"}
	c := Caller{signed: &pki.Call{Procedure: apiv1.DriftdeskServiceCloneSnapshotProcedure, About: digest.About(q)}, Via: []cluster.Node{"a/1"}, Fetch: true}
	stack := func(name string) error {
		return c.checkRequest(apiv1.DriftdeskServiceStackImageProcedure, &apiv1.StackImageRequest{Name: name})
	}
	require.NoError(t, stack("new"))
	require.Error(t, stack("other"))
	c.Fetch = false
	require.Error(t, stack("new"), "it names no image")
}
