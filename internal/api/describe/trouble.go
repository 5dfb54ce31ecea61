package describe

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/control/directory"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
)

// failsOver returns about when a desktop whose host is down will boot elsewhere, and is otherwise zero.
func failsOver(state *ledger.State, d *ledger.Desktop, after time.Duration) time.Time {
	if host := state.Nodes[d.Host.Node]; host.Health == ledger.Down && !host.Heard.IsZero() && !d.Stopped && d.Attempt == nil && !d.Recovering() {
		return host.Heard.Add(after)
	}
	return time.Time{}
}

// errIfUnproven adds the remedy to ledger.State.ErrIfMayBeStale.
func errIfUnproven(state *ledger.State, d *ledger.Desktop) error {
	switch err := state.ErrIfMayBeStale(d); {
	case err == nil || !state.MayBeStale(d) || errors.Is(err, ledger.ErrUnchosen):
		return err
	case state.Directory.Review.Round != 0 && state.TakesWord():
		return fmt.Errorf("%w (if that lasts and no backup was put back, a helpdesk can run 'driftdesk site recover %s --not-restored')", err, state.Site)
	default:
		return fmt.Errorf("%w (for a site that will not return, an admin can run 'driftdesk site declare-lost SITE')", err)
	}
}

// Trouble says why a desktop does not run, or cannot be used, unless that is for the moment of a cutover. Its host's fault comes first, since that makes the host's last word old.
func (v View) Trouble() string {
	switch state := v.State(); {
	case v.Withheld != nil:
		return v.Withheld.Error()
	case state == apiv1.DesktopState_DESKTOP_STATE_RECOVERING:
		return "its host has failed or given it up, and it boots again from its disk"
	case state == apiv1.DesktopState_DESKTOP_STATE_STOPPED:
		return v.Halted
	case state == apiv1.DesktopState_DESKTOP_STATE_WAKING && v.Hosting.Trouble != nil:
		return v.Hosting.Trouble.Error()
	case state == apiv1.DesktopState_DESKTOP_STATE_UNKNOWN && v.inDoubt:
		return "its site has not heard how its cutover to " + string(v.Attempt.To) + " has ended"
	case state == apiv1.DesktopState_DESKTOP_STATE_UNKNOWN:
		return "its site's ledger records nothing just now, so only its host knows whether it runs"
	case state == apiv1.DesktopState_DESKTOP_STATE_RUNNING && v.keptOut:
		return "its site " + directory.ErrKeptOut.Error()
	case state != apiv1.DesktopState_DESKTOP_STATE_HELD:
		return ""
	case !v.HostLive && v.Hosting.Epoch == 0:
		return fmt.Sprintf("its host %s is down", v.Host.Node)
	case v.HeldUp() != "":
		return "its disk requests wait for " + v.HeldUp()
	case v.GuestTrouble() != "":
		return v.GuestTrouble()
	case v.Attempt != nil: // every move holds its desktop for a moment
		return ""
	case v.Hosting.Machine == nil:
		return "it has no process just now"
	case v.Hosting.Machine.Paused():
		return "its host has paused it"
	}
	return fmt.Sprintf("its host %s is not in touch with a majority of its site", v.Host.Node)
}

// RebootsWithin is for how long a site counts a desktop as rebooted.
const RebootsWithin = 24 * time.Hour

// RebootedLately reports whether a desktop counts as rebooted.
func RebootedLately(d *ledger.Desktop) bool {
	return d.InUse() && slices.ContainsFunc(d.Stalls, func(s ledger.Stall) bool { return s.Rebooted && time.Since(s.Ended) < RebootsWithin })
}

// OutOfReach reports whether a desktop should run, and has no host that can run it.
func OutOfReach(state *ledger.State, d *ledger.Desktop) bool {
	return d.InUse() && !d.Off() && (d.Revoked || !state.Live(d.Host))
}
