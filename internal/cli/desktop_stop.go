package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api"
	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

func newDesktopStopCommand() *cobra.Command {
	request, timeout := new(apiv1.StopDesktopRequest), api.DefaultShutdownTimeout
	cmd := desktopCommand("stop", "Shut a desktop down, keeping its disk and losing its memory", printState,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			if timeout <= 0 {
				return nil, exitf(exitUsage, "--timeout must be above zero; to wait for nothing, use --force")
			}
			request.Name, request.Timeout = name, durationpb.New(timeout)
			return api.StopDesktop(ctx, request)
		})
	cmd.Long = `Shut a desktop down. It keeps its disk, and only an operator can start it again.

A virtual machine has its power button pressed, and the command waits until it has powered off.
If it has not by the timeout, the command fails and leaves it running. A stand-in stops at once.`
	cmd.Example += "\n  driftdesk desktop stop alice --force"
	cmd.Flags().BoolVar(&request.Force, "force", false, "cut the power, which loses what the guest has not written to its disk")
	cmd.Flags().DurationVar(&timeout, "timeout", timeout, "how long a virtual machine has to shut down")
	cmd.MarkFlagsMutuallyExclusive("force", "timeout")
	return cmd
}
