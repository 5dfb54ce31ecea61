package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newImagePushCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "push NAME",
		Short: "Roll an image out to every site, or to some",
		Long: `Name an image at other sites, and have every node there fetch its layers.

The command returns once the sites have recorded the rollout. Each layer then enters each site once,
in idle link time, and spreads on the LAN. A move or a boot that needs a layer fetches it at once.
'driftdesk image skew' shows what has yet to arrive.`,
		Example: `  driftdesk image push office
  driftdesk image push office --from harbor --site downtown --site airport`,
		Args: takes("NAME"),
	}
	from := cmd.Flags().String("from", "", "the `SITE` whose image is meant, if sites have different ones under the name")
	sites := cmd.Flags().StringSlice("site", nil, "only to this `SITE`; may be repeated (default every site)")
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.PushImage(cmd.Context(), &apiv1.PushImageRequest{Name: args[0], FromSite: *from, Sites: *sites, All: len(*sites) == 0})
		if err != nil {
			return err
		}
		return unfinished(answer.GetUnreachableSites(), output(answer, func(w io.Writer) {
			printSitesOf(w, "image %s is rolling out to %s; 'driftdesk image skew' shows what has yet to arrive", answer.GetImages())
		}))
	})
}

func newImageRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rm NAME",
		Short: "Remove an image's name, at every site or at one",
		Long: `Remove an image's name, and end its rollout. Desktops that were made from it keep working.

A node deletes a layer once nothing has needed it for collect_after, which is a day by default.
Until then, 'image stack' can name the layers again.`,
		Example: "  driftdesk image rm office-2025\n  driftdesk image rm office-2025 --site harbor",
		Args:    takes("NAME"),
	}
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		answer, err := api.RemoveImage(cmd.Context(), &apiv1.RemoveImageRequest{Name: args[0], Site: *site, All: *site == ""})
		if err != nil {
			return err
		}
		return unfinished(answer.GetUnreachableSites(), output(answer, func(w io.Writer) {
			printSitesOf(w, "removed image %s at %s", answer.GetImages())
		}))
	})
}

// printSitesOf fills format with the name and the sites of images that have one name.
func printSitesOf(w io.Writer, format string, images []*apiv1.Image) {
	var sites []string
	for _, image := range images {
		sites = append(sites, image.GetSite())
	}
	if len(images) > 0 {
		show.Line(w, format, images[0].GetName(), strings.Join(sites, ", "))
	}
}

// unfinished is the error of a change that some sites have missed, and otherwise err.
func unfinished(unreachable []string, err error) error {
	if missed := incomplete(unreachable); missed != nil {
		return fmt.Errorf("%w; run the command again when it can reach them", missed)
	}
	return err
}
