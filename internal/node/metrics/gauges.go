package metrics

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/release"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// gauges reads the node's present state. It describes nothing ahead, since its series come and go with the lead.
type gauges struct{ Node }

func (gauges) Describe(chan<- *prometheus.Desc) {}

// A reading is the gauges of one scrape. They are gathered first, so that the site's loop never waits for the reader.
type reading []prometheus.Metric

// add takes labels as pairs of a name and a value.
func (r *reading) add(name, help string, value float64, labels ...string) {
	pairs := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		pairs[labels[i]] = labels[i+1]
	}
	*r = append(*r, prometheus.MustNewConstMetric(prometheus.NewDesc("driftdesk_"+name, help, nil, pairs), prometheus.GaugeValue, value))
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func (g gauges) Collect(out chan<- prometheus.Metric) {
	var r reading
	g.Site.Do(func() { g.readLedger(&r) })
	g.readAlarms(&r)
	g.readUplink(&r)
	g.readPunctuality(&r)
	count, bytes, quota := g.Shelf.Usage()
	r.add("build_info", "Always 1. Its label names the daemon's release.", 1, "release", release.Name())
	r.add("standbys", "Standbys of which this node holds a part.", float64(count))
	r.add("standby_bytes", "Disk that standbys take on this node.", float64(bytes))
	r.add("standby_quota_bytes", "Disk that standbys may take on this node.", float64(quota))
	r.add("user_connections", "Clients that are connected to desktops through this node's gateway.", float64(g.Gateway.Clients()))
	r.add("certificate_expiry_timestamp_seconds", "When this node's certificate ends.", float64(g.Identity.Expires().Unix()))
	if size, free, err := vfs.Space(g.DataDir); err == nil {
		r.add("disk_size_bytes", "Size of the data folder's file system.", float64(size))
		r.add("disk_free_bytes", "Free space in the data folder's file system.", float64(free))
	}
	for _, m := range r {
		out <- m
	}
}

func (g gauges) readAlarms(r *reading) {
	counts := alarm.Count(g.Alarms(context.Background()))
	for _, k := range alarm.Kinds {
		r.add("alarms", "The subjects that have an alarm of this code, as this node sees its site.", float64(counts[k]), "code", k.Code, "severity", string(k.Severity))
	}
}

// readLedger is called on the loop.
func (g gauges) readLedger(r *reading) {
	agent, state, self := g.Site.Agent, g.Site.Agent.State(), g.Identity.Node()
	leading, load := agent.Current() && agent.Leader() == self, state.Load(self)
	r.add("ledger_current", "1 while this node is in touch with a majority of its site.", truth(agent.Current()))
	r.add("ledger_leader", "1 while this node leads its site's ledger.", truth(leading))
	r.add("ledger_voter", "1 if this node votes in its site's ledger.", truth(agent.Votes(self)))
	r.add("ledger_applied_index", "The last entry of the ledger that this node has applied.", float64(state.Index))
	r.add("disk_failing", "1 while this node cannot write to its disk.", truth(agent.DiskError() != nil))
	r.add("desktops", "Desktops that this node hosts.", float64(load.Desktops))
	r.add("memory_bytes", "Memory that this node has for desktops.", float64(state.Nodes[self].Memory))
	r.add("memory_used_bytes", "Memory that is promised to desktops on this node.", float64(load.Memory))
	g.readSnapshots(r, state)
	if leading {
		readSite(r, state)
		g.readOffsite(r, state)
	}
}

func readSite(r *reading, state *ledger.State) {
	var desktops, degraded, recovering, moves float64
	var oldest time.Duration
	for _, d := range state.Desktops {
		if d.Presence != ledger.Resident {
			continue
		}
		desktops += truth(d.InUse())
		degraded += truth(d.InUse() && state.LacksCurrentCopy(d))
		recovering += truth(d.Recovering())
		if m := d.Pending(); m != nil && !m.Kind.Unasked() {
			moves, oldest = moves+1, max(oldest, time.Since(m.Requested))
		}
	}
	r.add("site_desktops", "Desktops that the site owns.", desktops)
	r.add("site_deleted_desktops", "Desktops that are deleted, and can be restored.", float64(state.Restorable()))
	r.add("site_pending_erasures", "Deleted desktops of which a copy waits to be erased.", float64(len(state.Erasures)))
	r.add("site_degraded_desktops", "Desktops that have fewer than three current replicas.", degraded)
	r.add("site_recovering_desktops", "Desktops that wait for a new host.", recovering)
	r.add("site_pending_moves", "Requested moves of the site's desktops that have not ended.", moves)
	r.add("site_oldest_move_seconds", "How long ago the oldest pending move was requested.", oldest.Seconds())
	r.add("site_moves_paused", "1 while an operator has paused the site's moves.", truth(state.Pause.On))
	nodes, ailing := map[ledger.Health]float64{}, map[ledger.Cause]float64{}
	var detoured float64
	for _, n := range state.Nodes {
		nodes[n.Health]++
		detoured += truth(len(n.Detours)+len(n.Narrow) > 0 && n.Health == ledger.Up)
		ailing[n.Ailment.Cause] += truth(n.Health <= ledger.Down)
	}
	r.add("site_detoured_nodes", "The site's nodes that reach some node only through another, or only with small packets.", detoured)
	for cause := range ledger.Causes {
		r.add("site_ailing_nodes", "The site's nodes that run badly, by the cause.", ailing[cause], "cause", string(cause))
	}
	for health, name := range ledger.Healths {
		r.add("site_nodes", "The site's nodes, by how its ledger judges them.", nodes[health], "health", name)
	}
}

var classes = map[policy.Class]string{policy.CutoverClass: "cutover", policy.UserClass: "users", policy.MoveClass: "move", policy.AheadClass: "ahead"}

func (g gauges) readUplink(r *reading) {
	out, in, ok := g.Link.Load()
	if !ok {
		return
	}
	for direction, load := range map[string]policy.Load{"out": out, "in": in} {
		r.add("uplink_capacity_bytes_per_second", "What the uplink is thought to carry at most.", float64(load.Capacity), "direction", direction)
		r.add("uplink_queued_moves", "Moves that have bytes to send over the uplink.", float64(load.Moves), "direction", direction)
		r.add("uplink_queued_bytes", "What those moves have left to send.", float64(load.Backlog), "direction", direction)
		for class, name := range classes {
			r.add("uplink_rate_bytes_per_second", "What the uplink carries now.", float64(load.Classes[class]), "direction", direction, "class", name)
		}
	}
}
