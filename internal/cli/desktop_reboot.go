package cli

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

func newDesktopExpectRebootCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "expect-reboot NAME...",
		Short: "Tell of a scheduled reboot, so that no memory is copied ahead in vain",
		Long: `Tell of a reboot that something else will make, as on a patch night. This command reboots nothing.

Shortly before it, only the desktop's disk is copied ahead, unless its user is expected to travel first.
A desktop has one such time, and the latest replaces any other.`,
		Example: `  driftdesk desktop expect-reboot alice bob --at 01:00 --for 6h
  driftdesk desktop expect-reboot alice --cancel`,
		Args: func(cmd *cobra.Command, args []string) error { return takes("NAME")(cmd, args[:min(len(args), 1)]) },
	}
	var from *timestamppb.Timestamp
	cmd.Flags().Func("at", "when the window opens: a `TIME` such as 01:00 for the next, 2027-03-15 01:00, or 3h from now", comingMoment(&from))
	window := lifeFlag(cmd, time.Hour, "how long the window lasts")
	cancel := cmd.Flags().Bool("cancel", false, "no reboot is expected after all")
	cmd.MarkFlagsOneRequired("at", "cancel")
	cmd.MarkFlagsMutuallyExclusive("at", "cancel")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, names []string) error {
		var span *apiv1.Span
		effect := "is not expected to reboot"
		if !*cancel {
			span = &apiv1.Span{From: from, Until: timestamppb.New(from.AsTime().Add(*window))}
			effect = "is expected to reboot " + describeSpan(span)
		}
		var calls errgroup.Group
		calls.SetLimit(callsAtOnce)
		failures := make([]error, len(names))
		for i, name := range names {
			calls.Go(func() error {
				_, failures[i] = api.ExpectReboot(cmd.Context(), &apiv1.ExpectRebootRequest{Name: name, Reboot: span})
				return failures[i]
			})
		}
		err := calls.Wait()
		for i, name := range names {
			if failures[i] == nil {
				show.Line(cmd.OutOrStdout(), "%s %s", name, effect)
			} else if !errors.Is(failures[i], err) {
				show.Line(cmd.ErrOrStderr(), "%s: %s", name, client.Message(failures[i]))
			}
		}
		return err
	})
}

// comingMoment is moment for a time to come.
func comingMoment(into **timestamppb.Timestamp) func(string) error {
	return func(text string) error {
		if wait := config.Duration(0); wait.UnmarshalText([]byte(text)) == nil {
			*into = timestamppb.New(time.Now().Add(time.Duration(wait)))
		} else if moment(into)(text) != nil {
			return errors.New("give a wait such as 3h, or a time such as 01:00, \"2027-01-31 01:00\" or 2027-01-31T01:00:00Z")
		} else if at := (*into).AsTime().Local(); !strings.Contains(text, "-") && at.Before(time.Now()) {
			*into = timestamppb.New(at.AddDate(0, 0, 1))
		}
		return nil
	}
}

func describeSpan(s *apiv1.Span) string {
	return either(s == nil, "", fmt.Sprintf("between %s and %s", show.Time(s.GetFrom()), show.Time(s.GetUntil())))
}
