package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/progress"
)

func newRushCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "rush", Short: "See whether moves are on time, and which links are too small"}
	cmd.AddCommand(newRushForecastCommand(), newRushReportCommand())
	return cmd
}

func newRushReportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "report",
		Short: "Say how the latest moves went",
		Long: `Give the share of moves that were on time, their waits and freezes, each link's load, and the slowest moves.

It covers the moves that were requested in the last 24 hours, unless --since says otherwise.
If a site cannot be reached, or has since been declared lost, the rest is printed, and the exit code is 4.`,
		Example: `  driftdesk rush report --since 6h
  driftdesk rush report --since 07:00 --until 10:00 --site downtown --json`,
		Args: takes(),
	}
	q := new(apiv1.ReportRushRequest)
	cmd.Flags().StringVar(&q.Site, "site", "", "only the link of this `SITE`, and the moves to or from it")
	spanFlags(cmd, &q.Since, &q.Until)
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		report, err := api.ReportRush(cmd.Context(), q)
		if err != nil {
			return err
		}
		err = output(report, func(w io.Writer) { printRush(w, report) })
		warnOfTruncation(cmd, report.GetTruncatedSites())
		missing := incomplete(report.GetUnreachableSites())
		switch lost := report.GetLostSites(); {
		case len(lost) == 0:
		case missing == nil:
			missing = exitf(exitUnreachable, "%s", lostMoves(lost))
		default:
			missing = exitf(exitUnreachable, "%v, and %s", missing, lostMoves(lost))
		}
		return cmp.Or(err, missing)
	})
}

func printRush(w io.Writer, r *apiv1.ReportRushResponse) {
	total := r.GetTotal()
	rows := [][]string{{"requested", show.Time(r.GetSince()) + " to " + show.Time(r.GetUntil())}}
	if total.OnTimePercent == nil {
		rows = append(rows, []string{"on time", "no moves count"})
	} else {
		rows = append(rows, [][]string{
			{"on time", fmt.Sprintf("%s: %d of %d arrived within %s", percent(total.OnTimePercent), total.GetOnTime(), total.GetOnTime()+total.GetLate(), show.Duration(r.GetDueWithin()))},
			{"late", fmt.Sprintf("%d, with %d refused or failed and %d still in flight", total.GetLate(), total.GetRefusedOrFailed(), total.GetOverdue())},
			{"wait", spreadText(total.GetWait())},
			{"freeze", spreadText(total.GetFreeze())},
		}...)
	}
	if total.GetMovedAhead()+total.GetFound()+total.GetWrongGuesses() > 0 {
		rows = append(rows, [][]string{
			{"moved ahead", fmt.Sprint(total.GetMovedAhead())},
			{"already there", fmt.Sprintf("%d, counted as on time", total.GetFound())},
			{"wrong guesses", fmt.Sprintf("%d, counted only if the desktop was then late", total.GetWrongGuesses())},
		}...)
	}
	if spent := total.GetTimeSpent(); spent != nil {
		rows = append(rows, []string{"time in all", progress.TimeSpent(&apiv1.TimeSpent{Queued: spent.GetQueued(), Sending: spent.GetSending(), Held: spent.GetHeld()})})
		if spent.GetHeldBy() != "" {
			rows = append(rows, []string{"held most by", spent.GetHeldBy()})
		}
	}
	if n := total.GetUncounted(); n > 0 {
		rows = append(rows, []string{"not counted", fmt.Sprintf("%d: not yet due, withdrawn, inside a site or for a drain", n)})
	}
	show.Table(w, append(rows, progress.Saved(total.GetBytesSaved())...))
	show.Section(w, linkRows(r.GetLinks()))
	gap := "\n"
	for _, l := range r.GetLinks() {
		if need := l.GetNeededCapacity(); need > 0 {
			fmt.Fprint(w, gap)
			gap = ""
			show.Line(w, "%s %s needed a capacity of at least %s to carry what its moves sent on time.", l.GetSite(), l.GetDirection(), show.Rate(need))
		}
	}
	if len(r.GetSlowest()) > 0 {
		fmt.Fprintln(w, "\nThe slowest moves:")
		show.Table(w, moveRows(r.GetSlowest()))
	}
}

// linkRows leaves out the links that had nothing to do.
func linkRows(links []*apiv1.LinkReport) [][]string {
	rows := [][]string{{"LINK", "MOVES", "ON TIME", "MADE LATE", "MEDIAN WAIT", "LONGEST QUEUE", "CAPACITY", "FULL FOR", "FOR MOVES", "AHEAD", "FOR USERS"}}
	for _, l := range links {
		moves, use := l.GetMoves(), l.GetUse()
		counted := moves.GetOnTime() + moves.GetLate()
		if counted == 0 && use.GetMoveBytes()+use.GetCopyAheadBytes()+use.GetUserBytes() == 0 {
			continue
		}
		rows = append(rows, []string{
			l.GetSite() + " " + l.GetDirection(), fmt.Sprint(counted), percent(moves.OnTimePercent), fmt.Sprint(l.GetMadeLate()), show.Duration(moves.GetWait().GetMedian()),
			fmt.Sprint(use.GetLongestQueue()), either(use.GetCapacity() > 0, show.Rate(use.GetCapacity()), ""), either(use.GetFull().AsDuration() > 0, show.Duration(use.GetFull()), ""),
			show.Bytes(use.GetMoveBytes()), show.Bytes(use.GetCopyAheadBytes()), show.Bytes(use.GetUserBytes()),
		})
	}
	return rows
}

// percent rounds down, so that a share which misses a goal never shows as meeting it. It is empty for nil.
func percent(p *float64) string {
	if p == nil {
		return ""
	}
	return fmt.Sprintf("%.1f%%", math.Floor(*p*10+1e-9)/10)
}

func spreadText(s *apiv1.Spread) string {
	if s == nil {
		return ""
	}
	return fmt.Sprintf("median %s, 95%% within %s, longest %s", show.Duration(s.GetMedian()), show.Duration(s.GetP95()), show.Duration(s.GetMax()))
}
