package policy

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
)

const (
	// leastPortRate is where a flow through a slow port begins. A port with less to spare cannot carry its desktops' writes either.
	leastPortRate = 256 << 10

	// The rate rises by a part of itself every few round trips, and falls by as much for each that is longer by portQueue.
	portStepPart, portTrips = 4, 3
	portQueue               = 30 * time.Millisecond
)

// A Port finds what a node's slow port has to spare for one flow. The schedulers know only the uplink,
// and a flow that took their grant would fill the port's queue, in which desktops' writes wait too.
// The zero value has seen nothing.
type Port struct {
	rate      int64
	at        clock.Time // when the present window began
	delivered int64      // by then
}

// Observe takes the measurements of the flow's connection.
func (p *Port) Observe(now clock.Time, path Path) {
	rate, window := max(p.rate, leastPortRate), now.Sub(p.at)
	switch {
	case p.at == 0 || path.Delivered < p.delivered: // a new connection
	case path.RTT-path.MinRTT > portQueue && window >= path.RTT:
		rate -= rate / portStepPart
	case window < max(portTrips*path.RTT, usageWindow):
		return
	case path.Delivered-p.delivered > carried(rate, window)/2:
		rate += rate / portStepPart
	}
	p.rate, p.at, p.delivered = rate, now, path.Delivered
}

// Limit returns a flow's standing as the port leaves it.
func (p *Port) Limit(s Status) Status {
	rate := max(p.rate, leastPortRate)
	s.Rate, s.Capacity = min(s.Rate, rate), min(s.Capacity, rate)
	return s
}
