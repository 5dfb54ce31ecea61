package policy

import (
	"slices"
	"testing"
)

const (
	hour    = 3600
	commute = 28 * 60
)

func eachRadio(b *testing.B, run func(seed uint64, r radio, report func(unit string, value float64))) {
	for i, r := range []radio{wifi, cellular} {
		b.Run([]string{"wifi", "cellular"}[i], func(b *testing.B) {
			sums, seed := map[string]float64{}, uint64(0)
			for b.Loop() {
				seed++
				run(seed, r, func(unit string, value float64) { sums[unit] += value })
			}
			for unit, sum := range sums {
				b.ReportMetric(sum/float64(seed), unit)
			}
		})
	}
}

// BenchmarkADayBetweenTwoSites counts what a user who sits still causes, all of which is waste.
func BenchmarkADayBetweenTwoSites(b *testing.B) {
	eachRadio(b, func(seed uint64, r radio, report func(string, float64)) {
		places := append([]point{{-3, 0}, {3, 0}}, city(seed, 198)...)
		w := newWorld(seed, r, slices.DeleteFunc(places, func(p point) bool { return p.y > 0 && p.from(point{}) < 5 })...)
		w.user = point{}
		w.rest(8 * hour)
		report("moves", float64(len(w.moves)))
		report("hints", float64(len(w.hints)))
		report("switches", float64(w.switches))
		report("probes/s", float64(w.probed)/float64(w.now))
	})
}

// BenchmarkACommute goes to the site that is sixth nearest to home, about 11 km away.
func BenchmarkACommute(b *testing.B) {
	eachRadio(b, func(seed uint64, r radio, report func(string, float64)) {
		w := commuter(seed, r)
		moves, hints, probed := len(w.moves), len(w.hints), w.probed
		w.travel(w.places["s6"], commute)
		report("probes/s", float64(w.probed-probed)/commute)
		report("excess-ms", float64(w.excess/commute)/float64(ms))
		w.rest(300)
		report("moves", float64(len(w.moves)-moves))
		report("hints", float64(len(w.hints)-hints))
		var hinted, lead float64
		for _, m := range w.moves[moves:] {
			if i := slices.IndexFunc(w.hints, func(h order) bool { return h.to == m.to && h.at < m.at }); i >= 0 {
				hinted, lead = hinted+1, lead+float64(m.at-w.hints[i].at)
			}
		}
		report("hinted-moves", hinted)
		report("lead-s", lead/max(hinted, 1))
	})
}

// BenchmarkAJump times a move's request after a laptop has woken beside any other site.
func BenchmarkAJump(b *testing.B) {
	eachRadio(b, func(seed uint64, r radio, report func(string, float64)) {
		w := commuter(seed, r)
		w.user, w.moveTakes = w.places["s150"], 0
		moves, began := len(w.moves), w.now
		for w.trip(w.desktop.name) > 2*leastMargin+w.trip("s150") && w.now-began < hour {
			w.step()
		}
		report("delay-s", float64(w.now-began))
		report("moves", float64(len(w.moves)-moves))
	})
}

// commuter has been at home for a while, in a city of 200 sites that are numbered by their distance from there.
func commuter(seed uint64, r radio) *world {
	places := city(seed, 200)
	home := places[0]
	slices.SortFunc(places, func(a, b point) int { return int(1e6 * (a.from(home) - b.from(home))) })
	w := newWorld(seed, r, places...)
	w.rest(900)
	return w
}
