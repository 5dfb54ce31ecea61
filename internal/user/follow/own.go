package follow

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"connectrpc.com/connect"

	"github.com/driftdesk/driftdesk/internal/api/apiv1"
)

// ErrWhich is the failure of a Session that was given no desktop's name, and needs one.
var ErrWhich = errors.New("name a desktop")

// Guest returns the desktop's kind of guest.
func (s *Session) Guest() string { return s.first.GetDesktop().GetGuest() }

// findName returns that of the user's only desktop at the sites that answer.
func (s *Session) findName(ctx context.Context) (string, error) {
	own, err := s.api.ListOwnDesktops(ctx, new(apiv1.ListOwnDesktopsRequest))
	if connect.CodeOf(err) == connect.CodePermissionDenied && strings.Contains(err.Error(), "call is for operators") { // as a node of 7abad894 says of any that it does not know
		return "", fmt.Errorf("%w: the cluster cannot list yours until it has been upgraded", ErrWhich)
	} else if err != nil {
		return "", err
	}
	var names []string
	for _, d := range own.GetDesktops() {
		names = append(names, d.GetName())
	}
	if len(names) != 1 {
		return "", fmt.Errorf("%w: you have %s", ErrWhich, strings.Join(names, ", "))
	}
	s.notify(Event{Kind: Chosen, Desktop: names[0]})
	return names[0], nil
}
