package check

import (
	"testing"

	"github.com/stretchr/testify/require"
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
