package describe

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/api/revision"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/move/send"
)

const forecastGrain = 100 * time.Millisecond

var (
	stages = map[send.Stage]apiv1.MoveState{
		send.Waiting: apiv1.MoveState_MOVE_STATE_WAITING,
		send.Copying: apiv1.MoveState_MOVE_STATE_COPYING,
		send.Cutover: apiv1.MoveState_MOVE_STATE_CUTOVER,
	}
	outcomes = map[ledger.Outcome]apiv1.MoveState{
		ledger.Arrived:    apiv1.MoveState_MOVE_STATE_ARRIVED,
		ledger.Refused:    apiv1.MoveState_MOVE_STATE_REFUSED,
		ledger.Failed:     apiv1.MoveState_MOVE_STATE_FAILED,
		ledger.Cancelled:  apiv1.MoveState_MOVE_STATE_CANCELLED,
		ledger.Superseded: apiv1.MoveState_MOVE_STATE_SUPERSEDED,
		ledger.Skipped:    apiv1.MoveState_MOVE_STATE_SKIPPED,
	}
)

// State is exact on the desktop's host. Elsewhere it is the ledger's best knowledge.
func (v View) State() apiv1.DesktopState {
	running := v.HostLive && v.Attempt == nil && v.Withheld == nil
	if v.Hosting.Epoch != 0 {
		running = v.Hosting.Running
	}
	switch {
	case v.Deletion != nil:
		return apiv1.DesktopState_DESKTOP_STATE_DELETED
	case v.Asleep():
		return apiv1.DesktopState_DESKTOP_STATE_ASLEEP
	case v.Stopped:
		return apiv1.DesktopState_DESKTOP_STATE_STOPPED
	case v.inDoubt:
		return apiv1.DesktopState_DESKTOP_STATE_UNKNOWN
	case v.Waking():
		return apiv1.DesktopState_DESKTOP_STATE_WAKING
	case v.Dozing() && v.HostLive:
		return apiv1.DesktopState_DESKTOP_STATE_DOZING
	case v.Recovering() || v.Revoked:
		return apiv1.DesktopState_DESKTOP_STATE_RECOVERING
	case !v.Started:
		return apiv1.DesktopState_DESKTOP_STATE_STARTING
	case running && v.Stuck && v.Hosting.Epoch == 0:
		return apiv1.DesktopState_DESKTOP_STATE_UNKNOWN
	case running && v.HeldUp() == "" && v.GuestTrouble() == "":
		return apiv1.DesktopState_DESKTOP_STATE_RUNNING
	}
	return apiv1.DesktopState_DESKTOP_STATE_HELD
}

// replicas returns the nodes that hold the disk, host first.
func (v View) replicas() []string {
	nodes := ledger.NodesOf(v.Replicas)
	if i := slices.Index(nodes, v.Host.Node); i > 0 {
		nodes[0], nodes[i] = nodes[i], nodes[0]
	}
	return field.Texts(nodes)
}

// Describe returns all that the API says of a desktop, given the progress of its move.
func (v View) Describe(p send.Progress) *apiv1.Desktop {
	d := &apiv1.Desktop{
		Name: v.Name, State: v.State(), Site: string(v.Site), Host: string(v.Host.Node), Epoch: uint64(v.Epoch), Replicas: v.replicas(),
		MemoryBytes: uint64(v.Spec.MemoryBytes), DiskBytes: uint64(v.Spec.DiskBytes), Image: v.Spec.Image, Layers: field.Texts(v.Spec.Layers), Guest: v.Spec.Guest,
		User: v.User, HomeSite: string(v.Commute.Home), WorkSite: string(v.Commute.Work),
		LeavesHome: timeOfDay(v.Commute.LeavesHome), LeavesWork: timeOfDay(v.Commute.LeavesWork), Deletion: Deletion(v.Deletion),
		PoweredOff: v.PoweredOff, DiskWaitsFor: v.HeldUp(), Trouble: v.Trouble(), HeldForTwin: v.Twinned, Pin: describePin(v.Pin), Offsite: v.DescribeOffsite(),
		Revision: revision.Undated(v.Desktop), UserGeneration: v.Generation, EarlierUserGeneration: v.Earlier, UserLapsed: v.Lapsed, IntendedUser: v.Intended,
		UsualDays: Weekdays(v.Commute.Days), Bookings: Bookings(v.Bookings, time.Now()), ExpectedReboot: v.describeReboot(),
	}
	if v.describeSleep(d); v.Awaits {
		d.CameAhead = timestamppb.New(v.Came)
	}
	d.GuestAtFault = d.GetTrouble() != "" && d.GetTrouble() == v.GuestTrouble()
	if !v.failover.IsZero() && d.GetTrouble() != "" {
		d.FailsOver = timestamppb.New(v.failover)
	}
	if d.GuestArgsDigest = guest.ArgsDigest(v.Spec.Args); v.Spec.Guest == qemu.Command {
		settings, _ := qemu.ParseSettings(v.Spec.Args) // which have passed a check
		d.Cpus, d.Firmware, d.Processor = uint32(settings.CPUs), string(cmp.Or(settings.Firmware, qemu.BIOS)), string(cmp.Or(settings.Processor, qemu.V2))
		d.NoOutward = qemu.NoOutward(v.Spec.Args)
		if settings.Firmware != "" || settings.Processor != "" || settings.Reseeded != 0 || settings.Owner != "" {
			settings.Board, settings.Reseeded, settings.Owner, settings.OwnerGeneration = qemu.Board{}, 0, "", 0
			d.GuestArgsDigest = guest.ArgsDigest(settings.Args())
		}
	}
	d.UserReturned = v.Returned
	for _, t := range v.Tokens {
		t.Generation = v.Generation
		token := Token(v.User, t, v.restored, v.Name)
		token.Suspended = v.suspicion.Covers(t.ID)
		d.Tokens = append(d.Tokens, token)
	}
	for _, site := range v.LikelySites() {
		d.LikelySites = append(d.LikelySites, string(site))
	}
	moves := v.LatestMoves()
	for i := range moves {
		m := v.DescribeMove(&moves[i], p)
		if m.By = moves[i].By; moves[i].Rebalance {
			m.By = cmp.Or(m.GetBy(), "site "+string(moves[i].From)) // as for a drain that nobody has asked for
		}
		d.Moves = append(d.Moves, m)
	}
	for _, s := range v.Stalls {
		d.Stalls = append(d.Stalls, describeStall(s))
	}
	return d
}

// DescribeMove ignores the progress unless it is of this move, and the move is pending.
func (v View) DescribeMove(m *ledger.Move, p send.Progress) *apiv1.Move {
	out := &apiv1.Move{Id: m.ID, Desktop: v.Name, From: string(m.From), To: string(m.To), ToNode: string(m.ToNode), Requested: timestamppb.New(m.Requested), ByUser: m.ByUser, User: v.User, Kind: apiv1.MoveKind(m.Kind)}
	if s, ok := v.RebootDuring(m); ok {
		out.Reboot = describeStall(s)
	}
	if r := m.Report; m.Outcome != ledger.Pending {
		out.State, out.Reason, out.Ended = outcomes[m.Outcome], m.Reason, timestamppb.New(m.Ended)
		v.describeTime(out, m, r.Time)
		out.Round, out.Attempts, out.BytesSent = uint32(r.Rounds), uint32(r.Pauses), uint64(r.BytesSent)
		out.Source, out.Destination = describeChecksums(r.Source), describeChecksums(r.Destination)
		out.FullyHashed, out.FiguresUnknown = m.Verified, m.FiguresUnknown()
		out.SourceReplicas, out.DestinationReplicas = field.Texts(r.FromReplicas), field.Texts(r.ToReplicas)
		out.Rounds, out.WholeBytes, out.LastDeltaBytes = describeRounds(r.Curve), uint64(r.Whole), uint64(r.LastDelta)
		if out.BytesSaved = uint64(r.Published); r.Freeze > 0 {
			out.Freeze = durationpb.New(r.Freeze)
		}
		return out
	}
	if p.MoveID != m.ID {
		p = send.Progress{}
	}
	v.describeTime(out, m, p.Report().Time)
	out.State, out.Reason = stages[p.Stage], p.Reason
	out.Round, out.Attempts, out.BytesSent, out.BytesLeft = uint32(p.Round), uint32(p.Pauses), uint64(p.BytesSent), uint64(p.BytesLeft)
	out.DirtyBytesPerSecond, out.LinkBytesPerSecond = uint64(p.DirtyRate), uint64(p.LinkRate)
	out.SourceReplicas, out.DestinationReplicas = v.replicas(), field.Texts(p.Destination)
	out.Rounds, out.WholeBytes = describeRounds(p.Curve), uint64(p.Whole)
	if p.Freeze > 0 {
		out.ForecastFreeze = durationpb.New(p.Freeze)
	}
	if out.MovesAhead = uint32(p.Place); p.Arrival > 0 {
		out.ForecastArrival = durationpb.New(max(p.Arrival.Round(forecastGrain), forecastGrain))
	}
	switch a := v.Attempt; {
	case a != nil:
		out.State = apiv1.MoveState_MOVE_STATE_CUTOVER
		if out.InDoubt = v.inDoubt; v.inDoubt {
			out.Reason = fmt.Sprintf("site %s has not heard how the cutover ended, so the desktop may already run at %s", v.Site, a.To.Site())
		}
		if a.Inbound() {
			out.DestinationReplicas = field.Texts(ledger.NodesOf(a.Replicas))
		} else if len(p.Destination) == 0 {
			out.DestinationReplicas = []string{string(a.To)}
		}
	case !v.HostLive && out.Reason == "":
		out.Reason = "the desktop's host is not up"
	}
	return out
}

// DescribeOffsite returns nil for a desktop of which the ledger says nothing.
func (v View) DescribeOffsite() *apiv1.OffsiteCopy {
	if v.Offsite.At.IsZero() {
		return nil
	}
	c := &apiv1.OffsiteCopy{Site: string(v.Offsite.Site), MissesGoal: v.offsiteGoal.MissedBy(v.Desktop, time.Now())}
	if c.Site == "" {
		c.NoneSince = timestamppb.New(v.Offsite.At)
	} else {
		c.AsOf = timestamppb.New(v.Offsite.At)
	}
	return c
}

func (v View) describeSleep(d *apiv1.Desktop) {
	if v.SleepAfter > 0 {
		d.SleepAfter = durationpb.New(v.SleepAfter)
	}
	if v.AwakeUntil.After(time.Now()) {
		d.AwakeUntil = timestamppb.New(v.AwakeUntil)
	}
	if v.Save != nil {
		d.AsleepSince, d.SavedOn = timestamppb.New(v.Save.At), field.Texts(ledger.NodesOf(v.Bed.Holders))
	}
}
