package site

import (
	"maps"
	"slices"

	"github.com/driftdesk/driftdesk/internal/guest"
)

// Stragglers has the desktop of each process that has yet to answer its new daemon. An empty name may be any.
type Stragglers []string

func (s Stragglers) mayBe(desktop string) bool {
	return slices.Contains(s, desktop) || slices.Contains(s, "")
}

// AwaitsProcess reports whether a straggler of the desktop may have the only copy of its memory.
func (a *Agent) AwaitsProcess(name string) bool {
	d := a.desktops[name]
	if a.joined == 0 || d == nil {
		return a.joined == 0
	}
	rec := d.record
	return d.machine == nil && (rec.Started && d.mayHold(rec.Epoch) || rec.Attempt.Inbound() && d.mayHold(rec.Attempt.Epoch))
}

// AdoptLate settles one of Config.Stragglers: it has answered, or with nil, it has ended.
func (a *Agent) AdoptLate(desktop string, m guest.Control) {
	i := slices.Index(a.cfg.Stragglers, desktop)
	if a.cfg.Stragglers = slices.Delete(a.cfg.Stragglers, i, i+1); m != nil {
		a.cfg.Adopted = append(a.cfg.Adopted, m)
	}
	if a.joined == 0 {
		return
	}
	if a.adopt(); m != nil {
		if d := a.desktops[m.Config().Desktop]; d != nil && d.machine == m {
			d.extendLease("its process did not answer its host's new daemon")
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.desktops)) {
		a.Poke(name)
	}
	a.leased(a.lease)
}
