package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
)

const removed, deskless = "removed", "without a desktop"

func newUserBulkRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk-remove FILE",
		Short: "Shut out each user that a CSV file lists",
		Long: `Do what 'user remove' does for each user that a CSV file lists, in a user column.

A name that has no desktop is reported, so look for typing errors there. Its tokens are revoked all the same. The command may be run again.`,
		Example: "  driftdesk user bulk-remove leavers.csv",
		Args:    takes("FILE"),
	}
	ignore, dryRun := ignoreFlag(cmd), cmd.Flags().Bool("dry-run", false, "check the file and say what would be done")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		rows, err := readSheet(cmd, args[0], sheet.Options{Required: []sheet.Column{sheet.User}, OnlyRequired: true, Ignore: *ignore})
		if err != nil {
			return err
		}
		found, err := takeInventory(cmd.Context(), api)
		if err != nil {
			return fmt.Errorf("cannot check %s: %w", args[0], err)
		}
		owned := map[string][]string{}
		for name, d := range found.desktops {
			owned[d.GetUser()] = append(owned[d.GetUser()], name)
		}
		var jobs []rowJob
		table, listed := [][]string{{"USER", "DESKTOPS"}}, map[string]bool{"": true}
		for _, row := range rows {
			user := found.userNames.of(row.User)
			if listed[user] {
				continue
			}
			listed[user], table = true, append(table, []string{user, strings.Join(slices.Sorted(slices.Values(owned[user])), " ")})
			jobs = append(jobs, rowJob{row, "user " + user, either(owned[user] == nil, deskless, removed), func() error {
				err := removeUser(cmd.Context(), api, io.Discard, user)
				if owned[user] == nil && connect.CodeOf(err) == connect.CodeNotFound {
					return nil
				}
				return err
			}})
		}
		switch {
		case jobs == nil:
			return exitf(exitRefused, "%s: no row names a user", args[0])
		case *dryRun:
			show.Table(cmd.OutOrStdout(), table)
			return incomplete(found.silent)
		}
		return runRows(cmd, jobs, removed, deskless)
	})
}
