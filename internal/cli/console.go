package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/api/console"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/lab/forecast"
)

func newConsoleCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "console",
		Short: "Print a link that opens the web console",
		Long: `Relay the nodes' web console to this machine, and print a link that signs one browser in. Runs until Ctrl-C.

The console has your client file's role. The browser never sees your token, and needs no certificate.
A link works once, and another is printed when it has been used.`,
		Example: `  driftdesk console
  ssh -t -L 8400:127.0.0.1:8400 harbor-1 driftdesk console --listen 127.0.0.1:8400`,
		Args: takes(),
	}
	address := cmd.Flags().String("listen", "127.0.0.1:0", "a loopback `HOST:PORT`; port 0 takes any that is free")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		listener, err := portable.Listen(cmd, *address)
		if err != nil {
			return err
		}
		defer listener.Close()
		if listener.Addr().Network() != "tcp" {
			return exitf(exitUsage, "--listen %s is not a HOST:PORT, and a browser needs one", *address)
		}
		// A token that is bad, or a user's, is better refused here than in the browser.
		if _, err := api.ObserveSite(cmd.Context(), &apiv1.ObserveSiteRequest{ThisNode: true}); err != nil {
			return err
		}
		show.Line(cmd.ErrOrStderr(), "Open the latest link in a browser on this machine. Each works once. Ctrl-C ends the console.")
		return console.Relay(cmd.Context(), listener, api, forecast.Service{Cluster: api}, func(link string) { show.Line(cmd.OutOrStdout(), "%s", link) })
	})
}
