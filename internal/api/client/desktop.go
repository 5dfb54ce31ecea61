package client

import (
	"context"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// Again is GetDesktop for the desktop of an earlier answer. Once that has been erased it is NOT_FOUND, even if another has its name.
// Whatever goes on asking about one desktop must use it.
func (c *Client) Again(ctx context.Context, first *apiv1.GetDesktopResponse) (*apiv1.GetDesktopResponse, error) {
	name := first.GetDesktop().GetName()
	now, err := c.GetDesktop(OnlyAsking(ctx), &apiv1.GetDesktopRequest{Name: name})
	if err == nil && idOf(now) != idOf(first) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("desktop %s has been erased, and the name now belongs to another desktop", name))
	}
	return now, err
}

// OnlyAsking marks the context of a call that is not repeated while its user is kept out, since it wants to know just that.
func OnlyAsking(ctx context.Context) context.Context {
	return context.WithValue(ctx, onlyAsking{}, true)
}

type onlyAsking struct{}

// KeptOut reports whether an error says that the desktop's site answers, and lets no user in for now.
func KeptOut(err error) bool {
	_, keptOut := detail[*apiv1.KeptOut](err)
	return keptOut
}

// idOf returns the desktop's ID, with which its revision begins.
func idOf(found *apiv1.GetDesktopResponse) string {
	id, _, _ := strings.Cut(found.GetRevision(), " ")
	return id
}
