package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"maps"
	"net"
	"net/http"
	"path"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/digest"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// SignatureHeader holds a signed pki.Call.
const SignatureHeader = "Driftdesk-Signature"

type behalfKey struct{}

// OnBehalf returns the context for passing on a signed call, with the headers that vouch for it.
func OnBehalf(ctx context.Context, proof http.Header) context.Context {
	return context.WithValue(ctx, behalfKey{}, proof)
}

// authorize gives a request its credential. A key signs for one node, so that waits until there is a connection.
func (r route) authorize(request *http.Request) (connected func(net.Conn), err error) {
	if !pki.IsKey(r.token) {
		proof, _ := request.Context().Value(behalfKey{}).(http.Header)
		if maps.Copy(request.Header, proof); r.token != "" {
			request.Header.Set("Authorization", "Bearer "+r.token)
		}
		return func(net.Conn) {}, nil
	}
	key, err := pki.ParseKey(r.token)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	if r.transport.identity != nil {
		request.Header.Set(IdentityHeader, r.transport.identity())
	}
	sum, blank := digest.From(request.Context())
	signature := []string{""}
	request.Header[SignatureHeader] = signature
	return func(conn net.Conn) {
		node := pki.Peer(conn.(*tls.Conn).ConnectionState())
		signature[0] = key.SignCall(pki.Call{Node: node, Procedure: request.URL.Path, At: time.Now(), Digest: sum, Blank: blank})
	}, nil
}

// subjects lets authorize see each call's request.
type subjects struct{}

func (subjects) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		return next(digest.With(ctx, &digest.Subject{Request: request.Any().(proto.Message)}), request)
	}
}

func (subjects) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

func (subjects) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		subject := new(digest.Subject)
		return subjectStream{next(digest.With(ctx, subject), spec), subject}
	}
}

type subjectStream struct {
	connect.StreamingClientConn
	subject *digest.Subject
}

// Send holds the headers back until there is a request to sign.
func (s subjectStream) Send(request any) error {
	if request == nil {
		return nil
	}
	if s.subject.Request == nil {
		s.subject.Request = proto.Clone(request.(proto.Message))
	}
	return s.StreamingClientConn.Send(request)
}

// withSubject is subjects for a request that is already in JSON.
func withSubject(r *http.Request) (*http.Request, error) {
	const maxRequest, envelope = 2 << 20, 5
	method := apiv1.File_driftdesk_v1_driftdesk_proto.Services().Get(0).Methods().ByName(protoreflect.Name(path.Base(r.URL.Path)))
	if method == nil || !strings.Contains(r.Header.Get("Content-Type"), "json") {
		return r, nil
	}
	kind, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
	if err != nil {
		return nil, err
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, maxRequest))
	text, request := body, kind.New().Interface()
	if method.IsStreamingServer() {
		text = body[min(envelope, len(body)):]
	}
	_ = protojson.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(text, request) // the node says what is wrong with it
	r = r.WithContext(digest.With(r.Context(), &digest.Subject{Request: request}))
	r.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(body), r.Body), r.Body}
	return r, err
}

// DeclareLost adds the admin's signature to an order that a site is lost.
func (c *Client) DeclareLost(ctx context.Context, q *apiv1.DeclareLostRequest) (*apiv1.DeclareLostResponse, error) {
	if key, err := pki.ParseKey(c.route.token); err == nil && q.GetConfirm() {
		proof := key.ProveLoss(cluster.Site(q.GetTarget())) // a node's name is no site's
		q = proto.CloneOf(q)
		q.Proof = proof[:]
	}
	return c.DriftdeskServiceClient.DeclareLost(ctx, q)
}
