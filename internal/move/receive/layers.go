package receive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/host/depot"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
	"github.com/driftdesk/driftdesk/internal/storage/image"
)

// Other nodes go on copying layers after a session has given up on them.
const secondWithin, secondPoll = 2 * time.Minute, 250 * time.Millisecond

// getLayers checks this node's copies of the desktop's layers, and fetches those that it lacks.
func (in *intake) getLayers(ctx context.Context) (err error) {
	in.image, err = in.Depot.Image(ctx, in.hello.Spec.Layers, in.from.Site())
	if _, own := errors.AsType[*image.StoreError](err); own && in.Site.ReportUnstored(ctx, in.Depot.Unstored()) == nil {
		var better bool
		if in.Site.Do(func() { better = in.betterKeeper(in.Site.Agent.State()) }); better {
			return fmt.Errorf("it cannot store the desktop's image, and another node may: %w", err)
		}
	}
	if _, missing := errors.AsType[*image.MissingError](err); missing || errors.Is(err, image.ErrWrongParent) || errors.Is(err, image.ErrTooLarge) {
		return protocol.Refuse("%s cannot get the desktop's image: %v", in.Self, err)
	} else if err != nil || in.local {
		return err
	}
	return in.secondLayers(ctx)
}

// secondLayers lets a desktop into the site only once another node has its layers too, since they are part of its disk.
func (in *intake) secondLayers(ctx context.Context) error {
	switch err := in.Depot.SecondFor(ctx, in.Site, in.name, in.hello.Spec.Layers); {
	case err == nil || ctx.Err() != nil:
		return context.Cause(ctx)
	case errors.Is(err, depot.ErrNoSecond):
		return protocol.Refuse("%v", err)
	default:
		return protocol.Refusal{Reason: fmt.Sprintf("only one node of site %s has yet got the desktop's layers", in.Self.Site()), Held: true, Copying: true}
	}
}

// awaitSecondLayers is secondLayers for an off-site copy, which nobody waits for.
func (in *intake) awaitSecondLayers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, secondWithin)
	defer cancel()
	for {
		err := in.Depot.SecondFor(ctx, in.Site, in.name, in.hello.Spec.Layers)
		if errors.Is(err, depot.ErrNoSecond) {
			return protocol.Refuse("%v", err)
		} else if err == nil || clock.Sleep(ctx, secondPoll) != nil {
			return err
		}
	}
}
