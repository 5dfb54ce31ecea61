package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/logqueue"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

func newNodeCommand() *cobra.Command {
	var path *string
	var successor bool
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Run one node, or drain or remove one",
		Long: `Run one node from its TOML file, until SIGINT, SIGTERM or SIGHUP.

Its desktops outlive the daemon. They stop within 2 s, and go on with their memory
if a daemon is started again before failover_after. 'node reload' replaces it with the least wait.

A node that has been removed or declared lost exits with 3, and need not be started again.`,
		Example: "  driftdesk node --config /etc/driftdesk/node.toml",
		Args:    takes(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			cfg, err := config.Load(*path)
			if err != nil {
				return err
			}
			portable.OutliveReaders()
			log, flush := logqueue.Start(cmd.ErrOrStderr(), cfg.Logger)
			defer flush()
			if successor {
				err = takeOver(cmd.Context(), cfg, log)
			} else {
				err = node.Run(cmd.Context(), cfg, log, nil)
			}
			if errors.Is(err, site.ErrRemoved) || errors.Is(err, site.ErrLost) {
				return exitf(exitRefused, "%w", err)
			}
			return err
		},
	}
	path = nodeFileFlag(cmd)
	cmd.Flags().BoolVar(&successor, successorFlag, false, "for 'node reload' alone")
	cmd.Flags().Lookup(successorFlag).Hidden = true
	cmd.AddCommand(newNodeReloadCommand(), newNodeDrainCommand(), newUndrainCommand("node"), newNodeRemoveCommand(), newNodeExportCommand(), newNodeBackupCommand(), newNodeRestoreCommand())
	return cmd
}
