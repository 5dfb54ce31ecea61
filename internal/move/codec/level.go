package codec

import (
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A Level trades the sender's time for bytes. Decode needs no telling which was used.
type Level uint8

// Fast to Best work on the caller's goroutine alone, so the time that they take is their cost.
const (
	Fast Level = iota
	Good
	Better
	Best
	Urgent // for a last delta: Good in short frames, spread over the machine's cores
	Quick  // for one on a fast line: Fast in such frames, and only for pages that go in full

	// Dense is for bytes that have time. It takes about 25 times as long as Good, and as long again to decode, which
	// nodes before protocol version 2 cannot. It also works on the caller's goroutine alone. No Governor picks it.
	Dense
)

var levels = [...]struct {
	name   string
	effort zstd.EncoderLevel
	frame  int     // the most bytes that are compressed as one
	primed bool    // old versions serve as a dictionary
	cost   float64 // time for a byte of output, against Fast, on recorded desktops
}{
	Fast:   {"fast", zstd.SpeedFastest, maxFrame, false, 1},
	Good:   {"good", zstd.SpeedDefault, maxFrame, false, 1.4},
	Better: {"better", zstd.SpeedBetterCompression, maxFrame, true, 4.5},
	Best:   {"best", zstd.SpeedBestCompression, maxFrame, true, 10},
	Urgent: {name: "urgent", effort: zstd.SpeedDefault, frame: 512 << 10},
	Quick:  {name: "quick", effort: zstd.SpeedFastest, frame: 128 << 10},
	Dense:  {name: "dense", effort: zstd.SpeedBetterCompression, frame: maxFrame},
}

func (l Level) String() string { return levels[l].name }

// A Governor picks the highest level at which some cores can keep a link full. The transfers
// that share those cores share a Governor. The zero value is ready, and safe for concurrent use.
//
// What a byte costs depends far more on the content than the ratios between levels do.
// So it keeps one estimate, which every batch refreshes, and never has to probe a level.
type Governor struct {
	mu      sync.Mutex
	seconds float64 // that recent batches would have taken at Fast
	bytes   float64 // that they came to
}

// fade is the weight that the past keeps at each batch.
const fade = 0.75

// Level returns the level for a link of rate bytes a second. It is Fast if no level keeps up,
// and until there has been a batch to measure.
func (g *Governor) Level(rate, cores float64) Level {
	g.mu.Lock()
	defer g.mu.Unlock()
	level := Best
	for level > Fast && g.seconds*levels[level].cost*rate >= cores*g.bytes {
		level--
	}
	return level
}

// Observe records that Encode took so long to yield size bytes. Batches above Best tell nothing, and are ignored.
func (g *Governor) Observe(level Level, size int, took time.Duration) {
	if level > Best {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.seconds = g.seconds*fade + took.Seconds()/levels[level].cost
	g.bytes = g.bytes*fade + float64(size)
}
