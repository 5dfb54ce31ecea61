package metrics

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// mostNamed bounds the series that name a desktop, since all of a site's may miss the goal at once.
const mostNamed = 20

func (g gauges) readOffsite(r *reading, state *ledger.State) {
	goal := recovery.GoalOf(state, g.Roster, g.Scale.OffsiteGoal(g.Site.Agent.OffsiteGoal()))
	e := goal.Exposure(state, time.Now())
	r.add("site_offsite_goal_seconds", "How old an off-site copy may be. 0 if the site has no other to copy to.", time.Duration(goal).Seconds())
	r.add("site_offsite_oldest_seconds", "The age of the oldest off-site copy of the site's desktops.", e.Oldest.Seconds())
	for kind, count := range map[string]int{"fresh": e.Fresh, "older": e.Copied - e.Fresh, "none": e.Uncopied} {
		r.add("site_offsite_desktops", "The site's desktops, by their off-site copies. A fresh one is within a quarter of the goal.", float64(count), "copy", kind)
	}
	r.add("site_offsite_missing_desktops", "Desktops whose off-site copies miss the goal.", float64(len(e.Missing)))
	for _, d := range e.Missing[:min(len(e.Missing), mostNamed)] {
		r.add("offsite_missed_age_seconds", "For the worst of those, the copy's age, or for how long there has been none.", time.Since(d.Offsite.At).Seconds(), "desktop", d.Name)
	}
}
