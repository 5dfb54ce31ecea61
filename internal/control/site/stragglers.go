package site

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// AdoptLate settles one of Config.Stragglers: it has answered, or with nil, it has ended.
func (a *Agent) AdoptLate(m guest.Control) {
	if a.cfg.Stragglers--; m != nil {
		a.cfg.Adopted = append(a.cfg.Adopted, m)
	}
	if a.joined == 0 {
		return
	}
	a.adopt()
	for _, name := range slices.Sorted(maps.Keys(a.desktops)) {
		a.Poke(name)
	}
	a.leased(a.lease)
}
