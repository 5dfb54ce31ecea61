package revision

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAWordOnARestoreHoldsOnlyForTheSignThatItsSenderSaw(t *testing.T) {
	none, first, second := time.Time{}, time.Unix(1e9, 0), time.Unix(1e9+1, 0)
	judge := func(seen, now time.Time) error {
		r, state := Revision{Counts: map[string]uint64{"east": 7}, At: first}, new(ledger.State)
		r.AddSuspicion(seen)
		state.Suspicion.Since = now
		return ErrIfSuspectedAnew(&apiv1.ConfirmRestoreRequest{Seen: r.String()}, state)
	}
	require.NoError(t, judge(first, first))
	require.NoError(t, judge(first, none), "a repeat")
	require.ErrorIs(t, judge(first, second), ledger.ErrOvertaken)
	require.ErrorIs(t, judge(none, first), ledger.ErrOvertaken)
}
