//go:build long || external

package e2e

import (
	"crypto/rand"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/base/release"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func TestAnEndlessRequestIsRefusedAndNodesNameTheirRelease(t *testing.T) {
	takeTurn(t)
	w := emptyWorld(t)
	w.raise(testbed.Options{Sites: []testbed.Site{{Name: west, Nodes: 3}}, Loopback: true})
	w.whole()

	endless, err := http.NewRequestWithContext(w.soon(), http.MethodPost, "https://node"+apiv1.DriftdeskServiceStatusProcedure, rand.Reader)
	require.NoError(t, err)
	endless.Header.Set("Content-Type", "application/json")
	answer, err := w.api.RoundTrip(endless)
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	require.Equal(t, http.StatusTooManyRequests, answer.StatusCode)

	require.Equal(t, 3, strings.Count(w.must("status"), release.Name()))
	require.Equal(t, 3, strings.Count(w.must("events", "--action", "node.started"), release.Name()))
}
