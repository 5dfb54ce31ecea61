// Package portable has the commands that a user runs, which build for Windows and macOS too, and what all commands share.
package portable

import (
	"context"
	"io"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/release"
)

// Commands returns a user's commands.
func Commands() []*cobra.Command {
	return []*cobra.Command{newConnectCommand()}
}

// Run is cli.Run for a system other than Linux, which has only a user's commands.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	root := &cobra.Command{
		Use:           "driftdesk",
		Short:         "Reach your desktop",
		Long:          "Reach your desktop, and have it follow you. The commands for operators and nodes need Linux.\n\n" + ExitCodes,
		Version:       release.Name(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	snapshot, desktop := NewSnapshotCommand(), &cobra.Command{Use: "desktop", Short: "Keep your desktop awake"}
	desktop.AddCommand(NewStayAwakeCommand())
	root.AddCommand(Commands()...)
	for _, cmd := range slices.Concat(root.Commands(), snapshot.Commands(), desktop.Commands()) {
		run := cmd.RunE
		cmd.RunE = func(cmd *cobra.Command, args []string) error { return Ran(run(cmd, args)) }
	}
	root.AddCommand(snapshot, desktop)
	return Execute(ctx, root, args, stdout, stderr)
}

// Execute carries out a command line, prints any error, and returns the exit code.
func Execute(ctx context.Context, root *cobra.Command, args []string, stdout, stderr io.Writer) int {
	if !signal.Ignored(syscall.SIGHUP) { // a terminal that closes ends the command as Ctrl-C does, unless under nohup
		var stop func()
		ctx, stop = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stop()
	}
	root.SetArgs(append([]string{}, args...)) // for nil, Cobra would read os.Args
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, err := root.ExecuteContextC(ctx)
	return report(ctx, cmd, err)
}
