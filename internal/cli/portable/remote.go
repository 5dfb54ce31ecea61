package portable

import (
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

// ThroughFlag is for commands that must reach a site which has no WAN, since a client file lists the nodes of only a few sites.
const ThroughFlag = "through"

// Remote makes cmd a command that calls a cluster, with the flags that say how to reach it.
func Remote(cmd *cobra.Command, run func(cmd *cobra.Command, api *client.Client, args []string) error) *cobra.Command {
	load := ClientFlag(cmd)
	patience := PatienceFlag(cmd)
	call := func(settings config.Client, args []string) error {
		var told sync.Once
		api := client.New(settings, client.WithPatience(*patience), client.OnSilentSite(func(err error) bool {
			if onlyAsks(cmd) && !cmd.Flags().Changed("retry-for") {
				return false
			}
			told.Do(func() { show.Line(cmd.ErrOrStderr(), "%s; trying again for %v", client.Message(err), *patience) })
			return true
		}))
		defer api.Close()
		return run(cmd, api, args)
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		settings, err := load()
		if err != nil {
			return err
		}
		if through, _ := cmd.Flags().GetString(ThroughFlag); through != "" { // empty without the flag
			settings.API = []string{net.JoinHostPort(SplitAddress(through, config.DefaultAPIPort))}
		}
		return call(settings, args)
	}
	return cmd
}

// SplitAddress takes a host with or without a port.
func SplitAddress(address string, otherwise int) (host, port string) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return strings.Trim(address, "[]"), strconv.Itoa(otherwise)
	}
	return host, port
}

// onlyAsks reports whether a command changes nothing. For such a one, that a site is silent is an answer, and not worth waiting out.
func onlyAsks(cmd *cobra.Command) bool {
	dryRun, _ := cmd.Flags().GetBool("dry-run") // false without the flag
	return dryRun || slices.Contains([]string{"show", "list", "ready", "export"}, cmd.Name())
}

// PatienceFlag adds --retry-for to cmd.
func PatienceFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("retry-for", client.DefaultPatience, "how long to keep trying while the cluster is unavailable")
}

// Incomplete is the error, if any, of a command that has printed what only some sites said.
func Incomplete(unreachable []string) error {
	if len(unreachable) == 0 {
		return nil
	}
	return Exitf(ExitUnreachable, "no answer from %s", strings.Join(unreachable, ", "))
}
