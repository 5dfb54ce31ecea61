package lab

import (
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/check"
	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// A faultLog lists the faults that have ended, for the checker and for the report, and knows which nodes have one now.
type faultLog struct {
	mu      sync.Mutex // guards what follows, while faults may overlap
	current map[cluster.Node]bool
	facts   []check.Fault
	entries []report.Fault

	unrepaired []cluster.Site // that faults have hit since the last repair
}

func (l *faultLog) active(node cluster.Node) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.current[node]
}

func (l *faultLog) setActive(node cluster.Node, active bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.current[node] = active
}

// strike begins a fault, in a phase that began at start. end logs it, and undoes it first unless the run is breaking off.
func (r *run) strike(target strike, phase string, start clock.Time) (end func(undo bool) error, err error) {
	fact, kind := check.Fault{Start: r.now()}, target.Kind
	if kind.Excuses() {
		fact.Node = target.node
	} else if !kind.OnNode() {
		fact.Links, fact.Between = target.sites, kind.Between()
	}
	// With no third site to relay through, a cut takes every path too.
	if kind == scenario.IsolateSite || kind.Between() && len(r.plan.Sites) == 2 {
		fact.Severed = target.sites
	}
	l := &r.faults
	l.setActive(target.node, true)
	mend, err := r.bed.inject(target)
	if err != nil {
		l.setActive(target.node, false)
		return nil, fmt.Errorf("inject %s on %s: %w", kind, target, err)
	}
	r.say("  fault: %s on %s for %v", kind, target, target.For)
	return func(undo bool) (err error) {
		defer l.setActive(target.node, false)
		if undo {
			err = mend()
		}
		fact.End = r.now()
		l.mu.Lock()
		defer l.mu.Unlock()
		r.log.Info("a fault ended", "fault", len(l.facts), "kind", kind, "target", target)
		l.facts, l.entries = append(l.facts, fact), append(l.entries, report.Fault{
			Kind: string(kind), Target: target.String(), Phase: phase,
			At: report.Millis(fact.Start.Sub(start)), For: report.Millis(fact.End.Sub(fact.Start)),
		})
		l.unrepaired = slices.Compact(slices.Sorted(slices.Values(append(l.unrepaired, target.sites...))))
		return err
	}, nil
}

func (s strike) String() string {
	if s.node != "" {
		return string(s.node)
	}
	names := make([]string, len(s.sites))
	for i, site := range s.sites {
		names[i] = string(site)
	}
	return strings.Join(names, ",")
}

func (r *run) snapshotNodes(nodes []cluster.Node) error {
	slices.Sort(nodes)
	for _, node := range slices.Compact(nodes) {
		if err := r.bed.Snapshot(node); err != nil {
			return fmt.Errorf("keep an old disk: %w", err)
		}
	}
	return nil
}

// faultKinds returns the kind of each fault that a scenario has.
func faultKinds(s *scenario.Scenario) (kinds []scenario.Kind) {
	for _, phase := range s.Phases {
		for _, f := range slices.Concat(phase.Faults, phase.Events) {
			kinds = append(kinds, f.Kind)
		}
	}
	if s.Calendar != nil {
		for _, e := range s.Calendar.Events {
			if e.Kind != scenario.Patch {
				kinds = append(kinds, e.Kind)
			}
		}
	}
	return kinds
}
