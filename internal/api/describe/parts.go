package describe

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/field"
	"github.com/driftdesk/driftdesk/internal/base/travel"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/policy"
)

// Bookings leaves out the dates that have ended.
func Bookings(bookings []travel.Booking, now time.Time) (all []*apiv1.Booking) {
	for _, b := range bookings {
		if b.Until.Time().After(now) {
			all = append(all, &apiv1.Booking{
				Date: cmp.Or(b.Date, b.From.Time().UTC().Format(time.DateOnly)), Site: string(b.Site), Home: b.Site == "", Begins: timestamppb.New(b.From.Time()), Ends: timestamppb.New(b.Until.Time()),
			})
		}
	}
	return all
}

// describeReboot returns nil unless one is still to come.
func (v View) describeReboot() *apiv1.Span {
	if due := v.RebootDue; due.Until.After(time.Now()) && v.BootedAt.Before(due.From) {
		return &apiv1.Span{From: timestamppb.New(due.From), Until: timestamppb.New(due.Until)}
	}
	return nil
}

// Weekdays returns nil for none.
func Weekdays(set travel.Weekdays) *apiv1.Weekdays {
	if set == 0 {
		return nil
	}
	out := new(apiv1.Weekdays)
	for day := time.Sunday; day <= time.Saturday; day++ {
		if set.Has(day) {
			out.Days = append(out.Days, uint32(day))
		}
	}
	return out
}

// Deletion returns nil for a desktop that has not been deleted.
func Deletion(d *ledger.Deletion) *apiv1.Deletion {
	if d == nil {
		return nil
	}
	return &apiv1.Deletion{Operator: d.By, Deleted: timestamppb.New(d.At), Until: timestamppb.New(d.Ends(time.Now()))}
}

func timeOfDay(t policy.DayTime) *durationpb.Duration {
	if t == 0 {
		return nil
	}
	return durationpb.New(time.Duration(t % policy.Day))
}

// Snapshot names a scheduled one by its tier.
func Snapshot(snap snapshots.Snapshot, tier snapshots.Tier) *apiv1.Snapshot {
	return &apiv1.Snapshot{
		Id: snap.ID.String(), Name: snap.Name, Taken: timestamppb.New(snap.At), By: snap.By.Name, ByUser: snap.By.User, User: snap.User, DiskBytes: uint64(snap.DiskBytes),
		Kind: map[snapshots.Kind]string{snapshots.Named: "named", snapshots.Undo: "undo", snapshots.Scheduled: max(tier, snapshots.Hourly).String()}[snap.Kind],
	}
}

func describePin(pin *ledger.Pin) *apiv1.Pin {
	if pin == nil {
		return nil
	}
	return &apiv1.Pin{Operator: pin.By, Reason: pin.Reason, Since: timestamppb.New(pin.Since)}
}

func describeStall(s ledger.Stall) *apiv1.Stall {
	stall := &apiv1.Stall{Ended: timestamppb.New(s.Ended), Length: durationpb.New(s.Length), Cause: s.Cause, Rebooted: s.Rebooted}
	if s.Slack > 0 {
		stall.LengthAtMost = durationpb.New(s.Length + s.Slack)
	}
	return stall
}

// Token describes one of a user's, with the desktops that list it.
func Token(user string, t ledger.Token, doubted bool, desktops ...string) *apiv1.Token {
	return &apiv1.Token{
		Id: t.ID.String(), User: user, UserGeneration: t.Generation, State: field.TokenState(t.Revoked, t.ID.Expires()), Desktops: desktops,
		Issued: timestamppb.New(t.Issued), IssuedBy: t.IssuedBy, Expires: timestamppb.New(t.ID.Expires()), Endorsement: t.Endorsement, Doubted: doubted,
	}
}

func describeRounds(curve ledger.Curve) (rounds []*apiv1.Round) {
	for _, r := range curve {
		rounds = append(rounds, &apiv1.Round{Number: r.Number, Began: durationpb.New(r.Began()), BytesLeft: uint64(r.Left())})
	}
	return rounds
}

func describeChecksums(c ledger.Checksums) *apiv1.Checksums {
	if c == (ledger.Checksums{}) {
		return nil
	}
	return &apiv1.Checksums{Memory: c.Memory.String(), Disk: c.Disk.String()}
}

// Aside lists the copies that the site's nodes have set aside.
func Aside(state *ledger.State) (list []*apiv1.AsideCopy) {
	for _, node := range slices.Sorted(maps.Keys(state.Asides)) {
		for _, c := range state.Asides[node] {
			if !state.LockedOut(node) {
				list = append(list, &apiv1.AsideCopy{Desktop: c.Name, DesktopId: c.ID, Node: string(node), Doubt: string(c.Doubt)})
			}
		}
	}
	return list
}
