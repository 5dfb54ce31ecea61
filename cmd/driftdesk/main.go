// Driftdesk moves running desktops between edge sites. This one program is the node, its
// command-line client and the lab.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/driftdesk/driftdesk/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // a second signal ends the process at once
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
