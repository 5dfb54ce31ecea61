package sim

import (
	"runtime"
	"time"

	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/control/sitelease"
)

// usage is what a node's daemons have cost, in a world that is metered.
type usage struct {
	calls      int
	busy       time.Duration // by the real clock, so it alone differs between runs of one seed
	wanBytes   int           // sent and received, but for leaseBytes
	leaseBytes int           // for the lease between sites
}

func (n *node) meter(callback func()) {
	if !n.w.metered {
		callback()
		return
	}
	began := time.Now()
	callback()
	n.usage.calls++
	n.usage.busy += time.Since(began)
}

// meterSend counts a message of the control plane's that crosses the WAN, in its wire format.
func (n *node) meterSend(to *node, msg any) {
	if _, model := msg.(transferMessage); n.w.metered && !model && to.site != n.site {
		size := len(site.Messages.Append(nil, msg))
		for _, end := range []*usage{&n.usage, &to.usage} {
			if renewsLease(msg) {
				end.leaseBytes += size
			} else {
				end.wanBytes += size
			}
		}
	}
}

// renewsLease reports whether a message is one of those by which the lease between sites is kept up, even at rest.
func renewsLease(msg any) bool {
	switch msg := msg.(type) {
	case directory.AmILost:
		return msg.For != "" && len(msg.Ended) == 0
	case directory.NotLost, sitelease.Ask, sitelease.Held:
		return true
	}
	return false
}

// wanBytes returns all that has crossed the WAN since usage was last reset.
func (w *world) wanBytes() int {
	ends := 0
	for _, n := range w.nodes {
		ends += n.usage.wanBytes
	}
	return ends / 2
}

// A Cost is what the mean node of a group used each second.
type Cost struct {
	Callbacks  float64
	CPU        time.Duration
	WANBytes   float64
	LeaseBytes float64 // besides those, for the lease between sites
}

// costOf lets time pass, and returns what each group of nodes used meanwhile.
func (w *world) costOf(length time.Duration, groups ...[]*node) []Cost {
	for _, n := range w.nodes {
		n.usage = usage{}
	}
	w.run(length)
	costs := make([]Cost, len(groups))
	for i, nodes := range groups {
		share := 1 / (length.Seconds() * float64(len(nodes)))
		for _, n := range nodes {
			costs[i].Callbacks += share * float64(n.usage.calls)
			costs[i].CPU += time.Duration(share * float64(n.usage.busy))
			costs[i].WANBytes += share * float64(n.usage.wanBytes)
			costs[i].LeaseBytes += share * float64(n.usage.leaseBytes)
		}
	}
	return costs
}

// weigh ends the world. It returns the heap that the mean agent of each group held, which
// is what the collector frees once those agents are dropped. Nothing else may run meanwhile.
func (w *world) weigh(groups ...[]*node) []int64 {
	w.events, w.orders = nil, nil
	sizes := make([]int64, len(groups))
	for i, nodes := range groups {
		before := liveHeap()
		for _, n := range nodes {
			*n.daemon = daemon{node: n, dead: true}
		}
		sizes[i] = (before - liveHeap()) / int64(len(nodes))
	}
	runtime.KeepAlive(w)
	return sizes
}

func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // which empties the pools
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
