package day

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

// simulated are the kinds of fault that cost the links something.
var simulated = []scenario.Kind{scenario.Kill, scenario.PowerLoss, scenario.Wipe, scenario.Rollback, scenario.SlowLink}

// inject starts a fault. A node's loss reboots the desktops that it hosts. The standbys that it keeps are mended inside its site.
func (r *run) inject(phase *scenario.Phase, f *scenario.Fault) {
	w, index := r.world, len(r.report.Faults)
	node := f.Nodes[r.plan.Rand("fault", index).IntN(len(f.Nodes))]
	entry := report.Fault{Kind: string(f.Kind), Target: string(node), Phase: phase.Name, At: report.Millis(f.At), For: report.Millis(f.For)}
	for _, site := range r.plan.Sites {
		if f.Kind == scenario.SlowLink && (site.Name == node.Site() || slices.Contains(f.Sites, site.Name)) {
			entry.Target = string(site.Name)
			w.setRates(site, f.Mbit, phase.Shaped)
			w.after(f.For, func() { w.setRates(site, unimpaired, phase.Shaped) })
		}
	}
	r.report.Faults = append(r.report.Faults, entry)
	for _, planned := range r.plan.Desktops {
		if d := r.standIns[planned]; f.Kind != scenario.SlowLink && d.site.nodes[d.number%len(d.site.nodes)] == node {
			d.reboot()
			outage := report.Outage{Desktop: planned.Name, Cause: report.OwnerFault, Fault: index, Rebooted: true, Length: report.Millis(r.plan.FailoverAfter)}
			r.report.Outages = append(r.report.Outages, outage)
		}
	}
}
