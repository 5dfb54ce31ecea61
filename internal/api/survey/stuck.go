package survey

import (
	"fmt"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// stuckOn says what a desktop's attempt or failover waits for, if it has one.
func stuckOn(state *ledger.State, d *ledger.Desktop, silent silence) string {
	switch a := d.Attempt; {
	case recovery.Unbelieved(state, d):
		return fmt.Sprintf("a cutover is stuck because two of its replicas may have lost the record that the desktop ran here "+
			"(to let it go on from the moment of the pause, run 'driftdesk site recover %s')", state.Site)
	case a.Inbound():
		if away := recovery.SilentAmong(state, a.Replicas); len(away) > 0 {
			return fmt.Sprintf("a cutover waits for the word of %s (%s)", prose.Enumerate(away), silent.advice(away, "to lock it out, run 'driftdesk site declare-lost NODE'"))
		}
		return "a cutover waits for the word of its replicas"
	case state.AwaitsLeave(d) && a.Returned:
		return fmt.Sprintf("a cutover stays paused because this site has gone back to the middle of it, and the desktop has since run at site %s and returned "+
			"(put this site's newer disks back, or to give up all that it did since, run 'driftdesk site recover %s')", a.To.Site(), state.Site)
	case state.AwaitsLeave(d) && !state.LeavingForLost(d):
		return fmt.Sprintf("a cutover stays paused because site %s has lost its record of it, and the desktop may have run there "+
			"(put that site's newer disks back, or to give up what it did there, run 'driftdesk site recover %s')", a.To.Site(), state.Site)
	case state.Stranded(d) && !state.LeavingForLost(d):
		return fmt.Sprintf("a cutover that site %s has forgotten stays paused until every site has said whether it has the desktop "+
			"(bring back those that are silent, or if they are gone for good, run 'driftdesk site declare-lost SITE')", a.To.Site())
	case state.AwaitsLeave(d):
		return fmt.Sprintf("a cutover to site %s, which is lost, stays paused, since the desktop may have run there "+
			"(to give up what it did there, run 'driftdesk site declare-lost %[1]s' again)", a.To.Site())
	case state.Stranded(d):
		return fmt.Sprintf("a cutover to site %s, which is lost, stays paused until its lease has run out and every other site has said whether the desktop went on to it "+
			"(bring back those that are silent, or if they are gone for good too, run 'driftdesk site declare-lost SITE')", a.To.Site())
	case a != nil:
		return fmt.Sprintf("a cutover waits for the verdict of site %s (check the network first, since a fault there heals without loss; "+
			"only if the site is gone for good, run 'driftdesk site declare-lost %[1]s')", a.To.Site())
	case !d.Recovering():
		return ""
	case len(d.AwaitedListeners()) > 0:
		return fmt.Sprintf("a failover is stuck because only %s can tell whether its replicas' disks have gone back "+
			"(bring those back, or to go on without their word, run 'driftdesk site recover %s'%s)", prose.Enumerate(d.AwaitedListeners()), state.Site, onWord)
	case state.Diskless(d):
		return fmt.Sprintf("every replica of the disk was on a node that has been declared lost (to boot from a checkpoint, %srun 'driftdesk site recover %s', and then 'driftdesk desktop recover')",
			beforeDisowning(state), state.Site)
	}
	up := slices.DeleteFunc(ledger.NodesOf(d.Replicas), func(n cluster.Node) bool { return state.Nodes[n].Health != ledger.Up })
	if slices.Sort(up); len(up) > 0 && state.MaySalvage(d, up) {
		return fmt.Sprintf("a failover may take the best disk that is left, and waits until the replicas on %s have been read "+
			"(see those nodes' logs; to go on without one that cannot read its own, stop its daemon first)", prose.Enumerate(up))
	}
	cause := "no replicas that can be read are sure to hold every acknowledged write"
	advice := fmt.Sprintf("to boot from the best disk that is left, run 'driftdesk site recover %s'", state.Site)
	if away := recovery.SilentAmong(state, d.Replicas); len(away) > 0 {
		if state.Diskless(d, away...) {
			advice = recovery.WithoutAnyDisk(state)
		}
		cause, advice = "it needs the disk of "+prose.Enumerate(away), silent.advice(away, advice)
	}
	return fmt.Sprintf("a failover is stuck because %s (%s)", cause, advice)
}

// beforeDisowning says what must happen, if anything, before a desktop that has no replica can be reported as lost.
func beforeDisowning(state *ledger.State) string {
	if state.Directory.Review.Round != 0 {
		return fmt.Sprintf("wait until this site has heard from %s, ", prose.Enumerate(state.Directory.Awaited))
	}
	return ""
}

func orphanAwaits(state *ledger.State, d *ledger.Desktop) string {
	if d.Recovery != nil {
		return fmt.Sprintf("lost desktops are %s as soon as site %s agrees, which takes an answer from every site, and that of its witnesses", prose.Either(d.Recovery.Discard, "discarded", "recovered"), state.Registrar(d.Name))
	}
	return "desktops were lost with their site, and their standbys here wait for 'driftdesk desktop recover'"
}

func rotAdvice(state *ledger.State, d *ledger.Desktop, silent silence) string {
	switch {
	case d.Recovering():
		return "the desktop's failover must end first"
	case d.Forfeited:
		return "it has been given up, and is replaced once its host can write to a second replica"
	}
	advice := fmt.Sprintf("to give that block up, run 'driftdesk site recover %s'", state.Site)
	if away := recovery.SilentAmong(state, d.Replicas); len(away) > 0 {
		return silent.advice(away, advice)
	}
	return advice
}
