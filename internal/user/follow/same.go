package follow

import (
	"context"

	"connectrpc.com/connect"
)

// confirm ends the Session if its desktop's name has gone to another. Gateways go by the name, so that shows only as a reboot.
func (s *Session) confirm(ctx context.Context) error {
	place, _ := s.gateway.Place()
	if int64(place.Reboots) <= s.confirmed.Load() {
		return nil
	}
	_, err := s.api.Again(ctx, s.first)
	if err == nil {
		s.confirmed.Store(int64(place.Reboots))
	} else if connect.CodeOf(err) == connect.CodeNotFound {
		s.refusal.Store(&err)
		s.gateway.Close()
	}
	return err
}
