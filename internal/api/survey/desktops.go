package survey

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/describe"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// overdueAfter is how long an erasure may take before it is an alarm.
const overdueAfter = time.Minute

// rollbackWithin is how long a rollback may keep a desktop stopped before that raises an alarm.
const rollbackWithin = 5 * time.Minute

// surveyDesktops is called on the loop.
func (s *Surveyor) surveyDesktops(status *apiv1.Site, silent silence, found *alarm.List) {
	agent, state := s.Site.Agent, s.Site.Agent.State()
	for _, d := range state.Desktops {
		if trouble := stuckOn(state, d, silent); trouble != "" && agent.Unsettled(d.Name) > recovery.StuckAfter {
			kind := alarm.FailoverStuck
			if d.Attempt != nil {
				kind = alarm.CutoverStuck
			}
			found.Note(kind, trouble, d.Name)
		}
		if state.Orphaned(d) {
			found.Note(alarm.DesktopsLost, orphanAwaits(state, d), d.Name)
		}
		if time.Since(d.Doubted) < describe.RebootsWithin { // also if it has left since
			found.Note(alarm.WritesDoubted, "two replicas were damaged, lost or restarted at once within the last day, so these may lack acknowledged writes", d.Name)
		}
		if d.Presence != ledger.Resident {
			continue
		}
		for _, trouble := range twinTroubles(state, d, agent.Unsettled(d.Name) > recovery.StuckAfter) {
			found.Note(alarm.TwinsFound, trouble, d.Name)
		}
		if state.MayBeStale(d) && d.InUse() && len(d.Unrevoked()) > 0 && agent.Directory().SyncingNames() > recovery.StuckAfter {
			found.Note(alarm.UsersKeptOut, "users are kept out of these until other sites have answered, since a restore may have brought ended tokens back "+
				"(a new token from 'driftdesk token issue' opens one that runs)", d.Name)
		}
		if !state.MayBeStale(d) && agent.ShutsOut(d) {
			found.Note(alarm.UsersKeptOut, "users are kept out of these until other sites answer, since those may have revoked their tokens (to go on without, see 'driftdesk site recover --not-lost')", d.Name)
		}
		if d.InUse() && lastTokenEnds(d, time.Now()) {
			found.Note(alarm.TokensEnding, "the tokens of these all end within a week, and their users' connections with them", d.Name)
		}
		if d.Halted != "" && d.InUse() {
			found.Note(alarm.DesktopsHalted, "these are stopped since a restore may have put their disks back, or left a mixture: see why with 'driftdesk desktop show', and go on from those disks with 'driftdesk desktop start'", d.Name)
		}
		if d.Deletion.Reprieved() {
			found.Note(alarm.DeletionsReprieved, "these deleted desktops do not expire, since the site's ledger may have lost an order that restored them "+
				"(decide with 'driftdesk desktop restore', 'erase' or 'delete --keep')", d.Name)
		}
		if d.RollingBack() && time.Since(d.Rollback.Since) > rollbackWithin {
			found.Note(alarm.RollbackStuck, "these have long been stopped for a rollback, which waits for disk space or a sound copy of its snapshot; another rollback takes its place", d.Name)
		}
		if d.InUse() {
			status.Desktops++
		}
		if d.Pending() != nil {
			status.Moves++
		}
		if d.Asleep() {
			status.SleepingDesktops++
		}
		if d.Asleep() && !state.Bedded(d, d.Save.Memory) {
			found.Note(alarm.SaveScarce, "the saved memory of these sleeping desktops is not on two nodes that are up", d.Name)
		}
		if describe.RebootedLately(d) {
			status.RebootedDesktops++
		}
		if trouble := mismatchTrouble(d); trouble != "" {
			found.Note(alarm.MemoryWrong, trouble, d.Name)
		}
		if longUnverified(d, time.Now()) {
			found.Note(alarm.MemoryUnverified, "the source of a move of the last day has not confirmed that all of the memory arrived as it was, "+
				"so these run on unverified (to be certain of one, stop and start it)", d.Name)
		}
		if describe.OutOfReach(state, d) {
			status.UnreachableDesktops++
		}
		if d.Rotten() {
			found.Note(alarm.BlockRotted, fmt.Sprintf("a block of the disk has rotted, no node that answers has a good copy, and writes may wait (%s)", rotAdvice(state, d, silent)), d.Name)
		}
		if cause := d.HeldUp(); cause != "" {
			found.Note(alarm.DiskRequestsWait, "disk requests wait for "+cause, d.Name)
		}
		if why := cmp.Or(d.GuestTrouble(), d.CrashLoop()); why != "" {
			found.Note(alarm.DesktopHung, fmt.Sprintf("a desktop does not run because %s (if that lasts, reboot it with 'driftdesk desktop stop --force' and 'start')", why), d.Name)
		}
		if d.Crowded && d.Heir == "" {
			lacked := "the memory"
			if !state.CanStore(d.Host.Node, d.Spec) {
				lacked += " and the disk for its layers"
			} else if !state.CanRun(d.Host.Node, d.Spec) {
				lacked += " and an emulator that starts"
			}
			found.Note(alarm.FailoverStuck, "a failover waits for a node that has "+lacked, d.Name)
		}
		if !d.Off() && !state.CanRun(d.Heir, d.Spec) && len(slices.DeleteFunc(state.Able(d.Spec), func(n cluster.Node) bool { return n == d.Host.Node })) == 0 {
			found.Note(alarm.NoSpareHost, fmt.Sprintf("no other node could run these if their host failed (at %s, %s)", d.Heir, state.Inability(d.Heir, d.Spec)), d.Name)
		}
		if state.LacksCurrentCopy(d) {
			if d.InUse() { // as for Desktops, of which these are a part
				status.DegradedDesktops++
			}
			found.Note(alarm.DesktopsDegraded, "fewer than three current replicas", d.Name)
		}
	}
	for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return time.Since(e.Since) > overdueAfter }) {
		found.Note(alarm.ErasureOverdue, fmt.Sprintf("deleted desktops' copies wait to be erased on %s", prose.Enumerate(append(field.Texts(e.Nodes), field.Texts(e.Sites)...))), e.Name)
	}
	for _, e := range state.ErasuresOf(func(e ledger.Erasure) bool { return time.Since(e.Since) > local.EraseWithin }) {
		if unheard := state.Unheard(e.Name, e.ID); len(unheard) > 0 {
			found.Note(alarm.DeletionUnheard, "no other site has confirmed the deletion of these, so losing this site would let them be recovered", e.Name)
		}
	}
}

func mismatchTrouble(d *ledger.Desktop) string {
	m := d.Mismatched(time.Now().Add(-describe.RebootsWithin))
	if m == nil || !d.InUse() {
		return ""
	}
	gone := d.RebootedSince(m.Ended) || d.Off() || d.StartedSince(m)
	return "a move of the last day brought memory that was not the source's, so " +
		prose.Either(gone, "these were rebooted, and what they wrote in between may be wrong", "stop and start these if they have run since")
}

// verifiedWithin is several times what a source takes to hash 8 GiB.
const verifiedWithin = 30 * time.Second

func longUnverified(d *ledger.Desktop, now time.Time) bool {
	return slices.ContainsFunc(d.UnverifiedMoves(), func(m ledger.Move) bool {
		return now.Sub(m.Ended) > verifiedWithin && now.Sub(m.Ended) < describe.RebootsWithin
	})
}

// twinTroubles says what keeps a resident from being its desktop's only copy. Until it is overdue, that is only what waits for an operator.
func twinTroubles(state *ledger.State, d *ledger.Desktop, overdue bool) (troubles []string) {
	const choose = "'driftdesk desktop choose NAME SITE'"
	lost, left := state.LeftForLost(d)
	if left {
		troubles = append(troubles, fmt.Sprintf("a restore has brought back copies of these, which had left for the lost site %s, so they are held "+
			"(run %s with this site to go on from them, or with that one to recover from a checkpoint)", lost, choose))
	}
	for _, twin := range d.Twins {
		switch rival, confirmed := d.Rival(twin.Site); {
		case left && twin.Site == lost:
		case rival.Loses && overdue:
			troubles = append(troubles, fmt.Sprintf("this site's copies of these were chosen, and site %s has yet to give its own up", twin.Site))
		case confirmed && !rival.Loses, !confirmed && twin.Site == d.Contested:
			runs := "neither site's can be used"
			if confirmed && !d.Rivalled {
				runs = "only this site's can be used"
			} else if confirmed && !rival.Rivalled {
				runs = "only that site's can be used"
			}
			troubles = append(troubles, fmt.Sprintf("site %s has these desktops too, left by a restore, and each disk may have writes that the other lacks, so %s "+
				"(keep one with %s, which sets the other's disk aside)", twin.Site, runs, choose))
		case overdue:
			troubles = append(troubles, fmt.Sprintf("site %s may have desktops of the same names, left by a restore or a recovery "+
				"(if it answers and that lasts, export the one that you do not want and erase it, with a client file that lists only its own site's nodes)", twin.Site))
		}
	}
	return troubles
}
