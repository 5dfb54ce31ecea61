package receive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/control/saves"
	"github.com/driftdesk/driftdesk/internal/host/save"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// A sleeper's memory comes into its standby like any other. It is not loaded into a process, but saved on two nodes before its attempt (Z5).

const wholePoll = 10 * time.Millisecond

// bringsSave reports whether the session is a sleeper's, from another site.
func (in *intake) bringsSave() bool { return in.hello.Save != page.Absent && !in.local }

// bed answers the sender's wish for a load, once the standby has all of the save.
func (in *intake) bed(ctx context.Context) error {
	select {
	case <-in.bedtime:
	case <-ctx.Done():
		return nil
	}
	for in.standby.Tree().Root() != in.hello.Save {
		if err := clock.Sleep(ctx, wholePoll); err != nil {
			return nil //nolint:nilerr // the session has its own reason
		}
	}
	err := in.Sleepers.Bed(ctx, saves.Key{Name: in.name, ID: in.hello.Spec.ID, Root: in.hello.Save}, in.term, in.standby)
	if errors.Is(err, save.ErrNoRoom) {
		return protocol.Refuse("at %s, %v", in.Self, err)
	} else if err != nil {
		return fmt.Errorf("save the desktop's memory: %w", err)
	}
	return in.write(protocol.Loaded{})
}
