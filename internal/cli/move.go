package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/progress"
)

func newMoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "move NAME SITE|NODE",
		Short: "Move a running desktop",
		Long: `Move a running desktop to a site, or to a node given as SITE/NAME, and watch it go.

The request is durable, and replaces any earlier move of the desktop that has not ended. A user's replaces no operator's.
Ctrl-C stops only the watching. If the move is refused or fails, the desktop keeps running
where it was.`,
		Example: `  driftdesk move alice downtown
  driftdesk move alice downtown --dry-run
  driftdesk move alice downtown/n2 --id monday-commute --detach`,
		Args: takes("NAME", "SITE or NODE"),
	}
	cmd.AddCommand(newMoveListCommand(), newMoveWatchCommand(), newMoveCancelCommand())
	id := cmd.Flags().String("id", "", "the move's `ID`; asking again with the same one starts nothing new (default random)")
	detach := cmd.Flags().Bool("detach", false, "return once the request is durable")
	dryRun := cmd.Flags().Bool("dry-run", false, "only forecast the bytes, the time and the freeze, or the refusal")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "detach")
	cmd.MarkFlagsMutuallyExclusive("dry-run", "id")
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *dryRun {
			return forecastMove(cmd, api, args[0], args[1], output)
		}
		request := &apiv1.RequestMoveRequest{Id: cmp.Or(*id, client.NewID()), Name: args[0], To: args[1]}
		answer, err := api.RequestMove(cmd.Context(), request)
		if client.Refused(err) {
			return err
		} else if err != nil {
			return lostSight(cmd, "the move may have been requested", request.GetName(), request.GetId(), err)
		}
		move := answer.GetMove()
		switch {
		case client.Ended(move):
			return conclude(cmd, api, move, output)
		case *detach:
			return output(move, func(w io.Writer) {
				show.Line(w, "move %s of %s to %s is %s", move.GetId(), move.GetDesktop(), progress.Destination(move), show.State(move.GetState()))
			})
		}
		return watch(cmd, api, request.GetName(), move.GetId(), output)
	})
}

func newMoveWatchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "watch NAME",
		Short:   "Watch a desktop's move until it ends",
		Example: "  driftdesk move watch alice",
		Args:    takes("NAME"),
	}
	id, output := moveFlag(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		return watch(cmd, api, args[0], *id, output)
	})
}

func newMoveCancelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "cancel NAME",
		Short:   "Cancel a desktop's move, leaving the desktop where it is",
		Example: "  driftdesk move cancel alice",
		Args:    takes("NAME"),
	}
	id := moveFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.CancelMove(cmd.Context(), &apiv1.CancelMoveRequest{Name: args[0], Id: *id})
		if err != nil {
			return err
		}
		move := answer.GetMove()
		if move.GetState() == apiv1.MoveState_MOVE_STATE_ARRIVED {
			return exitf(exitRefused, "too late: %s has arrived at %s", move.GetDesktop(), progress.Destination(move))
		}
		show.Line(cmd.OutOrStdout(), "%s", ending(move))
		return nil
	})
}

func moveFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("id", "", "the move's `ID` (default the desktop's latest move)")
}

func watch(cmd *cobra.Command, api *client.Client, desktop, id string, output printer) error {
	display := progress.New(cmd.ErrOrStderr())
	move, err := api.FollowMove(cmd.Context(), desktop, id, display.Update)
	display.Clear()
	if client.Refused(err) {
		return err
	} else if err != nil {
		return lostSight(cmd, "the move goes on", desktop, id, err)
	}
	return conclude(cmd, api, move, output)
}

// lostSight is the error of a command that leaves a move behind it.
func lostSight(cmd *cobra.Command, situation, desktop, id string, cause error) error {
	if id != "" {
		desktop += " --id " + id
	}
	advice := fmt.Sprintf("%s; to cancel it, run: driftdesk move cancel %s", situation, desktop)
	if cmd.Context().Err() != nil {
		return exitf(exitInterrupted, "stopped watching, but %s", advice)
	}
	return fmt.Errorf("%w; %s", cause, advice)
}

// conclude prints a move that has ended, and fails unless the desktop is where it was sent.
func conclude(cmd *cobra.Command, api *client.Client, move *apiv1.Move, output printer) error {
	var failure error
	plain := func(io.Writer) {}
	switch move.GetState() {
	case apiv1.MoveState_MOVE_STATE_ARRIVED:
		api.AwaitFullHash(cmd.Context(), move)
		plain = func(w io.Writer) { progress.Arrival(w, move) }
	case apiv1.MoveState_MOVE_STATE_SKIPPED:
		plain = func(w io.Writer) { show.Line(w, "%s is already at %s", move.GetDesktop(), progress.Destination(move)) }
	case apiv1.MoveState_MOVE_STATE_REFUSED:
		failure = exitf(exitRefused, "%s", ending(move))
	default:
		failure = exitf(exitFailed, "%s", ending(move))
	}
	return cmp.Or(output(move, plain), failure)
}

func ending(move *apiv1.Move) string {
	text := fmt.Sprintf("move of %s to %s %s", move.GetDesktop(), progress.Destination(move), show.State(move.GetState()))
	if move.GetReason() != "" {
		text += ": " + move.GetReason()
	}
	if reboot := progress.Reboot(move); reboot != "" {
		text += "; " + reboot
	}
	return text
}
