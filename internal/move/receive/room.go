package receive

import (
	"context"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// roomWithin is how long a transfer waits for lesser standbys to give way.
const roomWithin = 10 * time.Second

// awaitRoom comes before each step of a transfer but those of its pause, so that it never stops the site's own desktops.
func (in *intake) awaitRoom(ctx context.Context) error {
	for began := clock.Now(); ; {
		full := in.Site.RoomToFeed(in.name)
		if full == nil {
			return nil
		} else if clock.Now().Sub(began) > roomWithin {
			return protocol.Refuse("%v", full)
		}
		if err := clock.Sleep(ctx, ordersEvery); err != nil {
			return err
		}
	}
}
