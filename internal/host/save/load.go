package save

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/driftdesk/driftdesk/internal/base/cluster"
	"github.com/driftdesk/driftdesk/internal/base/pace"
	"github.com/driftdesk/driftdesk/internal/base/parallel"
	"github.com/driftdesk/driftdesk/internal/host/machine"
)

// readsAhead is how many stretches a load has on their way from the disk while all its cores are busy.
const readsAhead = 8

// cores are shared by all loads, and leave the process one for its lease.
var cores = sync.OnceValue(func() *semaphore.Weighted { return semaphore.NewWeighted(int64(parallel.Workers())) })

// Load fills a guest that Pool.Receive has just made with a save, from this node's copy or else the others', and settles it.
// Each page is hashed where it lies in the guest. A user may be waiting, so it gives way to nothing. After an error the guest is of no use.
func (s *Store) Load(ctx context.Context, k Key, from []cluster.Node, into *machine.Machine) error {
	release, ok := into.Hold()
	if !ok {
		return errEndedProcess
	}
	defer release()
	defer pace.Wide()()
	r, err := s.openReader(ctx, k, from)
	if err != nil {
		return err
	}
	defer r.close()
	if saved, room := r.tree.Pages(), into.Memory().Pages(); saved != room {
		return fmt.Errorf("a memory of %d pages was saved, and the guest has %d", saved, room)
	}
	var next atomic.Int64
	workers, ctx := errgroup.WithContext(ctx)
	stretches := stretchesOf(r.tree.Pages())
	for range min(parallel.Workers()+readsAhead, stretches) {
		workers.Go(func() (err error) {
			for stretch := int(next.Add(1)) - 1; stretch < stretches && err == nil; stretch = int(next.Add(1)) - 1 {
				err = r.load(ctx, stretch, into)
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	return into.SettleAs(r.tree)
}

func (r *reader) load(ctx context.Context, stretch int, into *machine.Machine) error {
	numbers := r.held(stretch)
	if len(numbers) == 0 {
		return nil
	}
	b := r.fetch(numbers)
	defer b.free()
	if err := cores().Acquire(ctx, 1); err != nil {
		return err
	}
	defer cores().Release(1)
	return into.Place(numbers, r.tree, b.unpack)
}
