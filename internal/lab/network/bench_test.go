//go:build external

package network

import (
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

var distant = Conditions{Mbit: 100, Queue: 50 * time.Millisecond, Delay: 20 * time.Millisecond}

func BenchmarkBuild44Sites(b *testing.B) {
	for b.Loop() {
		build(b, slices.Repeat([]Conditions{distant}, 44)...)
	}
}

func BenchmarkRoundTrip80ms(b *testing.B) {
	near, far := tcpPair(b, build(b, distant, distant), "s0/0", "s1/0")
	for b.Loop() {
		roundTrip(b, near, far)
	}
}

// BenchmarkSaturated runs a BBR flow out of each of some of 44 sites, at 80 ms.
func BenchmarkSaturated(b *testing.B) {
	for _, c := range []struct {
		links       int
		loss, other float64
	}{{1, 0, 0}, {1, 0.5, 0}, {1, 0, 15}, {10, 0, 0}, {22, 0, 0}} {
		b.Run(fmt.Sprintf("links=%d,loss=%v,other=%v", c.links, c.loss, c.other), func(b *testing.B) {
			const size = 50 << 20
			link := distant
			link.LossPercent, link.OtherMbit = c.loss, c.other
			n := build(b, slices.Repeat([]Conditions{link}, 44)...)
			var flows [][2]net.Conn
			for i := range c.links {
				near, far := tcpPair(b, n, nodeOf(2*i, 0), nodeOf(2*i+1, 0))
				flows = append(flows, [2]net.Conn{near, far})
			}
			pushAll := func(size int64) {
				var group sync.WaitGroup
				for _, flow := range flows {
					group.Go(func() { require.NoError(b, push(flow[0], flow[1], size)) })
				}
				group.Wait()
			}
			pushAll(8 << 20) // past slow start
			for b.Loop() {
				pushAll(size)
			}
			stats, err := n.Stats()
			require.NoError(b, err)
			b.ReportMetric(float64(b.N)*size*8/1e6/b.Elapsed().Seconds(), "Mbit/s/link")
			b.ReportMetric(stats.Lateness.Seconds()*1e3, "p99-late-ms")
		})
	}
}

func BenchmarkUnshaped(b *testing.B) {
	for name, to := range map[string]cluster.Node{"lan": "s0/1", "lifted": "s1/0"} {
		b.Run(name, func(b *testing.B) {
			n := build(b, slices.Repeat([]Conditions{distant}, 44)...)
			require.NoError(b, n.SetShaped(false))
			near, far := tcpPair(b, n, "s0/0", to)
			b.SetBytes(256 << 20)
			for b.Loop() {
				require.NoError(b, push(near, far, 256<<20))
			}
		})
	}
}

func BenchmarkFaultAndUndo(b *testing.B) {
	n := build(b, slices.Repeat([]Conditions{distant}, 44)...)
	for name, begin := range map[string]func() (Undo, error){
		"isolate-node": func() (Undo, error) { return n.IsolateNode("s0/0") },
		"isolate-site": func() (Undo, error) { return n.IsolateSite("s0") },
		"slow-link":    func() (Undo, error) { return n.SlowLink("s0", 2) },
	} {
		b.Run(name, func(b *testing.B) {
			var beginning time.Duration
			for b.Loop() {
				began := time.Now()
				undo, err := begin()
				beginning += time.Since(began)
				require.NoError(b, err)
				require.NoError(b, undo())
			}
			b.ReportMetric(beginning.Seconds()*1e6/float64(b.N), "µs-to-begin")
		})
	}
}
