package client

import (
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// A call is signed for the node of each connection that its trace hears of.
func TestACallHearsOfNoConnectionToAWitness(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	var heard atomic.Bool
	witness := httptest.NewTLSServer(http.NotFoundHandler())
	defer witness.Close()
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	identity, err := authority.Issue("a/1")
	require.NoError(t, err)
	addresses := []string{witness.Listener.Addr().String()}
	w := newWitnesses(NewTransport(identity.Trust(), nil).shunRemoved(addresses), addresses)
	w.http = witness.Client().Transport.(*http.Transport)

	call := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GetConn: func(string) { heard.Store(true) }})
	require.NoError(t, w.check(call, "elsewhere", "a/1"))
	require.False(t, heard.Load())
}
