package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/net/config"
)

// refuseEmptyFlags keeps a variable that is not set from meaning every site, another cluster or a workload that writes.
func refuseEmptyFlags(cmd *cobra.Command) error {
	for _, name := range []string{"client", "desktop", "from", "on", "plan", "sha256", "site", "to", "workload"} {
		if flag := cmd.Flag(name); flag != nil && flag.Changed && strings.Trim(flag.Value.String(), "[]") == "" {
			return fmt.Errorf("--%s is empty", name)
		}
	}
	return nil
}

// lifeFlag adds --for, which unlike the usual flag for a duration takes days.
func lifeFlag(cmd *cobra.Command, otherwise time.Duration, usage string) *time.Duration {
	life := new(config.Duration)
	cmd.Flags().TextVar(life, "for", config.Duration(otherwise), usage+": a `TIME` such as 12h or 7d")
	return (*time.Duration)(life)
}

func siteFilter(cmd *cobra.Command) *string {
	return cmd.Flags().String("site", "", "only this `SITE` (default every site)")
}

func siteChoice(cmd *cobra.Command) *string {
	return cmd.Flags().String("site", "", "the `SITE` (default that of the first node in the client file that answers)")
}

func userFilter(cmd *cobra.Command) *string {
	return cmd.Flags().String("user", "", "only this `USER`'s (default everyone's)")
}

func nodeFileFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("config", config.DefaultNodePath, "the node's `FILE`")
}
