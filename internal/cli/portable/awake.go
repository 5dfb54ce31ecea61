package portable

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/xhit/go-str2duration/v2"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/prose"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

// NewStayAwakeCommand returns the one of a desktop's commands that a user runs.
func NewStayAwakeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stay-awake NAME",
		Short: "Keep a desktop from going to sleep by itself for a time, and wake it",
		Example: `  driftdesk desktop stay-awake alice
  driftdesk desktop stay-awake alice --for 3d`,
		Args: Takes("NAME"),
	}
	length := 16 * time.Hour
	cmd.Flags().Func("for", "for how long: a `TIME` such as 12h, up to 7d (default 16h)", func(text string) (err error) {
		length, err = str2duration.ParseDuration(text)
		return err
	})
	cancel, output := cmd.Flags().Bool("cancel", false, "let it sleep again"), JSONFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("for", "cancel")
	return Remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *cancel {
			length = 0
		}
		answer, err := api.StayAwake(cmd.Context(), &apiv1.StayAwakeRequest{Name: args[0], Length: durationpb.New(length)})
		if err != nil {
			return err
		}
		return output(answer.GetDesktop(), func(w io.Writer) { PrintSleepAfter(w, answer.GetDesktop()) })
	})
}

// DescribeSleepAfter returns nothing for a desktop that never sleeps by itself.
func DescribeSleepAfter(d *apiv1.Desktop) string {
	if d.GetSleepAfter() == nil {
		return ""
	}
	return "once idle for " + str2duration.String(d.GetSleepAfter().AsDuration()) + prose.Either(d.GetAwakeUntil() == nil, "", ", but not before "+show.Time(d.GetAwakeUntil()))
}

// PrintSleepAfter says when a desktop sleeps.
func PrintSleepAfter(w io.Writer, d *apiv1.Desktop) {
	show.Line(w, "%s sleeps %s", d.GetName(), cmp.Or(DescribeSleepAfter(d), "only when it is told to"))
}
