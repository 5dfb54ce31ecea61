package access

import (
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/loop"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/port"
)

// A timer moves the date by which the ledger forgets what has expired. Every node watches that, so that a change of leader loses no time.
type timer struct {
	alarm *loop.Alarm
	seen  uint64 // the Index of the date
	since clock.Time
}

func (t *timer) follow(node *port.Node) {
	index := node.State().Revoked.Counted.Index
	if index == t.seen {
		return
	}
	if t.seen, t.since = index, node.Now(); t.alarm == nil {
		t.alarm = loop.NewAlarm(node.Loop, func() { t.count(node) })
	}
	t.alarm.In(ledger.CountTimeEvery)
}

func (t *timer) count(node *port.Node) {
	passed := node.Now().Sub(t.since)
	if passed >= ledger.CountTimeEvery && node.Leading() {
		port.ProposeOnce(node, ledger.CountTime{Seen: t.seen, Passed: passed}, nil)
	}
	t.alarm.In(ledger.CountTimeEvery - passed%ledger.CountTimeEvery)
}
