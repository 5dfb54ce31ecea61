package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newImageSkewCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "skew",
		Short: "Show which site lacks which layer",
		Long: `Show which nodes lack which layers, of every image that a site names or a desktop uses.

A move to a site where every node lacks a layer waits until that layer has crossed the uplink.`,
		Example: `  driftdesk image skew
  driftdesk image skew --json`,
		Args: takes(),
	}
	output := jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		skew, err := api.GetImageSkew(cmd.Context(), new(apiv1.GetImageSkewRequest))
		if err != nil {
			return err
		}
		return cmp.Or(output(skew, func(w io.Writer) { printSkew(w, skew.GetImages()) }),
			incomplete(slices.Concat(skew.GetUnreachableSites(), skew.GetUnreachableNodes())))
	})
}

func printSkew(w io.Writer, images []*apiv1.ImageSkew) {
	summary := [][]string{{"IMAGE", "LAYERS", "DESKTOPS", "NAMED AT", "COMPLETE AT"}}
	missing := [][]string{{"IMAGE", "SITE", "LACKS LAYER", "ON"}}
	for _, image := range images {
		var desktops, named, complete uint32
		for _, site := range image.GetSites() {
			if desktops += site.GetDesktops(); site.GetNamed() {
				named++
			}
			if len(site.GetLacks()) == 0 {
				complete++
			}
			for _, lack := range site.GetLacks() {
				nodes := either(lack.GetWholeSite(), "every node", strings.Join(lack.GetNodes(), " "))
				missing = append(missing, []string{image.GetName(), site.GetSite(), shortLayers(lack.GetLayer()), nodes})
			}
		}
		sites := func(n uint32) string { return fmt.Sprintf("%d of %d sites", n, len(image.GetSites())) }
		summary = append(summary, []string{image.GetName(), shortLayers(image.GetLayers()...), fmt.Sprint(desktops), sites(named), sites(complete)})
	}
	show.Table(w, summary)
	show.Section(w, missing)
}
