package day

import (
	"math"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

const (
	mib = 1 << 20

	// What the codec makes of the stand-in's pages, in bytes, as measured: text, a reference, and a touch besides its own bytes.
	textBytes, referenceBytes, touchOverhead = workload.TextEntropy + 10, 3, 4

	// A hot page is mostly touches, with a little text left from its last rewrite.
	hotPageBytes = 0.8 * page.Size

	// newWrites is the share of the stand-in's disk writes that go to new blocks.
	newWrites = 0.1

	// Zipf's ranks are grouped into bands, each so many times as wide as the one before.
	bandRatio = 6
)

// The pools that every stand-in has come first.
const (
	memoryPool = iota
	touchPool
	overlayPool
)

func bytesOf(m workload.Mix) float64 {
	return max((m.Text*textBytes+m.Random*(page.Size+1)+(m.Base+m.OwnDisk)*referenceBytes)/100, 1)
}

func pagesOf(sizeMiB float64) float64 { return sizeMiB * mib / page.Size }

// zipf returns the weight of the ranks before n, roughly.
func zipf(skew, n float64) float64 {
	if skew == 1 {
		return math.Log(2*n + 1)
	}
	return (math.Pow(n+0.5, 1-skew) - math.Pow(0.5, 1-skew)) / (1 - skew)
}

// bands calls f with the width and the share of the draws of each band of the first ranks, and returns the share that is left.
func bands(skew, ranks, first float64, f func(width, share float64)) float64 {
	left := 1.0
	for low, high := 0.0, 2.0; low < first; low, high = high, high*bandRatio {
		end := min(high, first)
		share := (zipf(skew, end) - zipf(skew, low)) / zipf(skew, ranks)
		f(end-low, share)
		left -= share
	}
	return max(left, 0)
}

// poolsOf returns how a stand-in changes.
func poolsOf(p workload.Profile) []pool {
	pages, blocks := pagesOf(p.MemoryMiB), max(pagesOf(p.OverlayMiB), 1)
	perPage, perBlock, perTouch := bytesOf(p.RewriteMix), bytesOf(p.OverlayMix), p.TouchBytes+touchOverhead
	touches, hot, rewrites := pagesOf(p.DirtyMiBS), min(pagesOf(p.HotMiB), pages), p.RewritePercent/100
	if b := p.Burst; b.Every > 0 {
		touches *= 1 + (b.Factor-1)*float64(b.Length)/float64(b.Every)
	}
	scattered := touches / pages // of each page
	if hot >= 1 {
		scattered *= 1 - p.HotPercent/100
	}
	pools := []pool{
		memoryPool:  {size: pages * perPage, perPage: perPage, replaced: scattered * rewrites, touched: scattered, whole: true, alike: touchPool},
		touchPool:   {size: pages * page.Size, perPage: perTouch, replaced: scattered * perTouch / page.Size, touched: scattered},
		overlayPool: {size: blocks * perBlock, perPage: perBlock, disk: true, whole: true},
	}
	if p.HotDrift > 0 { // each page that the hot set leaves is sent once
		pools[touchPool].replaced += hot / time.Duration(p.HotDrift).Seconds() * hotPageBytes / pools[touchPool].size
	}
	bands(p.Zipf, hot, math.Floor(hot), func(width, share float64) {
		rate := touches * p.HotPercent / 100 * share / width
		pools = append(pools, pool{size: width * hotPageBytes, perPage: 2 * perTouch, replaced: rate * (perTouch + rewrites*perPage) / hotPageBytes, touched: rate})
	})
	// A write covers a run of blocks. The likeliest runs lie apart, until they would be a good part of the overlay.
	written, run := p.DiskWriteKiBS*1024/page.Size, max((p.DiskWriteKiB[0]+p.DiskWriteKiB[1])/2*1024/page.Size, 1)
	rest := bands(p.Zipf, blocks, math.Floor(blocks/run/4), func(width, share float64) {
		pools = append(pools, pool{size: width * run * perBlock, perPage: perBlock, disk: true, whole: true, replaced: written * (1 - newWrites) * share / (width * run)})
	})
	pools[overlayPool].replaced = written * (newWrites + (1-newWrites)*rest) / blocks
	return pools
}
