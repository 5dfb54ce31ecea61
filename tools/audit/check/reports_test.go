package check

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/driftdesk/driftdesk/tools/audit/history"
)

func TestAVirtualMachineMayReportOnlyTheStopsOfItsOwnMove(t *testing.T) {
	for name, c := range map[string]struct {
		told, stopped   time.Duration // the move's freeze, and when an earlier stop of 700 ms began
		rebooted, wrong bool
	}{
		"its warm-up":                {told: 400, stopped: 5000},
		"less than its pause":        {told: 100, stopped: 5000, wrong: true},
		"a stop to save its devices": {told: 700, stopped: 9100},
		"more than that":             {told: 1000, stopped: 9100, wrong: true},
		"a stop from before":         {told: 700, stopped: 8900, wrong: true},
		"a reboot":                   {told: 700, stopped: 9100, rebooted: true, wrong: true},
	} {
		r, stop := calm(), span(c.stopped, c.stopped+700)
		r.linux(10, 0)
		r.report(c.told)
		r.Stops = slices.Insert(r.Stops, 0, history.Stop{Span: stop, AtMost: stop, Desktop: "d", Left: "a/1", Came: "a/1", NewProcess: c.rebooted, Booted: c.rebooted})
		r.stall(c.stopped, c.stopped+700)
		r.shown().Stalls[0].Rebooted = c.rebooted
		found := filter(Judge(&r.History).Violations, func(f history.Failure) bool { return f.Rule == history.Reports })
		assert.Equal(t, c.wrong, len(found) > 0, "%s: %v", name, found)
	}
}
