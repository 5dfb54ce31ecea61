package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newRosterCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "roster", Short: "List the cluster's nodes, change their addresses, and lock one out"}
	cmd.AddCommand(newRosterListCommand(), newRosterReaddressCommand(), newRosterExpelCommand())
	return cmd
}

func newRosterListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List every node that has joined", Example: "  driftdesk roster list", Args: takes()}
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListMembers(cmd.Context(), new(apiv1.ListMembersRequest))
		if err != nil {
			return err
		}
		return output(list, func(w io.Writer) {
			rows := [][]string{{"NODE", "STATE", "SIGNER", "ADDRESS", "API", "PROTOCOL", "JOINED", "INVITED BY", "REMOVED BY"}}
			for _, m := range list.GetMembers() {
				rows = append(rows, []string{
					m.GetName(), show.State(m.GetState()), either(m.GetSigner(), "yes", "no"), m.GetAddress(), m.GetApi(),
					either(m.GetProtocol() > 0, fmt.Sprint(m.GetProtocol()), ""), show.Time(m.GetJoined()), m.GetInvitedBy(), m.GetRemovedBy(),
				})
			}
			show.Table(w, rows)
		})
	})
}

func newRosterReaddressCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "readdress SITE/NAME --address HOST",
		Short: "Change where a node is reached",
		Long: `Change where a node is reached, as when its network is renumbered or it joined with a wrong address.

This does not change where it listens, which is in its own settings.`,
		Example: "  driftdesk roster readdress downtown/3 --address 10.1.0.13",
		Args:    takes("SITE/NAME"),
	}
	addresses := addressFlags(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		q := &apiv1.ReaddressNodeRequest{Node: args[0]}
		q.Address, q.Api = addresses()
		if _, err := api.ReaddressNode(cmd.Context(), q); err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s is at %s, and its API at %s", args[0], q.GetAddress(), q.GetApi())
		return nil
	})
}

func newRosterExpelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expel SITE/NAME --yes",
		Short: "Lock a node out at once and for good, as when it has been stolen",
		Long: `Lock a node out at once and for good, as when it has been stolen.

Nothing is moved first: its desktops boot elsewhere from their disks, and lose their memory. Its name cannot be used again.
If a site has not heard within 4 s, the command ends with code 4. That site locks it out once it hears from a node that has.`,
		Example: "  driftdesk roster expel downtown/4 --yes",
		Args:    takes("SITE/NAME"),
	}
	confirm := cmd.Flags().Bool("yes", false, "do it")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if !*confirm {
			return exitf(exitUsage, "this cannot be undone, and reboots the node's desktops elsewhere: add --yes")
		}
		answer, err := api.ExpelNode(cmd.Context(), &apiv1.ExpelNodeRequest{Node: args[0]})
		if err = cmp.Or(err, unheard("expulsion", answer.GetUnreachableSites())); err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s is locked out", args[0])
		return nil
	})
}

// unheard is the error of a change to the roster that some sites have not confirmed.
func unheard(change string, sites []string) error {
	if missed := incomplete(sites); missed != nil {
		return fmt.Errorf("the %s is signed, but there was %w: it has no effect there until the news gets through, and repeating the command tells whether it has", change, missed)
	}
	return nil
}
