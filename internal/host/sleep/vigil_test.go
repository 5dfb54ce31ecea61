package sleep

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/outbound"
	"github.com/driftdesk/driftdesk/internal/host/presence"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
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

func TestADatagramPutsSleepOffAndAConnectionStartsTheIdleTimeAfresh(t *testing.T) {
	began := time.Unix(1_800_000_000, 0)
	for protocol, since := range map[uint8]time.Time{syscall.IPPROTO_UDP: began, syscall.IPPROTO_TCP: began.Add(time.Minute)} {
		flows := []outbound.Held{{Flow: guestnet.Flow{Protocol: protocol}}}
		s := &Sleepers{cfg: Config{
			Presence: presence.NewTracker(time.Hour, time.Hour), Scale: 1,
			Flows: func(string) []outbound.Held { return flows }, DiskIsOpen: func(string) bool { return false },
		}}
		d, w := &ledger.Desktop{Name: "ann"}, &watch{since: began, sampled: began.Add(time.Hour), calm: true}
		require.True(t, s.vigil(began.Add(time.Minute), d, w).Busy)
		flows = nil
		v := s.vigil(began.Add(2*time.Minute), d, w)
		require.False(t, v.Busy)
		require.Equal(t, since, v.Since)
	}
}
