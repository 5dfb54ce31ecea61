package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
	"github.com/driftdesk/driftdesk/internal/storage/image/qcow2"
	"github.com/driftdesk/driftdesk/internal/storage/image/source"
)

func newDesktopExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export NAME FILE",
		Short: "Write a desktop's disk, a snapshot or its changes to a raw or qcow2 file",
		Long: `Write a desktop's whole disk, image included, to a new raw or qcow2 file.

A running desktop is not paused. The file is its disk at one moment near the end of the export,
as a power cut would have left it. Memory is not exported.

NAME@SNAPSHOT exports a snapshot. With --since, the file holds only what differs from another snapshot,
as a qcow2 on top of the export of that. qemu-img and 'desktop import' read such a chain.`,
		Example: `  driftdesk desktop export alice alice.qcow2
  driftdesk desktop export alice alice.img --format raw
  driftdesk desktop export alice@tuesday tuesday.qcow2 --since monday --backing monday.qcow2`,
		Args: takes("NAME", "FILE"),
	}
	format := cmd.Flags().String("format", "", "raw or qcow2 (default qcow2 if FILE ends in .qcow2, and otherwise raw)")
	since := cmd.Flags().String("since", "", "write only what differs from this `SNAPSHOT`")
	backing := cmd.Flags().String("backing", "", "the qcow2 `FILE` to which that snapshot was exported")
	cmd.MarkFlagsRequiredTogether("since", "backing")
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		name, path := args[0], args[1]
		format := cmp.Or(*format, either(filepath.Ext(path) == ".qcow2" || *since != "", "qcow2", "raw"))
		if format != "raw" && format != "qcow2" {
			return exitf(exitUsage, "--format is raw or qcow2, not %q", format)
		}
		desktop, snapshot, _ := strings.Cut(name, "@")
		q := &apiv1.ExportDiskRequest{Name: name, Since: strings.TrimPrefix(*since, desktop+"@")}
		var label qcow2.Label
		var err error
		if cmd.Flags().Changed("since") {
			if q.GetSince() == "" || *backing == "" || snapshot == "" || format != "qcow2" {
				return exitf(exitUsage, "--since takes a snapshot, and needs NAME@SNAPSHOT, a --backing file and the format qcow2")
			}
			if label, err = labelOn(*backing, path); err != nil {
				return err
			} else if label.BackingContent == "" {
				return exitf(exitRefused, "%s does not say which snapshot it is of, as after qemu-img has rewritten it, or if it is of a desktop's present disk: export %s@%s to it again", *backing, desktop, q.GetSince())
			}
		}
		var list *apiv1.ListSnapshotsResponse
		if snapshot != "" { // since a node of the release before would take it for a bad name
			if list, err = api.ListSnapshots(cmd.Context(), &apiv1.ListSnapshotsRequest{Name: desktop}); err != nil {
				return err
			}
		}
		if list.GetHostless() == "" {
			api = api.Near(cmd.Context(), desktop)
		}
		err = createWhole(path, func(f *os.File) error {
			return export(cmd.Context(), api, q, f, format, label)
		})
		if err != nil {
			return err
		}
		show.Line(cmd.OutOrStdout(), "%s is exported to %s as %s%s", name, path, format, either(*backing == "", "", ", on top of "+*backing))
		return nil
	})
}

func newDesktopImportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import NAME FILE",
		Short: "Create a desktop from a raw or qcow2 disk, and boot it",
		Long: `Create a desktop from a raw or qcow2 disk, such as one from 'desktop export', and boot it. For a chain of exports, give its last file.

The disk becomes a layer that only this desktop uses. With --on, the layer keeps only what differs
from that image, so it takes less room and the desktop's first move sends less.

A disk that a PC boots gets a virtual machine. Any other gets a stand-in, which leaves it alone unless it is given a --workload.`,
		Example: "  driftdesk desktop import alice alice.qcow2 --on debian --memory 2GiB --user alice",
		Args:    takes("NAME", "FILE"),
	}
	parent, open := cmd.Flags().String("on", "", "the `IMAGE` that the disk began as"), diskFileFlag(cmd, source.OpenChain)
	site, user, who, readGuest, output := siteChoice(cmd), ownerFlag(cmd), namesakeFlags(cmd), oneGuestFlags(cmd), jsonFlag(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) (err error) {
		ctx, id := cmd.Context(), client.NewID()
		wish, err := readGuest()
		if err != nil {
			return err
		}
		if err := cluster.CheckUser(*user); err != nil && *user != "" {
			return exitf(exitUsage, "--user: %w", err)
		}
		disk, err := open(args[1])
		if err != nil {
			return err
		}
		defer disk.Close()
		guest, err := guestOfFile(wish, args[1], disk)
		if err != nil {
			return err
		}
		q := &apiv1.CreateDesktopRequest{
			RequestId: id, Name: args[0], User: *user, SameUser: who.same, Image: cluster.ImportName(id), PrivateImage: true,
			Guest: guest.kind, MemoryBytes: guest.memory, GuestArgs: guest.args,
		}
		if err := errIfNameTaken(ctx, api, q.GetName()); err != nil {
			return err
		}
		if err := who.settle(ctx, api, *user); err != nil {
			return err
		}
		if api, _, err = api.At(ctx, *site); err != nil {
			return err
		}
		imported, err := api.ImportPrivate(ctx, q.GetImage(), *parent, disk)
		if err != nil {
			return err
		}
		q.Site = imported.GetSite()
		answer, err := createOnPrivateImage(ctx, api, q)
		if err != nil {
			return err
		}
		printNotice(cmd, answer)
		return output(answer.GetDesktop(), func(w io.Writer) { printState(w, answer.GetDesktop()) })
	})
}

// errIfNameTaken spares the making of an image whose desktop would be refused.
func errIfNameTaken(ctx context.Context, api *client.Client, name string) error {
	taken, err := api.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name, WithDeleted: true})
	if connect.CodeOf(err) == connect.CodeNotFound {
		return nil
	}
	return cmp.Or(err, exitf(exitRefused, "desktop %s %s, or choose another name", name,
		either(taken.GetDesktop().GetDeletion() == nil, "already exists: delete and erase it first", "is deleted, and keeps its name: erase it first")))
}

// createOnPrivateImage then removes the image's name, with which the user's data would be kept after the desktop's deletion, and others could boot from it.
func createOnPrivateImage(ctx context.Context, api *client.Client, q *apiv1.CreateDesktopRequest) (*apiv1.CreateDesktopResponse, error) {
	answer, err := api.CreateDesktop(ctx, q)
	remove := &apiv1.RemoveImageRequest{Name: q.GetImage(), Site: q.GetSite(), Erase: client.Refused(err)} // after any other failure, the desktop may yet be made
	if _, failure := api.RemoveImage(context.WithoutCancel(ctx), remove); failure != nil {
		err = errors.Join(err, fmt.Errorf("image %s is left over, and needs 'image rm': %w", q.GetImage(), failure))
	}
	return answer, err
}

// guestOfFile chooses before anything is sent. A stand-in is idle unless it is given a workload, since any disk that is imported holds somebody's data.
func guestOfFile(w guestWish, path string, disk client.Source) (guestChoice, error) {
	head := make([]byte, choice.HeadBytes)
	for e, err := range disk.Extents() {
		if err != nil {
			return guestChoice{}, err
		}
		if e.Offset >= choice.HeadBytes {
			break
		}
		copy(head[e.Offset:], e.Data)
	}
	chosen, err := w.on(choice.Inspect(head))
	if err != nil {
		return guestChoice{}, exitf(exitRefused, "%s %w", path, err)
	}
	if w.profile == nil {
		chosen.profile = new(idleProfile)
	}
	return chosen.choose(), nil
}
