package lab

import (
	"fmt"
	"os"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// A loggedFault is one that an operator injected. Only a fault on a node and a site's isolation can explain a stop.
type loggedFault struct {
	Kind   scenario.Kind   `toml:"kind"`
	Target string          `toml:"target"` // a node, or for a link's fault a site
	At     time.Time       `toml:"at"`
	For    config.Duration `toml:"for"`
}

// readFaultLog returns nothing for an empty path.
func readFaultLog(path string) ([]loggedFault, error) {
	if path == "" {
		return nil, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var log struct {
		Faults []loggedFault `toml:"fault"`
	}
	if err := config.Decode(text, &log); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for i, f := range log.Faults {
		if f.Kind == "" || f.Target == "" || f.At.IsZero() {
			return nil, fmt.Errorf("%s: fault %d needs a kind, a target and a time at which it began", path, i+1)
		}
	}
	return log.Faults, nil
}

// takeFaultLog makes an operator's faults the run's.
func (r *run) takeFaultLog(path string) error {
	faults, err := readFaultLog(path)
	for _, f := range faults {
		start := r.began.Add(f.At.Sub(r.wall))
		fact := check.Fault{Start: start, End: start.Add(time.Duration(f.For))}
		if f.Kind.Excuses() {
			fact.Node = cluster.Node(f.Target)
		} else if !f.Kind.OnNode() {
			fact.Links, fact.Outside = []cluster.Site{cluster.Site(f.Target)}, true
		}
		if f.Kind == scenario.IsolateSite {
			fact.Severed = fact.Links
		}
		entry := report.Fault{Kind: string(f.Kind), Target: f.Target, For: report.Millis(f.For)}
		for i, began := range r.starts {
			if began <= start {
				entry.Phase, entry.At = r.phases[i].Name, report.Millis(start.Sub(began))
			}
		}
		r.faults.facts, r.faults.entries = append(r.faults.facts, fact), append(r.faults.entries, entry)
	}
	return err
}
