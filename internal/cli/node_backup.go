package cli

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/base/vfs"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

func newNodeBackupCommand() *cobra.Command {
	var path *string
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save this machine's data folder to a tar file, while its node runs",
		Long: `Save a node's ledger, disks and layers to a new tar file. Run it on the node's machine.

Each disk is saved as a power cut would have left it when the command began, and no desktop waits.
The node's keys are left out. 'node restore' puts the file back.`,
		Example: "  driftdesk node backup /mnt/backups/downtown-1.tar",
		Args:    takes("FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			cfg, err := config.Load(*path)
			if err != nil {
				return err
			}
			if vfs.Within(filepath.Dir(args[0]), cfg.DataDir) {
				return fmt.Errorf("%s is inside the data folder, which a restore empties: name a file on another volume", args[0])
			}
			if err := createWhole(args[0], func(f *os.File) error { return node.Backup(cmd.Context(), cfg, f) }); err != nil {
				return err
			}
			show.Line(cmd.OutOrStdout(), "the data folder of %s is saved to %s", cfg.Name, args[0])
			return nil
		},
	}
	path = nodeFileFlag(cmd)
	return cmd
}
