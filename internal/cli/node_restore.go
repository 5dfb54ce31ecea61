package cli

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

func newNodeRestoreCommand() *cobra.Command {
	var path *string
	var inPlace bool
	cmd := &cobra.Command{
		Use:   "restore {FILE | --in-place}",
		Short: "Put a backup into this machine's data folder, and tell the cluster so",
		Long: `Unpack a file of 'node backup' into the node's data folder, which must be empty but for any keys. Run it on the node's machine, with the daemon stopped.

It marks the folder, so that the site does not take the restore for a power cut.
If you have put the folder back yourself, as from a snapshot of its volume, give --in-place before the daemon starts. That only marks it.`,
		Example: "  driftdesk node restore /mnt/backups/downtown-1.tar\n  driftdesk node restore --in-place",
		Args: func(cmd *cobra.Command, args []string) error {
			if inPlace {
				return takes()(cmd, args)
			}
			return takes("FILE")(cmd, args)
		},
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := config.Load(*path)
			if err != nil {
				return err
			}
			if inPlace {
				err = node.AnnounceRestore(cfg)
			} else {
				err = restoreFile(cmd, cfg, args[0])
			}
			if err == nil {
				show.Line(cmd.OutOrStdout(), "the data folder of %s is marked as restored; if you restore other nodes of its site, do so before you start any", cfg.Name)
			}
			return err
		},
	}
	cmd.Flags().BoolVar(&inPlace, "in-place", false, "only mark a data folder that has been put back by other means")
	path = nodeFileFlag(cmd)
	return cmd
}

func restoreFile(cmd *cobra.Command, cfg config.Node, name string) error {
	file, err := os.Open(name)
	if err != nil {
		return err
	}
	defer file.Close()
	return node.Restore(cmd.Context(), cfg, file)
}
