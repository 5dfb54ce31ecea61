package scenario

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest/standin/workload"
)

// mostUsers keeps a large scenario's users from taking the machine.
const mostUsers = 64

// seatUsers gives a user to every desktop that ever has a screen, and to a seeded sample
// of the rest. Where that cannot be all of them, three in four are of groups that move.
func (p *Plan) seatUsers() {
	moves := map[*Group]bool{}
	for _, phase := range p.Phases {
		for _, m := range phase.Moves {
			moves[m.Group] = true
		}
		for d, profile := range p.Switches(phase) {
			d.Screen = d.Screen || profile.ScreenKbitS > 0
		}
	}
	var movers, others []*Desktop
	for _, i := range p.Rand("users").Perm(len(p.Desktops)) {
		d := p.Desktops[i]
		switch {
		case d.Profile.MemoryBytes() < workload.MinServing:
		case d.Screen:
			d.User = true
		case moves[d.Group] || d.Group.Habit != nil:
			movers = append(movers, d)
		default:
			others = append(others, d)
		}
	}
	first := min(len(movers), mostUsers*3/4)
	sample := slices.Concat(movers[:first], others, movers[first:])
	for _, d := range sample[:min(len(sample), mostUsers)] {
		d.User = true
	}
}
