package recovery

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// The order goes on to waive the site's lease, and shows no second plan for that.
func TestThePlanToRestartOnAWordSaysWhatTheLeaseGuarded(t *testing.T) {
	said := func(notLost bool, sites ...cluster.Site) string {
		state := ledger.NewState("a")
		state.Directory.Sites = sites
		p := PlanRestartOnWord(&Survey{State: state, Survivors: []cluster.Node{"a/1", "a/2"}}, notLost)
		return strings.Join(p.Consequences, "\n")
	}
	require.Contains(t, said(true, "a", "b"), "run twice if they have declared this site lost")
	require.Contains(t, said(false, "a", "b"), "still wait")
	require.NotContains(t, said(true, "a"), "declared")
}
