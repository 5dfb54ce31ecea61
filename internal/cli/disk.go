package cli

import (
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/accept"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/cli/portable"
	"github.com/driftdesk/driftdesk/internal/guest/nbd"
)

func newDiskCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "disk", Short: "Reach a desktop's disk"}
	cmd.AddCommand(newDiskServeCommand())
	return cmd
}

func newDiskServeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "serve NAME",
		Short: "Serve a desktop's disk on this machine over NBD",
		Long: `Serve a desktop's disk on this machine over NBD, and print its URI. Runs until Ctrl-C.

The endpoint follows the desktop: during a move or a fault, requests wait instead of failing.
The desktop must be stopped, or be one that never uses its disk, such as one made with
--workload off. Starting any other desktop ends the command.

NAME@SNAPSHOT serves one of its snapshots, read-only, whether or not the desktop runs.

The address is open only to you, and not to other users of this machine.`,
		Example: `  driftdesk disk serve alice --listen ./alice.sock &
  qemu-img compare reference.raw 'nbd+unix:///?socket=alice.sock'`,
		Args: takes("NAME"),
	}
	address := cmd.Flags().String("listen", "", "a unix socket's `PATH`, or a loopback HOST:PORT (default a socket in a new private folder)")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		if *address == "" {
			dir, err := os.MkdirTemp(os.Getenv("XDG_RUNTIME_DIR"), "driftdesk-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(dir)
			*address = filepath.Join(dir, "nbd.sock")
		}
		listener, err := portable.Listen(cmd, *address)
		if err != nil {
			return err
		}
		defer listener.Close()
		disk, err := api.Near(cmd.Context(), args[0]).Disk(cmd.Context(), args[0])
		if err != nil {
			return fmt.Errorf("open the disk of %s: %w", args[0], err)
		}
		defer disk.Close()
		show.Line(cmd.OutOrStdout(), "%s", nbdURI(listener.Addr()))
		if strings.Contains(args[0], "@") {
			return serveDisk(cmd, listener, nbd.ReadOnly{Client: disk})
		}
		return serveDisk(cmd, listener, disk)
	})
}

func nbdURI(address net.Addr) string {
	if address.Network() == "tcp" {
		return "nbd://" + address.String()
	}
	return "nbd+unix:///?socket=" + strings.NewReplacer("%2F", "/", "+", "%20").Replace(url.QueryEscape(address.String()))
}

type remoteDisk interface {
	nbd.Device
	Done() <-chan struct{}
	Err() error
}

// serveDisk runs until it is interrupted, which is not an error, or the cluster refuses the disk.
func serveDisk(cmd *cobra.Command, listener net.Listener, disk remoteDisk) error {
	group, ctx := errgroup.WithContext(cmd.Context())
	group.Go(func() error {
		defer listener.Close()
		select {
		case <-ctx.Done():
		case <-disk.Done():
		}
		return disk.Err()
	})
	group.Go(func() error {
		for {
			conn, err := accept.Next(ctx, listener.Accept, func(err error) { show.Line(cmd.ErrOrStderr(), "driftdesk: new connections wait: %v", err) })
			if err != nil {
				return nil //nolint:nilerr // the other goroutine says why it has ended
			}
			group.Go(func() error {
				err := nbd.Serve(ctx, conn, func(string) (nbd.Device, error) { return disk, nil })
				if err != nil && ctx.Err() == nil {
					show.Line(cmd.ErrOrStderr(), "driftdesk: %v", err)
				}
				return nil
			})
		}
	})
	return group.Wait()
}
