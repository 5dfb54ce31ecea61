package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newSiteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "site", Short: "Drain or rebalance a site, set its uplink, or get past nodes and sites that will not come back"}
	cmd.AddCommand(newUplinkCommand(), newRebalanceCommand(), newSiteDrainCommand(), newUndrainCommand("site"), newSiteRecoverCommand(), newSiteConfirmCommand(), newDeclareLostCommand())
	return cmd
}

func newUplinkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "uplink SITE",
		Short: "Show or change how much of a site's uplink moves may use",
		Example: `  driftdesk site uplink downtown --mbit 60
  driftdesk site uplink harbor --mbit 30 --downlink-mbit 300
  driftdesk site uplink downtown --copy-ahead=false
  driftdesk site uplink downtown --move-ahead=false`,
		Args: takes("SITE"),
	}
	var mbit, down config.Mbit
	cmd.Flags().TextVar(&mbit, "mbit", mbit, "the highest `RATE` to use each way, in Mbit/s unless it has a unit; 0 goes back to uplink_mbit in the nodes' files")
	cmd.Flags().TextVar(&down, "downlink-mbit", down, "another `RATE` for the way into the site; 0 removes it")
	ahead := cmd.Flags().Bool("copy-ahead", true, "use idle time to refresh standbys")
	moveAhead := cmd.Flags().Bool("move-ahead", true, "let idle desktops move ahead of their users, from the site and to it")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		request := &apiv1.SetUplinkRequest{Site: args[0]}
		if cmd.Flags().Changed("mbit") {
			request.Mbit = new(float64(mbit))
		}
		if cmd.Flags().Changed("downlink-mbit") {
			request.DownlinkMbit = new(float64(down))
		}
		if cmd.Flags().Changed("copy-ahead") {
			request.CopyAhead = ahead
		}
		if cmd.Flags().Changed("move-ahead") {
			request.MoveAhead = moveAhead
		}
		now, err := api.SetUplink(cmd.Context(), request)
		if err != nil {
			return err
		}
		if request.DownlinkMbit != nil && now.GetDownlinkMbit() == 0 {
			return fmt.Errorf("%s has one rate for both directions until its nodes are upgraded", args[0])
		}
		if request.MoveAhead != nil && now.MoveAhead == nil {
			return fmt.Errorf("%s moves nothing ahead, and has no setting for that, until its nodes are upgraded", args[0])
		}
		show.Table(cmd.OutOrStdout(), [][]string{
			{"Mbit/s", ratesText(cmp.Or(now.GetDownlinkMbit(), now.GetMbit()), now.GetMbit())},
			{"copy ahead", fmt.Sprint(now.GetCopyAhead())},
			{"move ahead", fmt.Sprint(now.GetMoveAhead() && now.GetCopyAhead())},
		})
		return nil
	})
}

func ratesText(in, out float64) string {
	return either(in == out, fmt.Sprint(out), fmt.Sprint(in, " in, ", out, " out"))
}

func newSiteRecoverCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "recover SITE|NODE",
		Short: "Let a site go on without the nodes that it is waiting for",
		Long: `Let a site go on without the nodes that it is waiting for, and a desktop
without a rotten block of which no node has a good copy.

The call goes to the named node, or to the first of the site's nodes that answers.
Without --yes, it only says what would happen. With --yes, it gives up no more than the plan that you last read on this machine.`,
		Example: `  driftdesk site recover downtown
  driftdesk site recover downtown/n2 --yes
  driftdesk site recover downtown --not-restored --not-lost --yes`,
		Args: takes("SITE or NODE"),
	}
	given := consentFlags(cmd)
	cmd.Flags().String(throughFlag, "", "call the node at `HOST[:PORT]`, in place of those in the client file, as on the LAN of a site that is cut off")
	notRestored := cmd.Flags().Bool("not-restored", false, "after a power cut, give your word that no disk was put back, and go on without silent nodes and sites; a helpdesk may")
	notLost := cmd.Flags().Bool("not-lost", false, "give your word that the other sites' admins have just told you that they have not declared this site lost, and go on for one lease with no WAN; if they have, desktops run twice")
	othersWait := cmd.Flags().Bool("others-wait", false, "where --not-lost is refused, give your word that those admins also promise to recover none of this site's desktops until it is back in touch")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		api, node, err := api.At(cmd.Context(), args[0])
		if err != nil {
			return err
		}
		order := fmt.Sprint("site recover ", node.Site(), either(*notRestored, " --not-restored", ""), either(*notLost, " --not-lost", ""), either(*othersWait, " --others-wait", ""))
		answer, plan, err := heldToPlan(cmd, api, order, given, func(confirm bool, accepted []string) (*apiv1.RecoverSiteResponse, error) {
			q := &apiv1.RecoverSiteRequest{Confirm: confirm, AcceptedRisks: accepted, AnyPlan: given.anyPlan, NotRestored: *notRestored, NotLost: *notLost, OthersWait: *othersWait}
			if err := client.Bind(cmd.Context(), api, q); err != nil {
				return nil, err
			}
			return api.RecoverSite(cmd.Context(), q)
		})
		if err != nil {
			return err
		}
		printConsequences(cmd.OutOrStdout(), "Recovering "+string(node.Site())+" through "+string(node), answer.GetConsequences(), *given.yes, plan)
		return nil
	})
}

func newDeclareLostCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "declare-lost SITE|NODE",
		Short: "Lock a site or a node out for good",
		Long: `Lock a site or a node out for good, and settle the moves that were waiting for it.

This cannot be undone, and can lose desktops. Without --yes, it only says what would happen.
For a site, it lists every desktop that another site knows to be there.
A site that does not answer hears of it from the others, and desktops in doubt stay paused until then.

A silent site may only be cut off, and then works on until its lease ends, which is seven days by default.
Its desktops can be recovered that long after this order, or at once with --switched-off. If half of the sites
or more are lost, each needs --switched-off. To leave a site as it is, see 'driftdesk desktop recover --as'.`,
		Example: `  driftdesk site declare-lost harbor/n3
  driftdesk site declare-lost harbor --switched-off
  driftdesk site declare-lost harbor --switched-off --yes`,
		Args: takes("SITE or NODE"),
	}
	given, output := consentFlags(cmd), jsonFlag(cmd)
	off := cmd.Flags().Bool("switched-off", false, "give your word that all of the site's machines are off, and not just their daemons; if one is not, its desktops may run twice")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, plan, err := heldToPlan(cmd, api, "site declare-lost "+args[0], given, func(confirm bool, accepted []string) (*apiv1.DeclareLostResponse, error) {
			return api.DeclareLost(cmd.Context(), &apiv1.DeclareLostRequest{Target: args[0], Confirm: confirm, AcceptedRisks: accepted, AnyPlan: given.anyPlan, SwitchedOff: *off})
		})
		if err != nil {
			return err
		}
		answer.Plan = plan
		return cmp.Or(output(answer, func(w io.Writer) {
			if len(answer.GetDesktops()) > 0 {
				printLostDesktops(w, answer.GetDesktops())
				printLaterSnapshots(w, answer.GetDesktops(), rollbackAdvice)
				show.Line(w, "")
			}
			printConsequences(w, "Declaring "+args[0]+" lost", answer.GetConsequences(), *given.yes, plan)
		}), incomplete(answer.GetUnreachableSites()))
	})
}

func yesFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("yes", false, "accept the consequences and act")
}

// printConsequences takes the ID of a plan that was only shown, and that has one.
func printConsequences(w io.Writer, action string, consequences []string, done bool, plan string) {
	show.Line(w, "%s:", action)
	for _, c := range consequences {
		show.Line(w, "  - %s", c)
	}
	show.Line(w, "%s", either(done, "Done.", howToGoAhead(plan)))
}
