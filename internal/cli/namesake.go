package cli

import (
	"context"
	"sync"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
	"github.com/driftdesk/driftdesk/internal/api/client"
)

// A namesake is the operator's word on who is meant by the name of a user who has no desktop in sight.
type namesake struct{ same, newcomer bool }

func namesakeFlags(cmd *cobra.Command) *namesake {
	n := new(namesake)
	cmd.Flags().BoolVar(&n.same, "same-user", false, "a user who has no desktop in sight is the last one of that name, and keeps their tokens")
	cmd.Flags().BoolVar(&n.newcomer, "new-user", false, "a user who has no desktop in sight is new, and the last one of that name is removed")
	cmd.MarkFlagsMutuallyExclusive("same-user", "new-user")
	return n
}

// settle removes the name's last user, if a newcomer is meant. Otherwise the two would share their tokens and desktops once a silent site was back.
func (n *namesake) settle(ctx context.Context, api *client.Client, user string) error {
	if !n.newcomer {
		return nil
	} else if user == "" {
		return exitf(exitUsage, "--new-user needs --user")
	}
	list, err := api.ListDesktops(ctx, &apiv1.ListDesktopsRequest{User: user})
	if err != nil {
		return err
	}
	for _, d := range list.GetDesktops() {
		if !d.GetUserLapsed() {
			return exitf(exitRefused, "user %s has desktop %s, and so is not new: leave --new-user out, or if they have left, run 'driftdesk user remove'", user, d.GetName())
		}
	}
	if _, err = recordRemoval(ctx, api, user); connect.CodeOf(err) == connect.CodeNotFound { // nobody has had the name
		return nil
	}
	return err
}

// settlers returns settle for the rows of a sheet. It acts once for each user who gets a desktop and has none yet.
func (n *namesake) settlers(ctx context.Context, api *client.Client, desktops map[string]*apiv1.Desktop, steps []step) func(step) error {
	pending := map[string]func() error{}
	for _, s := range steps {
		if s.User != "" && s.effect() == created {
			pending[s.User] = sync.OnceValue(func() error { return n.settle(ctx, api, s.User) })
		}
	}
	for _, d := range desktops {
		if !d.GetUserLapsed() {
			delete(pending, d.GetUser())
		}
	}
	return func(s step) error {
		if settle := pending[s.User]; settle != nil {
			return settle()
		}
		return nil
	}
}
