package portable

import (
	"cmp"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// NewSnapshotCommand returns the group, with the commands that a user may run.
func NewSnapshotCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep a desktop's disk as it is now, and go back to how it was",
		Long: `A snapshot is a desktop's disk at one moment, as a power cut would have left it.
A schedule keeps hourly, daily and weekly ones, and you can take more by name.`,
	}
	cmd.AddCommand(newSnapshotTakeCommand(), newSnapshotListCommand(), newSnapshotRollbackCommand(), newSnapshotDeleteCommand())
	return cmd
}

func newSnapshotTakeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "take NAME SNAPSHOT",
		Short:   "Keep a desktop's disk as it is now, without pausing it",
		Example: "  driftdesk snapshot take alice before-upgrade",
		Args:    Takes("NAME", "SNAPSHOT"),
	}
	output := JSONFlag(cmd)
	return Remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.TakeSnapshot(cmd.Context(), &apiv1.TakeSnapshotRequest{RequestId: client.NewID(), Name: args[0], Snapshot: args[1]})
		if err != nil {
			return err
		}
		sites := answer.GetSnapshot().GetSites()
		return output(answer.GetSnapshot(), func(w io.Writer) {
			show.Line(w, "%s@%s is kept at %s%s", args[0], args[1], strings.Join(sites, " and "), prose.Either(len(sites) > 1, "", ", and at no second site yet"))
		})
	})
}

func newSnapshotListCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "list NAME",
		Short:   "List a desktop's snapshots, newest first, and the sites that keep each",
		Example: "  driftdesk snapshot list alice",
		Args:    Takes("NAME"),
	}
	output := JSONFlag(cmd)
	return Remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		list, err := api.ListSnapshots(cmd.Context(), &apiv1.ListSnapshotsRequest{Name: args[0]})
		if err != nil {
			return err
		}
		if list.GetHostless() != "" {
			show.Line(cmd.ErrOrStderr(), "%s", list.GetHostless())
		}
		return cmp.Or(output(list, func(w io.Writer) { printSnapshots(w, list) }), Incomplete(list.GetUnreachableSites()))
	})
}

func printSnapshots(w io.Writer, list *apiv1.ListSnapshotsResponse) {
	named := map[string]int{}
	for _, s := range list.GetSnapshots() {
		named[s.GetName()]++
	}
	rows := [][]string{{"SNAPSHOT", "KIND", "TAKEN", "BY", "KEPT AT", "USER", "NOTE"}}
	for _, s := range list.GetSnapshots() {
		notes := slices.DeleteFunc([]string{
			prose.Either(s.GetOtherUser(), prose.Either(s.GetUser() == "", "from before it had a user", "of an earlier user"), ""),
			prose.Either(s.GetStray(), "may have writes that the disk lost in a recovery", ""),
			prose.Either(named[s.GetName()] > 1, "its ID is "+s.GetId(), ""),
		}, func(note string) bool { return note == "" })
		rows = append(rows, []string{s.GetName(), s.GetKind(), show.Time(s.GetTaken()), s.GetBy(), strings.Join(s.GetSites(), ", "), s.GetUser(), strings.Join(notes, "; ")})
	}
	if show.Table(w, rows); len(rows) > 1 && list.GetBytes() > 0 {
		show.Line(w, "")
		show.Line(w, "They take up to %s on a node, beside the disk.", show.Bytes(list.GetBytes()))
	}
	if nodes := list.GetDamagedNodes(); len(nodes) > 0 {
		show.Line(w, "Some copies on %s are damaged. Each is replaced if another node has it sound.", prose.Enumerate(nodes))
	}
}

func newSnapshotRollbackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollback NAME SNAPSHOT",
		Short: "Put a desktop's disk back as it was in a snapshot",
		Long: `Put a desktop's disk back as it was in a snapshot.

A desktop that is running has its power cut, so it loses its memory, and boots again afterwards.
The disk as it was is first kept as a snapshot of its own: roll back to that one to undo this.`,
		Example: "  driftdesk snapshot rollback alice before-upgrade",
		Args:    Takes("NAME", "SNAPSHOT"),
	}
	other := cmd.Flags().Bool("other-user", false, "as an admin, go back to an earlier user's time, and so give their files to the present one")
	output := JSONFlag(cmd)
	return Remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		id, err := api.SnapshotID(cmd.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		answer, err := api.RollBackDesktop(cmd.Context(), &apiv1.RollBackDesktopRequest{Name: args[0], Snapshot: id, OtherUser: *other})
		if err != nil {
			return err
		}
		return output(answer, func(w io.Writer) {
			show.Line(w, "%s is %s, with its disk as it was at %s", args[0], show.State(answer.GetDesktop().GetState()), show.Time(answer.GetTo().GetTaken()))
			if undo := answer.GetUndo(); undo != nil {
				show.Line(w, "To undo that: driftdesk snapshot rollback %s %s", args[0], undo.GetName())
			}
		})
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete NAME SNAPSHOT",
		Short: "Delete a snapshot for good",
		Long: `Delete a snapshot for good. A user can delete only those that they took, and an admin any.

If a site does not answer, the command ends with code 4. That site drops its copies when it is back.`,
		Example: "  driftdesk snapshot delete alice before-upgrade",
		Args:    Takes("NAME", "SNAPSHOT"),
	}
	return Remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		id, err := api.SnapshotID(cmd.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		answer, err := api.DeleteSnapshot(cmd.Context(), &apiv1.DeleteSnapshotRequest{Name: args[0], Snapshot: id})
		if err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s@%s is deleted", args[0], args[1])
		return Incomplete(answer.GetUnreachableSites())
	})
}
