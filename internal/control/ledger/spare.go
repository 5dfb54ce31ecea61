package ledger

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// errIfUnplaced plays a node's removal through, and then the loss of each that stays. It says if a desktop would find no place.
// The others stay where they run, as they do in a failover.
func (s *State) errIfUnplaced(leaving cluster.Node) error {
	if s.Version < Version5 {
		return nil
	}
	staying := slices.DeleteFunc(slices.Sorted(maps.Keys(s.Nodes)), func(n cluster.Node) bool { return n == leaving || s.Nodes[n].Health == Lost || s.Removing(n) })
	running := s.matching(func(d *Desktop) bool { return d.Presence == Resident && d.memory() > 0 })
	slices.SortStableFunc(running, func(a, b string) int { return cmp.Compare(s.Desktops[b].memory(), s.Desktops[a].memory()) })
	for _, failed := range staying {
		left, used := without(slices.Clone(staying), failed), map[cluster.Node]int64{}
		for _, name := range running {
			used[s.Desktops[name].Host.Node] += s.Desktops[name].memory()
		}
		free := func(n cluster.Node) int64 { return s.Nodes[n].Memory - used[n] }
		for _, name := range running {
			d := s.Desktops[name]
			if slices.Contains(left, d.Host.Node) {
				continue
			}
			slices.SortStableFunc(left, func(a, b cluster.Node) int { return cmp.Compare(free(b), free(a)) })
			if len(left) == 0 || free(left[0]) < d.memory() {
				return fmt.Errorf("site %s %w: if %s then failed, no node would have the %s of memory for desktop %s: add a node, or stop or move desktops",
					s.Site, ErrFull, failed, size(d.memory()), name)
			}
			used[left[0]] += d.memory()
		}
	}
	return nil
}
