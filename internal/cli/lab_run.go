package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/lab"
	labreport "github.com/driftdesk/driftdesk/internal/lab/report"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
)

func newLabRunCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "run FILE",
		Short: "Play a scenario and check the promises",
		Long: `Play a scenario on a new local cluster, check the promises, and clean up. It exits 0 when the run
was valid and no promise was broken. The format is in docs/dev/scenarios.md.`,
		Example: "  driftdesk lab run scenarios/first-move.toml --report first-move.json",
	}
	var options lab.Options
	cmd.Flags().StringVar(&options.Traces, "traces", "", "the `DIR` that holds the traces that profiles name")
	cmd.Flags().TextVar(&options.LogLevel, "log-level", slog.LevelInfo, "the nodes' log `LEVEL`: debug, info, warn or error")
	return playing(cmd, &options)
}

func newLabDriveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "drive FILE",
		Short: "Play a scenario on a cluster that is already running",
		Long: `Play a scenario on a test cluster of your own, check the promises, and delete the desktops that it made.
You shape the links and inject the faults. Each node's daemon needs DRIFTDESK_PROBE, the address at which
its desktops reach --listen, and DRIFTDESK_NODE, its own name. See docs/dev/scenarios.md.`,
		Example: "  driftdesk lab drive rush.toml --listen 10.0.0.9:7500 --links ./shape-links --report rush.json",
	}
	var r lab.Remote
	cmd.Flags().StringVar(&r.Listen, "listen", "", "hear the desktops on `HOST:PORT`, which must be on a private network")
	cmd.Flags().StringVar(&r.Inject, "inject", "", "run `PROGRAM` to begin and end each of the scenario's faults")
	cmd.Flags().StringVar(&r.Links, "links", "", "run `PROGRAM` with shaped or unshaped whenever the scenario changes its links")
	cmd.Flags().StringVar(&r.Faults, "faults", "", "read the faults that you injected from `FILE`, when the run ends")
	_ = cmd.MarkFlagRequired("listen") // it exists
	play := playing(cmd, &lab.Options{Remote: &r}).RunE
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		r.API = api
		return play(cmd, args)
	})
}

// playing makes cmd a command that plays a scenario on real nodes.
func playing(cmd *cobra.Command, options *lab.Options) *cobra.Command {
	cmd.Flags().BoolVar(&options.KeepLogs, "keep-logs", false, "keep the logs even if the run passes")
	play := reporting(cmd, func(cmd *cobra.Command, s *scenario.Scenario) (*labreport.Report, error) {
		return lab.Run(cmd.Context(), s, *options)
	}).RunE
	return inLab(cmd, func(cmd *cobra.Command, dir string, args []string) error {
		options.Dir, options.Progress = dir, cmd.ErrOrStderr()
		return play(cmd, args)
	})
}

// reporting makes cmd a command that reads a scenario, has it played, and reports on it.
func reporting(cmd *cobra.Command, play func(*cobra.Command, *scenario.Scenario) (*labreport.Report, error)) *cobra.Command {
	cmd.Args = takes("FILE")
	path := cmd.Flags().String("report", "", "write the report to `FILE`, as JSON")
	seed := cmd.Flags().Int64("seed", 0, "use `N` in place of the scenario's seed")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := scenario.Load(args[0])
		if err != nil {
			return err
		}
		if cmd.Flags().Changed("seed") {
			s.Seed = *seed
		}
		if *path != "" {
			// A bad path fails before the run, and no earlier report can pass for this one's.
			if err := os.WriteFile(*path, nil, 0o600); err != nil {
				return err
			}
		}
		result, err := play(cmd, s)
		if result == nil {
			return err
		}
		fmt.Fprint(cmd.OutOrStdout(), result.Summary())
		if *path != "" {
			err = errors.Join(err, result.Save(*path))
		}
		return errors.Join(err, result.Err())
	}
	return cmd
}
