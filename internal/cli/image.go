package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func newImageCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "image", Short: "Import, roll out, check and remove base images"}
	cmd.AddCommand(newImageImportCommand(), newImageStackCommand(), newImageListCommand(), newImageSkewCommand())
	cmd.AddCommand(newImagePushCommand(), newImageVerifyCommand(), newImageRemoveCommand())
	return cmd
}

func newImageImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import FILE --name NAME",
		Short: "Import a raw or qcow2 disk as an image",
		Long: `Import a raw or qcow2 disk as a layer, and name the resulting image at one site.

With --on, the file is still a whole disk, and the new layer keeps only the blocks that differ
from the parent. Other sites fetch layers when a desktop needs them.`,
		Example: `  driftdesk image import debian.qcow2 --name debian
  driftdesk image import office.raw --name office --on debian --site downtown`,
		Args: takes("FILE"),
	}
	name, site, output := nameFlag(cmd), siteChoice(cmd), jsonFlag(cmd)
	parent, open := cmd.Flags().String("on", "", "the `PARENT` image to stack the new layer on"), diskFileFlag(cmd, source.Open)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		source, err := open(args[0])
		if err != nil {
			return err
		}
		defer source.Close()
		api, node, err := api.At(cmd.Context(), *site)
		if err != nil {
			return err
		}
		old, err := findImage(cmd.Context(), api, string(node.Site()), *name)
		if err != nil {
			return err
		}
		if old != nil && source.Doubt() != "" {
			return exitf(exitRefused, "image %s is not replaced by a file that may not be a disk (%s)", *name, forceRaw)
		}
		imported, err := api.Import(cmd.Context(), *name, *parent, source)
		if err != nil {
			return err
		}
		sayReplaced(cmd, old, imported)
		return output(imported, func(w io.Writer) { printImage(w, imported) })
	})
}

func newImageStackCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "stack LAYER... --name NAME",
		Short: "Name a list of existing layers as an image",
		Long: `Name a list of existing layers, bottom first, as an image at one site.

A layer is given by its whole SHA-256, which 'image list --json' prints.`,
		Example: `  layers=$(driftdesk image list --site harbor --json | jq -r '.images[] | select(.name == "office").layers[]')
  driftdesk image stack $layers --name office --site downtown`,
		Args: func(_ *cobra.Command, layers []string) error {
			for _, layer := range layers {
				if _, err := page.ParseHash(layer); err != nil {
					return err
				}
			}
			return takes("LAYER")(nil, layers[:min(len(layers), 1)])
		},
	}
	name, site, output := nameFlag(cmd), siteChoice(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, layers []string) error {
		site, err := chooseSite(cmd, api, *site)
		if err != nil {
			return err
		}
		old, err := findImage(cmd.Context(), api, site, *name)
		if err != nil {
			return err
		}
		answer, err := api.StackImage(cmd.Context(), &apiv1.StackImageRequest{Name: *name, Site: site, Layers: layers})
		if err != nil {
			return err
		}
		sayReplaced(cmd, old, answer.GetImage())
		return output(answer.GetImage(), func(w io.Writer) { printImage(w, answer.GetImage()) })
	})
}

func newImageListCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "list", Short: "List images", Example: "  driftdesk image list --site downtown", Args: takes()}
	site, output := siteFilter(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, _ []string) error {
		list, err := api.ListImages(cmd.Context(), &apiv1.ListImagesRequest{Site: *site})
		if err != nil {
			return err
		}
		return cmp.Or(output(list, func(w io.Writer) { printImages(w, list.GetImages()) }), incomplete(list.GetUnreachableSites()))
	})
}

// findImage returns the image that has a name at a site, or nil.
func findImage(ctx context.Context, api *client.Client, site, name string) (*apiv1.Image, error) {
	list, err := api.ListImages(ctx, &apiv1.ListImagesRequest{Site: site})
	for _, image := range list.GetImages() {
		if image.GetName() == name {
			return image, nil
		}
	}
	return nil, cmp.Or(err, incomplete(list.GetUnreachableSites()))
}

// sayReplaced tells of an image that has lost its name to another, and how to undo that.
func sayReplaced(cmd *cobra.Command, old, now *apiv1.Image) {
	if old != nil && !slices.Equal(old.GetLayers(), now.GetLayers()) {
		show.Line(cmd.ErrOrStderr(), "this replaces image %s at %s for new desktops; to go back, run 'driftdesk image stack %s --name %[1]s --site %[2]s'",
			old.GetName(), old.GetSite(), strings.Join(old.GetLayers(), " "))
	}
	if old.GetPushed() && !now.GetPushed() {
		show.Line(cmd.ErrOrStderr(), "image %s is no longer rolled out at %s, and other sites keep the old one: run 'driftdesk image push %[1]s --from %[2]s'", old.GetName(), old.GetSite())
	}
}

func nameFlag(cmd *cobra.Command) *string {
	return requiredFlag(cmd, "name", "the image's `NAME`")
}

func printImage(w io.Writer, i *apiv1.Image) {
	facts := [][]string{{"name", i.GetName()}, {"site", i.GetSite()}, {"size", show.Bytes(i.GetSizeBytes())}}
	show.Table(w, append(facts, layerRows(i.GetLayers())...))
}

func layerRows(layers []string) (rows [][]string) {
	for i, layer := range layers {
		rows = append(rows, []string{fmt.Sprint("layer ", i+1), layer})
	}
	return rows
}

func printImages(w io.Writer, images []*apiv1.Image) {
	rows := [][]string{{"NAME", "SITE", "SIZE", "LAYERS"}}
	for _, i := range images {
		rows = append(rows, []string{i.GetName(), i.GetSite(), show.Bytes(i.GetSizeBytes()), shortLayers(i.GetLayers()...)})
	}
	show.Table(w, rows)
}

func shortLayers(layers ...string) string {
	var short []string
	for _, layer := range layers {
		short = append(short, fmt.Sprintf("%.12s", layer))
	}
	return strings.Join(short, " ")
}
