// Command ci runs the project's checks. .ci/run and .ci/changed start it, and docs/dev/testing.md describes it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/lab/turn"
)

// longest is when a run is broken off, so that it still prints its ending before a CI service's limit of 90 minutes.
const longest = 80 * time.Minute

var errFailed = errors.New("some checks failed")

func main() {
	var patience time.Duration
	root := &cobra.Command{Use: "ci", SilenceUsage: true, SilenceErrors: true}
	root.PersistentFlags().DurationVar(&patience, "patience", 30*time.Minute, "how long tests wait for idle cores, all together")
	root.AddCommand(&cobra.Command{
		Use: "all [STAGE...]", Short: "Build, and run the given stages or all of them",
		ValidArgs: []string{"checks", "timed", "race", "units"}, Args: cobra.OnlyValidArgs,
		RunE: func(cmd *cobra.Command, names []string) error {
			return run(cmd.Context(), patience, func(w workshop) ([]stage, error) { return w.everything(cmd.Context(), names) })
		},
	})
	root.AddCommand(changedCommand(&patience))
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		if !errors.Is(err, errFailed) {
			fmt.Fprintln(os.Stderr, "ci:", err)
		}
		os.Exit(1)
	}
}

func changedCommand(patience *time.Duration) *cobra.Command {
	cmd := &cobra.Command{Use: "changed [BASE]", Short: "Check what has changed since BASE, or main", Args: cobra.MaximumNArgs(1)}
	also := cmd.Flags().String("clusters", "", "also run the tests of real clusters that match this `pattern`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := changeSince(cmd.Context(), append(args, "main")[0])
		if err != nil {
			return err
		}
		var left []string
		err = run(cmd.Context(), min(*patience, budget/2), func(w workshop) (stages []stage, _ error) {
			stages, left = w.changed(c, *also)
			return stages, nil
		})
		if len(left) > 0 {
			fmt.Println("The change can also affect slow tests, which are left to .ci/run:", strings.Join(left, " "))
		}
		return err
	}
	return cmd
}

func run(ctx context.Context, patience time.Duration, plan func(workshop) ([]stage, error)) error {
	w, err := newWorkshop()
	if err != nil {
		return err
	}
	defer w.close()
	stages, err := plan(w)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, longest, fmt.Errorf("the run was broken off after %v", longest))
	defer cancel()
	r := &runner{workshop: w, out: os.Stdout, queue: turn.NewQueue(runtime.NumCPU(), patience), began: time.Now()}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.queue.Run(ctx, turn.Read, turn.Work) })
	r.run(ctx, stages)
	cancel()
	return errors.Join(group.Wait(), r.end())
}
