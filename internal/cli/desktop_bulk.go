package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

// callsAtOnce bounds a command that makes a call for each of many desktops.
const callsAtOnce = 16

func newDesktopBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk-create FILE",
		Short: "Create the desktops that a CSV file lists, and copy them ahead to work",
		Long: `Create the desktops that a CSV file lists, each at its home site, and keep each copied ahead between home and work.

The columns are name, home and work, and optionally user, image, memory, guest and cpus. The flags fill empty cells.
Nothing is changed unless the whole file is right. A desktop that exists only has its sites brought up to date,
so the command may be run again. 'desktop ready' shows how far the copying has come.`,
		Example: `  printf 'name,home,work,user\nalice,harbor,downtown,alice\n' > starters.csv
  driftdesk desktop bulk-create starters.csv --image debian`,
		Args: takes("FILE"),
	}
	image := cmd.Flags().String("image", "", "the `IMAGE` for rows that name none")
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file and say what would be done")
	readWish, ignore := guestFlags(cmd), ignoreFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		path := args[0]
		wish, err := readWish()
		if err != nil {
			return err
		}
		rows, err := readSheet(cmd, path, sheet.Options{
			Required: []sheet.Column{sheet.Name, sheet.Home, sheet.Work}, Ignore: *ignore,
			Ignored: func(heading string) {
				show.Line(cmd.ErrOrStderr(), "%s: ignoring the unknown column %.80q", path, heading)
			},
		})
		if err != nil {
			return err
		}
		found, err := takeInventory(cmd.Context(), api)
		if err != nil {
			return fmt.Errorf("cannot check %s: %w", path, err)
		}
		steps, err := found.plan(rows, *image, wish, func(typed, known string) { show.Line(cmd.ErrOrStderr(), "%s: taking %s as %s", path, typed, known) })
		if err != nil {
			return refuseSheet(cmd, path, err)
		}
		isQEMU := func(s step) bool { return s.wish.kind == qemu.Command }
		if err := wish.checkUsed(slices.ContainsFunc(steps, isQEMU), slices.ContainsFunc(steps, func(s step) bool { return !isQEMU(s) })); err != nil {
			return err
		}
		if *dryRun {
			printSteps(cmd.OutOrStdout(), steps)
			return nil
		}
		return runSteps(cmd, api, steps)
	})
}

func ignoreFlag(cmd *cobra.Command) *[]string {
	return cmd.Flags().StringArray("ignore", nil, "the `HEADING` of a column to pass over; may be given more than once")
}

func readSheet(cmd *cobra.Command, path string, options sheet.Options) ([]sheet.Row, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	rows, err := sheet.Read(f, options)
	if err != nil {
		return nil, refuseSheet(cmd, path, err)
	}
	return rows, nil
}

// refuseSheet prints each of a sheet's faults on a line of its own.
func refuseSheet(cmd *cobra.Command, path string, faults error) error {
	for fault := range strings.SplitSeq(faults.Error(), "\n") {
		show.Line(cmd.ErrOrStderr(), "%s: %s", path, fault)
	}
	return exitf(exitRefused, "nothing was changed")
}

func printSteps(w io.Writer, steps []step) {
	table := [][]string{{"NAME", "HOME", "WORK", "USER", "IMAGE", "MEMORY", "GUEST", "CPUS", "WOULD BE"}}
	for _, s := range steps {
		d, g, cpus := s.existing, s.wish.choose(), ""
		if g.kind == qemu.Command {
			cpus = fmt.Sprint(cmp.Or(int(d.GetCpus()), s.wish.cpus, qemu.DefaultCPUs))
		}
		table = append(table, []string{
			s.Name, s.Home, s.Work, cmp.Or(s.User, d.GetUser()), cmp.Or(d.GetImage(), s.Image), show.Bytes(cmp.Or(d.GetMemoryBytes(), g.memory)), g.kind, cpus, s.effect(),
		})
	}
	show.Table(w, table)
}

// runSteps goes on past a row that fails, and returns the first such error.
func runSteps(cmd *cobra.Command, api *client.Client, steps []step) error {
	var mu sync.Mutex // guards the output and done
	done := map[string]int{}
	var calls errgroup.Group
	calls.SetLimit(callsAtOnce)
	for _, s := range steps {
		calls.Go(func() error {
			err := s.apply(cmd.Context(), api)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				done[s.effect()]++
				show.Line(cmd.OutOrStdout(), "%s is %s", s.Name, s.effect())
			} else if err = s.Errorf("%w", err); cmd.Context().Err() == nil {
				show.Line(cmd.ErrOrStderr(), "%v", err)
			}
			return err
		})
	}
	err := calls.Wait()
	show.Line(cmd.OutOrStdout(), "%d created, %d updated, %d unchanged", done[created], done[updated], done[unchanged])
	if err != nil {
		return fmt.Errorf("%d of %d rows are left for another run, such as %w", len(steps)-done[created]-done[updated]-done[unchanged], len(steps), err)
	}
	return nil
}
