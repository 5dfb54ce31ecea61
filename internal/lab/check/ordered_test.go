package check

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/guest/standin/probe"
)

func TestAnOrderExcusesOnlyTheRebootThatItCaused(t *testing.T) {
	for name, c := range map[string]struct{ died, booted, violations int }{
		"the ordered one":       {10_100, 11_000, 0},
		"one that began before": {5_000, 11_000, 1},
		"one that came after":   {13_000, 14_000, 1},
	} {
		s, a := begin()
		s.Rebooting(ms(10_000))(ms(12_000))
		a.beat(c.died).die(c.died)
		s.on("a/2", 2).boot(c.booted)
		verdict := s.verdict()
		require.Len(t, verdict.Violations, c.violations, name)
		require.Empty(t, verdict.Outages, name)
	}
}

func TestAnOrderExcusesNoEndlessReboot(t *testing.T) {
	s, a := begin()
	s.Rebooting(ms(10_000))(ms(400_000))
	a.beat(10_100).die(10_100)
	s.on("a/2", 2).boot(399_000)
	require.Len(t, s.verdict().Violations, 1)
}

func TestAnOrderExcusesOnlyTheFailedRequestsOfTheProcessThatItStops(t *testing.T) {
	for failures := range 2 {
		s, a := begin()
		s.Rebooting(ms(10_000))(ms(12_000))
		a.beat(10_000).ask(10_010, 10_020, probe.Request{Err: "EIO"}).die(10_100)
		if b := s.on("a/2", 2).boot(11_000); failures > 0 {
			b.ask(11_010, 11_020, probe.Request{Err: "EIO"})
		}
		require.Len(t, s.verdict().Violations, failures)
	}
}
