package cli

import (
	"bytes"
	"cmp"
	"encoding/pem"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newSSOCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "sso", Short: "Let users and operators sign in by OpenID Connect"}
	cmd.AddCommand(newSSOSetCommand(), newSSOShowCommand(), newSSOFileCommand(), newSSOOffCommand())
	return cmd
}

func newSSOSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set ISSUER --client-id ID",
		Short: "Name the provider, and the groups that give each role",
		Long: `Name the OpenID Connect provider, and the groups that give each role. This replaces all earlier settings.

At the provider, register a public client with refresh tokens. Its redirect addresses are http://` + portable.Callback + `/ and
that of the users' page. Give a flag for groups again to name more than one.`,
		Example: "  driftdesk sso set https://id.example.com --client-id driftdesk --users staff --admins desk-admins",
		Args:    takes("ISSUER"),
	}
	q, flags := new(apiv1.SetProviderRequest), cmd.Flags()
	id := requiredFlag(cmd, "client-id", "the `ID` that the provider knows Driftdesk by")
	ca := flags.String("ca", "", "a PEM `FILE` with the authority of the provider's certificate (default the system's)")
	flags.StringArrayVar(&q.Users, "users", nil, "a `GROUP` whose members may open their own desktops (default everyone)")
	flags.StringArrayVar(&q.Viewers, "viewers", nil, "a `GROUP` that gives the role viewer")
	flags.StringArrayVar(&q.Helpdesk, "helpdesk", nil, "a `GROUP` that gives the role helpdesk")
	flags.StringArrayVar(&q.Admins, "admins", nil, "a `GROUP` that gives the role admin")
	flags.StringVar(&q.UserClaim, "user-claim", "email", "the `CLAIM` with a person's name as a desktop's user, which they must not be able to choose")
	flags.StringVar(&q.GroupsClaim, "groups-claim", "groups", "the `CLAIM` with their groups")
	flags.StringArrayVar(&q.Scopes, "scope", nil, "a further `SCOPE` that the provider needs for those claims")
	recheck := config.Duration(15 * time.Minute)
	flags.TextVar(&recheck, "recheck", recheck, "the `TIME` within which someone whom the provider has removed loses access")
	life := lifeFlag(cmd, 16*time.Hour, "how long a sign-in lasts, up to a week")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *ca != "" {
			text, err := os.ReadFile(*ca)
			if err != nil {
				return err
			}
			if q.Ca = certificatesIn(text); q.GetCa() == "" {
				return exitf(exitUsage, "--ca %s has no certificate in PEM", *ca)
			}
		}
		q.Issuer, q.ClientId, q.Recheck, q.Life = args[0], *id, durationpb.New(time.Duration(recheck)), durationpb.New(*life)
		_, err := api.SetProvider(cmd.Context(), q)
		if err == nil {
			show.Line(cmd.OutOrStdout(), "people now sign in at %s; 'driftdesk sso file' writes the client file for all of them", args[0])
		}
		return err
	})
}

// certificatesIn leaves out all else that a PEM file has, such as a key, since the settings are public.
func certificatesIn(file []byte) string {
	var all []byte
	for block, rest := pem.Decode(bytes.TrimPrefix(file, []byte("\uFEFF"))); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			all = append(all, pem.EncodeToMemory(block)...)
		}
	}
	return string(all)
}

func newSSOShowCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "show", Short: "Show the settings", Example: "  driftdesk sso show", Args: takes()}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		p, _, err := api.Provider(cmd.Context())
		if err != nil {
			return err
		}
		list := func(names []string, otherwise string) string { return cmp.Or(strings.Join(names, ", "), otherwise) }
		show.Table(cmd.OutOrStdout(), [][]string{
			{"Issuer:", p.Issuer}, {"Client ID:", p.ClientID}, {"Authority:", prose.Either(p.CA == "", "the system's", "its own")},
			{"Claims:", p.UserClaim + ", " + p.GroupsClaim}, {"Further scopes:", list(p.Scopes, "none")},
			{"Users:", list(p.Users, "everyone")}, {"Viewers:", list(p.Viewers, "nobody")}, {"Helpdesk:", list(p.Helpdesk, "nobody")}, {"Admins:", list(p.Admins, "nobody")},
			{"Recheck:", p.Recheck.String()}, {"Lasts:", p.Life.String()},
		})
		return nil
	})
}

func newSSOFileCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "file --out FILE",
		Short:   "Write the client file for all who sign in, which holds no secret",
		Example: "  driftdesk sso file --out northlake.toml",
		Args:    takes(),
	}
	write := clientOutFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		_, err := write(func() (config.Client, error) { return api.SignInSettings(cmd.Context()) })
		return err
	})
}

func newSSOOffCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "off", Short: "End single sign-on, and every sign-in", Example: "  driftdesk sso off", Args: takes()}
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		_, err := api.SetProvider(cmd.Context(), &apiv1.SetProviderRequest{Off: true})
		return err
	})
}
