// Package apitest serves a test's own handlers as the API of a cluster, over real TLS and HTTP/2.
package apitest

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/console"
	"github.com/driftdesk/driftdesk/internal/api/tunnel"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A Cluster has its own authority, and lasts as long as its test.
type Cluster struct {
	// Settings are an admin's, and list the nodes in the order that they were added.
	Settings config.Client

	t         testing.TB
	authority *pki.Authority
}

// NewCluster returns a cluster with no nodes.
func NewCluster(t testing.TB) *Cluster {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	token, err := authority.NewOperatorToken(pki.Operator{Name: "test", Role: pki.Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	return &Cluster{config.Client{Authority: authority.Trust(), Token: token}, t, authority}
}

// Add starts a node on loopback, which takes only calls that are signed for it, or that show a bearer token in Settings. It is ready, unless its handler has a method Ready that says otherwise.
func (c *Cluster) Add(node cluster.Node, handler apiv1.DriftdeskServiceHandler) *httptest.Server {
	identity, err := c.authority.Issue(node)
	require.NoError(c.t, err)
	_, api := apiv1.NewDriftdeskServiceHandler(handler)
	token := c.Settings.Token
	server := httptest.NewUnstartedServer(console.Handler(tunnel.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, _, _ := c.authority.Trust().OpenCall(r.Header.Get("Driftdesk-Signature"))
		signed, shown := call.Node == node && call.Procedure == r.URL.Path, r.Header.Get("Authorization") == "Bearer "+token
		if signed != pki.IsKey(token) || shown == signed {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnauthenticated, errors.New("bad token")))
			return
		}
		if h, ok := handler.(interface{ Ready() bool }); ok && r.URL.Path == "/readyz" && !h.Ready() {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		api.ServeHTTP(w, r)
	}))))
	// With an address of its own, a node that has been closed is not replaced by another that gets its port.
	require.NoError(c.t, server.Listener.Close())
	server.Listener, err = net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 1+rand.N(254), rand.N(256), 1+rand.N(254)))
	require.NoError(c.t, err)
	server.TLS = identity.APIServerTLS()
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)
	server.StartTLS()
	c.t.Cleanup(func() {
		server.CloseClientConnections()
		server.Close()
	})
	c.Settings.API = append(c.Settings.API, server.Listener.Addr().String())
	return server
}
