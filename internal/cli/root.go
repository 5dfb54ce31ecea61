// Package cli is the driftdesk command, with a file for each group of subcommands.
package cli

import (
	"cmp"
	"context"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/nodump"
	"github.com/driftdesk/driftdesk/internal/base/release"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/guest/qemu"
	"github.com/driftdesk/driftdesk/internal/guest/qemu/holder"
	"github.com/driftdesk/driftdesk/internal/guest/standin"
)

// Run carries out a command line, without the program's name, and returns its exit code.
// Commands take the end of ctx as an interrupt.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	nodump.Enforce()
	root := newRootCommand()
	root.SetFlagErrorFunc(suggestFlag)
	prepare(root)
	return portable.Execute(ctx, root, args, stdout, stderr)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "driftdesk",
		Short: "Move running desktops between edge sites",
		Long: `Driftdesk moves a running desktop to another site with less than half a second of freeze.

` + portable.ExitCodes,
		Example: `  driftdesk image import debian.qcow2 --name debian
  driftdesk desktop create alice --image debian
  driftdesk move alice downtown`,
		Version:       release.Name(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(portable.Commands()...)
	root.AddCommand(
		newBookingCommand(),
		newConsoleCommand(),
		newDemoCommand(),
		newDesktopCommand(),
		newDiskCommand(),
		newDoctorCommand(),
		newEventsCommand(),
		newImageCommand(),
		newGuestCommand(holder.Command, holder.Main),
		newGuestCommand(qemu.Command, qemu.Main),
		newGuestCommand(standin.Command, standin.Main),
		newInitCommand(),
		newInviteCommand(),
		newJoinCommand(),
		newKeyCommand(),
		newLabCommand(),
		newMoveCommand(),
		newMovesCommand(),
		newNodeCommand(),
		newOffsiteCommand(),
		newOperatorCommand(),
		newPrepareCommand(),
		newRosterCommand(),
		newRushCommand(),
		newSettingsCommand(),
		newSiteCommand(),
		newSnapshotCommand(),
		newStatusCommand(),
		newTokenCommand(),
		newUserCommand(),
	)
	return root
}

// prepare makes a group reject unknown subcommands, and marks the errors of commands that
// got as far as running. Any other error is Cobra's, and so is about usage.
// It also adds completion and suggestions, and gives a group that has no example the first of each of its commands.
func prepare(cmd *cobra.Command) {
	if run := cmd.RunE; run != nil {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			if err := refuseEmptyFlags(cmd); err != nil {
				return err
			}
			if err := run(cmd, args); err != nil {
				return portable.Ran(suggestNames(cmd, args, err))
			}
			return nil
		}
	} else if !cmd.Runnable() {
		cmd.Args = cobra.NoArgs
		cmd.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	if cmd.HasSubCommands() && cmd.Args != nil {
		cmd.Args = suggestCommand(cmd.Args)
	}
	complete(cmd)
	var examples []string
	for _, sub := range cmd.Commands() {
		prepare(sub)
		if first, _, _ := strings.Cut(sub.Example, "\n"); first != "" {
			examples = append(examples, first)
		}
	}
	cmd.Example = cmp.Or(cmd.Example, strings.Join(examples, "\n"))
}
