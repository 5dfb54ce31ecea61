package cli

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/lab/kvmtrial"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func newLabTryKVMCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "try-kvm DISK",
		Short: "Test this machine's KVM with real moves",
		Long: `Boot a copy of a disk under KVM, on a cluster that cleans up after itself, and move it between two sites.
It fails unless every move arrives with the same memory and disk, within the freeze, and the guest runs on.`,
		Example: "  driftdesk lab try-kvm debian.qcow2 --memory 8GiB",
		Args:    takes("DISK"),
	}
	var trial kvmtrial.Trial
	flags, open := cmd.Flags(), diskFileFlag(cmd, source.Open)
	memory := flags.String("memory", "2GiB", "the `SIZE` of the guest's memory")
	flags.StringVar(&trial.Program, "qemu", "qemu-system-x86_64", "the `PROGRAM` that runs virtual machines")
	moves := flags.Uint16("moves", 6, "the `NUMBER` of moves")
	flags.DurationVar(&trial.Stay, "stay", 10*time.Second, "how long the guest runs between moves, as a `DURATION`")
	return inLab(cmd, func(cmd *cobra.Command, dir string, args []string) error {
		size, err := config.ParseMemory(*memory)
		if err != nil {
			return exitf(exitUsage, "--memory: %w", err)
		} else if *moves == 0 {
			return exitf(exitUsage, "--moves is at least 1")
		}
		disk, err := open(args[0])
		if err != nil {
			return err
		}
		defer disk.Close()
		trial.Dir, trial.Disk, trial.MemoryBytes, trial.Moves, trial.Out = dir, disk, uint64(size), int(*moves), cmd.OutOrStdout()
		return trial.Run(cmd.Context())
	})
}
