package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/sheet"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
)

func newDesktopBulkCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "bulk-create FILE",
		Short: "Create the desktops that a CSV file lists, and copy them ahead to work",
		Long: `Create the desktops that a CSV file lists, each at its home site, and keep each copied ahead between home and work.

The columns are name, home and work, and optionally user, image, memory, guest, cpus and ssh key. The flags fill empty cells.
With no guest, a bootable image gets a virtual machine.
The columns "leaves home" and "leaves work" may give a user's usual times, in this machine's time zone.
Nothing is changed unless the whole file is right. A desktop that exists only has its sites and times brought up to date,
so the command may be run again. 'desktop ready' shows how far the copying has come.`,
		Example: `  printf 'name,home,work,user\nalice,harbor,downtown,alice\n' > starters.csv
  driftdesk desktop bulk-create starters.csv --image debian`,
		Args: takes("FILE"),
	}
	image := cmd.Flags().String("image", "", "the `IMAGE` for rows that name none")
	dryRun := cmd.Flags().Bool("dry-run", false, "check the file and say what would be done")
	readWish, ignore, who := guestFlags(cmd), ignoreFlag(cmd), namesakeFlags(cmd)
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
		if err == nil {
			err = found.addLost(cmd.Context(), api)
		}
		if err != nil {
			return fmt.Errorf("cannot check %s: %w", path, err)
		}
		if err := incomplete(found.silent); err != nil {
			show.Line(cmd.ErrOrStderr(), "%s: %v, so rows whose desktops are there are left for another run", path, err)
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
		jobs, notices := make([]rowJob, len(steps)), make([]string, len(steps))
		defer func() {
			for i, notice := range notices {
				if notice != "" {
					show.Line(cmd.ErrOrStderr(), "%s: %s", steps[i].Name, notice)
				}
			}
		}()
		settle := who.settlers(cmd.Context(), api, found.desktops, steps)
		for i, s := range steps {
			notify := func(notice string) { notices[i] = notice }
			jobs[i] = rowJob{s.Row, s.Name, s.effect(), func() error {
				if err := settle(s); err != nil {
					return err
				}
				return s.apply(cmd.Context(), api, who.same, notify)
			}}
		}
		return runRows(cmd, jobs, created, updated, unchanged)
	})
}

func printSteps(w io.Writer, steps []step) {
	table := [][]string{{"NAME", "HOME", "WORK", "USER", "IMAGE", "MEMORY", "GUEST", "CPUS", "WOULD BE"}}
	for _, s := range steps {
		d, g, cpus := s.existing, s.wish.choose(), ""
		if g.kind == qemu.Command {
			cpus = fmt.Sprint(cmp.Or(int(d.GetCpus()), s.wish.cpus, qemu.DefaultCPUs))
		}
		table = append(table, []string{
			s.Name, s.Home, s.Work, cmp.Or(s.User, d.GetUser()), cmp.Or(d.GetImage(), s.Image), show.Bytes(cmp.Or(d.GetMemoryBytes(), g.memory, usualMemory)), g.kind, cpus, s.effect(),
		})
	}
	show.Table(w, table)
}
