package cli

import (
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/client"
)

// chooseSite returns site, or if that is empty, the site of the first node that answers. Left
// to the node that takes the call, the choice could differ when the call is repeated.
func chooseSite(cmd *cobra.Command, api *client.Client, site string) (string, error) {
	if site != "" {
		return site, nil
	}
	_, node, err := api.At(cmd.Context(), "")
	return string(node.Site()), err
}
