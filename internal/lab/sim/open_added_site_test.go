package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/lab/openbug"
)

func TestASiteThatIsAddedDuringACutKeepsNoLostOneRunning(t *testing.T) {
	const claim = "the desktop runs at a site whose lease has been waited out"
	play := func(added bool) error {
		return simulate(0, nil, func(w *world) {
			s := stage{world: w}
			cfg := leasing(3)
			cfg.think = 60 * time.Millisecond
			w.build(cfg)
			w.stormy = true
			for _, n := range others(w.nodes, w.site("c")...) {
				n.roster = w.rosterOf("a", "b")
			}
			w.run(soon)
			w.create("ann", "b")
			w.run(soon)
			s.d = w.named("ann")
			s.command("b", ledger.RequestMove{Name: "ann", ID: "m", To: "a"})
			s.runsOn("a", 2*soon)
			w.run(soon)
			w.cut("b", "", bothWays)
			if added {
				w.giveRoster("a", nil, soon)
			}
			s.command("b", ledger.LoseSite{Site: "a"})
			w.run(2 * shortSiteLease)
			require.False(s, s.state("b").LostMayRun())
			if s.d.running() != nil {
				s.failf(claim)
			}
		})
	}
	require.NoError(t, play(false))
	err := play(true)
	breaksOnly(t, err, claim)
	openbug.Shows(t, "added-site-keeps-lost-one-running", func(t openbug.T) { require.NoError(t, err) })
}
