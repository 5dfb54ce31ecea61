package metrics

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

type cause struct{ word, label string }

// causes sorts stalls by a word of their text. The first that matches holds.
var causes = []cause{
	{"disk write", "disk"}, {"daemon", "daemon"}, {"cutover", "cutover"}, {"lease", "lease"}, {"", "other"},
}

const causeReboot = "reboot"

const guessMoved, guessStayed, guessRight, guessWrong = "moved", "stayed", "right", "wrong"

var punctualities = map[ledger.Punctuality]string{ledger.OnTime: "on_time", ledger.Late: "late"}

// A tally counts the site's events as scrapes find them. It counts only those that this daemon
// proposed, so each is counted on one node, and the metrics agree with 'driftdesk events'.
type tally struct {
	self    cluster.Node
	started time.Time
	due     func() time.Duration
	history func() ledger.Events

	moves, counted, guesses *prometheus.CounterVec
	took, freeze, sent      prometheus.Histogram
	stalls                  *prometheus.HistogramVec

	mu   sync.Mutex
	seen uint64 // the last event counted
}

func newTally(self cluster.Node, started time.Time, due func() time.Duration, history func() ledger.Events) *tally {
	histogram := func(name, help string, buckets ...float64) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Namespace: "driftdesk", Name: name, Help: help, Buckets: buckets}
	}
	t := &tally{
		self: self, started: started, due: due, history: history,
		counted: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "driftdesk_counted_moves_total", Help: "Moves that have ended, and count in the on-time share."}, []string{"punctuality"}),
		guesses: prometheus.NewCounterVec(prometheus.CounterOpts{Name: "driftdesk_moves_ahead_total", Help: "Moves that nobody asked for, and what became of the guesses."}, []string{"result"}),
		moves:   prometheus.NewCounterVec(prometheus.CounterOpts{Name: "driftdesk_moves_total", Help: "Moves that have ended."}, []string{"outcome"}),
		took:    prometheus.NewHistogram(histogram("move_duration_seconds", "Time from a move's request to its arrival.", 1, 2, 5, 10, 20, 30, 60, 120, 300, 600, 1800, 3600)),
		freeze:  prometheus.NewHistogram(histogram("move_freeze_seconds", "Freeze of moves that arrived.", .01, .025, .05, .1, .15, .2, .3, .4, .5, 1)),
		sent:    prometheus.NewHistogram(histogram("move_sent_bytes", "What moves that arrived sent, after encoding.", prometheus.ExponentialBuckets(1<<18, 4, 9)...)),
		stalls:  prometheus.NewHistogramVec(histogram("stall_seconds", "Stops of a desktop that were longer than 500 ms.", 1, 2, 5, 15, 60, 300), []string{"cause"}),
	}
	// A series that starts at zero shows its first increase.
	for _, outcome := range ledger.Outcomes {
		t.moves.WithLabelValues(outcome)
	}
	for _, label := range punctualities {
		t.counted.WithLabelValues(label)
	}
	for _, label := range []string{guessMoved, guessStayed, guessRight, guessWrong} {
		t.guesses.WithLabelValues(label)
	}
	for _, c := range causes {
		t.stalls.WithLabelValues(c.label)
	}
	t.stalls.WithLabelValues(causeReboot)
	return t
}

func (t *tally) parts() []prometheus.Collector {
	return []prometheus.Collector{t.moves, t.counted, t.guesses, t.took, t.freeze, t.sent, t.stalls}
}

func (t *tally) Describe(out chan<- *prometheus.Desc) {
	for _, c := range t.parts() {
		c.Describe(out)
	}
}

func (t *tally) Collect(out chan<- prometheus.Metric) {
	t.mu.Lock()
	defer t.mu.Unlock()
	history := t.history()
	for e := range history.Backward {
		if e.Seq <= t.seen {
			break
		}
		if e.Node == t.self && !e.Time.Before(t.started) {
			t.count(e)
		}
	}
	t.seen = history.Last
	for _, c := range t.parts() {
		c.Collect(out)
	}
}

func (t *tally) count(e ledger.Event) {
	if m, ended := e.Ending(); ended {
		if m.Kind == ledger.Asked || m.Kind == ledger.Correction {
			t.moves.WithLabelValues(ledger.Outcomes[m.Outcome]).Inc()
		}
		ahead, back := prose.Either(m.Outcome == ledger.Arrived, guessMoved, guessStayed), prose.Either(m.Outcome == ledger.Arrived, guessWrong, guessStayed)
		if label, guessed := map[ledger.Kind]string{ledger.Ahead: ahead, ledger.Found: guessRight, ledger.Correction: guessWrong, ledger.Retreat: back}[m.Kind]; guessed {
			t.guesses.WithLabelValues(label).Inc()
		}
		if label, counts := punctualities[m.Punctuality(t.due(), e.Time)]; counts {
			t.counted.WithLabelValues(label).Inc()
		}
	}
	switch e.Action {
	case ledger.Arrived.Action():
		if !e.Kind.Unasked() { // for which nobody waits
			t.took.Observe(e.Length.Seconds())
		}
		t.measure(e)
	case ledger.ActionMeasured:
		t.measure(e)
	case ledger.ActionRebooted:
		t.stalls.WithLabelValues(causeReboot).Observe(e.Length.Seconds())
	case ledger.ActionStalled:
		i := slices.IndexFunc(causes, func(c cause) bool { return strings.Contains(e.Detail, c.word) })
		t.stalls.WithLabelValues(causes[i].label).Observe(e.Length.Seconds())
	}
}

func (t *tally) measure(e ledger.Event) {
	if e.Freeze > 0 {
		t.freeze.Observe(e.Freeze.Seconds())
	}
	if e.Bytes > 0 {
		t.sent.Observe(float64(e.Bytes))
	}
}
