package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/cli/progress"
)

func newDesktopCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "desktop", Short: "Create, inspect, start, stop, resize, assign, pin, export, delete and restore desktops"}
	cmd.AddCommand(
		newDesktopCreateCommand(),
		newDesktopBulkCommand(),
		newDesktopReadyCommand(),
		newDesktopListCommand(),
		desktopCommand("show", "Show a desktop, with its latest moves and stalls", printDesktop,
			func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
				return api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name})
			}),
		desktopCommand("start", "Boot a stopped desktop from its disk, or wake one that is asleep", printState,
			func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
				return api.StartDesktop(ctx, &apiv1.StartDesktopRequest{Name: name})
			}),
		newDesktopStopCommand(),
		newDesktopSleepCommand(),
		newDesktopWakeCommand(),
		portable.NewStayAwakeCommand(),
		newDesktopSetCommand(),
		newDesktopAssignCommand(),
		newDesktopPinCommand(),
		newDesktopUnpinCommand(),
		newDesktopExpectRebootCommand(),
		newDesktopExportCommand(),
		newDesktopImportCommand(),
		newDesktopDeleteCommand(),
		newDesktopDeletedCommand(),
		desktopCommand("restore", "Bring a deleted desktop back, stopped", printRestored,
			func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
				return api.RestoreDesktop(ctx, &apiv1.RestoreDesktopRequest{Name: name})
			}),
		newDesktopEraseCommand(),
		newDesktopRecoverCommand(),
		newDesktopChooseCommand(),
		newDesktopStandbysCommand(),
	)
	return cmd
}

type desktopAnswer interface{ GetDesktop() *apiv1.Desktop }

// desktopCommand returns a command that makes one call about one desktop, and prints the desktop.
func desktopCommand(verb, short string, plain func(io.Writer, *apiv1.Desktop),
	call func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error),
) *cobra.Command {
	cmd := &cobra.Command{Use: verb + " NAME", Short: short, Example: "  driftdesk desktop " + verb + " alice", Args: takes("NAME")}
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := call(cmd.Context(), api, args[0])
		if err != nil {
			return err
		}
		printNotice(cmd, answer)
		return output(answer.GetDesktop(), func(w io.Writer) { plain(w, answer.GetDesktop()) })
	})
}

func newDesktopListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List desktops",
		Example: `  driftdesk desktop list --site downtown
  driftdesk desktop list --json | jq -r '.desktops[].name'`,
		Args: takes(),
	}
	site, user, output := siteFilter(cmd), userFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListDesktops(cmd.Context(), &apiv1.ListDesktopsRequest{Site: *site, User: *user, Brief: !cmd.Flags().Changed("json")})
		if err != nil {
			return err
		}
		return cmp.Or(output(list, func(w io.Writer) { printDesktops(w, list.GetDesktops()) }), incomplete(list.GetUnreachableSites()))
	})
}

func printState(w io.Writer, d *apiv1.Desktop) {
	show.Line(w, "%s is %s at %s", d.GetName(), show.State(d.GetState()), cmp.Or(d.GetHost(), d.GetSite()))
}

func printDesktops(w io.Writer, desktops []*apiv1.Desktop) {
	rows := [][]string{{"NAME", "STATE", "SITE", "HOST", "EPOCH", "MEMORY", "IMAGE", "USER", "GUEST", "PINNED", "MOVING TO"}}
	for _, d := range desktops {
		var destination string
		for _, m := range d.GetMoves() {
			if !client.Ended(m) {
				destination = progress.Destination(m)
			}
		}
		rows = append(rows, []string{
			d.GetName(), show.State(d.GetState()), d.GetSite(), d.GetHost(), fmt.Sprint(d.GetEpoch()),
			show.Bytes(d.GetMemoryBytes()), d.GetImage(), d.GetUser(), d.GetGuest(), either(d.GetPin() == nil, "", "yes"), destination,
		})
	}
	// The reasons come last, and only if there are any, so that the other columns keep their places.
	if slices.ContainsFunc(desktops, func(d *apiv1.Desktop) bool { return d.GetTrouble() != "" }) {
		rows[0] = append(rows[0], "TROUBLE")
		for i, d := range desktops {
			rows[i+1] = append(rows[i+1], d.GetTrouble())
		}
	}
	show.Table(w, rows)
}

// describeAsker names who asked for a move, as far as that is known.
func describeAsker(m *apiv1.Move) string {
	if m.GetKind() == apiv1.MoveKind_MOVE_KIND_AHEAD || m.GetKind() == apiv1.MoveKind_MOVE_KIND_RETREAT {
		return "(ahead)"
	}
	if m.GetByUser() {
		return strings.TrimSpace("user " + m.GetBy())
	}
	return cmp.Or(m.GetBy(), "an operator")
}

func whyNotRunning(d *apiv1.Desktop) string {
	switch {
	case d.GetPoweredOff():
		return "its guest powered off"
	case d.GetFailsOver() != nil:
		return fmt.Sprintf("%s; unless that returns, it boots on another node at about %s", d.GetTrouble(), show.Time(d.GetFailsOver()))
	case d.GetDiskWaitsFor() != "":
		return "its disk requests wait for " + d.GetDiskWaitsFor()
	}
	return d.GetTrouble()
}

func printDesktop(w io.Writer, d *apiv1.Desktop) {
	facts := [][]string{
		{"name", d.GetName()},
		{"state", show.State(d.GetState()) + either(whyNotRunning(d) == "", "", " ("+whyNotRunning(d)+")")},
		{"user", d.GetUser()},
		{"site", d.GetSite()},
		{"home", d.GetHomeSite()},
		{"work", d.GetWorkSite()},
		{"pinned", describePin(d.GetPin())},
		{"host", d.GetHost()},
		{"epoch", fmt.Sprint(d.GetEpoch())},
		{"guest", d.GetGuest()},
		{"cpus", either(d.GetCpus() == 0, "", fmt.Sprint(d.GetCpus()))},
		{"processor", d.GetProcessor()},
		{"firmware", d.GetFirmware()},
		{"outward", either(d.GetNoOutward(), "off, until 'desktop set --outward'", "")},
		{"memory", show.Bytes(d.GetMemoryBytes())},
		{"disk", show.Bytes(d.GetDiskBytes())},
		{"overlay", show.Bytes(d.GetOverlayBytes())},
		{"replicas", strings.Join(d.GetReplicas(), " ")},
		{"off-site copy", describeOffsite(d.GetOffsite())},
		{"image", d.GetImage()},
	}
	var saved uint64
	for _, m := range d.GetMoves() {
		if m.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED { // which counts what the tries before it saved
			saved += m.GetBytesSaved()
		}
	}
	show.Table(w, slices.Concat(facts, layerRows(d.GetLayers()), progress.Saved(saved), outlookFacts(d)))
	show.Section(w, bookingRows(d))
	show.Section(w, expectedRows(d.GetOutlook().GetTrips()))

	moves := [][]string{{"MOVE", "REQUESTED", "BY", "FROM", "TO", "STATE", "FREEZE", "SENT", "REASON"}}
	for _, m := range d.GetMoves() {
		moves = append(moves, []string{
			m.GetId(), show.Time(m.GetRequested()), describeAsker(m), m.GetFrom(), progress.Destination(m), show.State(m.GetState()),
			show.Duration(m.GetFreeze()), progress.Sent(m), cmp.Or(m.GetReason(), progress.Reboot(m), kindWords[m.GetKind()]),
		})
	}
	show.Section(w, moves)

	stalls := [][]string{{"STALL ENDED", "LENGTH", "REBOOTED", "CAUSE"}}
	for _, s := range d.GetStalls() {
		length := either(s.GetLengthAtMost() != nil, "at least ", "") + show.Duration(s.GetLength())
		stalls = append(stalls, []string{show.Time(s.GetEnded()), length, either(s.GetRebooted(), "yes", "no"), s.GetCause()})
	}
	show.Section(w, stalls)

	flows := [][]string{{"FLOW TO", "PROTOCOL", "FROM PORT", "HELD AT"}}
	for _, f := range d.GetHeldFlows() {
		flows = append(flows, []string{f.GetTo(), f.GetProtocol(), fmt.Sprint(f.GetGuestPort()), f.GetNode()})
	}
	show.Section(w, flows)
}
