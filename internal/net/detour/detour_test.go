package detour

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// A bench runs a finder at a/1, in sites of five nodes.
type bench struct {
	*Finder
	now    clock.Time
	trip   time.Duration
	idle   bool
	hears  bool
	knocks int
	coming map[clock.Time][]cluster.Node

	walls    map[cluster.Node]Port // the first port that a way does not reach, although it may take knocks
	dials    Port                  // that a caller keeps failing to reach
	connects int
	opening  map[clock.Time][]func()
}

func newBench(t *testing.T, to cluster.Node, trip time.Duration) *bench {
	return newBenchOf(t, 2, to, trip)
}

func newBenchOf(t *testing.T, sites int, to cluster.Node, trip time.Duration) *bench {
	var contacts []cluster.Contact
	for i := range 5 * sites {
		contacts = append(contacts, cluster.Contact{Node: cluster.Node(fmt.Sprintf("%c/%d", 'a'+i/5, 1+i%5))})
	}
	roster, err := cluster.NewRoster(contacts)
	require.NoError(t, err)
	return &bench{Finder: NewFinder(roster, "a/1", to), now: clock.Time(time.Hour), trip: trip, coming: map[clock.Time][]cluster.Node{}, opening: map[clock.Time][]func(){}}
}

// connect takes a round trip, or three through a node of the other site.
func (b *bench) connect(via cluster.Node, port Port) {
	if b.connects++; b.walls[via] != 0 && b.walls[via] <= port {
		return
	}
	at := b.now.Add(b.trip)
	if via != Direct && via.Site() != b.self.Site() {
		at = b.now.Add(3 * b.trip)
	}
	b.opening[at] = append(b.opening[at], func() { b.Connected(at, via, port) })
}

// run lets time pass with the given ways working, and returns the way that is then chosen.
func (b *bench) run(length time.Duration, works ...cluster.Node) cluster.Node {
	for end := b.now.Add(length); b.now < end; b.now = b.now.Add(time.Millisecond) {
		for _, opened := range b.opening[b.now] {
			opened()
		}
		for _, via := range b.coming[b.now] {
			if port := b.Answered(b.now, via); port != 0 {
				b.connect(via, port)
			}
		}
		if b.dials != 0 {
			b.Suspect(b.now, b.dials)
		}
		if !b.idle {
			b.Use(b.now)
		}
		if b.hears {
			b.Heard(b.now)
		}
		if b.now < b.Due() {
			continue
		}
		for _, via := range b.Knock(b.now) {
			if b.knocks++; slices.Contains(works, via) {
				b.coming[b.now.Add(b.trip)] = append(b.coming[b.now.Add(b.trip)], via)
			}
		}
	}
	via, _ := b.Via()
	return via
}

func TestTheOneThirdNodeThatWorksIsFoundInTime(t *testing.T) {
	for _, third := range []cluster.Node{"a/2", "a/5", "b/2", "b/5"} {
		require.Equal(t, third, newBench(t, "b/1", 80*time.Millisecond).run(FoundWithin, third))
	}
	for _, third := range []cluster.Node{"a/3", "a/4", "a/5"} {
		b := newBench(t, "a/2", time.Millisecond)
		b.run(time.Second+time.Millisecond, Direct) // which has just been answered
		require.Equal(t, third, b.run(700*time.Millisecond, third))
	}
}

func TestAPeerThatIsSlowOrWasAwayIsReachedDirectly(t *testing.T) {
	all := []cluster.Node{Direct, "a/2", "a/3", "a/4", "a/5", "b/2", "b/3", "b/4", "b/5"}
	for _, trip := range []time.Duration{time.Millisecond, 300 * time.Millisecond, 2 * time.Second} {
		b := newBench(t, "b/1", trip)
		b.run(10*time.Second, all...)
		b.run(time.Minute)
		for knocks := b.knocks; b.knocks == knocks; { // it starts between one round's direct knock and the others
			b.run(time.Millisecond, all[1:]...)
		}
		b.run(10*time.Second, all...)
		_, since := b.Via()
		require.Zero(t, since, "with a round trip of %v", trip)
	}
}

func TestADetourIsLeftWhenItFailsOrTheDirectWayIsSteady(t *testing.T) {
	b := newBench(t, "a/2", time.Millisecond)
	require.EqualValues(t, "a/3", b.run(time.Second, "a/3"))
	require.EqualValues(t, "a/4", b.run(time.Second, "a/4"))
	for range 5 {
		require.EqualValues(t, "a/4", b.run(time.Second, "a/4", Direct))
		require.EqualValues(t, "a/4", b.run(time.Second, "a/4"))
	}
	require.Equal(t, Direct, b.run(steadyFor+2*lanEvery, "a/4", Direct))
	require.EqualValues(t, "a/4", b.run(time.Second, "a/4"))
	require.Equal(t, Direct, b.run(time.Second, Direct))
	require.EqualValues(t, "a/4", b.run(time.Second, "a/4"))
	require.Equal(t, Direct, b.run(2*linger))
}

func TestAPeerAtAnotherSiteThatIsHeardGetsNoKnockUntilItIsDialledOrSearches(t *testing.T) {
	b := newBench(t, "b/1", 80*time.Millisecond)
	b.hears = true
	require.Equal(t, Direct, b.run(time.Minute, "a/2"))
	require.Zero(t, b.knocks)
	b.Dial(b.now)
	b.run(time.Minute, Direct)
	require.Equal(t, 1, b.knocks)
	b.Sought(b.now)
	require.EqualValues(t, "a/2", b.run(FoundWithin, "a/2"))
}

func TestAWayThatTakesOnlyKnocksIsLeftForOneThatTakesConnections(t *testing.T) {
	for to, trip := range map[cluster.Node]time.Duration{"a/2": time.Millisecond, "b/1": 80 * time.Millisecond} {
		for _, port := range []Port{PeerPort, APIPort} {
			b, all := newBench(t, to, trip), []cluster.Node{Direct, "a/3", "a/4", "a/5"}
			b.run(time.Second+time.Millisecond, all...)
			require.Zero(t, b.connects)
			b.walls = map[cluster.Node]Port{Direct: port, "a/3": port, "a/4": port}
			b.Suspect(b.now, port)
			require.EqualValues(t, "a/5", b.run(FoundWithin, all...))
			_, found := b.Via()
			require.EqualValues(t, "a/5", b.run(time.Minute, all...))
			_, since := b.Via()
			require.Equal(t, found, since, "the detour flapped")
			b.walls = nil
			require.Equal(t, Direct, b.run(2*steadyFor, all...))
		}
	}
}

func TestCallersErrorsAloneChangeNoWay(t *testing.T) {
	all := []cluster.Node{Direct, "a/3", "a/4", "a/5", "b/2"}
	for _, to := range []cluster.Node{"a/2", "b/1"} {
		for _, trip := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 300 * time.Millisecond} {
			for _, away := range []time.Duration{0, 200 * time.Millisecond, time.Second, 10 * time.Second} {
				b := newBench(t, to, trip)
				b.dials = PeerPort
				b.run(5*time.Second, all...)
				b.run(away)
				for knocks := b.knocks; b.knocks == knocks; { // it starts between one round's direct knock and the others
					b.run(time.Millisecond, all[1:]...)
				}
				b.run(5*time.Second, all...)
				_, since := b.Via()
				require.Zero(t, since, "to %s, which is %v away and took %v to restart", to, trip, away)
			}
		}
	}
}

func TestAnAPIThatNoWayReachesCostsNoDetourRoundACut(t *testing.T) {
	b := newBench(t, "a/2", time.Millisecond)
	b.walls, b.dials = map[cluster.Node]Port{Direct: APIPort, "a/3": APIPort}, APIPort
	require.Equal(t, Direct, b.run(10*time.Second, Direct, "a/3"))
	require.EqualValues(t, "a/3", b.run(FoundWithin, "a/3"))
	b.run(10*time.Second, "a/3")
	require.Equal(t, Direct, b.run(2*steadyFor, Direct, "a/3"))
}

func TestKnocksAreFewAndEndWithUse(t *testing.T) {
	b := newBench(t, "b/1", 80*time.Millisecond)
	b.run(time.Minute, Direct)
	require.Equal(t, 60, b.knocks)
	b.run(time.Minute)
	b.knocks = 0
	b.run(time.Minute)
	require.Equal(t, 90, b.knocks, "for a peer that is down")
	b.idle = true
	b.run(10 * time.Second)
	require.Equal(t, Never, b.Due())

	b.idle = false
	require.EqualValues(t, "b/2", b.run(10*time.Second, "b/2"))
	b.idle = true
	require.EqualValues(t, "b/2", b.run(time.Minute, "b/2"))
	require.Equal(t, Direct, b.run(idleEvery+time.Second, "b/2", Direct))
	require.Equal(t, Never, b.Due())
}

func TestAThirdSiteIsTheLastResort(t *testing.T) {
	afar := []cluster.Node{"c/1", "c/2", "c/3", "c/4", "c/5", "d/1", "d/2", "d/3", "d/4", "d/5"}
	b := newBenchOf(t, 4, "b/1", 80*time.Millisecond)
	require.EqualValues(t, "b/5", b.run(5*time.Second, append(afar, "b/5")...))
	require.False(t, b.Afar())

	b = newBenchOf(t, 4, "b/1", 160*time.Millisecond)
	first := b.run(2*FoundWithin, afar...)
	require.True(t, b.Afar())
	b.run(2*FoundWithin, slices.DeleteFunc(slices.Clone(afar), func(n cluster.Node) bool { return n.Site() == first.Site() })...)
	require.True(t, b.Afar())
	require.NotEqual(t, first.Site(), b.run(0).Site())
	require.Equal(t, Direct, b.run(2*steadyFor, append(afar, Direct)...))

	for _, only := range afar {
		require.Equal(t, only, newBenchOf(t, 4, "b/1", 160*time.Millisecond).run(5*time.Second, only))
	}
	require.Equal(t, Direct, newBenchOf(t, 4, "a/2", time.Millisecond).run(time.Minute, afar...), "a site's own traffic stays inside it")
}

func TestADetourIsDoubledOnlyWhileTheDirectWayMends(t *testing.T) {
	const trip = 80 * time.Millisecond
	b := newBenchOf(t, 3, "b/1", trip)
	require.EqualValues(t, "c/1", b.run(time.Minute, "c/1"))
	require.False(t, b.Mending())
	require.EqualValues(t, "c/1", b.run(wanEvery+2*trip, "c/1", Direct))
	require.True(t, b.Mending())
	require.EqualValues(t, "c/1", b.run(2*wanEvery, "c/1"))
	require.False(t, b.Mending(), "the direct way has failed again")
	require.Equal(t, Direct, b.run(2*steadyFor, "c/1", Direct))
	require.False(t, b.Mending())
}
