package portable

import (
	"errors"
	"net"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/user/local"
)

// Listen listens at the address of --listen, for a command that serves.
func Listen(cmd *cobra.Command, address string) (net.Listener, error) {
	OutliveReaders()
	listener, err := local.Listen(cmd.Context(), address, func(err error) { show.Line(cmd.ErrOrStderr(), "driftdesk: %v", err) })
	if errors.As(err, new(local.AddressError)) {
		return nil, Exitf(ExitUsage, "--listen %w", err)
	}
	return listener, err
}
