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
	said := func(word Word, sites ...cluster.Site) string {
		state := ledger.NewState("a")
		state.Directory.Sites = sites
		p := PlanRestartOnWord(&Survey{State: state, Survivors: []cluster.Node{"a/1", "a/2"}}, word)
		return strings.Join(p.Consequences, "\n")
	}
	require.Contains(t, said(OthersWait, "a", "b"), "run twice if they have declared this site lost")
	require.Contains(t, said(NoWord, "a", "b"), "still wait")
	require.NotContains(t, said(OthersWait, "a"), "declared")
}
