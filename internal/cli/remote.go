package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/net/config"
)

const clientVariable = "DRIFTDESK_CLIENT"

// throughFlag is for commands that must reach a site which has no WAN, since a client file lists the nodes of only a few sites.
const throughFlag = "through"

// remote makes cmd a command that calls a cluster, with the flags that say how to reach it.
func remote(cmd *cobra.Command, run func(cmd *cobra.Command, api *client.Client, args []string) error) *cobra.Command {
	load := clientFlag(cmd)
	patience := patienceFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		settings, err := load()
		if err != nil {
			return err
		}
		if through, _ := cmd.Flags().GetString(throughFlag); through != "" { // empty without the flag
			settings.API = []string{net.JoinHostPort(splitAddress(through, config.DefaultAPIPort))}
		}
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
	return cmd
}

// onlyAsks reports whether a command changes nothing. For such a one, that a site is silent is an answer, and not worth waiting out.
func onlyAsks(cmd *cobra.Command) bool {
	dryRun, _ := cmd.Flags().GetBool("dry-run") // false without the flag
	return dryRun || slices.Contains([]string{"show", "list", "ready", "export"}, cmd.Name())
}

func patienceFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("retry-for", client.DefaultPatience, "how long to keep trying while the cluster is unavailable")
}

// clientFlag adds --client to cmd.
func clientFlag(cmd *cobra.Command) (load func() (config.Client, error)) {
	path := cmd.Flags().String("client", "", "client settings `FILE` (default $"+clientVariable+", or ~/.config/driftdesk/client.toml)")
	return func() (config.Client, error) { return loadClient(cmp.Or(*path, os.Getenv(clientVariable))) }
}

const clientAdvice = "name a client file with --client or $" + clientVariable

func defaultClientPath() (string, error) {
	dir, err := os.UserConfigDir()
	if err != nil {
		return "", exitf(exitUsage, "%w: %s", err, clientAdvice)
	}
	return filepath.Join(dir, "driftdesk", "client.toml"), nil
}

func loadClient(path string) (config.Client, error) {
	if path != "" {
		return config.LoadClient(path)
	}
	path, err := defaultClientPath()
	if err != nil {
		return config.Client{}, err
	}
	settings, err := config.LoadClient(path)
	if errors.Is(err, fs.ErrNotExist) {
		err = exitf(exitUsage, "%s does not exist: %s", path, clientAdvice)
	}
	return settings, err
}

// chooseSite returns site, or if that is empty, the site of the first node that answers. Left
// to the node that takes the call, the choice could differ when the call is repeated.
func chooseSite(cmd *cobra.Command, api *client.Client, site string) (string, error) {
	if site != "" {
		return site, nil
	}
	_, node, err := api.At(cmd.Context(), "")
	return string(node.Site()), err
}

// incomplete is the error, if any, of a command that has printed what only some sites said.
func incomplete(unreachable []string) error {
	if len(unreachable) == 0 {
		return nil
	}
	return exitError{exitUnreachable, fmt.Errorf("no answer from %s", strings.Join(unreachable, ", "))}
}
