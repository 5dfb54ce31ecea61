package cli

import (
	"cmp"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const defaultTokenLife = 30 * 24 * time.Hour

func newTokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token", Short: "Issue, list and revoke users' tokens"}
	cmd.AddCommand(newTokenIssueCommand(), newTokenBulkCommand(), newTokenListCommand(), newTokenRevokeCommand())
	return cmd
}

func newTokenIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue USER --out FILE",
		Short: "Write a client file that opens a user's desktops",
		Long: `Write a client file that opens a user's desktops, and nothing else.

The file is all that 'driftdesk connect' needs. It holds the only copy of the token, so keep it as you would a password.
On the users' page, if there is one, the file's token is the sign-in code.`,
		Example: `  driftdesk token issue alice --out alice.toml
  driftdesk token issue alice --for 8h --out - | gpg --encrypt --recipient alice`,
		Args: takes("USER"),
	}
	life := lifeFlag(cmd, defaultTokenLife, "how long the token lasts, up to a year")
	write := clientOutFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if err := checkTokenLife(*life); err != nil {
			return err
		}
		var answer *apiv1.IssueTokenResponse
		report, err := write(func() (settings config.Client, err error) {
			settings, answer, err = api.NewUserToken(cmd.Context(), args[0], *life)
			return settings, err
		})
		if err != nil {
			return err
		}
		t := answer.GetToken()
		show.Line(report, "token %s opens %s until %s", t.GetId(), strings.Join(t.GetDesktops(), ", "), show.Time(t.GetExpires()))
		if err := incomplete(answer.GetUnreachableSites()); err != nil {
			return fmt.Errorf("%w, so it opens desktops that are there only once another site gets through", err)
		}
		return nil
	})
}

func checkTokenLife(life time.Duration) error {
	if life < time.Second {
		return exitf(exitUsage, "--for must be a second or more")
	}
	return nil
}

func newTokenListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List users' tokens", Example: "  driftdesk token list --user alice", Args: takes()}
	user, output := userFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListTokens(cmd.Context(), &apiv1.ListTokensRequest{User: *user})
		if err != nil {
			return err
		}
		return cmp.Or(output(list, func(w io.Writer) { printTokens(w, list.GetTokens()) }), incomplete(list.GetUnreachableSites()))
	})
}

func printTokens(w io.Writer, tokens []*apiv1.Token) {
	rows := [][]string{{"ID", "USER", "STATE", "ISSUED", "BY", "EXPIRES", "DESKTOPS"}}
	for _, t := range tokens {
		suspended := t.GetSuspended() && t.GetState() == apiv1.TokenState_TOKEN_STATE_LIVE
		rows = append(rows, []string{
			t.GetId(), t.GetUser(), either(suspended, "suspended", show.State(t.GetState())), show.Time(t.GetIssued()), t.GetIssuedBy(),
			show.Time(t.GetExpires()), strings.Join(t.GetDesktops(), " "),
		})
	}
	show.Table(w, rows)
}

func newTokenRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke USER",
		Short: "End a user's tokens, and cut their connections",
		Long: `End every token that a user has been issued so far, or with --id only one, and cut their connections.

Every site that answers records it, and goes on telling those that did not. The command then ends with
code 4, but need not be repeated. 'driftdesk status' shows an alarm until all sites have heard.`,
		Example: `  driftdesk token revoke alice
  driftdesk token revoke alice --id 7xq2mdkz4hw3fj6ab5tnc2yrv5vuwdqa`,
		Args: takes("USER"),
	}
	id, output := cmd.Flags().String("id", "", "only the token with this `ID` (default all the user's)"), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *id == "" && cmd.Flags().Changed("id") {
			return exitf(exitUsage, "--id is empty")
		}
		answer, err := api.RevokeTokens(cmd.Context(), &apiv1.RevokeTokensRequest{User: args[0], TokenId: *id, All: *id == ""})
		if err != nil {
			return err
		}
		err = output(answer, func(w io.Writer) {
			printRevoked(w, answer.GetTokens())
			if len(answer.GetTokens())+len(answer.GetUnreachableSites()) == 0 {
				show.Line(w, "%s has no tokens", args[0])
			}
		})
		return cmp.Or(unheardRevocation("recorded", answer.GetUnreachableSites(), "token revoke "+args[0]+either(*id == "", "", " --id "+*id)), err)
	})
}

// unheardRevocation names the sites at which what has been revoked still works, and the command that ends it there.
func unheardRevocation(state string, sites []string, command string) error {
	if missed := incomplete(sites); missed != nil {
		return fmt.Errorf("the revocation is %s, but there was %w: it has no effect there until the news gets through, "+
			"or an admin on that site's own network runs 'driftdesk %s'", state, missed, command)
	}
	return nil
}

func printRevoked(w io.Writer, tokens []*apiv1.Token) {
	for _, t := range tokens {
		show.Line(w, "token %s of %s is revoked", t.GetId(), t.GetUser())
	}
}
