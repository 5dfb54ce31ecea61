// Package survey reads a site's figures and alarms from its ledger, and words the advice for each. Package alarm has their codes.
package survey

import (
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
	"github.com/driftdesk/driftdesk/internal/api/fleet"
	"github.com/driftdesk/driftdesk/internal/base/alarm"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/settings"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/roster"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// A Surveyor looks at the site of Self.
type Surveyor struct {
	Self    cluster.Node
	Site    *site.Handle
	Roster  *cluster.Roster
	Members *roster.Keeper
	Fleet   *fleet.Fleet
	Scale   policy.Scale

	// KeysDoubted is as in auth.RosterCheck.
	KeysDoubted func(suspected bool) bool
}

// Status fills in this site's status.
func (s *Surveyor) Status(ctx context.Context, status *apiv1.Site) {
	var refreshing sync.WaitGroup
	refreshing.Go(func() { s.Site.Refresh(ctx) })
	silent := s.probeSilence(ctx)
	refreshing.Wait()
	var found alarm.List
	s.Site.Do(func() { s.surveyLedger(status, silent, &found) })
	s.OwnAlarms(&found)
	client.AddAlarms(status, found.All()...)
}

// Glance is [Surveyor.Status] without a question to any other node.
func (s *Surveyor) Glance(found *alarm.List) *apiv1.Site {
	status := new(apiv1.Site)
	s.Site.Do(func() { s.surveyLedger(status, silence{}, found) })
	s.OwnAlarms(found)
	return status
}

const onWord = ", with --not-restored if no disk has been put back"

// surveyLedger is called on the loop.
func (s *Surveyor) surveyLedger(status *apiv1.Site, silent silence, found *alarm.List) {
	agent, state := s.Site.Agent, s.Site.Agent.State()
	goOn := fmt.Sprintf("to go on without, run 'driftdesk site recover %s'", s.Self)
	switch awaited := agent.Awaited(); {
	case agent.Current():
		status.Leader = string(agent.Leader())
	case agent.Dormant():
		found.Raise(alarm.UpgradeUnfinished, state.Site, "%v", state.ErrIfOutdated())
	case agent.Bereft() && len(awaited) == 0:
		found.Raise(alarm.LedgerLost, s.Self, "%s has lost its ledger, and no node that answers has one; if the site's data volumes are not mounted, mount them and restart the daemons; "+
			"only if every ledger is gone for good, run 'driftdesk site recover %[1]s', which starts an empty one", s.Self)
	case len(awaited) > 0 && !slices.ContainsFunc(awaited, func(n cluster.Node) bool { return !s.Roster.Removed(n) }):
		found.Raise(alarm.LedgerWaits, s.Self, "%s has restarted, and its ledger waits to hear from %s, which the roster no longer has, as when a site is restored from before a removal; %s",
			s.Self, prose.Enumerate(awaited), goOn)
	case len(awaited) > 0:
		found.Raise(alarm.LedgerWaits, s.Self, "%s has restarted, and its ledger waits to hear from %s; %s", s.Self, prose.Enumerate(awaited), silent.advice(awaited, goOn+onWord))
	default:
		found.Raise(alarm.NoQuorum, s.Self, "%s is not in touch with a majority of its site, so these figures may be old; %s",
			s.Self, silent.ofQuorum(agent.Votes).advice(s.Roster.Nodes(s.Self.Site()), goOn))
	}
	for _, other := range state.Directory.Sites {
		if err := agent.ErrIfOutdated(other); err != nil && agent.Current() {
			found.Raise(alarm.UpgradeUnfinished, other, "%v", err)
		}
	}
	if err := agent.DiskError(); err != nil {
		found.Raise(alarm.DiskUnwritable, s.Self, "%s cannot write to its disk: %v", s.Self, err)
	}
	if agent.LedgerStuck() {
		found.Raise(alarm.LedgerStuck, s.Self, "the ledger records nothing that %s asks of it, so these figures may be old and desktops' writes may wait; check the disks of the site's voters", s.Self)
	}
	s.asideAlarms(found)
	s.suspicionAlarms(found)
	status.Protocol = uint32(state.Version)
	for _, node := range s.Roster.Nodes(state.Site) {
		n, load := state.Nodes[node], state.Load(node)
		status.Nodes = append(status.Nodes, &apiv1.Node{
			Name: string(node), Up: n.Health == ledger.Up && (agent.Current() || agent.Dormant() || node == s.Self), Voter: agent.Votes(node), Release: n.Release,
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

// shortageAlarms says what a lack of space has done to a node's snapshots.
func shortageAlarms(node cluster.Node, n ledger.Node, found *alarm.List) {
	if short := n.Shortage; short.Dropped > 0 && time.Since(short.At) < ledger.ThinnedFor {
		found.Raise(alarm.SnapshotsThinned, node, "%s has run short of disk space within the last day, and has dropped %d of its copies of snapshots before their time; "+
			"'driftdesk snapshot list' shows what is left", node, short.Dropped)
	}
	if n.Shortage.Cramped && n.Health == ledger.Up {
		found.Raise(alarm.SnapshotsThinned, node, "%s is short of disk space, so it takes no more snapshots, and drops only scheduled ones before writes wait; free some space, delete other snapshots, or erase or move desktops", node)
	}
}

// settingAlarms names the nodes whose files have a value that is ignored, unless an operator has since chosen another.
func settingAlarms(state *ledger.State, found *alarm.List) {
	for _, setting := range settings.All {
		var nodes []cluster.Node
		for _, d := range slices.DeleteFunc(setting.Dissents(state), func(d settings.Dissent) bool { return d.Overruled }) {
			nodes = append(nodes, d.Node)
		}
		if len(nodes) > 0 {
			found.RaiseAll(alarm.SettingIgnored, field.Texts(nodes), "the site goes by %s = %.80s, and ignores another value in the file of %s", setting.Key, setting.Choose(state).Text, prose.Enumerate(nodes))
		}
	}
}
