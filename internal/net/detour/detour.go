// Package detour finds a way to a node that cannot be reached directly: through a third node of either's site, or else of a third site.
//
// One node that has lost its WAN, or two nodes or sites that have lost each other, then cost a moment and no more. Nothing above the
// transport has to know which of them leads, schedules, keeps or hosts anything.
//
// A Finder has no clock, socket or goroutine. It says when to knock or connect and by which ways, and is told what passed.
// A knock's answer comes back the way that it went, so a way counts only if it works in both directions, as TCP needs.
//
// Only those probes decide. A way is chosen once it has answered knocks and taken a connection, and is kept while it answers.
// A caller whose connection fails can only have it asked for another. A peer that is down fails by every way alike, so none is changed.
package detour

import (
	"cmp"
	"hash/crc32"
	"math"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Direct stands in for a third node where there is none.
const Direct cluster.Node = ""

// A Port is one of the peer's TCP ports. Zero is none.
type Port byte

// These numbers are sent to third nodes. A probe of a port includes those before it, which matter more.
const (
	PeerPort Port = iota + 1
	APIPort
)

// Never is when a Finder is due that waits to be used.
const Never = clock.Time(math.MaxInt64)

const (
	// A way that is in use is tried this often. Inside a site, a detour is so found before a node would be taken for down.
	// Between sites a knock costs the uplink, so none is sent to a peer that is being heard.
	lanEvery, wanEvery = 250 * time.Millisecond, time.Second

	// gossipEvery is for a way between sites that carries only single datagrams, which need no answer.
	gossipEvery = 30 * time.Second

	// idleEvery is for a detour that is not in use, so that its end is noticed.
	idleEvery = 5 * time.Second

	// A knock that has no answer is repeated, ever more slowly, until nothing has been sent for linger.
	quickest, slowest, linger = 120 * time.Millisecond, 2 * time.Second, 3 * time.Second

	// patience is how long a way owes an answer or a connection before it is left for one that gives both.
	patience = 350 * time.Millisecond

	// steadyFor is how long the direct way answers before a detour that works is left. Each change costs new connections.
	steadyFor = 2 * time.Second

	// triedAtOnce is how many more third nodes each round of a search tries.
	triedAtOnce = 2

	// FoundWithin is how long a search takes, where the round trip is 80 ms and no site has over five nodes.
	// Only then are third sites tried, whose uplinks a detour crosses twice.
	FoundWithin = time.Second
)

// A Finder chooses the way from one node to another.
type Finder struct {
	self, to cluster.Node
	roster   *cluster.Roster

	via   cluster.Node
	since clock.Time // it has been chosen

	used, heard, sought, knocked clock.Time
	doubted                      clock.Time // since when there has been cause to knock, or zero
	dialled                      bool       // since the last knock
	directOwed, viaOwed          clock.Time // since when knocks by that way have had no answer, or zero
	mended                       clock.Time // since when the direct way has answered beside the detour, or zero

	lacked    Port       // that the direct way must reach before the detour is left
	suspected Port       // that the chosen way is to be asked for a connection to, or zero
	connOwed  clock.Time // since when it has answered knocks without taking one, or zero

	// A third node must answer again after its connection, since a peer that is starting can miss a direct knock and hear the next.
	hopes   []cluster.Node        // that have answered in this search
	reached map[cluster.Node]Port // by them
	hoped   clock.Time
	turn    int
}

// NewFinder returns a Finder that has chosen the direct way.
func NewFinder(roster *cluster.Roster, self, to cluster.Node) *Finder {
	return &Finder{self: self, to: to, roster: roster, reached: map[cluster.Node]Port{}}
}

// Via returns the node through which to send, or Direct, and since when that has been so.
func (f *Finder) Via() (via cluster.Node, since clock.Time) { return f.via, f.since }

// Afar reports whether the chosen way leads through a third site.
func (f *Finder) Afar() bool {
	return f.via != Direct && f.via.Site() != f.self.Site() && f.via.Site() != f.to.Site()
}

// Mending reports whether the direct way works again beside a detour, which is kept until that is steady.
// Datagrams then go both ways, or a fault on the detour would hold them up although their own path is whole.
func (f *Finder) Mending() bool { return f.mended != 0 }

// Use says that something is being sent.
func (f *Finder) Use(now clock.Time) {
	repeated, untried := now.Sub(f.used) < wanEvery, now.Sub(max(f.heard, f.knocked)) >= gossipEvery
	if f.used = now; !f.listens() || now.Sub(f.heard) >= wanEvery && (repeated || untried) {
		f.doubted = cmp.Or(f.doubted, now)
	}
}

// Dial is Use for a connection. A knock always follows, since the Finder sees neither its repeats nor its answer.
func (f *Finder) Dial(now clock.Time) {
	f.used, f.doubted, f.dialled = now, cmp.Or(f.doubted, now), true
}

// Suspect says that a connection to a port has failed or is slow, for whatever reason. It asks for a probe, and is no evidence.
func (f *Finder) Suspect(now clock.Time, port Port) {
	if f.suspected == 0 || port < f.suspected {
		f.suspected, f.connOwed = port, 0
	}
	f.Dial(now)
}

// listens reports whether hearing the peer will do for an answer. If only the way out is cut, the peer hears nothing, and its search shows that.
func (f *Finder) listens() bool { return f.via == Direct && f.self.Site() != f.to.Site() }

// Heard says that a datagram has come from the peer.
func (f *Finder) Heard(now clock.Time) {
	if f.listens() && !f.dialled && now.Sub(f.sought) >= linger {
		f.heard, f.doubted = now, 0
	}
}

// Sought says that the peer has knocked through a third node.
func (f *Finder) Sought(now clock.Time) { f.sought, f.heard = now, 0 }

// owed returns since when the chosen way has failed its probe, or zero.
func (f *Finder) owed() clock.Time { return cmp.Or(f.connOwed, f.answerOwed()) }

func (f *Finder) answerOwed() clock.Time {
	if f.via == Direct {
		return f.directOwed
	}
	return f.viaOwed
}

// wanted returns the port that a third node must reach to be better than the chosen way.
func (f *Finder) wanted(now clock.Time) Port {
	if f.connOwed == 0 || overdue(f.answerOwed(), now) {
		return PeerPort
	}
	return f.suspected
}

func overdue(owed, now clock.Time) bool { return owed != 0 && now.Sub(owed) >= patience }

// Due returns when to call Knock. Any other call may change that.
func (f *Finder) Due() clock.Time {
	switch {
	case f.owed() != 0 && (f.via != Direct || f.knocked.Sub(f.used) < linger):
		return f.knocked.Add(min(max(f.knocked.Sub(max(f.owed(), f.hoped))/8, quickest), slowest))
	case f.doubted != 0 && f.self.Site() == f.to.Site():
		return max(f.knocked.Add(lanEvery), f.doubted)
	case f.doubted != 0:
		return max(f.knocked.Add(wanEvery), f.doubted.Add(quickest))
	case f.via != Direct:
		return f.knocked.Add(idleEvery)
	}
	return Never
}

// Knock returns the ways by which to knock now, the direct one first.
func (f *Finder) Knock(now clock.Time) []cluster.Node {
	if f.viaOwed != 0 && now.Sub(f.viaOwed) >= linger { // the peer is most likely down, and will come back directly
		f.choose(Direct, now)
	}
	if overdue(f.directOwed, now) {
		f.mended = 0
	}
	if f.connOwed != 0 && now.Sub(f.connOwed) >= linger { // no way does better, so the search ends until it is asked for again
		f.acquit()
	}
	ways := []cluster.Node{Direct}
	if f.via != Direct {
		ways = append(ways, f.via)
	}
	if f.owed() != 0 {
		for _, third := range slices.Concat(f.hopes, f.nextThirds(), f.nextAfar(now)) {
			if !slices.Contains(ways, third) {
				ways = append(ways, third)
			}
		}
	}
	if f.knocked, f.doubted, f.dialled = now, 0, false; f.directOwed == 0 {
		f.directOwed = now
	}
	if f.via != Direct && f.viaOwed == 0 {
		f.viaOwed = now
	}
	return ways
}

// nextThirds goes round the other nodes of the two sites. Between sites it takes one from each, since the fault may be at either end.
func (f *Finder) nextThirds() (thirds []cluster.Node) {
	sites := slices.Compact([]cluster.Site{f.self.Site(), f.to.Site()})
	for _, site := range sites {
		nodes := slices.DeleteFunc(slices.Clone(f.roster.Nodes(site)), func(n cluster.Node) bool { return n == f.self || n == f.to })
		count := triedAtOnce / len(sites)
		for i := range min(count, len(nodes)) {
			thirds = append(thirds, nodes[(f.turn*count+i)%len(nodes)])
		}
	}
	f.turn++
	return thirds
}

// nextAfar goes round the other sites, and round their nodes. Pairs of nodes begin at different places, which spreads the load of a cut.
func (f *Finder) nextAfar(now clock.Time) []cluster.Node {
	if f.self.Site() == f.to.Site() || !f.Afar() && now.Sub(f.owed()) < FoundWithin {
		return nil
	}
	sites := slices.DeleteFunc(slices.Clone(f.roster.Sites()), func(s cluster.Site) bool {
		return s == f.self.Site() || s == f.to.Site() || len(f.roster.Nodes(s)) == 0
	})
	if len(sites) == 0 {
		return nil
	}
	turn := int(crc32.ChecksumIEEE([]byte(f.self+f.to))>>8) + f.turn
	nodes := f.roster.Nodes(sites[turn%len(sites)])
	return []cluster.Node{nodes[turn/len(sites)%len(nodes)]}
}

// Answered takes the answer to a knock that went by the given way. It returns the port, if any, to connect to by that way now.
func (f *Finder) Answered(now clock.Time, via cluster.Node) Port {
	switch {
	case via == f.via:
		return f.chosenAnswered(now)
	case via == Direct:
		return f.lacked
	case f.owed() == 0:
		return 0
	case !slices.Contains(f.hopes, via):
		f.hopes, f.hoped = append(f.hopes, via), now
	case f.reached[via] >= f.wanted(now):
		if overdue(f.owed(), now) {
			f.choose(via, now)
		}
		return 0
	}
	return f.wanted(now)
}

func (f *Finder) chosenAnswered(now clock.Time) Port {
	wasAway := overdue(f.answerOwed(), now)
	if f.viaOwed = 0; f.via == Direct {
		f.directOwed = 0
	}
	if f.suspected == 0 {
		f.acquit()
		return 0
	}
	if f.connOwed == 0 || wasAway {
		f.connOwed = now
	}
	return f.suspected
}

// Connected says that a way has taken the connection that Answered asked for.
func (f *Finder) Connected(now clock.Time, via cluster.Node, port Port) {
	switch {
	case via == f.via:
		if port >= f.suspected {
			f.acquit()
		}
	case via == Direct && port < f.lacked:
	case via == Direct:
		f.directOwed, f.mended = 0, cmp.Or(f.mended, now)
		if now.Sub(f.mended) >= steadyFor || overdue(f.owed(), now) || now.Sub(f.used) >= linger {
			f.choose(Direct, now)
		}
	case slices.Contains(f.hopes, via):
		f.reached[via] = port
	}
}

// Abandon gives up a detour whose third node has left the cluster.
func (f *Finder) Abandon(now clock.Time) { f.choose(Direct, now) }

func (f *Finder) choose(via cluster.Node, now clock.Time) {
	if f.via == Direct || via == Direct {
		f.since, f.lacked = now, f.wanted(now)
	}
	f.via, f.viaOwed, f.mended = via, 0, 0
	f.acquit()
}

// acquit ends any suspicion of the chosen way, and forgets what the search has found.
func (f *Finder) acquit() {
	f.suspected, f.connOwed, f.hopes = 0, 0, nil
	clear(f.reached)
}
