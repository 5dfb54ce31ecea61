package sleep

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest"
)

func TestAGuestIsIdleOnlyFromItsLastBusyWindow(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	w := watch{since: began}
	for i, step := range []struct {
		worked time.Duration
		err    error
		calm   bool
		since  int
	}{
		{worked: time.Hour}, // of which nothing is known yet
		{worked: time.Hour + 6*time.Second, calm: true},
		{worked: time.Hour + 30*time.Second, since: 2},
		{worked: time.Hour + 31*time.Second, calm: true, since: 2},
		{err: guest.ErrOldProcess, since: 4},
	} {
		w.sample(began.Add(time.Duration(i)*time.Minute), func() (time.Duration, error) { return step.worked, step.err })
		require.Equal(t, step.calm, w.calm, i)
		require.Equal(t, began.Add(time.Duration(step.since)*time.Minute), w.since, i)
	}
}
