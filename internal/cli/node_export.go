package cli

import (
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/control/copies"
	"github.com/driftdesk/driftdesk/internal/control/snapshots"
	"github.com/driftdesk/driftdesk/internal/net/config"
	"github.com/driftdesk/driftdesk/internal/node"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func newNodeExportCommand() *cobra.Command {
	var export node.Export
	var imageFile string
	var open func(path string) (*source.Source, error)
	cmd := &cobra.Command{
		Use:   "export FOLDER FILE",
		Short: "Save a disk or a snapshot from a node's folder to a raw file",
		Long: `Save the disk in a desktop's folder to a new raw file, for 'desktop import'. Run it on the node's machine.

The folder is in the data folder's "aside", or in the "desktops" of a data folder that no daemon uses.
For one in "snapshots", give --snapshot too. Without that, the command lists them.
It needs no cluster, and changes nothing there. Of a damaged copy it saves what can be read, and says so.`,
		Example: `  driftdesk node export /var/lib/driftdesk/aside/alice.3f9c@unlisted-0-1 alice.raw
  driftdesk node export /var/lib/driftdesk/snapshots/alice.3f9c alice.raw --snapshot before-upgrade`,
		Args: takes("FOLDER", "FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			export.Folder = args[0]
			if _, err := os.Stat(export.Folder); err != nil {
				return err
			}
			if imageFile == "" && cmd.Flags().Changed("sha256") {
				return exitf(exitUsage, "--sha256 checks the file that --image names")
			} else if imageFile != "" {
				disk, err := open(imageFile)
				if err != nil {
					return err
				}
				defer disk.Close()
				export.Image = disk
			}
			var got node.Exported
			err := createWhole(args[1], func(f *os.File) (err error) {
				got, err = export.To(cmd.Context(), f)
				return err
			})
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			show.Line(out, "the disk is saved to %s", args[1])
			if l := got.Label; l != nil {
				show.Line(out, "it was that of %s%s, a %s guest with %d MiB of memory on image %s", l.Name, either(l.User == "", "", " (user "+l.User+")"), l.Guest, l.MemoryBytes>>20, l.Image)
			} else {
				show.Line(out, "the folder has no label, so its image and its size could not be checked: check the file systems on it")
			}
			if s := got.Snapshot; s != nil {
				show.Line(out, "it is snapshot %s, of the disk as it was at %s", s.Name, show.Time(timestamppb.New(s.At)))
			} else if c := got.Checkpoint; c != nil {
				show.Line(out, "it is a checkpoint, of the disk as it was at %s, in epoch %d", show.Time(timestamppb.New(c.At)), c.Epoch)
			} else if got.Label != nil && got.Label.Standby {
				show.Line(out, "it is a standby with no checkpoint, so it is a mixture of moments, and some blocks may be the image's: prefer any other copy")
			} else {
				show.Line(out, "its position is %d.%d.%d; of one site's replicas, the highest is the latest", got.Position.Term.Epoch, got.Position.Term.Index, got.Position.Seq)
			}
			if !got.Whole {
				show.Line(out, "the copy is damaged or was still being filled, so some blocks may be older than they were: prefer another node's copy, or check the file systems on it")
			}
			if got.Rotten > 0 {
				show.Line(out, "%d of its blocks had rotted, and have the image's content", got.Rotten)
			}
			if got.Zeroed > 0 {
				show.Line(out, "%d blocks of its image had rotted, and are zeros: for those, give a good copy with --layers or --image", got.Zeroed)
			}
			if got.Undo != 0 {
				return exitf(exitFailed, "the disk was being rolled back, so the file may be a mixture that the desktop never had: export the disk as it was before with --snapshot %v, "+
					"from the folder %s of this or another node's data folder. If no node has that snapshot, the rollback had yet to write",
					got.Undo, filepath.Join(snapshots.DirName, copies.Folder(got.Label.Name, got.Label.ID)))
			}
			return nil
		},
	}
	cmd.Flags().StringVar(&export.Snapshot, "snapshot", "", "the `NAME` or ID of the one to save, from a folder of snapshots")
	cmd.Flags().StringArrayVar(&export.Layers, "layers", nil, "another `FOLDER` to look for layers in")
	cmd.Flags().StringVar(&imageFile, "image", "", "the `FILE` that the desktop's image was imported from, in place of its layer")
	cmd.Flags().TextVar((*config.Size)(&export.Size), "size", config.Size(0), "the `SIZE` of a disk that had been grown, if the folder has no label")
	cmd.Flags().BoolVar(&export.Unchecked, "unchecked", false, "build on --image although the folder has no label to check it by")
	open = diskFileFlag(cmd, source.Open)
	return cmd
}
