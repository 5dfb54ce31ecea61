package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/lab/demo"
)

func newDemoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a desktop follow a commuter, on a cluster that cleans up after itself",
		Long: `Start three sites on this machine, and have a 256 MiB desktop follow its user to another site and back.
Show the round trip before and after each move, the freeze that the client saw, and the bytes sent.

As root the links are shaped. Otherwise the nodes run on loopback, and the user's distance is made in the client's socket.`,
		Example: `  driftdesk demo
  driftdesk demo --stay`,
		Args: takes(),
	}
	stay := cmd.Flags().Bool("stay", false, "keep travelling until Ctrl-C, and print a URL at which to use the desktop")
	return inLab(cmd, func(cmd *cobra.Command, dir string, _ []string) error {
		portable.OutliveReaders()
		return demo.Run(cmd.Context(), dir, *stay, cmd.OutOrStdout())
	})
}
