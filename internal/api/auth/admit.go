package auth

import (
	"cmp"
	"net"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/fault"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func admit(trust *pki.Trust, r *http.Request) (Caller, error) {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	var c Caller
	var err error
	switch signature := r.Header.Get(client.SignatureHeader); {
	case signature != "":
		c, err = signatory(trust, signature)
	case strings.EqualFold(scheme, "Bearer") && token != "":
		c, err = identify(trust, token)
	default:
		return Caller{}, fault.Errorf(connect.CodeUnauthenticated, "the call has no bearer token, and no signature")
	}
	right := rights[r.URL.Path]
	if _, malformed := pki.ParseInvitation(token); right.invited && malformed == nil {
		c, err = Caller{token: token}, nil
	}
	if err != nil {
		return Caller{}, connect.NewError(connect.CodeUnauthenticated, err)
	}
	return authorize(c, r)
}

func authorize(c Caller, r *http.Request) (Caller, error) {
	right := rights[r.URL.Path]
	c.Fetch, c.Sign = r.Header.Get(FetchHeader) != "", r.Header.Get(SignHeader) != ""
	c.FromNode = pki.Caller(r.TLS) != ""
	c.Address, _, _ = net.SplitHostPort(r.RemoteAddr)
	switch needed := cmp.Or(right.role, pki.Admin); {
	case right.invited && c.ID != pki.TokenID{}:
		return Caller{}, fault.Errorf(connect.CodePermissionDenied, "this call needs a join token")
	case right.invited:
	case c.IsUser() && !right.users:
		return Caller{}, fault.Errorf(connect.CodePermissionDenied, "this call is for operators, and the token is a user's")
	case !c.IsUser() && !c.Role.Allows(needed):
		return Caller{}, fault.Errorf(connect.CodePermissionDenied, "this call needs the role %s, and %s has the role %s", needed, c.Name, c.Role)
	}
	for _, node := range r.Header.Values(ViaHeader) {
		c.Via = append(c.Via, cluster.Node(node))
	}
	return c, nil
}

func signatory(trust *pki.Trust, signature string) (Caller, error) {
	call, by, err := trust.OpenCall(signature)
	return Caller{Operator: by.Operator, ID: by.ID, signature: signature, signed: &call, Found: new(directory.Located)}, err
}

func identify(trust *pki.Trust, token string) (c Caller, err error) {
	c.Found = new(directory.Located)
	if c.token = token; pki.IsUserToken(token) {
		c.ID, err = pki.IdentifyUserToken(token)
	} else {
		c.Operator, err = trust.VerifyToken(token)
		c.ID = c.TokenID()
	}
	return c, err
}
