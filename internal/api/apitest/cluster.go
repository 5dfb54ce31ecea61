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
	token, err := authority.Token(pki.Operator{Name: "test", Role: pki.Admin, Expires: time.Now().Add(time.Hour)})
	require.NoError(t, err)
	return &Cluster{config.Client{Authority: authority.Trust(), Token: token}, t, authority}
}

// Add starts a node on loopback, which refuses any token but the one in Settings. It is ready, unless its handler has a method Ready that says otherwise.
func (c *Cluster) Add(node cluster.Node, handler apiv1.DriftdeskServiceHandler) *httptest.Server {
	identity, err := c.authority.Issue(node)
	require.NoError(c.t, err)
	_, api := apiv1.NewDriftdeskServiceHandler(handler)
	credential := "Bearer " + c.Settings.Token
	server := httptest.NewUnstartedServer(console.Handler(tunnel.Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != credential {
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
