package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newUserCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "user", Short: "Remove users"}
	cmd.AddCommand(newUserRemoveCommand(), newUserBulkRemoveCommand())
	return cmd
}

func newUserRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "remove USER",
		Short: "Shut out a user who has left, so that their name can go to someone else",
		Long: `Revoke all a user's tokens, and give their desktops to nobody, deleted ones too. The desktops go on running, and keep their disks.

If a site does not answer, the command ends with code 4. The tokens end there as soon as it hears, but its desktops keep their user until you repeat the command.`,
		Example: "  driftdesk user remove alice",
		Args:    takes("USER"),
	}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		return removeUser(cmd.Context(), api, cmd.OutOrStdout(), args[0])
	})
}

func removeUser(ctx context.Context, api *client.Client, out io.Writer, user string) error {
	revoked, err := recordRemoval(ctx, api, user)
	if err != nil {
		return err
	}
	printRevoked(out, revoked.GetTokens())
	list, err := api.ListDesktops(ctx, &apiv1.ListDesktopsRequest{User: user, WithDeleted: true})
	if err != nil {
		return err
	}
	var failure error
	for _, d := range list.GetDesktops() {
		answer, err := api.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: d.GetName(), Nobody: true, Seen: d.GetRevision()})
		if failure = cmp.Or(failure, err); err == nil {
			printUser(out, answer.GetDesktop())
		}
	}
	silent := slices.Concat(revoked.GetUnreachableSites(), list.GetUnreachableSites())
	if missed := unheardRevocation("recorded", slices.Compact(slices.Sorted(slices.Values(silent))), "user remove "+user); missed != nil {
		return errors.Join(failure, fmt.Errorf("%w; once every site answers, repeat the command for its desktops", missed))
	} else if failure != nil {
		return failure
	}
	if !revoked.GetRemoved() {
		if err := errIfAnyIsLost(ctx, api, user); err != nil {
			return err
		}
	}
	show.Line(out, "user %s is removed", user)
	return nil
}

// recordRemoval gives its order afresh if it was held up, since the operator is still waiting for it.
func recordRemoval(ctx context.Context, api *client.Client, user string) (revoked *apiv1.RevokeTokensResponse, err error) {
	const tries = 3
	for range tries {
		if revoked, err = api.RevokeTokens(ctx, &apiv1.RevokeTokensRequest{User: user, All: true, Left: true}); !client.Overtaken(err) {
			break
		}
	}
	return revoked, err
}

// errIfAnyIsLost names the desktops that a recovery would give back to the user.
func errIfAnyIsLost(ctx context.Context, api *client.Client, user string) error {
	lost, err := api.ListLostDesktops(ctx, new(apiv1.ListLostDesktopsRequest))
	var names []string
	for _, d := range lost.GetDesktops() {
		if kept := d.GetCheckpoints(); len(kept) > 0 && kept[0].GetUser() == user {
			names = append(names, d.GetName())
		}
	}
	if len(names) == 0 {
		return err
	}
	return exitf(exitUnreachable, "the tokens are revoked, but user %s still has %s at a lost site: repeat the command after 'driftdesk desktop recover'", user, prose.Enumerate(names))
}
