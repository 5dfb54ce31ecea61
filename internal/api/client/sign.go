package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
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

// keptNonces is how many nodes' challenges a client answers at once.
const keptNonces = 128

type (
	behalfKey  struct{}
	subjectKey struct{}
)

// A subject holds the request of a call, or the first of a stream, by the time that its headers are sent.
type subject struct{ request proto.Message }

// OnBehalf returns the context for passing on a call with its caller's signature.
func OnBehalf(ctx context.Context, signature string) context.Context {
	return context.WithValue(ctx, behalfKey{}, signature)
}

// authorize gives a request its credential. The token's form alone says how, so nothing that a node answers has a key sent.
// A key signs for one node, and so waits until there is a connection.
func (r route) authorize(request *http.Request) (connected func(net.Conn), err error) {
	if !pki.IsKey(r.token) {
		if signature, _ := request.Context().Value(behalfKey{}).(string); signature != "" {
			request.Header.Set(SignatureHeader, signature)
		} else {
			request.Header.Set("Authorization", "Bearer "+r.token)
		}
		return func(net.Conn) {}, nil
	}
	key, err := pki.ParseKey(r.token)
	if err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	signature := []string{""}
	request.Header[SignatureHeader] = signature
	return func(conn net.Conn) {
		state := conn.(*tls.Conn).ConnectionState()
		call := pki.Call{Node: pki.Peer(state), Procedure: request.URL.Path, At: time.Now(), Nonces: append(r.transport.nonces.Keys(), pki.ConnectionNonce(&state))}
		if s, _ := request.Context().Value(subjectKey{}).(*subject); s != nil && s.request != nil {
			call.Digest, call.Blank = digest.Of(s.request)
			call.About, call.Warrant = digest.About(s.request), Warrant(key, s.request)
		}
		signature[0] = key.SignCall(call)
	}, nil
}

// Warrant signs an order. It returns nil for a request that sites do not pass on.
func Warrant(key *pki.Key, request proto.Message) *cluster.Warrant {
	switch q := request.(type) {
	case *apiv1.RevokeTokensRequest:
		return key.Warrant(cluster.Terms{User: q.GetUser(), Token: q.GetTokenId(), Left: q.GetLeft()})
	case *apiv1.PauseMovesRequest:
		return key.Warrant(cluster.Terms{Paused: q.GetPaused(), Site: cluster.Site(q.GetSite()), Until: latestDate(q)})
	case *apiv1.SetSettingRequest:
		return key.Warrant(cluster.SettingTerms(q.GetKey(), cluster.Site(q.GetSite()), q.GetValue(), latestDate(q)))
	case *apiv1.RecordRevocationRequest:
		terms := cluster.Terms{User: q.GetUser(), Left: q.GetSuccessor() != 0}
		if len(q.GetTokenIds()) == 1 && q.GetBefore() == nil && q.GetSweep() == 0 {
			terms.Token = q.GetTokenIds()[0]
		}
		return key.Warrant(terms)
	case *apiv1.RecordPauseRequest:
		terms := cluster.Terms{Paused: q.GetPaused(), Until: q.GetIssued().AsTime().UnixMicro()}
		if len(q.GetForSites()) == 1 {
			terms.Site = cluster.Site(q.GetForSites()[0])
		}
		return key.Warrant(terms)
	}
	return nil
}

// latestDate returns the latest that an order may bear, in Unix microseconds.
func latestDate(q Order) int64 {
	seen := q.GetSeen() // which ends with the order's date
	until, err := strconv.ParseInt(seen[strings.LastIndexByte(seen, ' ')+1:], 10, 64)
	if err != nil { // a node dates it
		return time.Now().Add(time.Hour).UnixMicro()
	}
	return until
}

// subjects lets authorize see each call's request, and the nonces that nodes have asked for.
type subjects struct{ transport *Transport }

// IsChallenge reports whether a node has asked for the call to be signed again, with its nonce.
func IsChallenge(err error) bool {
	_, ok := detail[*apiv1.Challenge](err)
	return ok
}

func (s subjects) hear(err error) error {
	if challenge, ok := detail[*apiv1.Challenge](err); ok {
		s.transport.nonces.Add(pki.Nonce(challenge.GetNonce()), struct{}{})
	}
	return err
}

func (s subjects) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		response, err := next(context.WithValue(ctx, subjectKey{}, &subject{request.Any().(proto.Message)}), request)
		return response, s.hear(err)
	}
}

func (subjects) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return next
}

func (s subjects) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return func(ctx context.Context, spec connect.Spec) connect.StreamingClientConn {
		first := new(subject)
		return subjectStream{next(context.WithValue(ctx, subjectKey{}, first), spec), s, first}
	}
}

type subjectStream struct {
	connect.StreamingClientConn
	subjects
	first *subject
}

func (s subjectStream) Receive(answer any) error {
	return s.hear(s.StreamingClientConn.Receive(answer))
}

// Send holds the headers back until there is a request to sign.
func (s subjectStream) Send(request any) error {
	if request == nil {
		return nil
	}
	if s.first.request == nil {
		s.first.request = proto.Clone(request.(proto.Message))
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
	r = r.WithContext(context.WithValue(r.Context(), subjectKey{}, &subject{request}))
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

// IssueToken adds the admin's signature of the token.
func (c *Client) IssueToken(ctx context.Context, q *apiv1.IssueTokenRequest) (*apiv1.IssueTokenResponse, error) {
	id, malformed := pki.ParseTokenID(q.GetTokenId())
	if key, err := pki.ParseKey(c.route.token); err == nil && malformed == nil && !q.GetHandedOn() {
		q = proto.CloneOf(q)
		q.Endorsement = key.Endorse(q.GetUser(), id)
	}
	return c.DriftdeskServiceClient.IssueToken(ctx, q)
}
