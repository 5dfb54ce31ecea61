package cli

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/lab"
	"github.com/driftdesk/driftdesk/internal/lab/demo"
	"github.com/driftdesk/driftdesk/internal/lab/scenario"
	"github.com/driftdesk/driftdesk/internal/lab/testbed"
)

func newLabCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run clusters and scenarios on this machine",
		Long: `Run clusters and scenarios on this machine. As root, each node has its own network namespace
and each site a shaped uplink. Otherwise the nodes run on loopback.`,
	}
	cmd.AddCommand(newLabUpCommand(), newLabDownCommand(), newLabRunCommand(), newLabDriveCommand(), newLabSimulateCommand(), newLabTryKVMCommand())
	return cmd
}

// inLab makes cmd a command that keeps a local cluster's files in a folder.
func inLab(cmd *cobra.Command, run func(cmd *cobra.Command, dir string, args []string) error) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "the `DIR` that holds the nodes' data (default ~/.cache/driftdesk/lab)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *dir != "" {
			return run(cmd, *dir, args)
		}
		cache, err := os.UserCacheDir()
		if err != nil {
			return exitf(exitUsage, "%w: name a folder with --dir", err)
		}
		return run(cmd, filepath.Join(cache, "driftdesk", "lab"), args)
	}
	return cmd
}

func newLabUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up [FILE]",
		Short: "Start a local cluster and leave it running",
		Long: `Start a cluster with no images or desktops, and leave it running. It has the sites and links
of a scenario file, or by default suburb, downtown and shore.`,
		Example: `  driftdesk lab up
  driftdesk lab up scenarios/first-move.toml --dir /srv/lab`,
		Args: cobra.MaximumNArgs(1),
	}
	return inLab(cmd, func(cmd *cobra.Command, dir string, args []string) error {
		options := testbed.Options{Dir: dir, Sites: demo.Sites()}
		if len(args) > 0 {
			s, err := scenario.Load(args[0])
			if err != nil {
				return err
			}
			options = lab.Testbed(s, dir)
		}
		running, err := testbed.Up(cmd.Context(), options)
		if err != nil {
			return err
		}
		out := cmd.OutOrStdout()
		show.Line(out, "%d sites are up, with their logs in %s", len(options.Sites), running.Logs)
		if running.Shaper == "none" {
			show.Line(out, "without root the nodes run on loopback: links are not shaped")
		}
		show.Line(out, "export %s=%s", clientVariable, running.ClientPath)
		return nil
	})
}

func newLabDownCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "down",
		Short:   "Stop the local cluster and delete its data",
		Example: "  driftdesk lab down",
		Args:    takes(),
	}
	return inLab(cmd, func(_ *cobra.Command, dir string, _ []string) error { return testbed.Down(dir) })
}
