package ledger

import (
	"fmt"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
)

// Nothing orders the assignments of two twins, and neither's disk was handed to the other's user.
// So the copy that goes on keeps its user only if the other is known to have the same (N6).

// admitted returns whose tokens may open the desktop, if anybody's. Those of a deleted desktop have ended.
func (d *Desktop) admitted() Tenant {
	if d.User == "" || d.Lapsed || d.Deletion != nil {
		return Tenant{}
	}
	return d.Tenant()
}

// matchUser takes a desktop from its user, unless the rival that it replaces has that one too.
func (t *txn) matchUser(d *Desktop, rival Rival) {
	if rival.User != d.admitted() {
		t.dismissUser(d, rival.Site)
	}
}

// dismissUser leaves a desktop to nobody, since its copy at another site may have been taken from its user.
func (t *txn) dismissUser(d *Desktop, other cluster.Site) {
	if d.User == "" {
		return
	}
	t.note(Event{Action: "desktop.reassigned", Subject: d.Name, Detail: fmt.Sprintf("to nobody, since nothing shows that its copy at site %s was still for %q: see 'driftdesk desktop assign'", other, d.User)})
	t.setUser(d, SetUser{})
}
