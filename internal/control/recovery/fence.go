package recovery

import (
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// DeclareAndWait is the last of the Ways for a site that has yet to be declared lost.
const DeclareAndWait = "declare it lost without that word, and wait for its lease to run out"

// Ways names the three ways to bring back the desktops of a silent site. The last, which is to wait, is the caller's.
func Ways(site, wait string) string {
	return fmt.Sprintf("switch it off, and say so with 'driftdesk site declare-lost %s --switched-off'; "+
		"or boot a copy under another name, with 'driftdesk desktop recover NAME --as NEW'; or %s", site, wait)
}

// tooMany reports whether no wait would fence some lost sites. Those that are off count too, while any may be on (R12).
func tooMany(unfenced, left []cluster.Site) bool {
	return len(unfenced) > 1 && len(unfenced) >= len(left)
}

// ErrIfLostMayRun refuses a recovery until every lost site is fenced (R12). left is how long this site's own leases to them may still run.
func ErrIfLostMayRun(state *ledger.State, left time.Duration) error {
	on := state.Contenders()
	if !state.LostMayRun() {
		return nil
	} else if len(on) == 0 {
		return refuse("no lost desktop is recovered or resumed until every site that is left has heard of the loss, and answered: see 'driftdesk status'")
	}
	wait := "wait until every other site has answered that its lease has run out: see 'driftdesk status'"
	if state.SiteLeases.Unfenced || tooMany(state.SiteLeases.Running, state.Directory.Sites) {
		wait = "leave it, since no wait stops lost sites that are as many as the others that they know of"
	} else if left > 0 {
		wait = "wait for its lease to run out, which takes up to " + prose.Length(left)
	}
	return refuse("no lost desktop is recovered or resumed, since it may still run at %s: %s", prose.Enumerate(on), Ways(prose.Either(len(on) == 1, string(on[0]), "SITE"), wait))
}

// Unheard says, if it is so, that the site waits for an operator's word that no site is on which it has never heard of.
func Unheard(state *ledger.State) []string {
	if len(state.SiteLeases.Unheard) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("desktops that had standbys at %s pause for want of a lease, since those sites may have recovered them, and moved them to a new one; "+
		"if no site is on that 'driftdesk status' leaves out, run 'driftdesk site recover %s --not-lost'", prose.Enumerate(state.SiteLeases.Unheard), state.Site)}
}
