// Audit uses a cluster as its users and operators do while nodes fail, records what they send and get back,
// and holds that record against the promises. See README.md.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/tools/audit/check"
	"github.com/driftdesk/driftdesk/tools/audit/history"
	"github.com/driftdesk/driftdesk/tools/audit/rig"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	root := &cobra.Command{Use: "audit", Short: "Check Driftdesk's promises from outside", SilenceUsage: true}
	root.AddCommand(runCommand(), &cobra.Command{
		Use: "check RECORD", Short: "Judge the record of an earlier run", Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error { return judge(cmd.OutOrStdout(), args[0]) },
	})
	err := root.ExecuteContext(ctx)
	if stop(); err != nil {
		os.Exit(1)
	}
}

func runCommand() *cobra.Command {
	var p plan
	var only []string
	cmd := &cobra.Command{Use: "run BINARY DIR", Short: "Audit a binary on a new local cluster, as root", Args: cobra.ExactArgs(2)}
	flags := cmd.Flags()
	flags.Uint64Var(&p.seed, "seed", 1, "decides every draw, though not the timing")
	flags.StringVar(&p.old, "old", "", "the `BINARY` of the last release, on which the cluster starts")
	flags.StringVar(&p.linux, "linux", "", "the small guest's disk `IMAGE`, which adds a virtual machine")
	flags.DurationVar(&p.mixed, "mixed", 3*time.Minute, "with --old, how long half of the nodes stay on it")
	flags.DurationVar(&p.single, "single", 4*time.Minute, "how long faults come one at a time")
	flags.DurationVar(&p.longCut, "long-cut", 5*time.Minute, "how long a site then works with no WAN, and loses a node")
	flags.DurationVar(&p.overlapping, "overlapping", 5*time.Minute, "how long they come two or three at a time")
	flags.BoolVar(&p.loseSite, "lose-site", true, "in the end, lose a site and recover its desktops")
	flags.StringSliceVar(&only, "only", nil, "the `KINDS` of fault (default all but "+fmt.Sprint(rig.ExtraKinds)+")")
	flags.StringSliceVar(&p.survivors, "survivors", nil, "`NODES` whose daemons are never ended, so that a leak has time to show")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		p.binary, p.dir = args[0], args[1]
		known := slices.Concat(rig.Kinds, rig.ExtraKinds)
		for _, kind := range only {
			if p.kinds = append(p.kinds, history.Kind(kind)); !slices.Contains(known, history.Kind(kind)) {
				return fmt.Errorf("--only %s: the kinds are %v", kind, known)
			}
		}
		for _, path := range []*string{&p.binary, &p.dir, &p.old, &p.linux} {
			if *path != "" {
				if *path, err = filepath.Abs(*path); err != nil {
					return err
				}
			}
		}
		return p.audit(cmd.Context(), cmd.OutOrStdout())
	}
	return cmd
}

func judge(out io.Writer, record string) error {
	h, err := history.Read(record)
	if err != nil {
		return err
	}
	verdict := check.Judge(h)
	check.Report(out, h, verdict)
	if all := verdict.Violations; len(all) > 0 {
		return fmt.Errorf("a promise was broken, with %d violations:\n%s", len(all), check.Excerpt(h, all))
	}
	return nil
}
