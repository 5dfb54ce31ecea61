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
	now, err := c.GetDesktop(ctx, &apiv1.GetDesktopRequest{Name: name})
	if err == nil && idOf(now) != idOf(first) {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("desktop %s has been erased, and the name now belongs to another desktop", name))
	}
	return now, err
}

// idOf returns the desktop's ID, with which its revision begins.
func idOf(found *apiv1.GetDesktopResponse) string {
	id, _, _ := strings.Cut(found.GetRevision(), " ")
	return id
}
