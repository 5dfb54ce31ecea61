package sim

import (
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// A follower acknowledges nothing that it has not synced, and its leader must go on sending to it all the same.
func TestANodeThatCannotWriteItsLedgerKeepsItsLease(t *testing.T) {
	for name, c := range map[string]struct {
		entries, bytes int
		breaks         bool
	}{
		"many entries":                   {entries: 5000},
		"large entries after a lost one": {entries: 600, bytes: 8 << 10, breaks: true},
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 2, func(seed uint64, trace io.Writer) error {
				return simulate(seed, trace, func(w *world) {
					w.build(config{sites: []int{3}, failoverAfter: shortFailover})
					w.rest()
					s := stage{world: w}
					leader := s.leader("a")
					full := s.site("a")[0]
					if full == leader {
						full = s.site("a")[1]
					}
					full.fillDisk()
					for i := range c.entries {
						if c.breaks && i == 10 {
							s.after(100*time.Millisecond, leader.loseLane(control).heal)
						}
						leader.daemon.post(func() {
							leader.daemon.agent.Propose(ledger.NameImage{Name: strings.Repeat("x", c.bytes)}, nil)
						})
						s.run(20 * time.Millisecond)
						require.True(s, full.serving(), "after %d entries", i)
					}
				})
			})
		})
	}
}
