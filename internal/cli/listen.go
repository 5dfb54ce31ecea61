package cli

import (
	"errors"
	"net"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/user/local"
)

// listenLocally listens at the address of --listen, for a command that serves.
func listenLocally(cmd *cobra.Command, address string) (net.Listener, error) {
	outliveReaders()
	listener, err := local.Listen(cmd.Context(), address, func(err error) { show.Line(cmd.ErrOrStderr(), "driftdesk: %v", err) })
	if errors.As(err, new(local.AddressError)) {
		return nil, exitf(exitUsage, "--listen %w", err)
	}
	return listener, err
}
