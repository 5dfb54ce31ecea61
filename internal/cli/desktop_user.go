package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
	"github.com/driftdesk/driftdesk/internal/base/show"
)

func newDesktopAssignCommand() *cobra.Command {
	var user *string
	var keepMemory *bool
	var who *namesake
	cmd := desktopCommand("assign", "Give a desktop to a user, and shut out the one before", printUser,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			if err := who.settle(ctx, api, *user); err != nil {
				return nil, err
			}
			answer, err := api.AssignDesktop(ctx, &apiv1.AssignDesktopRequest{Name: name, User: *user, Nobody: *user == "", SameUser: who.same, KeepMemory: *keepMemory})
			for _, token := range answer.GetDesktop().GetTokens() {
				if who.same && err == nil { // their other desktops may have been a newcomer's too
					err = api.HandOnToken(ctx, *user, token.GetId())
				}
			}
			return answer, err
		})
	cmd.Example += " --user alice"
	user = requiredFlag(cmd, "user", "the `USER` whose tokens open it, or \"\" for nobody")
	who, keepMemory = namesakeFlags(cmd), cmd.Flags().Bool("keep-memory", false, "hand a running desktop over with its last user's session")
	return cmd
}

func printUser(w io.Writer, d *apiv1.Desktop) {
	show.Line(w, "%s belongs to %s", d.GetName(), either(d.GetUser() == "", "nobody", "user "+d.GetUser()))
	printIfTokenless(w, d)
}

func printIfTokenless(w io.Writer, d *apiv1.Desktop) {
	if d.GetUser() != "" && len(d.GetTokens()) == 0 {
		show.Line(w, "user %s needs a new token: see 'driftdesk token issue'", d.GetUser())
	}
}

func newDesktopPinCommand() *cobra.Command {
	var reason *string
	cmd := desktopCommand("pin", "Keep a desktop from following its user; operators can still move it", printPin,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			return api.PinDesktop(ctx, &apiv1.PinDesktopRequest{Name: name, Pinned: true, Reason: *reason})
		})
	reason = cmd.Flags().String("reason", "", "a `NOTE` for other operators")
	return cmd
}

func newDesktopUnpinCommand() *cobra.Command {
	return desktopCommand("unpin", "Let a pinned desktop follow its user again", printPin,
		func(ctx context.Context, api *client.Client, name string) (desktopAnswer, error) {
			return api.PinDesktop(ctx, &apiv1.PinDesktopRequest{Name: name})
		})
}

func printPin(w io.Writer, d *apiv1.Desktop) {
	show.Line(w, "%s is %s at %s", d.GetName(), either(d.GetPin() == nil, "not pinned, and is", "pinned"), d.GetSite())
}

// describePin is empty for a desktop that is not pinned.
func describePin(pin *apiv1.Pin) string {
	if pin == nil {
		return ""
	}
	text := "since " + show.Time(pin.GetSince())
	if pin.GetOperator() != "" {
		text += " by " + pin.GetOperator()
	}
	if pin.GetReason() != "" {
		text += ": " + pin.GetReason()
	}
	return text
}
