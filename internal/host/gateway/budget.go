package gateway

import (
	"maps"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// perCore is the output of its desktops, in bytes a second, that a node carries for each of its cores at a share of one.
	perCore = 1 << 20

	// ampleShare is more than any node's desktops send, so from there on nobody is held back.
	ampleShare = 32

	// A desktop is streaming, and not just answering keys, for streamingFor after it has sent a packet of this size.
	streamPacket = 600
	streamingFor = time.Second

	adviseEvery = 250 * time.Millisecond
)

// A budget divides among a node's desktops what they may send their users while the node is short of cores.
// Screens then skip frames. Left alone they would take the cores that leases, disks and moves need, and the
// moves are what would make them cheaper to carry.
type budget struct {
	share func() float64

	mu      sync.Mutex
	streams map[string]*streamer
}

type streamer struct{ sent, advised time.Time }

// advise takes a desktop's packet, and the uplink's advice for it if there is any. It returns the rate to pass on, or zero.
func (b *budget) advise(now time.Time, desktop string, size int, uplink int64) int64 {
	share := b.share()
	if share >= ampleShare {
		return uplink
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	s := b.streams[desktop]
	if s == nil && size < streamPacket {
		return uplink
	} else if s == nil {
		s = new(streamer)
		b.streams[desktop] = s
	}
	if size >= streamPacket {
		s.sent = now
	}
	if uplink == 0 && now.Sub(s.advised) < adviseEvery { // the uplink advises more often than that, if at all
		return 0
	}
	s.advised = now
	rate := int64(math.Ceil(share * perCore * float64(runtime.NumCPU()) / float64(len(b.streams))))
	if uplink > 0 {
		return min(rate, uplink)
	}
	return rate
}

// sweep forgets the desktops that have stopped streaming.
func (b *budget) sweep(now time.Time) {
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.streams, func(_ string, s *streamer) bool { return now.Sub(s.sent) > streamingFor })
}
