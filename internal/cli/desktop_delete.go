package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newDesktopDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a desktop, and keep its disk for a time",
		Long: `Stop a desktop, close it to all tokens and erase its standbys, but for its off-site copy. If its user has left, also run 'user remove'.

Its disk and its name are kept for a time, in which 'desktop restore' brings it back. After that every copy is erased.

A desktop that has standbys is refused while no other site can record the order.`,
		Example: `  driftdesk desktop delete alice
  driftdesk desktop delete alice --keep 30d`,
		Args: takes("NAME"),
	}
	var keep config.Retention
	hereOnly := hereOnlyFlag(cmd)
	cmd.Flags().TextVar(&keep, "keep", keep, "for what `TIME` from now it can be restored; 0 erases it at once (default the nodes' keep_deleted, a week unless set)")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		q := &apiv1.DeleteDesktopRequest{Name: args[0], HereOnly: *hereOnly}
		if cmd.Flags().Changed("keep") {
			q.Keep = durationpb.New(time.Duration(keep))
		}
		answer, err := api.DeleteDesktop(cmd.Context(), q)
		if err != nil {
			return err
		}
		if d := answer.GetDeletion(); d != nil {
			show.Line(cmd.OutOrStdout(), "%s is deleted, and can be restored until %s", args[0], show.Time(d.GetUntil()))
		} else {
			printErased(cmd.OutOrStdout(), args[0], answer.GetWaiting())
		}
		return unconfirmed(answer.GetUnreachableSites())
	})
}

func newDesktopEraseCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "erase NAME",
		Short: "Erase a deleted desktop now, and free its name",
		Long: `Erase every copy of a deleted desktop now, and free its name. This cannot be undone.

A node that is out of reach erases its copy when it returns. 'desktop deleted' lists it until then.
A desktop that still has standbys is refused while no other site can record the order.`,
		Example: "  driftdesk desktop erase alice",
		Args:    takes("NAME"),
	}
	hereOnly := hereOnlyFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.EraseDesktop(cmd.Context(), &apiv1.EraseDesktopRequest{Name: args[0], HereOnly: *hereOnly})
		if err != nil {
			return err
		}
		printErased(cmd.OutOrStdout(), args[0], answer.GetWaiting())
		return unconfirmed(answer.GetUnreachableSites())
	})
}

func hereOnlyFlag(cmd *cobra.Command) *bool {
	return cmd.Flags().Bool("here-only", false, "go ahead although no other site can record it, so that the loss of its site would undo it; the exit code is then 4")
}

// unconfirmed is the error of a deletion that only the desktop's own site has.
func unconfirmed(unreachable []string) error {
	if missed := incomplete(unreachable); missed != nil {
		return fmt.Errorf("the order stands, but there was %w: if the desktop's site is lost before that changes, 'desktop recover' can bring it back, so discard it then", missed)
	}
	return nil
}

func printErased(w io.Writer, name string, waiting *apiv1.Erasure) {
	if waiting == nil {
		show.Line(w, "%s is erased", name)
		return
	}
	show.Line(w, "%s is deleted for good, and copies wait to be erased on %s: see 'driftdesk desktop deleted'", name, places(waiting))
}

func places(e *apiv1.Erasure) string {
	return strings.Join(slices.Concat(e.GetNodes(), e.GetSites()), ", ")
}

func printRestored(w io.Writer, d *apiv1.Desktop) {
	printState(w, d)
	printIfTokenless(w, d)
}

func newDesktopDeletedCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deleted",
		Short: "List the desktops that can be restored, and the copies that wait to be erased or are set aside",
		Example: `  driftdesk desktop deleted
  driftdesk desktop deleted --json | jq '.waiting'`,
		Args: takes(),
	}
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListDeleted(cmd.Context(), &apiv1.ListDeletedRequest{Site: *site})
		if err != nil {
			return err
		}
		return cmp.Or(output(list, func(w io.Writer) { printDeleted(w, list) }), incomplete(list.GetUnreachableSites()))
	})
}

func printDeleted(w io.Writer, list *apiv1.ListDeletedResponse) {
	desktops := [][]string{{"NAME", "SITE", "USER", "DELETED", "BY", "RESTORABLE UNTIL"}}
	for _, d := range list.GetDesktops() {
		deletion := d.GetDeletion()
		desktops = append(desktops, []string{d.GetName(), d.GetSite(), d.GetUser(), show.Time(deletion.GetDeleted()), deletion.GetOperator(), show.Time(deletion.GetUntil())})
	}
	show.Table(w, desktops)

	copies := [][]string{{"COPY OF", "WAITS TO BE ERASED ON", "SINCE"}}
	for _, e := range list.GetWaiting() {
		copies = append(copies, []string{e.GetDesktop(), places(e), show.Time(e.GetSince())})
	}
	show.Section(w, copies)

	aside := [][]string{{"COPY OF", "SET ASIDE ON", "AS", "ID"}}
	for _, c := range list.GetSetAside() {
		aside = append(aside, []string{c.GetDesktop(), c.GetNode(), c.GetDoubt(), c.GetDesktopId()})
	}
	show.Section(w, aside)
}
