package ledger

import "github.com/driftdesk/driftdesk/internal/base/cluster"

// keptLeavers is far more than can leave a site while a list of desktops is made.
const keptLeavers = 64

// A Leaver is a desktop that has gone to another site in Epoch. A list of several sites' desktops follows it there.
type Leaver struct {
	Name, User string
	To         cluster.Site
	Epoch      cluster.Epoch
}

func (t *txn) noteLeaver(d *Desktop, a *Attempt) {
	if t.Version >= Version5 {
		t.Leavers = keepLast(append(t.Leavers, Leaver{d.Name, d.User, a.To.Site(), a.Epoch}), keptLeavers)
	}
}
