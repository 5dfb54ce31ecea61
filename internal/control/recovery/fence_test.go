package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Site a was declared lost without the word while it was one of four, and then b with it.
func TestNoWaitIsOfferedThatWouldFenceNobody(t *testing.T) {
	state := ledger.NewState("c")
	state.Directory.Sites = []cluster.Site{"b", "c", "d"}
	state.SiteLeases.Running = []cluster.Site{"a"}
	require.ErrorContains(t, ErrIfLostMayRun(state, time.Hour), "wait for its lease")

	state.Directory.Sites = []cluster.Site{"c", "d"}
	state.SiteLeases.Running, state.SiteLeases.Off = []cluster.Site{"a", "b"}, []cluster.Site{"b"}
	refusal := ErrIfLostMayRun(state, time.Hour)
	require.ErrorContains(t, refusal, "declare-lost a --switched-off")
	require.ErrorContains(t, refusal, "no wait stops")
}
