package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestAnUpgradeFencesNoSiteThatWasLostBeforeIt(t *testing.T) {
	cfg := leasing(3)
	cfg.version = ledger.Version4
	for _, told := range []cluster.Site{"a", "b"} {
		playOn(t, cfg, *plays, func(s stage) {
			s.upgrades(s.site("a")...)
			s.splits("c")
			s.declares([]cluster.Site{"a", "b"}, "c")
			for _, n := range s.site("b") {
				n.speaks = 0
				n.crashDaemon().heal()
				s.run(soon)
			}
			s.run(2 * shortSiteLease)
			require.GreaterOrEqual(s, s.state("b").Version, ledger.Version5)
			require.ErrorContains(s, s.state("a").ErrIfUnfenced(), "may still run at c:")
			s.command(told, ledger.SwitchedOff{Site: "c"})
			s.until("the word fences it", 2*shortSiteLease, func() bool { return !s.state("a").LostMayRun() })
		})
	}
}
