package receive

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/driftdesk/driftdesk/internal/base/clock"
	"github.com/driftdesk/driftdesk/internal/control/ledger"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

const keptWithin, keptPoll = 10 * time.Second, 10 * time.Millisecond

// checkpoint has the standby keep its disk as a step has left it. One that is to count as the off-site copy must be on a second node too, with its layers.
func (in *intake) checkpoint(ctx context.Context, st protocol.Step) error {
	in.Site.Do(func() { in.Site.Agent.KeepCheckpoint(in.name, in.term, *st.Checkpoint) })
	if !st.Durable {
		return nil
	}
	if err := in.awaitSecondLayers(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, keptWithin, errors.New("two nodes could not keep the checkpoint"))
	defer cancel()
	for {
		if kept, _ := in.kept(); kept.Root == st.Checkpoint.Root && kept.At.Equal(st.Checkpoint.At) && in.seconded(*st.Checkpoint) {
			return nil
		}
		if clock.Sleep(ctx, keptPoll) != nil {
			return context.Cause(ctx)
		}
	}
}

func (in *intake) kept() (c ledger.Checkpoint, ok bool) {
	in.Site.Do(func() { c, ok = in.Site.Agent.Copies().Checkpoint(in.name, in.hello.Spec.ID) })
	return c, ok
}

func (in *intake) seconded(c ledger.Checkpoint) (yes bool) {
	in.Site.Do(func() { yes = in.Site.Agent.Copies().Seconded(in.name, in.hello.Spec.ID, c) })
	return yes
}

// bare reports whether the standby has nothing of the disk.
func (in *intake) bare() bool {
	_, kept := in.kept()
	return !kept && in.tree(protocol.Disk).Len() == 0
}

// errIfBeyondDisk refuses a step that needs a memory, in a session that has none.
func (in *intake) errIfBeyondDisk(st protocol.Step) error {
	if in.hello.DiskOnly && (st.Load || st.Seal != nil || slices.ContainsFunc(st.Batches, func(b protocol.Batch) bool { return b.Volume != protocol.Disk })) {
		return errors.New("the session is for the disk alone")
	}
	return nil
}
