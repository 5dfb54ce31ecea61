package auth

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

func TestADoubtOutlastsTheReviewUntilRostersHaveBeenCompared(t *testing.T) {
	opening, other := right{opens: true}, right{}
	for name, c := range map[string]struct {
		doubt
		opening, other bool
	}{
		"after a power cut":              {doubt{uncompared: true}, true, false},
		"on an operator's word":          {doubt{uncompared: true, reviewing: true, review: ledger.Review{OperatorSaidNotRestored: true}}, false, false},
		"with keys that are a copy":      {doubt{uncompared: true, keysDoubted: true}, true, true},
		"once their imprint is renewed":  {doubt{uncompared: true, copied: true}, true, true},
		"if only this node was restored": {doubt{copied: true}, false, false},
		"once they have been compared":   {doubt{}, false, false},
	} {
		c.joined, c.early = true, true
		require.Equal(t, [2]bool{c.opening, c.other}, [2]bool{c.holds(opening), c.holds(other)}, name)
	}
}

// A call that is added to this list must open, destroy and issue nothing.
func TestOnlyTheseOrdersAreTakenInALongCut(t *testing.T) {
	const taken = `Book CancelMove EndDrain ExpectReboot ForecastMove GetRevision ListCredentials PauseMoves PinDesktop PrepareMove RecordPause RecordRevocation RecoverSite
		RequestMove RestartDesktop RevokeCredentials RevokeTokens SleepDesktop StartDesktop StartDrain StayAwake StopDesktop TakeSnapshot`
	paths := procedures()
	maps.DeleteFunc(paths, func(_, path string) bool { return rights[path].role == pki.Viewer || rights[path].needsNews() })
	require.Equal(t, strings.Fields(taken), slices.Sorted(maps.Keys(paths)))
}
