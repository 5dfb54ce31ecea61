package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// Its new host may be stopped before the guest has got going.
func TestAGuestThatWarmsUpHasItsChecksumsRecordedAsItArrives(t *testing.T) {
	play(t, func(s stage) {
		s.warmsUp = true
		s.d.move("b")
		var first *ledger.Report
		s.net.listen(func(packet) bool {
			if m := s.record("b/1").Move(""); first == nil && m != nil && m.Outcome == ledger.Arrived {
				first = new(m.Report)
			}
			return false
		})
		s.until("it arrives", 2*soon, func() bool { return first != nil })
		require.NotZero(s, first.Source)
		require.Equal(s, first.Source, first.Destination)
		s.rest()
		require.Positive(s, s.record("b/1").Move("").Report.Freeze)

		s.command("b", ledger.Close{Name: s.d.name, Epoch: s.record("b/1").Epoch, Moved: true, Report: &ledger.Report{Source: first.Source}})
		s.rest()
		require.Positive(s, s.record("b/1").Move("").Report.Freeze, "a late verdict has undone the figures")
	})
}
