package follow

import (
	"context"

	"connectrpc.com/connect"
)

// confirm ends the Session if its desktop's name has gone to another. Gateways go by the name, so any boot may be another's, even the first that is heard.
// It is called only once one has been.
func (s *Session) confirm(ctx context.Context) error {
	place, _ := s.gateway.Place()
	boots := int64(place.Reboots) + 1
	if boots <= s.confirmed.Load() {
		return nil
	}
	_, err := s.api.Again(ctx, s.first)
	if err == nil {
		s.confirmed.Store(boots)
	} else if connect.CodeOf(err) == connect.CodeNotFound {
		s.refusal.Store(&err)
		s.gateway.Close()
	}
	return err
}
