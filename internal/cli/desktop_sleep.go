package cli

import (
	"context"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newDesktopSleepCommand() *cobra.Command {
	cmd := desktopCommand("sleep", "Save a desktop's memory and end its process, until it is woken", printState,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			return api.SleepDesktop(ctx, &apiv1.SleepDesktopRequest{Name: name})
		})
	cmd.Long = `Save a desktop's memory on two nodes, and end its process. Its programs are as they were when it wakes.

Any connection wakes it, also one that is open now. To have it sleep whenever it is idle, see 'desktop set --sleep-after'.`
	return cmd
}

func newDesktopWakeCommand() *cobra.Command {
	return desktopCommand("wake", "Wake a desktop that is asleep", printState,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			found, err := api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name})
			if err != nil {
				return nil, err
			}
			if found.GetDesktop().GetState() == apiv1.DesktopState_DESKTOP_STATE_STOPPED {
				return nil, exitf(exitFailed, "desktop %s is stopped, and has no memory to wake: boot it with 'driftdesk desktop start'", name)
			}
			return api.StartDesktop(ctx, &apiv1.StartDesktopRequest{Name: name, Seen: found.GetRevision()})
		})
}

// errIfSleepless notices that a desktop was created without the sleep that was asked for, of which a node of the last release knows nothing.
func errIfSleepless(made *apiv1.Desktop, after *durationpb.Duration) error {
	if after.AsDuration() == 0 || made.GetSleepAfter() != nil {
		return nil
	}
	return exitf(exitFailed, "desktop %s is created, but will not sleep: upgrade every node of %s, and then run 'driftdesk desktop set %[1]s --sleep-after TIME'", made.GetName(), made.GetSite())
}

func sleepAfterFlag(cmd *cobra.Command, into **durationpb.Duration, otherwise string) {
	cmd.Flags().Func("sleep-after", "go to sleep once idle for a `TIME` such as 30m, or never"+otherwise, func(text string) error {
		after, err := config.ParseSleepAfter(text)
		*into = durationpb.New(after)
		return err
	})
}
