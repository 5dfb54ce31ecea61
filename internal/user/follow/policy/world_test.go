package policy

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

const ms = time.Millisecond

// A point is in kilometres.
type point struct{ x, y float64 }

func (p point) from(q point) float64 { return math.Hypot(p.x-q.x, p.y-q.y) }

// A radio is the user's own access network.
type radio struct {
	jitter time.Duration // the mean of an exponential extra
	spikes float64       // the share of probes that take 50 to 250 ms longer
	loss   float64
	queues float64 // how often in a tick a site's path gains 10 to 40 ms, for 5 to 60 ticks
	gaps   float64 // how often in a tick all is lost, for 5 to 30 ticks
}

var (
	wire     = radio{}
	wifi     = radio{jitter: 3 * ms, spikes: 0.02, loss: 0.01, queues: 1.0 / 3600}
	cellular = radio{jitter: 12 * ms, spikes: 0.05, loss: 0.05, queues: 1.0 / 1200, gaps: 1.0 / 600}
)

// An order is a move or a hint.
type order struct {
	at Ticks
	to cluster.Site
}

// A world is a city in which a round trip takes 4 ms, and 3 ms more for each kilometre. It carries out a policy's orders.
type world struct {
	*Policy
	random *rand.Rand
	radio  radio
	names  []cluster.Site
	places map[cluster.Site]point
	user   point

	full, down map[cluster.Site]bool
	pinned     bool
	moveTakes  Ticks

	queues  map[cluster.Site]queue
	gapEnds Ticks
	pending order // at is when it ends

	moves, hints []order
	switches     int
	probed       int
	excess       time.Duration // of the desktop's round trip over the nearest site's, summed over ticks
}

type queue struct {
	delay        time.Duration
	begins, ends Ticks
}

// newWorld has the user and the desktop at the first place.
func newWorld(seed uint64, r radio, places ...point) *world {
	w := &world{
		random: rand.New(rand.NewPCG(seed, 0)), radio: r, user: places[0], moveTakes: 60,
		places: map[cluster.Site]point{}, full: map[cluster.Site]bool{}, down: map[cluster.Site]bool{}, queues: map[cluster.Site]queue{},
	}
	for i, p := range places {
		w.names = append(w.names, cluster.Site(fmt.Sprint("s", i)))
		w.places[w.names[i]] = p
	}
	w.Policy = New(w.names, "s0", "s0", rand.New(rand.NewPCG(seed, 1)))
	return w
}

// city scatters sites about 8 km apart.
func city(seed uint64, sites int) []point {
	random, side := rand.New(rand.NewPCG(seed, 2)), 8*math.Sqrt(float64(sites))
	places := make([]point, sites)
	for i := range places {
		places[i] = point{side * random.Float64(), side * random.Float64()}
	}
	return places
}

func (w *world) trip(s cluster.Site) time.Duration {
	return 4*ms + time.Duration(3*w.user.from(w.places[s])*float64(ms))
}

func (w *world) nearestSite() cluster.Site {
	return slices.MinFunc(w.names, func(a, b cluster.Site) int { return int(w.trip(a) - w.trip(b)) })
}

func (w *world) between(least, most int) int { return least + w.random.IntN(most-least+1) }

func (w *world) probe(s cluster.Site) {
	w.probed++
	if w.now < w.gapEnds || w.down[s] || w.random.Float64() < w.radio.loss {
		w.Missed(s)
		return
	}
	trip := w.trip(s) + time.Duration(w.random.ExpFloat64()*float64(w.radio.jitter))
	if w.random.Float64() < w.radio.spikes {
		trip += time.Duration(w.between(50, 250)) * ms
	}
	q := w.queues[s]
	for w.radio.queues > 0 && q.ends <= w.now {
		q.begins = q.ends + Ticks(w.random.ExpFloat64()/w.radio.queues)
		q.ends, q.delay = q.begins+Ticks(w.between(5, 60)), time.Duration(w.between(10, 40))*ms
		w.queues[s] = q
	}
	if q.begins <= w.now && w.now < q.ends {
		trip += q.delay
	}
	w.Measured(s, trip)
}

func (w *world) step() {
	if w.random.Float64() < w.radio.gaps {
		w.gapEnds = w.now + Ticks(w.between(5, 30))
	}
	o := w.Tick()
	for _, s := range o.Probe {
		w.probe(s)
	}
	if o.Use != "" {
		w.switches++
		w.Using(o.Use)
	}
	if o.Hint != "" {
		w.hints = append(w.hints, order{w.now, o.Hint})
	}
	if o.Move != "" {
		w.moves, w.pending = append(w.moves, order{w.now, o.Move}), order{w.now + w.moveTakes, o.Move}
	}
	switch to := w.pending.to; {
	case to == "":
	case w.pinned:
		w.pending = order{}
		w.MoveDeclined(0)
	case w.full[to]:
		w.pending = order{}
		w.MoveRefused(to)
	case w.now >= w.pending.at:
		w.pending = order{}
		w.DesktopAt(to)
	}
}

// travel takes the user in a straight line.
func (w *world) travel(to point, ticks int) {
	from := w.user
	for i := range ticks {
		done := float64(i+1) / float64(ticks)
		w.user = point{from.x + (to.x-from.x)*done, from.y + (to.y-from.y)*done}
		w.step()
		w.excess += w.trip(w.desktop.name) - w.trip(w.nearestSite())
	}
}

func (w *world) rest(ticks int) {
	for range ticks {
		w.step()
	}
}

// until rests until the desktop is at the site, and returns how long that took, or an hour.
func (w *world) until(s cluster.Site) Ticks {
	began := w.now
	for w.desktop.name != s && w.now-began < hour {
		w.step()
	}
	return w.now - began
}

func destinations(orders []order) (sites []cluster.Site) {
	for _, o := range orders {
		sites = append(sites, o.to)
	}
	return sites
}
