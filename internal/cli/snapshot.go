package cli

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
)

func newSnapshotCommand() *cobra.Command {
	cmd := portable.NewSnapshotCommand()
	cmd.Long += "\n\nTo copy a file out of one, give NAME@SNAPSHOT to 'disk serve' or 'desktop export'."
	cmd.AddCommand(newSnapshotCloneCommand())
	return cmd
}

func newSnapshotCloneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clone NAME SNAPSHOT NEW",
		Short: "Create a desktop from a snapshot of another, and boot it",
		Long: `Create a desktop from a snapshot of another, and boot it at a site that keeps the snapshot.

It has the same hardware and guest as the other, and no commute or snapshots. Either can be erased without the other.
Without --user, no token opens it. A virtual machine has no outward network until 'desktop set --outward', since the other has the same keys and jobs.`,
		Example: "  driftdesk snapshot clone alice before-upgrade alice-old --user alice",
		Args:    takes("NAME", "SNAPSHOT", "NEW"),
	}
	user, who, output := ownerFlag(cmd), namesakeFlags(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if err := who.settle(cmd.Context(), api, *user); err != nil {
			return err
		}
		id, err := api.SnapshotID(cmd.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		answer, err := api.CloneSnapshot(cmd.Context(), &apiv1.CloneSnapshotRequest{RequestId: client.NewID(), Source: args[0], Snapshot: id, Name: args[2], User: *user, SameUser: who.same})
		if err != nil {
			return err
		}
		printNotice(cmd, answer)
		return output(answer.GetDesktop(), func(w io.Writer) {
			printState(w, answer.GetDesktop())
			printIsolation(w, answer.GetDesktop())
		})
	})
}
