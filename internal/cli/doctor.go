package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/doctor"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newDoctorCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "doctor",
		Short: "Check this machine, and say how to mend it",
		Long: `Check the kernel, QEMU, KVM, BBR, ports, MTU, clocks, sync latency, volume encryption, layers and the users' page, and say how to mend each.

It changes nothing. On a machine that has not joined a cluster, it checks the default folders and ports.`,
		Example: "  sudo driftdesk doctor",
		Args:    takes(),
	}
	path := nodeFileFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		node, err := config.Load(*path)
		if errors.Is(err, fs.ErrNotExist) && !cmd.Flags().Changed("config") {
			node, err = config.Defaults()
		}
		if err != nil {
			return err
		}
		var failed int
		for f := range doctor.Examine(cmd.Context(), node) {
			show.Line(cmd.OutOrStdout(), "%-4s  %-10s  %s", f.Level, f.Check, f.Detail)
			if f.Remedy != "" {
				show.Line(cmd.OutOrStdout(), "%18sto mend: %s", "", f.Remedy)
			}
			if f.Level == doctor.Fail {
				failed++
			}
		}
		if failed > 0 {
			return fmt.Errorf("%d of the checks failed", failed)
		}
		return cmd.Context().Err()
	}
	return cmd
}
