package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/coreos/go-systemd/v22/daemon"
	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
)

// 'node reload' starts 'node --successor', and they pass single bytes over its standard streams. The successor says that it
// is prepared. The command has systemd watch it, and tells it to go on. It says that it has started, and the command exits.
// So a reload that fails or is interrupted before the second byte leaves the running daemon alone.
const successorFlag = "successor"

func newNodeReloadCommand() *cobra.Command {
	var path *string
	cmd := &cobra.Command{
		Use:   "reload",
		Short: "Replace this machine's daemon with one of this binary",
		Long: `Replace this machine's daemon with one of this binary, which reads the node's file afresh.

The new daemon indexes the disks while the old one serves them, so desktops wait less than for a stop and a start.
If it cannot get that far, the old one goes on. It outlives this command, and logs to its standard error.

Under systemd use 'systemctl reload driftdesk', which runs this. By hand it is refused there. Other service managers would lose track of the daemon.`,
		Example: "  driftdesk node reload --config /etc/driftdesk/node.toml",
		Args:    takes(),
		RunE: func(cmd *cobra.Command, _ []string) error {
			pid, err := reload(cmd.Context(), *path)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "the daemon is now process %d\n", pid)
			}
			return err
		},
	}
	path = nodeFileFlag(cmd)
	return cmd
}

// reload never waits for the successor's process, since systemd must see how that ends.
func reload(ctx context.Context, path string) (pid int, err error) {
	program, err := os.Executable()
	if err != nil {
		return 0, err
	}
	if path, err = filepath.Abs(path); err != nil {
		return 0, err
	}
	// The daemon would keep the caller's folder mounted, and its locks and pipes open.
	if err := unix.CloseRange(3, math.MaxUint32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return 0, err
	}
	successor := exec.Command(program, "node", "--"+successorFlag, "--config", path)
	successor.Dir, successor.Stderr, successor.SysProcAttr = "/", os.Stderr, outliving()
	orders, err := successor.StdinPipe()
	if err != nil {
		return 0, err
	}
	defer orders.Close()
	answers, err := successor.StdoutPipe()
	if err != nil {
		return 0, err
	}
	defer context.AfterFunc(ctx, func() { answers.Close() })()
	if err := successor.Start(); err != nil {
		return 0, err
	}
	if !hears(answers) {
		return 0, errors.New("the new daemon could not be prepared, so nothing has changed")
	}
	if _, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", successor.Process.Pid)); err != nil {
		return 0, fmt.Errorf("tell systemd of the new daemon: %w", err)
	}
	if _, err := orders.Write([]byte{1}); err != nil || !hears(answers) {
		return 0, errors.New("the new daemon has not started, and the old one may have stopped")
	}
	return successor.Process.Pid, nil
}

// outliving makes a process that this one leaves behind. Under systemd it is systemd's own child from the start,
// since a stop or a restart does not wait for a main process that was named while it had another parent.
func outliving() *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if os.Getenv("NOTIFY_SOCKET") != "" {
		attributes.Cloneflags = syscall.CLONE_PARENT
	}
	return attributes
}

func hears(r io.Reader) bool {
	_, err := io.ReadFull(r, make([]byte, 1))
	return err == nil
}

// takeOver is the daemon's side.
func takeOver(ctx context.Context, cfg config.Node, log *slog.Logger) error {
	successor, err := node.Prepare(ctx, cfg, log)
	if err != nil {
		return err
	}
	say := func() { _, _ = os.Stdout.Write([]byte{1}) } // the command may have gone
	if say(); !hears(os.Stdin) {
		return errors.New("the reload was interrupted, so the running daemon goes on")
	}
	return successor.Run(ctx, nil, say)
}
