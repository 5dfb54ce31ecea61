package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newRebalanceCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rebalance SITE",
		Short: "Spread a site's running desktops evenly over its nodes, now",
		Long: `Spread a site's running desktops over its nodes, until each uses about the same part of its memory.

A site that is lopsided does this by itself in the next lull. Desktops that are pinned, or that you have moved to a named node, stay.`,
		Example: "  driftdesk site rebalance downtown",
		Args:    takes("SITE"),
	}
	detach := cmd.Flags().Bool("detach", false, "return once the order is durable")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if _, err := api.RebalanceSite(cmd.Context(), &apiv1.RebalanceSiteRequest{Site: args[0]}); err != nil || *detach {
			return err
		}
		for clock.Sleep(cmd.Context(), drainLookEvery) == nil {
			status, err := api.Status(cmd.Context(), &apiv1.StatusRequest{Site: args[0]})
			if err != nil && cmd.Context().Err() == nil {
				return fmt.Errorf("%w; the rebalancing goes on", err)
			}
			for _, site := range status.GetSites() {
				if site.GetLeader() != "" && !site.GetRebalancing() {
					return reportRebalance(cmd, site)
				}
			}
		}
		return exitf(exitInterrupted, "stopped watching, but the rebalancing goes on; 'driftdesk moves pause --site %s' ends it", args[0])
	})
}

// reportRebalance fails if the site has run out of moves for another reason than being even.
func reportRebalance(cmd *cobra.Command, site *apiv1.Site) error {
	table := [][]string{{"NODE", "DESKTOPS"}}
	var down []string
	for _, node := range site.GetNodes() {
		table = append(table, []string{node.GetName(), fmt.Sprint(node.GetDesktops())})
		if !node.GetUp() {
			down = append(down, node.GetName())
		}
	}
	show.Table(cmd.OutOrStdout(), table)
	switch {
	case site.GetMovesPaused():
		return exitf(exitFailed, "moves have been paused, which ends the rebalancing: run this again after 'driftdesk moves resume'")
	case len(down) > 0 && site.GetDegradedDesktops() > 0:
		return exitf(exitFailed, "%d desktops lack a replica and cannot be rebalanced without %s: run this again once 'driftdesk status' shows none degraded",
			site.GetDegradedDesktops(), prose.Enumerate(down))
	case len(down) > 0:
		show.Line(cmd.ErrOrStderr(), "down, and so left out: %s", prose.Enumerate(down))
	}
	return nil
}
