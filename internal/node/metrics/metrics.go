// Package metrics describes a node to Prometheus.
//
// Nearly all of it is read from the node's state when it is scraped, so it costs nothing in between. Series
// named driftdesk_site_* and driftdesk_uplink_* come only from the node that leads the site's ledger, so sums count each once.
// No label names a desktop or a user.
package metrics

import (
	"context"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/host/gateway"
	"github.com/driftdesk/driftdesk/internal/move/standby"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/net/uplink"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// maxScrapes bounds what readers can ask of the site's loop at once.
const maxScrapes = 4

// A Node is what the metrics are read from.
type Node struct {
	Started   time.Time // the counters leave out the events before it
	DueWithin func() time.Duration
	Scale     policy.Scale
	Roster    *cluster.Roster
	Identity  *pki.Identity
	DataDir   string
	Site      *site.Handle
	Link      *uplink.Link
	Shelf     *standby.Shelf
	Gateway   *gateway.Gateway
	Disk      *Disk
	Alarms    func(context.Context) []alarm.Alarm
}

// Handler answers scrapes, whoever asks.
func Handler(n Node) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	self := n.Identity.Node()
	prometheus.WrapRegistererWith(prometheus.Labels{"site": string(self.Site()), "node": string(self)}, registry).
		MustRegister(gauges{n}, newTally(self, n.Started, n.DueWithin, n.events), n.Disk.syncs, n.Disk.failures)
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxScrapes})
}

func (n Node) events() (history ledger.Events) {
	n.Site.Do(func() { history = n.Site.Agent.State().Events })
	return history
}
