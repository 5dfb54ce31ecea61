package console

import (
	"context"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// node serves the page, and answers any other request with the names of its headers.
type node struct{}

func (node) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	Handler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { _ = r.Header.Write(w) })).ServeHTTP(w, r)
	return w.Result(), nil
}

type browser struct {
	t      *testing.T
	origin string
	links  chan string
}

func startRelay(t *testing.T) browser {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	b := browser{t, "http://" + listener.Addr().String(), make(chan string, 8)}
	ctx, cancel := context.WithCancel(t.Context())
	ended := make(chan error)
	go func() {
		ended <- Relay(ctx, listener, node{}, apiv1.UnimplementedForecastServiceHandler{}, func(link string) { b.links <- link })
	}()
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, <-ended)
	})
	return b
}

func (b browser) code() string {
	code, ok := strings.CutPrefix(<-b.links, b.origin+"/#code=")
	require.True(b.t, ok)
	return code
}

// expect makes a request, with any further headers as names and values in turn.
func (b browser) expect(status int, method, path, token string, headers ...string) (string, http.Header) {
	b.t.Helper()
	r, err := http.NewRequestWithContext(b.t.Context(), method, b.origin+path, nil)
	require.NoError(b.t, err)
	r.Close = true
	r.Header.Set("Authorization", "Bearer "+token)
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := http.DefaultClient.Do(r)
	require.NoError(b.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	require.Equal(b.t, status, response.StatusCode, "%s %s: %s", method, path, body)
	return string(body), response.Header
}

func TestACodeSignsOneBrowserInForThePagesCallsAlone(t *testing.T) {
	const move = apiv1.DriftdeskServiceRequestMoveProcedure
	b := startRelay(t)
	code := b.code()
	b.expect(http.StatusUnauthorized, "POST", move, "", "Content-Type", "application/json")
	b.expect(http.StatusUnauthorized, "POST", move, code, "Content-Type", "application/json")
	b.expect(http.StatusUnauthorized, "POST", "/session", "")
	b.expect(http.StatusUnauthorized, "POST", apiv1.ForecastServiceForecastRushProcedure, "", "Content-Type", "application/json")
	b.expect(http.StatusForbidden, "POST", "/session", code, "Sec-Fetch-Site", "cross-site")
	key, _ := b.expect(http.StatusOK, "POST", "/session", code)
	b.expect(http.StatusUnauthorized, "POST", "/session", code)

	passed, _ := b.expect(http.StatusOK, "POST", move, key, "Content-Type", "application/json", "Cookie", "a=b", "Driftdesk-Via", "a/1")
	require.Equal(t, "Content-Type: application/json\r\nUser-Agent: \r\n", passed)
	b.expect(http.StatusForbidden, "POST", move, key, "Sec-Fetch-Site", "same-site")
	b.expect(http.StatusNotFound, "POST", apiv1.DriftdeskServiceIssueCredentialProcedure, key)
	b.expect(http.StatusMethodNotAllowed, "GET", move, key)

	other, _ := b.expect(http.StatusOK, "POST", "/session", b.code())
	b.expect(http.StatusOK, "DELETE", "/session", key)
	b.expect(http.StatusUnauthorized, "POST", move, key, "Content-Type", "application/json")
	b.expect(http.StatusOK, "POST", move, other)
}

func TestThePageIsConfined(t *testing.T) {
	b := startRelay(t)
	for path, kind := range map[string]string{"/": "text/html", "/console/main.js": "text/javascript", "/console/style.css": "text/css"} {
		_, header := b.expect(http.StatusOK, "GET", path, "")
		require.Contains(t, header.Get("Content-Type"), kind)
		require.Equal(t, policy, header.Get("Content-Security-Policy"))
	}
	b.expect(http.StatusNotFound, "GET", "/console/missing.js", "")
}

func TestTheRelayPassesExactlyWhatThePageCalls(t *testing.T) {
	scripts, err := fs.Glob(files, "page/*.js")
	require.NoError(t, err)
	called := map[string]bool{}
	for _, name := range scripts {
		text, err := files.ReadFile(name)
		require.NoError(t, err)
		for _, match := range regexp.MustCompile(`\b(?:call|poll|post)\('(\w+)'`).FindAllSubmatch(text, -1) {
			called["/"+apiv1.DriftdeskServiceName+"/"+string(match[1])] = true
		}
	}
	delete(called, "/"+apiv1.DriftdeskServiceName+"/ForecastRush") // which the relay answers itself
	require.Len(t, called, len(procedures))
	for _, procedure := range procedures {
		require.Contains(t, called, procedure)
	}
}
