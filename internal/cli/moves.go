package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newMovesCommand() *cobra.Command {
	pause := &cobra.Command{
		Use:   "pause",
		Short: "Stop all moves, or a site's",
		Long: `Stop moves and copying ahead, everywhere or into, out of and inside one site.

A cutover that is under way finishes. Requests are still taken, and wait until 'moves resume'.
A site that does not answer is told as soon as it can be.`,
		Example: `  driftdesk moves pause --reason "core switch upgrade"
  driftdesk moves pause --site harbor`,
	}
	resume := &cobra.Command{
		Use:     "resume",
		Short:   "Let moves go on",
		Example: "  driftdesk moves resume\n  driftdesk moves resume --site harbor",
	}
	reason := pause.Flags().String("reason", "", "`TEXT` that waiting moves show, also to their users")
	cmd := &cobra.Command{Use: "moves", Short: "Pause or resume moves"}
	cmd.AddCommand(pauseCommand(pause, true, reason), pauseCommand(resume, false, new(string)))
	return cmd
}

func pauseCommand(cmd *cobra.Command, paused bool, reason *string) *cobra.Command {
	cmd.Args = takes()
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		answer, err := api.PauseMoves(cmd.Context(), &apiv1.PauseMovesRequest{Site: *site, All: *site == "", Paused: paused, Reason: *reason})
		if err != nil {
			return err
		}
		err = output(answer, func(w io.Writer) {
			if sites := answer.GetSites(); len(sites) > 0 {
				show.Line(w, "moves %s at %s", either(paused, "are paused", "go on"), strings.Join(sites, ", "))
			}
		})
		if missed := incomplete(answer.GetUnreachableSites()); missed != nil {
			return fmt.Errorf("%w; the order will be passed on as soon as it can be", missed)
		}
		return err
	})
}
