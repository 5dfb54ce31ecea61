package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/local"
	"github.com/driftdesk/driftdesk/internal/api/rescue"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/recovery"
)

// rebootsWithin is for how long a site counts a desktop as rebooted.
const rebootsWithin = 24 * time.Hour

// survey fills in this site's status.
func (s *server) survey(ctx context.Context, status *apiv1.Site) {
	var refreshing sync.WaitGroup
	refreshing.Go(func() { s.Site.Refresh(ctx) })
	silent := s.probeSilence(ctx)
	refreshing.Wait()
	var found alarm.List
	s.Site.Do(func() { s.surveyLedger(status, silent, &found) })
	s.ownAlarms(&found)
	client.AddAlarms(status, found.All()...)
}

const onWord = ", with --not-restored if no disk has been put back"

// surveyLedger is called on the loop.
func (s *server) surveyLedger(status *apiv1.Site, silent silence, found *alarm.List) {
	agent, state := s.Site.Agent, s.Site.Agent.State()
	goOn := fmt.Sprintf("to go on without, run 'driftdesk site recover %s'", s.self)
	switch awaited := agent.Awaited(); {
	case agent.Current():
		status.Leader = string(agent.Leader())
	case agent.Dormant():
		found.Raise(alarm.UpgradeUnfinished, state.Site, "%v", state.ErrIfOutdated())
	case agent.Bereft() && len(awaited) == 0:
		found.Raise(alarm.LedgerLost, s.self, "%s has lost its ledger, and no node that answers has one; if the site's data volumes are not mounted, mount them and restart the daemons; "+
			"only if every ledger is gone for good, run 'driftdesk site recover %[1]s', which starts an empty one", s.self)
	case len(awaited) > 0 && !slices.ContainsFunc(awaited, func(n cluster.Node) bool { return !s.Roster.Removed(n) }):
		found.Raise(alarm.LedgerWaits, s.self, "%s has restarted, and its ledger waits to hear from %s, which the roster no longer has, as when a site is restored from before a removal; %s",
			s.self, prose.Enumerate(awaited), goOn)
	case len(awaited) > 0:
		found.Raise(alarm.LedgerWaits, s.self, "%s has restarted, and its ledger waits to hear from %s; %s", s.self, prose.Enumerate(awaited), silent.advice(awaited, goOn+onWord))
	default:
		found.Raise(alarm.NoQuorum, s.self, "%s is not in touch with a majority of its site, so these figures may be old; %s",
			s.self, silent.ofQuorum(agent.Votes).advice(s.Roster.Nodes(s.self.Site()), goOn))
	}
	for _, other := range state.Directory.Sites {
		if err := agent.ErrIfOutdated(other); err != nil && agent.Current() {
			found.Raise(alarm.UpgradeUnfinished, other, "%v", err)
		}
	}
	if err := agent.DiskError(); err != nil {
		found.Raise(alarm.DiskUnwritable, s.self, "%s cannot write to its disk: %v", s.self, err)
	}
	if agent.LedgerStuck() {
		found.Raise(alarm.LedgerStuck, s.self, "the ledger records nothing that %s asks of it, so these figures may be old and desktops' writes may wait; check the disks of the site's voters", s.self)
	}
	s.asideAlarms(found)
	s.suspicionAlarms(found)
	status.Protocol = uint32(state.Version)
	for _, node := range s.Roster.Nodes(state.Site) {
		n, load := state.Nodes[node], state.Load(node)
		status.Nodes = append(status.Nodes, &apiv1.Node{
			Name: string(node), Up: n.Health == ledger.Up && (agent.Current() || agent.Dormant() || node == s.self), Voter: agent.Votes(node), Release: n.Release,
			Draining: state.Draining(node), Lost: n.Health == ledger.Lost, Desktops: uint32(load.Desktops), MemoryBytes: uint64(n.Memory), MemoryUsedBytes: uint64(load.Memory),
		})
		if n.Health != ledger.Up && agent.Current() {
			found.Raise(alarm.NodeDown, node, "%s %s", node, ailments[n.Health])
		}
		if n.Ailment.Cause != "" && n.Health <= ledger.Down {
			found.Raise(alarm.NodeAiling, node, "%s %s; %s", node, n.Ailment.Describe(), remedy(state, node))
		}
		if len(n.Detours) > 0 && n.Health == ledger.Up {
			found.Raise(alarm.PathCut, node, "%s has no direct path to %s, so that traffic goes through another node; check the network with 'driftdesk doctor'", node, prose.Enumerate(n.Detours))
		}
		if len(n.Narrow) > 0 && n.Health == ledger.Up {
			found.Raise(alarm.PathCut, node, "the path between %s and %s drops large packets, so it is sent small ones; check its MTU with 'driftdesk doctor'", node, prose.Enumerate(n.Narrow))
		}
		shortageAlarms(node, n, found)
		if n.Space.Short() {
			found.Raise(alarm.DiskFull, node, "%s has only %s of disk free, so desktops' writes to it are rationed and then wait; free some space, or erase or move desktops",
				node, humanize.IBytes(uint64(n.Space.Free)))
		}
	}
	owedAlarms(state, found)
	s.leaseAlarms(found)
	reviewAlarms(state, agent.Directory(), found)
	barAlarms(state, s.Members.View(), time.Now(), found)
	credentialAlarms(state.Site, s.Members.View(), time.Now(), found)
	settingAlarms(state, found)
	surveyOrders(state, status, found)
	s.surveyOffsite(state, status, found)
	s.surveyDesktops(status, silent, found)
}

// surveyDesktops is called on the loop.
func (s *server) surveyDesktops(status *apiv1.Site, silent silence, found *alarm.List) {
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
		if time.Since(d.Doubted) < rebootsWithin { // also if it has left since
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
			found.Note(alarm.DesktopsHalted, "these are stopped since a restore may have put their disks back: see why with 'driftdesk desktop show', and go on from those disks with 'driftdesk desktop start'", d.Name)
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
		if rebootedLately(d) {
			status.RebootedDesktops++
		}
		if trouble := mismatchTrouble(d); trouble != "" {
			found.Note(alarm.MemoryWrong, trouble, d.Name)
		}
		if longUnverified(d, time.Now()) {
			found.Note(alarm.MemoryUnverified, "the source of a move of the last day has not confirmed that all of the memory arrived as it was, "+
				"so these run on unverified (to be certain of one, stop and start it)", d.Name)
		}
		if outOfReach(state, d) {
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

func rebootedLately(d *ledger.Desktop) bool {
	return d.InUse() && slices.ContainsFunc(d.Stalls, func(s ledger.Stall) bool { return s.Rebooted && time.Since(s.Ended) < rebootsWithin })
}

func outOfReach(state *ledger.State, d *ledger.Desktop) bool {
	return d.InUse() && !d.Off() && (d.Revoked || !state.Live(d.Host))
}

func mismatchTrouble(d *ledger.Desktop) string {
	m := d.Mismatched(time.Now().Add(-rebootsWithin))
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
		return now.Sub(m.Ended) > verifiedWithin && now.Sub(m.Ended) < rebootsWithin
	})
}

// owedAlarms names the sites that have yet to hear of an end of someone's access, and the desktops whose sites have yet to hear of a mismatch.
func owedAlarms(state *ledger.State, found *alarm.List) {
	var revoked, reassigned []cluster.Site
	for _, site := range slices.Sorted(maps.Keys(state.Revoked.Owed)) {
		if state.Revoked.Owes(site) {
			revoked = append(revoked, site)
		} else {
			reassigned = append(reassigned, site)
		}
	}
	if len(revoked) > 0 {
		found.RaiseAll(alarm.RevocationUnheard, field.Texts(revoked), "revoked tokens may still open desktops at %s, which this site has not yet been able to tell", prose.Enumerate(revoked))
	}
	if len(reassigned) > 0 {
		found.RaiseAll(alarm.OrderUnheard, field.Texts(reassigned), "a desktop's change of user has not yet reached %s, so losing this site could undo it", prose.Enumerate(reassigned))
	}
	for _, m := range state.OwedMismatches {
		found.Raise(alarm.MemoryWrong, m.Name, "desktop %s left this site with wrong memory, and runs on it until its site can be told: stop and start it if you can reach it", m.Name)
	}
}

// surveyOrders adds to a site's status the orders that keep desktops from it, so that none is forgotten.
func surveyOrders(state *ledger.State, status *apiv1.Site, found *alarm.List) {
	status.Rebalancing = state.Rebalancing.On()
	status.CopyAheadOff, status.UplinkMbit, status.DownlinkMbit = state.Uplink.NoCopyAhead, state.Uplink.Mbit, state.Uplink.DownMbit
	if err := state.Pause.Err(state.Site); err != nil {
		status.MovesPaused = true
		found.Raise(alarm.MovesLeftPaused, state.Site, "%v; to go on, run 'driftdesk moves resume'", err)
	}
	if owed := slices.Sorted(maps.Keys(state.OwedPauses)); len(owed) > 0 {
		found.RaiseAll(alarm.OrderUnheard, field.Texts(owed), "an order to pause or resume moves has not yet reached %s", prose.Enumerate(owed))
	}
	if status.Draining = state.Draining(ledger.WholeSite); status.GetDraining() {
		found.Raise(alarm.SiteDrained, state.Site, "%s has drained the site, so it takes no desktops; to end that, run 'driftdesk site undrain %s'", state.Drains[ledger.WholeSite].By, state.Site)
	}
}

var ailments = map[ledger.Health]string{
	ledger.Absent: "has never joined the site",
	ledger.Down:   "is silent or cannot write to its disk, and is given nothing new",
	ledger.Sick:   "cannot write to its disk, and its replicas go to other nodes",
	ledger.Gone:   "is silent, and its desktops and replicas go to other nodes",
	ledger.Lost:   "was declared lost; take it out of the roster with 'driftdesk roster expel', and add a node of another name",
}

// remedy says what a site does about a node's ailment.
func remedy(state *ledger.State, node cluster.Node) string {
	switch {
	case !state.Ailing(node):
		return "other nodes are no better, so nothing is moved"
	case state.Drains[node].Unasked:
		return "its desktops are moved to other nodes until it recovers"
	}
	return "it is the last to be given anything new until it recovers"
}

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
		return fmt.Sprintf("lost desktops are %s as soon as site %s agrees, which takes an answer from every site", prose.Either(d.Recovery.Discard, "discarded", "recovered"), state.Registrar(d.Name))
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

// leaseAlarms says what the leases between sites hold up, or will. It is called on the loop.
func (s *server) leaseAlarms(found *alarm.List) {
	agent, state := s.Site.Agent, s.Site.Agent.State()
	for _, text := range recovery.Unheard(state) {
		found.Raise(alarm.LeaseWithheld, state.Site, "%s", text)
	}
	if refusal := rescue.FenceRefusal(agent); refusal != "" {
		found.RaiseAll(alarm.RecoveryWaits, field.Texts(state.Lost()), "%s", refusal)
	}
	if silent, left := agent.LeaseWanes(); len(silent) > 0 {
		found.Raise(alarm.LeaseWaning, state.Site, "this site's lease is not being renewed by %s; it works on for %s, and then keeps its users out and pauses the desktops that have standbys there",
			prose.Enumerate(silent), prose.Length(left))
	}
}

// silentSiteAlarms names the sites whose silence this one has recorded. Status shows that as their own error instead.
func silentSiteAlarms(state *ledger.State, found *alarm.List) {
	for _, site := range ledger.Except(state.Silent, state.Lost()...) {
		found.Note(alarm.SiteSilent, "these sites do not answer", string(site))
	}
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
