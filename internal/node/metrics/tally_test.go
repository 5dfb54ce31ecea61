package metrics

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

func TestTallyCountsEachOfItsOwnEventsOnce(t *testing.T) {
	started := time.Unix(1000, 0)
	var history ledger.Events
	add := func(e ledger.Event) {
		history.Last++
		e.Seq, e.Node = history.Last, cmp.Or(e.Node, "a/1")
		if e.Time.IsZero() {
			e.Time = started
		}
		history.Others = append(history.Others, e)
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(newTally("a/1", started, func() time.Duration { return time.Minute }, func() ledger.Events { return history }))
	counts := func() map[string]float64 {
		families, err := registry.Gather()
		require.NoError(t, err)
		found := map[string]float64{}
		for _, f := range families {
			for _, m := range f.GetMetric() {
				name := strings.TrimPrefix(f.GetName(), "driftdesk_")
				for _, label := range m.GetLabel() {
					name += " " + label.GetValue()
				}
				if n := m.GetCounter().GetValue() + float64(m.GetHistogram().GetSampleCount()); n > 0 {
					found[name] = n
				}
			}
		}
		return found
	}

	add(ledger.Event{Action: "move.arrived", Time: started.Add(-time.Second)})
	add(ledger.Event{Action: "move.arrived", Node: "a/2"})
	require.Empty(t, counts())
	add(ledger.Event{Action: "move.arrived"})
	require.Equal(t, map[string]float64{"moves_total arrived": 1, "move_duration_seconds": 1}, counts())
	add(ledger.Event{Action: ledger.ActionMeasured, Freeze: time.Millisecond, Bytes: 1})
	add(ledger.Event{Action: "move.failed", Bytes: 1})
	add(ledger.Event{Action: ledger.ActionRebooted, Detail: "its node restarted"})
	add(ledger.Event{Action: ledger.ActionStalled, Detail: "a disk write waited for this node's disk, its peers or its lease"})
	add(ledger.Event{Action: ledger.ActionStalled, Detail: "its node could not renew its lease"})
	add(ledger.Event{Action: ledger.ActionStalled, Detail: "something new"})
	add(ledger.Event{Action: "move.cancelled", Detail: "from a to b", Length: time.Hour})
	want := map[string]float64{
		"moves_total cancelled": 1, "counted_moves_total late": 1,
		"moves_total arrived": 1, "moves_total failed": 1, "move_duration_seconds": 1, "move_freeze_seconds": 1, "move_sent_bytes": 1,
		"stall_seconds reboot": 1, "stall_seconds disk": 1, "stall_seconds lease": 1, "stall_seconds other": 1,
	}
	require.Equal(t, want, counts())
	require.Equal(t, want, counts())
}
