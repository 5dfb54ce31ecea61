package receive

import (
	"context"
	"errors"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// awaitWarmUp is site.Image.Warmed. A guest that has not got going when the wait ends has been silent until then.
func awaitWarmUp(e guest.Emulator) clock.Time {
	ctx, cancel := context.WithTimeout(context.Background(), guest.WarmsUpWithin)
	defer cancel()
	at, err := e.AwaitWarmUp(ctx)
	if err != nil {
		return clock.Now()
	}
	return at
}

// restoreWithin keeps a process that hangs from holding its session for ever.
const restoreWithin = 5 * time.Second

// restore readies the held process to run, which must be certain before READY.
func (in *intake) restore(ctx context.Context, image *site.Image) error {
	held := in.loader.Guest()
	if held == nil {
		return nil
	}
	e := held.Emulator()
	if e == nil {
		ctx, cancel := context.WithTimeoutCause(ctx, restoreWithin, errors.New("the process that was to continue the desktop does not answer"))
		defer cancel()
		return held.Answer(ctx)
	}
	in.loader.Spent = true
	err := restoreEmulator(ctx, e, image)
	if errors.Is(err, guest.ErrUnfit) {
		return protocol.Refuse("at %s, %v", in.Self, err)
	}
	return err
}

// restoreEmulator also tells the image of the warm-up, which is part of the freeze.
func restoreEmulator(ctx context.Context, e guest.Emulator, image *site.Image) error {
	ctx, cancel := context.WithTimeoutCause(ctx, restoreWithin, errors.New("the emulator that was to continue the guest does not answer"))
	defer cancel()
	err := e.Restore(ctx)
	image.WarmUp, image.Warmed = e.WarmUp(), func() clock.Time { return awaitWarmUp(e) }
	return err
}

// reload replaces a process that was restored for an attempt that failed. The sender sees only a slow answer, and so does not pause.
func (in *intake) reload(ctx context.Context) error {
	if in.loader == nil || !in.loader.Spent {
		return nil
	}
	in.loader.Discard()
	in.loader = preload.NewLoader(in.Config, in.name, in.hello.Spec, in.standby)
	select {
	case <-in.loader.Ready():
		return in.finishLoad(ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
