package cli

import (
	"cmp"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/pki"
)

const defaultCredentialLife = 90 * 24 * time.Hour

func newOperatorCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "operator", Short: "Issue, list and revoke operators' credentials"}
	cmd.AddCommand(newOperatorIssueCommand(), newOperatorListCommand(), newOperatorRevokeCommand())
	return cmd
}

func newOperatorIssueCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "issue NAME --role ROLE --out FILE",
		Short: "Write a client file for an operator",
		Long: `Write a client file for an operator. It holds the only copy of the credential, so keep it as you would a password.

A viewer can only look. A helpdesk can also start, stop, move and pin desktops, and revoke users' tokens. An admin can do everything.`,
		Example: "  driftdesk operator issue ana --role helpdesk --out ana.toml",
		Args:    takes("NAME"),
	}
	role, issue := requiredFlag(cmd, "role", "the `ROLE`: viewer, helpdesk or admin"), credentialFlags(cmd)
	return remote(cmd, func(_ *cobra.Command, api *client.Client, args []string) error {
		return issue(api, args[0], pki.Role(*role))
	})
}

// credentialFlags adds the flags of a command that issues a credential.
func credentialFlags(cmd *cobra.Command) (issue func(api *client.Client, name string, role pki.Role) error) {
	life := lifeFlag(cmd, defaultCredentialLife, "how long the credential lasts, up to two years")
	write := clientOutFlag(cmd)
	return func(api *client.Client, name string, role pki.Role) error {
		if err := (pki.Operator{Name: name, Role: role}).Check(); err != nil {
			return exitf(exitUsage, "%w", err)
		}
		var c *apiv1.Credential
		report, err := write(func() (settings config.Client, err error) {
			settings, c, err = api.NewCredential(cmd.Context(), name, role, *life)
			return settings, err
		})
		if err == nil {
			show.Line(report, "credential %s gives %s the role %s until %s", c.GetId(), name, role, show.Time(c.GetExpires()))
		}
		return err
	}
}

func newOperatorListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List operators' credentials", Example: "  driftdesk operator list", Args: takes()}
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListCredentials(cmd.Context(), new(apiv1.ListCredentialsRequest))
		if err != nil {
			return err
		}
		return output(list, func(w io.Writer) {
			rows := [][]string{{"ID", "OPERATOR", "ROLE", "STATE", "ISSUED", "BY", "EXPIRES"}}
			for _, c := range list.GetCredentials() {
				rows = append(rows, []string{
					c.GetId(), c.GetOperator(), c.GetRole(), show.State(c.GetState()), show.Time(c.GetIssued()), c.GetIssuedBy(), show.Time(c.GetExpires()),
				})
			}
			show.Table(w, rows)
		})
	})
}

func newOperatorRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NAME",
		Short: "End an operator's credentials, and cut their connections",
		Long: `End every credential that an operator has, or with --id only one, and cut their connections.

If a site has not heard within 4 s, the command ends with code 4. They work there until it hears from a node that has.`,
		Example: `  driftdesk operator revoke ana
  driftdesk operator revoke ana --id 7xq2mdkz4hw3fj6a`,
		Args: takes("NAME"),
	}
	id, output := cmd.Flags().String("id", "", "only the credential with this `ID` (default all the operator's)"), jsonFlag(cmd)
	site := cmd.Flags().String("site", "", "only at this `SITE`, which then needs no signer, as when it is cut off")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *id == "" && cmd.Flags().Changed("id") {
			return exitf(exitUsage, "--id is empty")
		}
		if *site != "" {
			var err error
			if api, _, err = api.At(cmd.Context(), *site); err != nil {
				return err
			}
		}
		answer, err := api.RevokeCredentials(cmd.Context(), &apiv1.RevokeCredentialsRequest{Operator: args[0], Id: *id, All: *id == "", HereOnly: *site != ""})
		if *site == "" && connect.CodeOf(err) == connect.CodeUnavailable {
			return fmt.Errorf("%w; a site that is cut off can refuse the credential by itself, if you add --site", err)
		} else if err != nil {
			return err
		}
		return cmp.Or(output(answer, func(w io.Writer) {
			for _, c := range answer.GetCredentials() {
				show.Line(w, "credential %s of %s is revoked%s", c.GetId(), c.GetOperator(), either(*site == "", "", " at "+*site+", and at no other site"))
			}
			if answer.GetSignedOut() {
				show.Line(w, "any sign-ins of %s so far have lost their role; only the provider can refuse the next", args[0])
			}
		}), unheardRevocation("signed", answer.GetUnreachableSites(), "operator revoke "+args[0]+either(*id == "", "", " --id "+*id)+" --site SITE"))
	})
}
