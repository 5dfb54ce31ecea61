package gateway

import (
	"sync"
	"time"
)

// visits has when each way was last used by an operator.
type visits struct{ used sync.Map }

// noteVisit has an operator's first packet on a way recorded. The host does that, since a gateway might keep quiet.
// A packet that is copied to a desktop's heir has been seen by its host.
func (g *Gateway) noteVisit(m relay) {
	if !m.token.IsOperator() || m.kind == copied {
		return
	}
	if _, known := g.visits.used.Swap(way{pass{m.desktop, m.token}, m.gateway, m.channel}, time.Now()); !known {
		g.cfg.Visited(m.desktop, m.token, m.gateway)
	}
}

func (v *visits) sweep(now time.Time) {
	for w, used := range v.used.Range {
		if now.Sub(used.(time.Time)) > channelTimeout {
			v.used.CompareAndDelete(w, used)
		}
	}
}
