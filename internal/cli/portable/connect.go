package portable

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/net/guestnet"
	"github.com/driftdesk/driftdesk/internal/net/pki"
	"github.com/driftdesk/driftdesk/internal/user/follow"
	"github.com/driftdesk/driftdesk/internal/user/gateway"
)

const (
	services = "web or kv for a stand-in, and console or vnc for a qemu guest (or vnc-LAYOUT, as in vnc-de, for a viewer that types the wrong keys)"

	noCard = "--port is for a qemu guest with a network card; one that booted before the whole cluster was upgraded gets that when it is stopped and started"

	leastInterval = 20 * time.Millisecond

	// tryServiceWithin is how long a desktop has to say that it lacks a service, before it is given the benefit of the doubt.
	tryServiceWithin = 3 * time.Second
)

var errConnectStopped = errors.New("“driftdesk connect” was stopped")

func newConnectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "connect [NAME] --listen HOST:PORT",
		Short: "Reach a desktop's service from this machine, and have the desktop follow you",
		Long: `Serve one of a desktop's services, or a TCP port of a virtual machine, on this machine to any TCP client,
and print the address. Runs until Ctrl-C. A user who has one desktop need not name it.

Connections go through the nearest site, and a user's desktop is asked to move there. They last
through moves, and through changes of this machine's network. What happens is told on standard error.

The address is open only to you, and not to other users of this machine.`,
		Example: `  driftdesk connect --client carol.toml --listen 127.0.0.1:5900
  driftdesk connect carol --client carol.toml --listen 127.0.0.1:2222 --port 22
  driftdesk connect alice --client alice.toml --listen 127.0.0.1:8080
  driftdesk connect alice --client alice.toml --listen 127.0.0.1:6379 --service kv`,
		Args: func(cmd *cobra.Command, args []string) error {
			if len(args) == 0 {
				return nil
			}
			return Takes("NAME")(cmd, args)
		},
	}
	load, address := ClientFlag(cmd), RequiredFlag(cmd, "listen", "a loopback `HOST:PORT`, or a unix socket's path")
	service := cmd.Flags().String("service", "", "the `SERVICE` on the desktop: "+services+" (default vnc, or web for a stand-in)")
	port := cmd.Flags().Uint16("port", 0, "a TCP `PORT` in a qemu guest, in place of a service")
	cmd.MarkFlagsMutuallyExclusive("port", "service")
	cmd.Flags().Bool("follow", true, "ask for the desktop to move to the nearest site; with an operator's client file, only if this is given")
	interval := cmd.Flags().Duration("interval", follow.DefaultInterval, "the pace of measuring and deciding")
	serve := func(settings config.Client, desktop string) error {
		listener, err := Listen(cmd, *address)
		if err != nil {
			return err
		}
		defer listener.Close()
		teller := &follow.Teller{W: cmd.ErrOrStderr()}
		session, err := follow.Open(cmd.Context(), follow.Config{Desktop: desktop, Settings: settings, Interval: *interval, Stay: !follows(cmd, settings.Token), Notify: teller.Tell})
		if errors.Is(err, follow.ErrWhich) {
			return Exitf(ExitUsage, "%w", err)
		} else if err != nil {
			return err
		}
		defer session.Close()
		if *port != 0 {
			*service, err = follow.Port(*port), tryService(cmd.Context(), session, guestnet.Service, noCard)
		} else {
			*service = cmp.Or(*service, screenOf(session.Guest()))
			err = tryService(cmd.Context(), session, *service, "--service is "+services)
		}
		if err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s", listener.Addr())
		err = tokenTrouble(session.Serve(cmd.Context(), listener, *service))
		session.Farewell(cmd.Context(), listener.Addr(), inWords(cmp.Or(err, errConnectStopped)))
		return err
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if *interval < leastInterval {
			return Exitf(ExitUsage, "--interval must be %v or more", leastInterval)
		}
		if cmd.Flags().Changed("port") && *port == 0 {
			return Exitf(ExitUsage, "--port must be from 1 to 65535")
		}
		settings, err := load()
		if err != nil {
			return err
		}
		desktop := cmp.Or(args...)
		if desktop == "" && !pki.IsUserToken(settings.Token) {
			return Exitf(ExitUsage, "NAME is missing, and an operator has no desktop of their own")
		}
		return tokenTrouble(serve(settings, desktop))
	}
	return cmd
}

// screenOf returns the service in which a person works in that kind of guest.
func screenOf(guest string) string {
	if guest == "qemu" {
		return "vnc"
	}
	return "web"
}

// follows is false for an operator unless they ask, since the desktop is somebody else's.
func follows(cmd *cobra.Command, token string) bool {
	flag := cmd.Flag("follow")
	return flag.Value.String() == "true" && (flag.Changed || pki.IsUserToken(token))
}

func tryService(ctx context.Context, session *follow.Session, service, advice string) error {
	ctx, cancel := context.WithTimeout(ctx, tryServiceWithin)
	defer cancel()
	conn, err := session.Dial(ctx, service)
	if err == nil {
		conn.Close()
	} else if errors.Is(err, gateway.ErrNoService) {
		return Exitf(ExitRefused, "%w: %s", err, advice)
	}
	return nil
}

// tokenTrouble puts a gateway's refusal in a user's words.
func tokenTrouble(err error) error {
	const advice = "so your connections have ended: ask an operator for a new one"
	switch {
	case errors.Is(err, pki.ErrExpired):
		return Exitf(ExitRefused, "your token has expired, %s", advice)
	case errors.Is(err, pki.ErrRevoked):
		return Exitf(ExitRefused, "your token has been revoked, %s", advice)
	case errors.Is(err, gateway.ErrRevoked):
		return Exitf(ExitRefused, "%w", err)
	}
	return err
}
