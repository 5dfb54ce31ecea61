package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newDesktopChooseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "choose NAME SITE",
		Short: "Choose which copy goes on, of a desktop that restores have left at two sites",
		Long: `Let the copy at SITE go on. The other is stopped, and its nodes set its disk aside for 'node export'. Nothing is erased.

The desktop keeps its user only if both copies are known to have the same. Otherwise no user's token opens it until you run 'desktop assign'.

If the desktop had left for a site that is lost, name that one to set the restored copy aside, and then run 'desktop recover'.

If the other site does not answer, the choice stands and the command ends with code 4.`,
		Example: "  driftdesk desktop choose alice downtown",
		Args:    takes("NAME", "SITE"),
	}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.ChooseCopy(cmd.Context(), &apiv1.ChooseCopyRequest{Name: args[0], Site: args[1]})
		if answer.GetNoUser() {
			show.Line(cmd.ErrOrStderr(), "%s has no user, and keeps one only if both copies are known to have the same: see 'driftdesk desktop assign'", args[0])
		}
		switch {
		case err != nil:
			return err
		case answer.GetWaiting() != "":
			return exitf(exitUnreachable, "the choice stands, but %s", answer.GetWaiting())
		case answer.GetRecover():
			show.Line(cmd.OutOrStdout(), "the restored copy of %s is set aside: bring the desktop back with 'driftdesk desktop recover %[1]s'", args[0])
		default:
			show.Line(cmd.OutOrStdout(), "%s goes on at %s, and no other site has it", args[0], args[1])
		}
		return nil
	})
}
