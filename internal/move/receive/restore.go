package receive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/control/site"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/host/machine"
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

const pourChunk = 256 // pages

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
	spent := in.loader.Guest()
	if in.local {
		release, held := spent.Hold()
		if !held {
			return errors.New("the process that was to continue the desktop has ended")
		}
		defer release()
	}
	in.loader.Discard()
	in.loader = preload.NewLoader(in.Config, in.name, in.hello.Spec, in.hello.Accelerator, in.stored())
	in.loader.Awaited.Store(in.awaited())
	if err := in.awaitLoad(ctx); err != nil || !in.local {
		return err
	}
	return pour(spent, in.loader.Guest())
}

// pour moves the memory of a process that has ended into an empty one. A move inside the site has no other copy.
func pour(from, to *machine.Machine) error {
	want := from.Tree()
	numbers := slices.Collect(hashtree.Diff(want, to.Tree()))
	err := parallel.Chunks(len(numbers), pourChunk, func(first, end int) error {
		if first == end {
			return nil
		}
		some, buf := numbers[first:end], page.Borrow(end-first)
		defer page.Return(buf)
		return errors.Join(from.Read(some, buf), to.Fill(some, buf), from.Memory().Zero(some[0], int(some[len(some)-1]-some[0])+1))
	})
	if err == nil && to.Tree().Root() != want.Root() {
		err = errors.New("restoring the guest's devices changed its memory, which must be sent again")
	}
	return err
}

func (in *intake) awaitLoad(ctx context.Context) error {
	select {
	case <-in.loader.Ready():
		return in.finishLoad(ctx)
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
