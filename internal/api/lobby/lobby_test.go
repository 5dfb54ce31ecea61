package lobby

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/net/pki"
)

// lobbyServer holds each call open once it has answered. A call to /operator or /user has a good token.
func lobbyServer(t *testing.T, conns, calls *lobby) *httptest.Server {
	tokens := map[string]pki.TokenID{"/operator": pki.Operator{Name: "ana", Expires: time.Now()}.TokenID(), "/user": {1}}
	server := httptest.NewUnstartedServer(calls.seating(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if id, good := tokens[r.URL.Path]; good && Prove(r.Context(), id) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_ = http.NewResponseController(w).Flush()
		<-r.Context().Done()
	})))
	server.Listener, server.Config.ConnContext, server.EnableHTTP2 = seatingListener{server.Listener, conns}, withSeat, true
	server.StartTLS()
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server
}

func TestStrangersMakeWayAndAUserIsBounded(t *testing.T) {
	server := lobbyServer(t, newLobby(2, 2, 2), newLobby(3, 2, 9))
	server.Client().Timeout = time.Minute
	call := func(path string, size int) (code int, body io.Reader) {
		response, err := server.Client().Post(server.URL+path, "", strings.NewReader(strings.Repeat("x", size)))
		require.NoError(t, err)
		t.Cleanup(func() { response.Body.Close() })
		return response.StatusCode, response.Body
	}
	_, oldest := call("/", 0)
	for range 3 {
		call("/", 0)
	}
	_, err := io.ReadAll(oldest)
	require.False(t, err == nil || os.IsTimeout(err), "the oldest call of a stranger is reset: %v", err)

	for _, want := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable} {
		code, _ := call("/user", 0)
		require.Equal(t, want, code)
	}
	for range 9 {
		code, _ := call("/operator", 4*strangersBytes)
		require.Equal(t, http.StatusOK, code)
	}

	var idle []*tls.Conn
	for range 3 {
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{InsecureSkipVerify: true})
		require.NoError(t, err)
		defer conn.Close()
		idle = append(idle, conn)
	}
	require.NoError(t, idle[0].SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = idle[0].Read(make([]byte, 1))
	require.False(t, err == nil || os.IsTimeout(err), "the oldest connection of a stranger is closed: %v", err)
}

func TestAConnectionIsNotReadForLongWithoutAGoodToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		go func() {
			defer far.Close()
			_, _ = far.Write(make([]byte, 8*strangersBytes))
		}()
		read, err := io.Copy(io.Discard, &seatedConn{Conn: near, seat: newLobby(1, 1, 1).enter("", func() {})})
		require.ErrorContains(t, err, "no good token")
		require.Less(t, read, int64(2*strangersBytes))
	})
}
