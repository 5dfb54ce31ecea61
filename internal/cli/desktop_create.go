package cli

import (
	"io"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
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
	var sleepAfter *durationpb.Duration
	sleepAfterFlag(cmd, &sleepAfter, " (default the setting sleep_after)")
	user, who, readGuest := ownerFlag(cmd), namesakeFlags(cmd), oneGuestFlags(cmd)
	return remote(cmd, func(cmd *cobra.Command, api *client.Client, args []string) error {
		wish, err := readGuest()
		if err != nil {
			return err
		}
		site, err := chooseSite(cmd, api, *site)
		if err != nil {
			return err
		}
		guest := wish.choose()
		if err := who.settle(cmd.Context(), api, *user); err != nil {
			return err
		}
		answer, err := api.CreateDesktop(cmd.Context(), &apiv1.CreateDesktopRequest{
			SleepAfter: sleepAfter,
			RequestId:  client.NewID(), Name: args[0], Site: site, Image: *image, User: *user, SameUser: who.same,
			Guest: guest.kind, MemoryBytes: guest.memory, GuestArgs: guest.args,
		})
		if err != nil {
			return err
		}
		printNotice(cmd, answer)
		if err := errIfSleepless(answer.GetDesktop(), sleepAfter); err != nil {
			return err
		}
		return output(answer.GetDesktop(), func(w io.Writer) { printState(w, answer.GetDesktop()) })
	})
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
