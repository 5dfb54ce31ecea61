package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
	"github.com/driftdesk/driftdesk/internal/guest/choice"
)

func newDesktopCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "create NAME --image IMAGE",
		Short: "Create a desktop and boot it",
		Long: `Create a desktop and boot it.

If the image is a disk that a PC boots, the desktop is a virtual machine.

Otherwise it is a stand-in that does office work, unless --workload gives it a TOML profile.
With --workload off, it leaves its memory alone and never uses its disk.
Unless the image is blank, it uses its disk only if you ask: with --workload, or over
a partition table or a file system only with --guest standin.`,
		Example: `  driftdesk desktop create alice --image debian --user alice
  driftdesk desktop create bob --image blank --site harbor --memory 1GiB --workload busy.toml
  driftdesk desktop create carol --image debian --memory 2GiB --cpus 4 --ssh-key carol.pub`,
		Args: takes("NAME"),
	}
	image, site, output := requiredFlag(cmd, "image", "the `IMAGE` that its disk starts as"), siteChoice(cmd), jsonFlag(cmd)
	user, same, readGuest := ownerFlag(cmd), sameUserFlag(cmd), oneGuestFlags(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		wish, err := readGuest()
		if err != nil {
			return err
		}
		site, err := chooseSite(cmd, api, *site)
		if err != nil {
			return err
		}
		asked := wish.choose()
		guest, err := spareDisk(cmd.Context(), api, asked, *image, site)
		if err != nil {
			return err
		}
		answer, err := api.CreateDesktop(cmd.Context(), &apiv1.CreateDesktopRequest{
			RequestId: client.NewID(), Name: args[0], Site: site, Image: *image, User: *user, SameUser: *same,
			Guest: guest.kind, MemoryBytes: guest.memory, GuestArgs: guest.args,
		})
		if err != nil {
			return err
		}
		if guest != asked {
			show.Line(cmd.ErrOrStderr(), "%s", choice.Notice(*image, args[0]))
		}
		printNotice(cmd, answer)
		return output(answer.GetDesktop(), func(w io.Writer) { printState(w, answer.GetDesktop()) })
	})
}

// spareDisk keeps a stand-in that nobody has asked for off the disk, which a node of an earlier release would not. The node still chooses the kind.
func spareDisk(ctx context.Context, api *client.Client, g guestChoice, image, site string) (guestChoice, error) {
	_, cautious, _ := choice.Choose(choice.Content{}, g.args)
	if g.kind != "" || cautious == "" || cautious == g.args {
		return g, nil
	}
	found, err := api.FindImage(ctx, &apiv1.FindImageRequest{Name: image, Site: site})
	if err == nil && found.GetImage() == nil { // a site that lacks it takes it from the one that is asked
		found, err = api.FindImage(ctx, &apiv1.FindImageRequest{Name: image})
	}
	if found.GetImage() == nil {
		return g, err
	}
	disk, err := inspect(ctx, api, found.GetImage())
	_, g.args, _ = choice.Choose(disk, g.args) // which refuses no Args that say nothing
	return g, err
}

// printNotice prints what an answer has to add, if it is of a kind that can.
func printNotice(cmd *cobra.Command, answer desktopAnswer) {
	if noted, ok := answer.(interface{ GetNotice() string }); ok && noted.GetNotice() != "" {
		show.Line(cmd.ErrOrStderr(), "%s", noted.GetNotice())
	}
}

func ownerFlag(cmd *cobra.Command) *string {
	return cmd.Flags().String("user", "", "the `USER` whose tokens open it (default nobody)")
}
