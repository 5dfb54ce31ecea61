package sim

import (
	"slices"

	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/storage/store"
)

// brokenPart names the part of a record of which its invariant does not hold, if there is one.
func brokenPart(d *ledger.Desktop) string {
	switch {
	case slices.Contains(ledger.NodesOf(d.Replicas), d.Joining) || d.Leaving != "" && d.Joining == "":
		return "Staffing"
	case d.Crowded && (d.Presence != ledger.Resident || d.Stopped) || d.Overlap > d.Highest || d.RollingBack() && (!d.Stopped || d.Attempt != nil):
		return "Run"
	case d.Dozing() && (d.Stopped || d.Attempt != nil) || d.Save != nil && (d.Save.Memory != d.Bed.Root || !d.InUse() || d.RollingBack()),
		d.Save != nil && !d.Dozing() && len(d.Bed.Holders) < ledger.SaveCopies:
		return "Run"
	case d.Forfeited && d.Rot == store.RotError{} || d.Salvaged > d.Highest:
		return "Integrity"
	case d.Recovery != nil && d.Presence != ledger.Away:
		return "Remains"
	case d.Held && d.Unproven == 0:
		return "Authenticity"
	case len(slices.Compact(slices.Sorted(slices.Values(d.Tell)))) < len(d.Tell) || slices.ContainsFunc(d.Owed, func(o ledger.Owed) bool { return o.Epoch > d.Highest }):
		return "Debts"
	}
	return ""
}
