package cli

import (
	"fmt"
	"io"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/lab/day"
	labreport "github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func newLabSimulateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "simulate FILE",
		Short: "Play a scenario in seconds, with desktops and links as byte counts",
		Long: `Play a scenario on a virtual clock. The nodes' own policy decides what is sent and when, and desktops and
links are byte counts. It shows who would be on time, and checks no promise. See docs/dev/simulator.md.`,
		Example: `  driftdesk lab simulate scenarios/day.toml
  driftdesk lab simulate scenarios/whole-rush.toml --true-size --days 5 --commuters 1.25
  driftdesk lab simulate scenarios/month.toml --seed 2`,
	}
	var o day.Options
	flags := cmd.Flags()
	flags.IntVar(&o.Days, "days", 1, "play the phases after the set-up on `N` days in a row, and measure the last")
	flags.BoolVar(&o.TrueSize, "true-size", false, "multiply sizes and times by the scenario's time_scale")
	flags.Float64Var(&o.Commuters, "commuters", 1, "multiply each group's count by `FACTOR`")
	flags.Float64Var(&o.Churn, "churn", 1, "multiply the churn by `FACTOR`")
	flags.Float64Var(&o.RecurringPercent, "recurring-percent", 0, "make `PERCENT` of the churn recur, in phases without moves")
	flags.Float64Var(&o.WrongHints, "wrong-hints", 0, "give a mean of `N` wrong hints before each move")
	flags.Float64Var(&o.ScreenKbitS, "screen-kbit-s", 0, "send a screen of `RATE` to each user who waits")
	flags.BoolVar(&o.NoMovingAhead, "no-moving-ahead", false, "leave each desktop of a calendar where it is until its user asks for it")
	flags.BoolVar(&o.NoGuessing, "no-guessing", false, "copy no new desktop of a calendar to where its neighbours work, to see what that gains")
	flags.BoolVar(&o.NoOffsiteCopies, "no-offsite-copies", false, "leave off-site copies out, to see what they cost")
	flags.StringToInt64Var(&o.NodeGiB, "node-gib", nil, "give each node of a calendar's site so much memory, as `SITE=GIB`")
	step := flags.Duration("step", 0, fmt.Sprintf("plan a calendar's links every `TIME`, on many cores, or with 0 at every demand (default %v for large calendars)", day.DefaultStep))
	return reporting(cmd, func(cmd *cobra.Command, s *scenario.Scenario) (*labreport.Report, error) {
		if flags.Changed("step") {
			o.Step = step
		}
		if o.Days < 1 || o.Commuters <= 0 || o.Churn <= 0 {
			return nil, exitf(exitUsage, "--days, --commuters and --churn must be above zero")
		}
		o.Progress = showProgress(cmd.ErrOrStderr())
		defer debug.SetGCPercent(debug.SetGCPercent(400)) // the collector holds up all of a run's cores
		result, err := day.Run(cmd.Context(), s, o)
		if err != nil {
			return nil, fmt.Errorf("simulate %s: %w", s.Name, err)
		}
		return result, nil
	})
}

// progressEvery is how often a long simulation says how far it has come.
const progressEvery = 30 * time.Second

func showProgress(out io.Writer) func(played, length time.Duration) {
	began := time.Now()
	shown := began
	return func(played, length time.Duration) {
		if time.Since(shown) >= progressEvery {
			shown = time.Now()
			fmt.Fprintf(out, "Played %.0f%% of the calendar in %v\n", 100*min(played.Seconds()/length.Seconds(), 1), shown.Sub(began).Round(time.Second))
		}
	}
}
