package metrics

import (
	"time"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// shareOver is how far back the on-time share looks.
const shareOver = time.Hour

// readPunctuality adds the on-time share of the moves that have lately ended at the site, and of those that are overdue from it.
// So a link that is blocked lowers the share before any of its moves ends.
func (g gauges) readPunctuality(r *reading) {
	var history ledger.Events
	var leading bool
	now, count := time.Now(), map[ledger.Punctuality]float64{}
	g.Site.Read(func(state *ledger.State) {
		if leading = g.Site.Agent.Leader() == g.Identity.Node(); !leading {
			return
		}
		history = state.Events
		for _, d := range state.Desktops {
			if m := d.Pending(); m != nil {
				count[m.Punctuality(g.DueWithin(), now)]++
			}
		}
	})
	if !leading {
		return
	}
	r.add("site_overdue_moves", "Moves of the site's desktops that are in flight, and late already.", count[ledger.Late])
	for m := range history.Moves {
		if now.Sub(m.Ended) > shareOver {
			break
		}
		count[m.Punctuality(g.DueWithin(), now)]++
	}
	counted := count[ledger.OnTime] + count[ledger.Late]
	r.add("site_recent_moves", "Moves that count in the site's on-time share.", counted)
	r.add("site_on_time_ratio", "The part on time, of the moves that ended at the site in the last hour or are overdue from it.", 1-count[ledger.Late]/max(counted, 1))
}
