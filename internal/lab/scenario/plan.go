package scenario

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// A Plan is a scenario with its draws made.
type Plan struct {
	*Scenario
	Desktops []*Desktop
	members  map[*Group][]*Desktop
}

// A Desktop is one member of a group.
type Desktop struct {
	Name    string // in the report, such as commuters-1
	ID      string // in the cluster, where it must say nothing about the group
	Group   *Group
	Home    cluster.Site
	Profile workload.Profile
	Churn   UseChurn // in a calendar
	User    bool     // someone is connected to it
	Screen  bool     // in some phase, it sends its user one
}

// A Request asks for one desktop to move.
type Request struct {
	Desktop *Desktop
	At      time.Duration // from the start of the phase
	To      cluster.Site  // a site, or Previous
	Notice  time.Duration // how long before it the cluster gets a hint; zero for none
	Expect  string

	wrongHints int
	hintSeed   uint64 // draws their sites
}

// Key derives a secret from the seed and some labels.
func (s *Scenario) Key(labels ...any) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%d %#v", s.Seed, labels))
}

// Rand returns the random stream that the labels name. Each draw has a stream of
// its own, so that editing one part of a scenario leaves the draws of the rest alone.
func (s *Scenario) Rand(labels ...any) *rand.Rand { return rand.New(rand.NewChaCha8(s.Key(labels...))) }

// Plan makes the scenario's desktops from its seed.
func (s *Scenario) Plan() *Plan {
	p := &Plan{Scenario: s, members: map[*Group][]*Desktop{}}
	for _, g := range s.Groups {
		for i := range g.Count {
			p.members[g] = append(p.members[g], s.NewDesktop(g, fmt.Sprintf("%s-%d", g.Name, i+1), g.Sites[i%len(g.Sites)]))
		}
		p.Desktops = append(p.Desktops, p.members[g]...)
	}
	p.seatUsers()
	return p
}

// NewDesktop draws a desktop with a group's profile. Its name decides the draws.
func (s *Scenario) NewDesktop(g *Group, name string, home cluster.Site) *Desktop {
	key := s.Key("id", name)
	d := &Desktop{
		Name: name, ID: fmt.Sprintf("d%x", key[:8]), Group: g, Home: home,
		Profile: g.profile.draw(s.Rand("profile", name)), Churn: g.profile.drawChurn(s.Rand("churn", name)),
	}
	d.Screen = d.Profile.ScreenKbitS > 0
	d.User = d.Screen
	return d
}

// Members returns a group's desktops.
func (p *Plan) Members(g *Group) []*Desktop { return p.members[g] }

// Switches returns the desktops whose behaviour changes as a phase begins, with their new profiles.
// A desktop keeps its sizes, and its rank within each pair.
func (p *Plan) Switches(phase *Phase) map[*Desktop]workload.Profile {
	switches := map[*Desktop]workload.Profile{}
	for g, profile := range phase.profiles {
		for _, d := range p.members[g] {
			switches[d] = d.Profile.Behaving(profile.draw(p.Rand("profile", d.Name)))
		}
	}
	return switches
}

// Requests returns the requests of one repeat of a phase, in order of time.
func (p *Plan) Requests(phase *Phase, repeat int) []Request {
	var requests []Request
	for entry, move := range phase.Moves {
		rng := p.Rand("move", slices.Index(p.Phases, phase), repeat, entry)
		hints := p.Rand("hints", slices.Index(p.Phases, phase), repeat, entry)
		members := p.members[move.Group]
		for _, i := range rng.Perm(len(members))[:int(math.Round(float64(len(members))*move.Percent/100))] {
			d := members[i]
			at, u := move.At+time.Duration(rng.Float64()*float64(move.Over)), rng.Float64()
			if move.Sticky {
				u = p.Rand("destination", d.Name).Float64()
			}
			requests = append(requests, Request{
				Desktop: d, At: at, To: d.Destination(move.To, move.SiteZipf, u), Notice: move.Notice, Expect: move.Expect,
				wrongHints: int(move.WrongHints + hints.Float64()), hintSeed: hints.Uint64(),
			})
		}
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return cmp.Compare(a.At, b.At) })
	return requests
}

// Destination maps u in [0, 1) to one of some sites, of which a skew favours the first.
func (d *Desktop) Destination(among []cluster.Site, skew, u float64) cluster.Site {
	if to := among[zipfRank(len(among), skew, u)]; to != Home {
		return to
	}
	return d.Home
}

// zipfRank maps u in [0, 1) to one of n ranks, where rank k has weight 1/(k+1)^skew.
func zipfRank(n int, skew, u float64) int {
	sums, total := make([]float64, n), 0.0
	for k := range sums {
		total += math.Pow(float64(k+1), -skew)
		sums[k] = total
	}
	rank, _ := slices.BinarySearch(sums, u*total)
	return rank
}
