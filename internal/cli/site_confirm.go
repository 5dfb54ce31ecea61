package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newSiteConfirmCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "confirm SITE",
		Short: "Say whether a site was restored, if no other can answer for it",
		Long: `A site whose files have been copied or have changed owner cannot tell that from a restore, which may have brought revoked tokens back.
If it knows of no other site, or all of those were restored too, it suspends its users' tokens until you say which it was.
After 'node restore' it takes only --restored. That also takes back a mistaken --not-restored.

If its keys' folders were copied too, it also takes no operator's order until somebody at its machines has answered for that credential.
This command ends that, so first look at 'operator list', and revoke again whoever had been revoked.

If the cluster has other sites that were not restored, let this one reach them first, so that only its own desktops need new tokens.`,
		Example: `  driftdesk site confirm downtown --not-restored
  driftdesk site confirm downtown --restored`,
		Args: takes("SITE"),
	}
	restored := cmd.Flags().Bool("restored", false, "a backup was put back, so end the suspended tokens")
	denied := cmd.Flags().Bool("not-restored", false, "nothing was put back, so let them work again")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *restored == *denied {
			return exitf(exitUsage, "give either --restored or --not-restored")
		}
		answer, err := api.ConfirmRestore(cmd.Context(), &apiv1.ConfirmRestoreRequest{Site: args[0], Restored: restored})
		switch {
		case err != nil:
			return err
		case len(answer.GetLeft()) > 0:
			return exitf(exitUnreachable, "tokens ended at %s: %d; but %s have left it with theirs, so end those with 'driftdesk token revoke'", args[0], answer.GetTokens(), prose.Enumerate(answer.GetLeft()))
		case *restored:
			show.Line(cmd.OutOrStdout(), "tokens ended at %s: %d; give their users new ones with 'driftdesk token bulk-issue'", args[0], answer.GetTokens())
		default:
			show.Line(cmd.OutOrStdout(), "tokens that work again at %s: %d", args[0], answer.GetTokens())
		}
		return nil
	})
}
