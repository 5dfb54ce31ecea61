package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newPrepareCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "prepare NAME SITE",
		Short: "Copy a desktop ahead to a site that it will soon move to",
		Long: `Hint that a desktop will soon be asked to move to a site.

For the next 24 hours, or until it gets there, idle link time keeps a standby of it fresh at that site.
Sites that a desktop has moved between before need no hint.`,
		Example: "  driftdesk prepare alice downtown",
		Args:    takes("NAME", "SITE"),
	}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if _, err := api.PrepareMove(cmd.Context(), &apiv1.PrepareMoveRequest{Name: args[0], Site: args[1], Passing: new(false)}); err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s will be copied ahead to %s", args[0], args[1])
		return nil
	})
}
