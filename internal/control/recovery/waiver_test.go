package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAWaiverThatNoSiteMayWaitOutNeedsTheStrongerWord(t *testing.T) {
	type promises = map[cluster.Site]time.Duration
	for name, c := range map[string]struct {
		promised promises
		restored bool
		doubted  string
	}{
		"all have promised":           {promised: promises{"b": time.Hour, "c": time.Hour}},
		"one runs an earlier release": {promised: promises{"b": time.Hour}, doubted: "known from c;"},
		"the ledger has lost entries": {promised: promises{"b": time.Hour, "c": time.Hour}, restored: true, doubted: "known from b and c;"},
	} {
		t.Run(name, func(t *testing.T) {
			state := ledger.NewState("a")
			state.Directory.Sites = []cluster.Site{"a", "b", "c"}
			state.SiteLeases.Promised, state.Directory.Review.Old = c.promised, c.restored
			state.Desktops["alice"] = &ledger.Desktop{Presence: ledger.Resident}
			waives := func(word Word) (bool, error) {
				p, waits := newPlan(), func(*ledger.Desktop) bool { return true }
				err := p.Waive(state, word, time.Hour, waits, waits)
				return p.Risks.Has(RiskUnleased), err
			}
			for word, want := range map[Word]bool{NoWord: false, NotLost: c.doubted == "", OthersWait: true} {
				waived, err := waives(word)
				require.Equal(t, want, waived, word)
				if word == NotLost && !want {
					require.ErrorContains(t, err, c.doubted)
					require.ErrorContains(t, err, "--others-wait")
				} else {
					require.NoError(t, err, word)
				}
			}
		})
	}
}

func TestALedgerIsNotForcedOnAWordThatItWouldThenRefuse(t *testing.T) {
	state := ledger.NewState("a")
	state.Directory.Sites, state.SiteLeases.Promised = []cluster.Site{"a", "b"}, map[cluster.Site]time.Duration{"b": time.Hour}
	r := &Survey{State: state, Survivors: []cluster.Node{"a/1", "a/2"}}
	require.ErrorContains(t, r.ErrIfBeyondWord(NotLost), "--others-wait")
	require.NoError(t, r.ErrIfBeyondWord(OthersWait))
	require.NoError(t, r.ErrIfBeyondWord(NoWord))
}
