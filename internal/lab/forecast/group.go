package forecast

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/lab/day"
)

// The simulator's time grows with its desktops. So above about this many, they are played in groups, of at most largestGroup.
const playedSingly, largestGroup = 1000, 16

// A group is commuters who make the same trips at about the same cost. It is played as one desktop that has all their bytes,
// on the trips of one of them. So the links get their true load, in larger lumps than they really will.
type group []commuter

// groupsOf puts commuters whose route is too rare to fill a group with others who start where they do.
func groupsOf(commuters []commuter, size int) (groups []group) {
	takers, alike := map[string]int{}, map[string][]commuter{}
	for _, c := range commuters {
		takers[c.route()]++
	}
	for _, c := range commuters {
		key := c.route()
		if takers[key] < size {
			key = fmt.Sprint(len(c.Legs), " from ", c.Routine.Site)
		}
		alike[key] = append(alike[key], c)
	}
	for _, key := range slices.Sorted(maps.Keys(alike)) {
		slices.SortStableFunc(alike[key], func(a, b commuter) int { return cmp.Compare(a.cost(), b.cost()) })
		for members := range slices.Chunk(alike[key], size) {
			groups = append(groups, members)
		}
	}
	return groups
}

func (c *commuter) route() string {
	route := []string{string(c.Routine.Site), string(c.User)}
	for _, leg := range c.Legs {
		route = append(route, string(leg.To))
	}
	return strings.Join(route, ">")
}

// typical returns the member whose trips the group makes.
func (g group) typical() commuter { return g[len(g)/2] }

func (g group) desktop() day.Desktop {
	typical := g.typical()
	d := day.Desktop{Routine: typical.Routine, Memory: typical.Memory, User: typical.User, Free: typical.Free, Lacks: map[cluster.Site]float64{}}
	for site, bytes := range typical.Lacks {
		d.Lacks[site] = bytes * float64(len(g))
	}
	d.Lacks[typical.Legs[0].To] = g.sum(func(c *commuter) float64 { return c.lackAt(c.Legs[0].To) })
	delete(d.Lacks, d.Routine.Site)
	d.Patch = day.Patch{At: typical.Patch.At, Bytes: typical.Patch.Bytes * float64(len(g))}
	d.Whole, d.Hot = g.sum(func(c *commuter) float64 { return c.Whole }), g.sum(func(c *commuter) float64 { return c.Hot })
	for i, leg := range typical.Legs {
		leg.Churn = g.sum(func(c *commuter) float64 { return c.Legs[i].Churn })
		d.Legs = append(d.Legs, leg)
	}
	return d
}

func (g group) sum(of func(*commuter) float64) (total float64) {
	for i := range g {
		total += of(&g[i])
	}
	return total
}
