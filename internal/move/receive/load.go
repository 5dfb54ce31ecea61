package receive

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/driftdesk/driftdesk/internal/base/chans"
	"github.com/driftdesk/driftdesk/internal/base/hashtree"
	"github.com/driftdesk/driftdesk/internal/base/page"
	"github.com/driftdesk/driftdesk/internal/guest"
	"github.com/driftdesk/driftdesk/internal/move/codec"
	"github.com/driftdesk/driftdesk/internal/move/preload"
	"github.com/driftdesk/driftdesk/internal/move/protocol"
)

// runnable refuses a desktop whose process would not start here, or that this node is too slow to take.
func (in *intake) runnable(ctx context.Context) error {
	if err := in.wellEnough(math.MaxInt64); err != nil || in.hello.Stopped && in.hello.Save == page.Absent {
		return err
	}
	if err := in.Machines.Match(in.hello.Spec, in.hello.Accelerator); err != nil {
		return protocol.Refuse("%s cannot run the desktop: %v", in.Self, err)
	}
	if in.local { // which starts its process at once
		return nil
	}
	return in.tryProcess(ctx)
}

// tryProcess may start an emulator, to see whether that works.
func (in *intake) tryProcess(ctx context.Context) error {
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

// stored returns the memory that a new process is loaded with. Inside a site there is none: pages go straight into the process.
func (in *intake) stored() preload.Copy {
	if in.local || in.hello.DiskOnly {
		return blank(page.Count(in.hello.Spec.MemoryBytes))
	}
	return in.standby
}

// A blank is a memory of so many pages of zeros.
type blank int

func (b blank) Tree() *hashtree.Tree { return hashtree.New(int(b)) }
func (blank) Lost() bool             { return false }

func (blank) Read(numbers []page.Number, dst func(i int) []byte) []page.Hash {
	for i := range numbers {
		clear(dst(i))
	}
	return make([]page.Hash, len(numbers))
}

func (in *intake) load() {
	if chans.Signal(in.bedtime); in.loader != nil || in.hello.Stopped {
		return
	}
	in.standby.Hurry(!in.local)
	in.counted = true
	in.inbound.Add(1)
	if in.loader = in.preloads.Take(in.name, in.hello.Spec, in.hello.Accelerator); in.loader == nil {
		in.loader = preload.NewLoader(in.Config, in.name, in.hello.Spec, in.hello.Accelerator, in.stored())
	}
	in.loader.Awaited.Store(in.awaited())
}

// awaited reports whether the session is that of a move which somebody has asked for, and which is near its end.
func (in *intake) awaited() bool { return in.counted && !in.hello.Ahead }

// isFast reports whether a step has come by a link that outruns zstd.
func isFast(st protocol.Step) bool {
	return slices.ContainsFunc(st.Batches, func(b protocol.Batch) bool { return codec.IsStored(b.Data) })
}

// outrunsProcess reports whether such a step should wait for an empty process to start.
// The link would meanwhile bring much that had to be stored, unpacked and hashed again.
func (in *intake) outrunsProcess(st protocol.Step) bool {
	return isFast(st) && in.loader.Ready() != nil && in.tree(protocol.Memory).Len() == 0
}

// expect readies the held process for such a step's pages. On a slower link there is time for a fault each.
func (in *intake) expect(st protocol.Step, outlines []codec.Outline) {
	guest := in.loader.Guest()
	if guest == nil || !isFast(st) {
		return
	}
	first, last, count := page.Number(math.MaxUint32), page.Number(0), 0
	for i, o := range outlines {
		if n := len(o.Numbers); n > 0 && st.Batches[i].Volume == protocol.Memory {
			first, last, count = min(first, o.Numbers[0]), max(last, o.Numbers[n-1]), count+n
		}
	}
	guest.Memory().Expect(first, last, count)
}

// finishLoad runs between steps, so the standby is still.
func (in *intake) finishLoad(ctx context.Context) error {
	if err := in.loader.Finish(in.stored()); errors.Is(err, guest.ErrNoEmulator) {
		return in.cannotRun(ctx, err)
	} else if err != nil {
		return err
	}
	return in.write(protocol.Loaded{})
}
