package cli

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/node"
)

func newNodeExportCommand() *cobra.Command {
	var export node.Export
	cmd := &cobra.Command{
		Use:   "export FOLDER FILE",
		Short: "Save a disk that a node has set aside to a raw file",
		Long: `Save the disk in a desktop's folder to a new raw file, for 'desktop import'. Run it on the node's machine.

The folder is in the data folder's "aside", or in the "desktops" of a data folder that no daemon uses.
It needs no cluster, and changes nothing there. Of a damaged copy it saves what can be read, and says so.`,
		Example: "  driftdesk node export /var/lib/driftdesk/aside/alice.3f9c@unlisted-0-1 alice.raw",
		Args:    takes("FOLDER", "FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			export.Folder = args[0]
			if _, err := os.Stat(export.Folder); err != nil {
				return err
			}
			f, err := os.OpenFile(args[1], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			if err != nil {
				return err
			}
			got, err := export.To(cmd.Context(), f)
			if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
				return errors.Join(err, os.Remove(args[1]))
			}
			out := cmd.OutOrStdout()
			show.Line(out, "the disk is saved to %s", args[1])
			if l := got.Label; l != nil {
				show.Line(out, "it was that of %s%s, a %s guest with %d MiB of memory on image %s", l.Name, either(l.User == "", "", " (user "+l.User+")"), l.Guest, l.MemoryBytes>>20, l.Image)
			}
			if !got.Whole {
				show.Line(out, "the copy is damaged, so some blocks may be older than they were: check the file systems on it")
			}
			if got.Rotten > 0 {
				show.Line(out, "%d of its blocks had rotted, and have the image's content", got.Rotten)
			}
			return nil
		},
	}
	cmd.Flags().StringArrayVar(&export.Layers, "layers", nil, "another `FOLDER` to look for layers in")
	cmd.Flags().StringVar(&export.Image, "image", "", "a raw `FILE` of the desktop's image, in place of its layers")
	return cmd
}
