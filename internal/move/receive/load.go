package receive

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// runnable refuses a desktop whose process would not start here, or that this node is too slow to take.
func (in *intake) runnable(ctx context.Context) error {
	if err := in.wellEnough(math.MaxInt64); err != nil || in.hello.Stopped {
		return err
	}
	if err := in.Machines.Check(in.name, in.hello.Spec); err != nil {
		return in.cannotRun(ctx, err)
	}
	return nil
}

// cannotRun refuses the desktop, unless the site has another node for it. The sender then asks again, and is sent there.
func (in *intake) cannotRun(ctx context.Context, why error) error {
	if err := in.Site.ReportUnable(ctx, in.Machines.Unable()); err != nil {
		return err
	}
	var better bool
	in.Site.Do(func() { better = in.betterKeeper(in.Site.Agent.State()) })
	if better {
		return fmt.Errorf("it cannot run the desktop, and another node may: %w", why)
	}
	return protocol.Refuse("%s cannot run the desktop: %v", in.Self, why)
}

func (in *intake) load() {
	if in.loader != nil || in.hello.Stopped {
		return
	}
	in.standby.Hurry(true)
	in.counted = true
	in.inbound.Add(1)
	if in.loader = in.preloads.Take(in.name, in.hello.Spec); in.loader == nil {
		in.loader = preload.NewLoader(in.Config, in.name, in.hello.Spec, in.standby)
	}
}

// finishLoad runs between steps, so the standby is still.
func (in *intake) finishLoad(ctx context.Context) error {
	if err := in.loader.Finish(in.standby); errors.Is(err, guest.ErrNoEmulator) {
		return in.cannotRun(ctx, err)
	} else if err != nil {
		return err
	}
	return in.write(protocol.Loaded{})
}
